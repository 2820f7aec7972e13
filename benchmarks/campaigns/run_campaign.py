"""Runs a campaign of rated-size scenarios, one after another, and totals their audits."""

import argparse
import json
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

from campaign_scenarios import (
    BIN_DIRECTORY,
    Table,
    format_scenario,
    load_shipped_scenarios,
    make_fault_scenarios,
    make_line_scenario,
    make_rated_scenario,
    make_relay_scenarios,
    make_storm_scenario,
    make_sweep_scenarios,
)

CONFIDENCE = 0.95
LATENCIES = ("trip_latency_ms", "event_overhead_ms", "report_latency_ms")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "campaign", choices=["rated", "triples", "faults", "relays", "storms", "lines", "shipped"]
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=5, help="for rated, storms and lines")
    parser.add_argument(
        "--case", type=Path, help="for rated and lines: a MATPOWER case as the grid"
    )
    parser.add_argument("--event-count", type=int, default=1000, help="for faults and relays")
    parser.add_argument(
        "--only-seed", type=int, action="append", help="run and total these runs alone"
    )
    parser.add_argument("--shard-count", type=int, default=1, help="hosts that share the runs")
    parser.add_argument("--shard-index", type=int, default=0, help="this host, from 0")
    parser.add_argument(
        "--resume", action="store_true", help="keep the finished runs in the output directory"
    )
    parser.add_argument("--stressed", action="store_true", help="for lines")
    return parser.parse_args()


def make_scenarios(arguments: argparse.Namespace) -> dict[str, Table]:
    """By the name of the run's directory."""
    if arguments.campaign == "shipped":
        return dict(load_shipped_scenarios(arguments.first_seed))
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    if arguments.campaign == "storms":
        scenarios = [make_storm_scenario(seed) for seed in seeds]
    elif arguments.campaign == "lines":
        if arguments.case is None:
            sys.exit("the lines campaign needs --case")
        scenarios = [make_line_scenario(seed, arguments.case, arguments.stressed) for seed in seeds]
    elif arguments.campaign == "triples":
        scenarios = make_sweep_scenarios(arguments.first_seed)
    elif arguments.campaign == "faults":
        scenarios = make_fault_scenarios(arguments.first_seed, arguments.event_count)
    elif arguments.campaign == "relays":
        scenarios = make_relay_scenarios(arguments.first_seed, arguments.event_count)
    else:
        scenarios = [make_rated_scenario(seed, arguments.case) for seed in seeds]
    return {f"{arguments.campaign}-{scenario['seed']}": scenario for scenario in scenarios}


def run_scenario(scenario: Table, directory: Path) -> Table:
    """Returns the run's summary, with its exit status and its counts."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "scenario.toml").write_text(format_scenario(scenario))
    program = BIN_DIRECTORY / "ras-sim"
    with (directory / "output.txt").open("w") as output:
        status = subprocess.call(
            [program, "run", directory / "scenario.toml", "-o", directory],
            stdout=output,
            stderr=output,
        )
    result: Table = {"seed": scenario["seed"], "exit_status": status}
    if (directory / "summary.json").exists():
        result |= json.loads((directory / "summary.json").read_text())
        result["armed_after_s"] = json.loads((directory / "run.json").read_text())["armed_after_s"]
        for name in ("detections", "episodes"):
            result[name] = len((directory / f"{name}.jsonl").read_text().splitlines())
    (directory / "result.json").write_text(json.dumps(result))
    return result


def describe_run(result: Table) -> str:
    text = f"exit status {result['exit_status']}"
    if "promises" not in result:
        return f"{text}, no audit"
    outcome = result["outcome"]
    text += f", {outcome['insecure_episodes']} of {outcome['episodes']} episodes insecure"
    text += f", armed after {result['armed_after_s']:.1f} s, {result['detections']} events"
    text += f", {result['telemetry_received_per_s']:.0f} telemetry/s"
    return text + "".join(f", max {name} {result[name]['max']}" for name in LATENCIES)


def print_totals(results: list[Table], directories: list[Path]) -> None:
    """directories are those of the runs that reached their audit."""
    if directories:
        subprocess.run([BIN_DIRECTORY / "ras-sim", "outcome", *directories], check=True)
    checked: Counter[str] = Counter()
    violated: Counter[str] = Counter()
    excepted: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for result in results:
        for name, counts in result.get("promises", {}).items():
            checked[name] += counts["checked"]
            violated[name] += counts["violated"]
            excepted[name].update(counts["exceptions"])
    for name in checked:
        print(f"  {name:32} {checked[name]:9} checked {violated[name]:7} violated")
        for reason, count in excepted[name].items():
            print(f"    {count} excused: {reason}")
    failed_count = sum(result["exit_status"] != 0 for result in results)
    insecure_count = sum(
        result["exit_status"] == 0 and result["verdict"] == "insecure" for result in results
    )
    passed_count = len(results) - failed_count - insecure_count
    print(f"{passed_count} runs passed, {insecure_count} were INSECURE, and {failed_count} failed")
    for unit, key in (("event", "detections"), ("episode", "episodes")):
        count = sum(result.get(key, 0) for result in results)
        if failed_count == 0 and count > 0:
            # The exact one-sided binomial bound for no failure in `count` independent trials.
            bound = 1 - (1 - CONFIDENCE) ** (1 / count)
            text = f"under {bound:.2%} violate a promise, at {CONFIDENCE:.0%} confidence"
            print(f"{count} {unit}s: {text}")
        else:
            print(f"{count} {unit}s")


def main() -> int:
    arguments = parse_arguments()
    results = []
    audited_directories = []
    scenarios = list(make_scenarios(arguments).items())
    for name, scenario in scenarios[arguments.shard_index :: arguments.shard_count]:
        if arguments.only_seed and scenario["seed"] not in arguments.only_seed:
            continue
        directory = arguments.output_directory / name
        if arguments.resume and (directory / "result.json").exists():
            results.append(json.loads((directory / "result.json").read_text()))
        else:
            results.append(run_scenario(scenario, directory))
        print(f"{name}: {describe_run(results[-1])}", flush=True)
        if "outcome" in results[-1]:
            audited_directories.append(directory)
    print_totals(results, audited_directories)
    return int(not results or any(result["exit_status"] != 0 for result in results))


if __name__ == "__main__":
    sys.exit(main())
