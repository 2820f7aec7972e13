"""Measures the frequency loop in virtual time, on meters with noise, a swing and phase jumps.

`correct` trips up to three elements with no failed equipment, so the loop must shed nothing.
`unreported` trips one supply of the rated grid just after its detectors have failed.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SIMULATOR = Path(os.environ.get("RAS_BIN_DIRECTORY", "build/bin")) / "ras-simulate"
FIRST_STAGE_HZ = 48.8
SMALL_GRIDS = [
    "grid = {substations = 20, zones = 2, feeders = 100, contingencies = 10}",
    "grid = {substations = 60, zones = 6, feeders = 300, contingencies = 24}",
]


def format_step(at_s: float, action: str, **keys: object) -> str:
    members = {"at_s": round(at_s, 3), "action": action, **keys}
    return "{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in members.items()) + "}"


def draw_meter_errors(source: random.Random, loss_s: float, filters_ms: list[int]) -> list[str]:
    steps = [
        format_step(
            0,
            "set_meters",
            frequency_filter_ms=source.choice(filters_ms),
            frequency_noise_hz=source.choice([0.002, 0.01, 0.03]),
            power_noise_percent=source.choice([0, 0.2, 1]),
        ),
        format_step(
            loss_s + source.choice([0, 0, source.uniform(-3, 4)]),
            "oscillate",
            amplitude_hz=0.2,
            period_s=round(0.5 * 10 ** source.random(), 2),
            duration_s=source.choice([8, 12, 60]),
        ),
    ]
    for at_s in (loss_s, loss_s + source.uniform(0.6, 5)):
        degrees, window_ms = source.choice([-30, -30, 30]), source.choice([40, 100, 200])
        steps.append(format_step(at_s, "phase_jump", degrees=degrees, window_ms=window_ms))
    return steps


def draw_scenario(arguments: argparse.Namespace, seed: int) -> str:
    source = random.Random(seed)
    loss_s = source.uniform(3, 5)
    steps = []
    if arguments.case == "unreported":
        header = "system = {controllers = 3}"
        steps.append(format_step(loss_s - 0.3, "kill", nodes="detectors"))
        steps.append(format_step(loss_s, "trip", contingencies=[arguments.contingency]))
    else:
        header = source.choice(SMALL_GRIDS) + "\nsystem = {controllers = 3, telemetry_per_s = 3000}"
        if source.random() < 0.2:
            steps.append(format_step(0.1, "kill", nodes="controllers"))
            loss_s += 10
        elements = source.sample(range(10), source.choice([1, 1, 2, 3]))
        span_ms = source.choice([200, 200, 3000])
        offsets_ms = [0, *sorted(source.randrange(span_ms) for _ in elements[1:])]
        steps.append(format_step(loss_s, "trip", contingencies=elements, offsets_ms=offsets_ms))
    steps += draw_meter_errors(source, loss_s, arguments.filters_ms)
    return f"seed = {seed}\nduration_s = {loss_s + 9:.1f}\n{header}\nstep = [{', '.join(steps)}]\n"


def simulate_run(scenario: str) -> tuple[float, float, dict[str, float]]:
    """Returns the lowest and highest frequency, and the shed MW by cause."""
    with tempfile.TemporaryDirectory() as directory:
        path, output_directory = Path(directory) / "scenario.toml", Path(directory) / "output"
        path.write_text(scenario)
        subprocess.run([SIMULATOR, path, "-o", output_directory], capture_output=True, check=False)
        outcome = json.loads((output_directory / "summary.json").read_text())["outcome"]
    return outcome["min_frequency_hz"], outcome["max_frequency_hz"], outcome["shed_mw_by_cause"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["correct", "unreported"])
    parser.add_argument("--runs", type=int, default=100)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--filters-ms", type=int, nargs="+", default=[0, 50, 100, 200, 500])
    parser.add_argument("--contingency", type=int, default=0, help="0 is the largest import")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    with ThreadPoolExecutor(arguments.threads) as pool:
        runs = list(pool.map(simulate_run, [draw_scenario(arguments, seed) for seed in seeds]))
    for seed, (min_hz, max_hz, shed_mw) in zip(seeds, runs, strict=True):
        if shed_mw.get("frequency_loop") or shed_mw.get("underfrequency"):
            print(f"seed {seed}: {min_hz:.2f} to {max_hz:.2f} Hz, {shed_mw}")
    shed_count = sum(bool(shed_mw.get("frequency_loop")) for _, _, shed_mw in runs)
    low_count = sum(min_hz <= FIRST_STAGE_HZ for min_hz, _, _ in runs)
    print(
        f"Of {len(runs)} runs, the loop shed in {shed_count}; {low_count} reached the first stage."
    )


if __name__ == "__main__":
    main()
