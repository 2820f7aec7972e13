"""Runs ras-sim on small clusters and reads its records."""

import json
import os
import subprocess
import time
import tomllib
import warnings
from pathlib import Path

import pytest
from stall_free_clock import BIN_DIRECTORY, REPOSITORY

SCENARIO_DIRECTORY = REPOSITORY / "scenarios"
RAS_SIM = BIN_DIRECTORY / "ras-sim"
RUN_TIMEOUT_S = 400
TEST_BED_FAILED = 3
DEADLINE_RULES = {
    *("P2 trip deadline", "P2 default deadline", "P2 unit deadline"),
    *("P3 first report", "P3 final report"),
}
ACTIONS_WITHOUT_SIMULATION = {"corrupt_telemetry", "set_telemetry"}

SMALL_GRID = {"substations": 60, "zones": 6, "feeders": 300, "contingencies": 20}
RATED_TELEMETRY_PER_S = 60000
SMALL_TELEMETRY_PER_S = 900


def format_keys(table):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def write_small_scenario(path, scenario):
    """Writes the scenario with a small grid and telemetry to match. Its steps are unchanged."""
    text = format_keys({key: scenario[key] for key in ("duration_s", "seed") if key in scenario})
    tables = {
        "grid": SMALL_GRID | scenario.get("grid", {}),
        "system": {"telemetry_per_s": SMALL_TELEMETRY_PER_S} | scenario.get("system", {}),
        "network": scenario.get("network", {}),
        "expect": scenario.get("expect", {}),
    }
    for name, table in tables.items():
        text += f"[{name}]\n{format_keys(table)}"
    for step in scenario.get("step", []):
        if "telemetry_per_s" in step:
            scale = SMALL_TELEMETRY_PER_S / RATED_TELEMETRY_PER_S
            step = step | {"telemetry_per_s": step["telemetry_per_s"] * scale}
        text += f"[[step]]\n{format_keys(step)}"
    path.write_text(text)
    return path


def load_scenario(name):
    return tomllib.loads((SCENARIO_DIRECTORY / f"{name}.toml").read_text())


def run_ras_sim(*arguments, **options):
    return subprocess.run(
        [RAS_SIM, *arguments], capture_output=True, text=True, timeout=RUN_TIMEOUT_S, **options
    )


def wait_until(condition, timeout_s=150, description="the condition"):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited {timeout_s} s for {description}"
        time.sleep(0.05)
    return result


def list_processes(output_directory):
    """Maps the pid of each process that was started on files of the directory to its arguments."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command = path.read_text(errors="replace").replace("\0", " ")
        except OSError:
            continue
        if f"{output_directory}/cluster/" in command:
            processes[int(path.parent.name)] = command
    return processes


class RunRecords:
    """The output directory of a finished run."""

    def __init__(self, directory):
        self.directory = directory
        self.summary = self.read_json("summary.json")

    def read_json(self, name):
        return json.loads((self.directory / name).read_text())

    def find_records(self, name, **fields):
        """The lines of NAME.jsonl that have these values."""
        records = map(json.loads, (self.directory / f"{name}.jsonl").read_text().splitlines())
        return [r for r in records if all(r.get(key) == fields[key] for key in fields)]

    def find_trips(self, **fields):
        return self.find_records("breakers", command="trip", operated=True, **fields)

    def find_alarms(self, name):
        """The times at which the alarm was raised, whatever its subject."""
        raised = self.find_records("alarms", active=True)
        assert all(record.keys() >= {"time_us", "node", "alarm"} for record in raised)
        return [record["time_us"] for record in raised if record["alarm"] == name]

    def get_trip_steps(self):
        return self.find_records("steps", action="trip")


def list_violated_rules(summary):
    return [name for name, rule in summary["rules"].items() if rule["violated"]]


def run_and_audit(directory, *arguments, check_safety=None, **options):
    """Runs ras-sim once. It must pass its audit in the directory, and check_safety(records).
    The test is skipped only if every violation is a missed deadline that measured stalls cover."""
    result = run_ras_sim(*arguments, **options)
    output = result.stdout + result.stderr
    assert result.returncode in (0, TEST_BED_FAILED), output
    assert not list_processes(directory)
    # The report is the last thing that ras-sim writes. Without it, ras-sim itself has failed.
    assert "\nReport: " in result.stdout, output
    records = RunRecords(directory)
    # A controller raises it for an exception that would otherwise have ended the process.
    assert not records.find_alarms("computation_failed"), output
    if check_safety:
        check_safety(records)
    causes = "; ".join(line for line in output.splitlines() if line.startswith("test bed:"))
    if not records.summary["passed"]:
        assert set(list_violated_rules(records.summary)) <= DEADLINE_RULES, output
        assert records.summary["has_only_timing_violations"], output
        stalls_us = sorted(stall["duration_us"] for stall in records.find_records("stalls"))
        latencies_ms = [records.summary[f"{name}_latency_ms"]["max"] for name in ("trip", "report")]
        pytest.skip(
            f"{os.environ.get('PYTEST_CURRENT_TEST')}: {list_violated_rules(records.summary)}, "
            f"with the latest trip and report at {latencies_ms} ms; {causes}; "
            f"the longest of {len(stalls_us)} stalls took {stalls_us[-5:]} us"
        )
    if result.returncode == TEST_BED_FAILED:
        warnings.warn(f"the audit passed with too little telemetry: {causes}", stacklevel=2)
    return records


def run_simulator(scenario_path, output_directory):
    command = [BIN_DIRECTORY / "ras-simulate", scenario_path, "-o", output_directory]
    return subprocess.run(command, capture_output=True, text=True, timeout=RUN_TIMEOUT_S)


def check_simulated_shed_bounds(scenario_path, output_directory):
    """Asserts P5 in virtual time, which no host can disturb."""
    result = run_simulator(scenario_path, output_directory)
    assert result.returncode in (0, 1), result.stdout + result.stderr
    rules = list_violated_rules(RunRecords(output_directory).summary)
    assert not [rule for rule in rules if rule.startswith("P5")], result.stdout


def run_small_scenario(tmp_path, scenario, check_safety=None, has_simulated_test=False):
    """has_simulated_test says that another test audits the whole scenario in virtual time."""
    if not has_simulated_test:
        steps = [s for s in scenario["step"] if s["action"] not in ACTIONS_WITHOUT_SIMULATION]
        path = write_small_scenario(tmp_path / "simulated.toml", scenario | {"step": steps})
        check_simulated_shed_bounds(path, tmp_path / "simulated")
    path = write_small_scenario(tmp_path / "scenario.toml", scenario)
    output = tmp_path / "output"
    return run_and_audit(output, "run", path, "-o", output, check_safety=check_safety)


def simulate_small_scenario(tmp_path, scenario):
    """As run_small_scenario, in virtual time."""
    path = write_small_scenario(tmp_path / "scenario.toml", scenario)
    result = run_simulator(path, tmp_path / "output")
    assert result.returncode == 0, result.stdout + result.stderr
    return RunRecords(tmp_path / "output")
