"""Plays an earlier release's random scenarios on it and on this build, and compares the outcomes.

Even seeds use the broad mix and odd seeds the focused one. Nothing is excused. Each run's result is
kept in the output directory, so an interrupted campaign continues, and a new build of the same
seeds needs only a new --label.
"""

import argparse
import json
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from campaign_scenarios import BIN_DIRECTORY, Table

COUNT_KEYS = [
    "episodes",
    "insecure_episodes",
    "underfrequency_episodes",
    "overfrequency_episodes",
    "overloaded_episodes",
    "underfrequency_excursions",
    "overfrequency_excursions",
    "overloaded_excursions",
    "shed_mw",
]
FIRST_STAGE_HZ = 48.8
UPPER_LIMIT_HZ = 51.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_bin_directory", type=Path)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--label", default="current", help="names this build's results")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--previous-only", action="store_true", help="do not run this build")
    return parser.parse_args()


def write_scenario(arguments: argparse.Namespace, seed: int) -> Path:
    mix = "focused" if seed % 2 else "broad"
    program = arguments.previous_bin_directory / "ras-simulate"
    text = subprocess.check_output(
        [program, f"--mix={mix}", f"--first-seed={seed}", "--print-scenario"], text=True
    )
    path: Path = arguments.output_directory / f"{seed}.toml"
    # With dispatched pickup, release 0.2 restores in one step, and so meets a heavier grid.
    path.write_text(text.replace("[grid]\n", "[grid]\ndispatched_pickup = false\n"))
    return path


def simulate_run(bin_directory: Path, scenario_path: Path, label: str) -> Table:
    """Returns the run's outcome, its episodes, and the findings of its own audit."""
    result_path = scenario_path.with_suffix(f".{label}.json")
    if not result_path.exists():
        with tempfile.TemporaryDirectory() as directory:
            command: list[str | Path] = [bin_directory / "ras-simulate", scenario_path]
            subprocess.run([*command, "-o", directory], capture_output=True, check=False)
            outcome = subprocess.check_output(
                [BIN_DIRECTORY / "ras-sim", "outcome", "--json", directory]
            )
            summary = json.loads(Path(directory, "summary.json").read_text())
            lines = Path(directory, "physics.jsonl").read_text().splitlines()
        result = {
            "outcome": json.loads(outcome),
            "episodes": [json.loads(line) for line in lines],
            "violations": [
                text for counts in summary["promises"].values() for text in counts["violations"]
            ],
            "rules": summary["rules"],
        }
        result_path.write_text(json.dumps(result))
    return dict(json.loads(result_path.read_text()))


def is_secure(episode: Table) -> bool:
    return bool(
        episode["min_frequency_hz"] > FIRST_STAGE_HZ
        and episode["max_frequency_hz"] <= UPPER_LIMIT_HZ
        and episode["max_loading_percent"] <= 100
    )


def list_contingencies(episode: Table) -> list[str]:
    return sorted(event_id.split("-")[0] for event_id in episode["event_ids"])


def print_comparison(pairs: dict[int, list[Table]]) -> None:
    for seed, (_, current) in pairs.items():
        for violation in current["violations"]:
            print(f"seed {seed}: {violation}")
    print(f"{len(pairs)} scenarios{'previous':>28}{'current':>12}")
    for key in COUNT_KEYS:
        totals = [sum(pair[side]["outcome"][key] for pair in pairs.values()) for side in (0, 1)]
        print(f"{key:30}{totals[0]:12.0f}{totals[1]:12.0f}")
    for rule in ("P8 secure grid", "P9 no reclose"):
        excuses: Counter[str] = Counter()
        for _, current in pairs.values():
            excuses.update(current["rules"][rule]["exceptions"])
        for reason, count in excuses.most_common():
            print(f"{rule}: {count} excused: {reason}")
    counts: Counter[str] = Counter()
    shed_mw = [0.0, 0.0]
    for previous, current in pairs.values():
        for before, after in zip(previous["episodes"], current["episodes"], strict=False):
            if list_contingencies(before) != list_contingencies(after):
                counts["with other losses"] += 1
            elif is_secure(before):
                counts["secure in both" if is_secure(after) else "newly insecure"] += 1
                shed_mw[0] += before["shed_mw"]
                shed_mw[1] += after["shed_mw"]
            else:
                counts["newly secure" if is_secure(after) else "insecure in both"] += 1
    print(f"{'shed_mw where secure before':30}{shed_mw[0]:12.0f}{shed_mw[1]:12.0f}")
    print("Episodes:", ", ".join(f"{count} {name}" for name, count in sorted(counts.items())))


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    builds = [(arguments.previous_bin_directory, "previous")]
    if not arguments.previous_only:
        builds.append((BIN_DIRECTORY, arguments.label))

    def simulate_seed(seed: int) -> list[Table]:
        path = write_scenario(arguments, seed)
        return [simulate_run(directory, path, label) for directory, label in builds]

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ThreadPoolExecutor(arguments.threads) as pool:
        pairs = dict(zip(seeds, pool.map(simulate_seed, seeds), strict=True))
    if not arguments.previous_only:
        print_comparison(pairs)


if __name__ == "__main__":
    main()
