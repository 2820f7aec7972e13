"""Plays cascades and storms at rated size, and judges each by its physical outcome."""

import argparse
import itertools
import json
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from campaign_scenarios import Table, format_scenario

REPOSITORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = REPOSITORY / "build" / "bin"
sys.path.append(str(REPOSITORY / "tests" / "oracle"))
import entry_rule  # noqa: E402

CASCADE_SIZE = 6
CASCADE_SPACINGS_S = (0, 0.1, 0.3, 0.6, 1, 1.5, 2, 3, 5, 10)
# Each is an event count and a spacing in seconds.
STORMS = ((40, 0.1), (40, 0.45), (25, 1.3))
# After the last event. The frequency must fall before withheld relief can be shed.
CASCADE_TAIL_S = 5
STORM_TAIL_S = 60
MAX_EXCESS = 0.05
FREQUENCY_RANGE_HZ = (48.8, 51.5)


@dataclass(frozen=True)
class Case:
    seed: int
    event_count: int
    spacing_s: float
    has_supplies_only: bool = False

    def get_name(self) -> str:
        kind = "supplies" if self.has_supplies_only else "mixed"
        return f"{kind}-{self.event_count}x{self.spacing_s}s-seed{self.seed}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", choices=["cascades", "storms"])
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--spacing", type=float, action="append", help="play this spacing alone")
    parser.add_argument("--real", action="store_true", help="real processes, not virtual time")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time")
    return parser.parse_args()


def list_cases(campaign: str, first_seed: int) -> list[Case]:
    if campaign == "storms":
        return [Case(seed, *storm) for seed, storm in enumerate(STORMS, first_seed)]
    variants = [(spacing_s, only) for spacing_s in CASCADE_SPACINGS_S for only in (False, True)]
    return [Case(seed, CASCADE_SIZE, *item) for seed, item in enumerate(variants, first_seed)]


def make_scenario(case: Case) -> Table:
    generator = random.Random(case.seed)
    step: Table = {
        "at_s": round(generator.uniform(0.5, 2.5), 3),
        "action": "trip",
        "offsets_ms": [round(1000 * case.spacing_s * index) for index in range(case.event_count)],
    }
    if case.has_supplies_only:
        grid = subprocess.check_output([BIN_DIRECTORY / "ras-grid", "--seed", str(case.seed)])
        contingencies = json.loads(grid)["contingencies"]
        supplies = [index for index, item in enumerate(contingencies) if item["kind"] != "line"]
        step["contingencies"] = generator.sample(supplies, case.event_count)
    else:
        step |= {"select": "random", "count": case.event_count}
    tail_s = STORM_TAIL_S if case.event_count > CASCADE_SIZE else CASCADE_TAIL_S
    duration_s = round(step["at_s"] + step["offsets_ms"][-1] / 1000) + tail_s
    return {"duration_s": duration_s, "seed": case.seed, "step": [step]}


def read_records(directory: Path, name: str) -> list[Table]:
    return [json.loads(line) for line in (directory / f"{name}.jsonl").read_text().splitlines()]


def get_headroom_mw(table: Table) -> float:
    listed = [item["feeder"] for zone in table["zones"] for item in zone["balance_feeders"]]
    listed_mw = sum(table["details"]["feeder_kw"][feeder] for feeder in listed) / 1000
    common = table["common"]
    return float(common["balance_headroom"] * listed_mw / sum(common["segment_sizes"]))


def compute_combined_mw(table: Table, contingencies: list[int]) -> float:
    """The MW of the table's entry with no relief withheld."""
    common = {key: value for key, value in table["common"].items() if key != "storm"}
    entry = entry_rule.Table(table | {"common": common}).compute_entry(contingencies)
    return float(sum(table["details"]["feeder_kw"][feeder] for feeder in entry) / 1000)


def measure_run(directory: Path) -> Table:
    versions = [episode["version"] for episode in read_records(directory, "episodes")]
    tables = [json.loads((directory / f"tables/{item}.json").read_text()) for item in versions]
    contingencies = [record["contingency"] for record in read_records(directory, "detections")]
    trips = [record for record in read_records(directory, "breakers") if record["operated"]]
    samples = read_records(directory, "frequency")
    headrooms_mw = [get_headroom_mw(table) for table in tables]
    overload_us = sum(
        later["time_us"] - sample["time_us"]
        for sample, later in itertools.pairwise(samples)
        if sample["max_loading_percent"] > 100
    )
    return {
        "versions": len(versions),
        "default_trips": sum(trip["cause"] == "default" for trip in trips),
        "shed_mw": round(sum(trip["load_mw"] for trip in trips)),
        "makeup_mw": round(sum(trip["load_mw"] for trip in trips if trip["cause"] == "makeup")),
        "combined_mw": round(compute_combined_mw(tables[0], contingencies)),
        "withdrawn_mw": round(headrooms_mw[0] - min(headrooms_mw)),
        "min_hz": round(min(sample["frequency_hz"] for sample in samples), 2),
        "max_hz": round(max(sample["frequency_hz"] for sample in samples), 2),
        "overload_s": round(overload_us / 1e6, 1),
        "final_loading_percent": round(samples[-1]["max_loading_percent"], 1),
    }


def has_passed(case: Case, result: Table) -> bool:
    max_shed_mw = (1 + MAX_EXCESS) * result["combined_mw"] + result["withdrawn_mw"]
    return bool(
        result["status"] == 0
        and result["default_trips"] == 0
        and FREQUENCY_RANGE_HZ[0] <= result["min_hz"] <= result["max_hz"] <= FREQUENCY_RANGE_HZ[1]
        and result["final_loading_percent"] <= 100
        and (result["shed_mw"] <= max_shed_mw or case.event_count > CASCADE_SIZE)
    )


def run_case(case: Case, arguments: argparse.Namespace) -> bool:
    directory = arguments.output_directory / case.get_name()
    directory.mkdir(parents=True, exist_ok=True)
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(format_scenario(make_scenario(case)))
    program, *options = ["ras-sim", "run"] if arguments.real else ["ras-simulate"]
    options += [str(scenario_path), "--output-directory", str(directory / "run")]
    with (directory / "output.txt").open("w") as output:
        status = subprocess.call([BIN_DIRECTORY / program, *options], stdout=output, stderr=output)
    result: Table = {"status": status}
    if (directory / "run/summary.json").exists():
        outcome = json.loads((directory / "run/summary.json").read_text())["outcome"]
        result["insecure"] = outcome["insecure_episodes"] + outcome["excursions"]
        result |= measure_run(directory / "run")
    is_passed = has_passed(case, result)
    verdict = "FAILED" if not is_passed else "INSECURE" if result["insecure"] else "passed"
    print(f"{case.get_name()} {verdict} {json.dumps(result)}\n", end="", flush=True)
    return is_passed


def main() -> int:
    arguments = parse_arguments()
    cases = list_cases(arguments.campaign, arguments.first_seed)
    cases = [case for case in cases if not arguments.spacing or case.spacing_s in arguments.spacing]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda case: run_case(case, arguments), cases))
    directories = [arguments.output_directory / case.get_name() / "run" for case in cases]
    if audited := [path for path in directories if (path / "summary.json").exists()]:
        subprocess.run([BIN_DIRECTORY / "ras-sim", "outcome", *audited], check=True)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
