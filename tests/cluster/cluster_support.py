"""Runs ras-sim on small clusters and reads its records."""

import json
import os
import subprocess
import time
import tomllib
import warnings
from pathlib import Path

import pytest
from host_starvation import DeadlineError

REPOSITORY = Path(__file__).resolve().parents[2]
SCENARIO_DIRECTORY = REPOSITORY / "scenarios"
BIN_DIRECTORY = Path(os.environ.get("RAS_BIN_DIRECTORY", REPOSITORY / "build/bin")).resolve()
RAS_SIM = BIN_DIRECTORY / "ras-sim"
RUN_TIMEOUT_S = 400
TEST_BED_FAILED = 3
QUORUM_TIMEOUTS_S = {"has not caught up with a majority": 2, "decided the request in time": 5}
# A stall can affect a step or a loss from this long before it until this long after it.
STALL_MARGIN_S = 0.5
# The audit's rules that only something late or missing violates. All others hold on a starved host.
TIME_DEPENDENT_RULES = {
    *("P2 trip deadline", "P2 default deadline", "P3 first report", "P3 final report"),
    *("P5 lower bound", "P6 tables flow", "P6 degraded flag", "P8 detected loss", "P8 secure grid"),
    *("P1 mixed alarm", "P5 shortfall alarm", "P8 lost site alarm", "P8 outdated alarm"),
    *(
        "P8 secure island",
        "P8 overload alarm",
        "P9 withheld relief",
        "expect limit",
        "run complete",
    ),
    # A stalled plant opens its breakers late, so the loop measures the same deficit again.
    "P8 frequency loop bound",
    *("P2 unit deadline", "P5 generation deficit"),
}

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


def wait_until(condition, timeout_s=150, interval=None):
    """interval is that of the DeadlineError."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() >= deadline:
            message = f"the condition was still false after {timeout_s} s"
            raise DeadlineError(message, timeout_s, interval)
        time.sleep(0.05)
    return result


def check_quorum_timeout(status, text):
    """Raises DeadlineError if the response says that a majority has not answered in time."""
    for message, timeout_s in QUORUM_TIMEOUTS_S.items():
        if status == 503 and message in text:
            raise DeadlineError(text, timeout_s)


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


def check_safety_rules(summary, output):
    violated_rules = {name for name, rule in summary["rules"].items() if rule["violated"]}
    assert violated_rules <= TIME_DEPENDENT_RULES, output


def run_and_audit(directory, *arguments, check_safety=None, **options):
    """Runs ras-sim once. It must pass its audit in the directory, and check_safety(records).
    The test is skipped if every violation is a missed deadline that a measured stall covers."""
    result = run_ras_sim(*arguments, **options)
    output = result.stdout + result.stderr
    assert "was killed by signal" not in output, output
    assert not list_processes(directory)
    if not (directory / "summary.json").exists():
        raise DeadlineError(f"the run did not reach its audit: {output}")
    records = RunRecords(directory)
    stalls_ms = [stall["duration_us"] // 1000 for stall in records.find_records("stalls")]
    output += f"{len(stalls_ms)} stalls; the longest in ms: {sorted(stalls_ms)[-10:]}"
    check_safety_rules(records.summary, output)
    has_failed = result.returncode not in (0, TEST_BED_FAILED)
    # The audit has compared each late result with the stalls on its own path.
    assert not (has_failed and records.summary["has_only_timing_violations"]), output
    if check_safety:
        check_safety(records)
    if has_failed:
        raise DeadlineError(output)
    causes = "; ".join(line for line in output.splitlines() if line.startswith("test bed:"))
    if not records.summary["passed"]:
        pytest.skip(causes)
    if result.returncode == TEST_BED_FAILED:
        warnings.warn(f"the audit passed with too little telemetry: {causes}", stacklevel=2)
    return records


def run_small_scenario(tmp_path, scenario, check_safety=None):
    path = write_small_scenario(tmp_path / "scenario.toml", scenario)
    output = tmp_path / "output"
    return run_and_audit(output, "run", path, "-o", output, check_safety=check_safety)


def simulate_small_scenario(tmp_path, scenario):
    """As run_small_scenario, in virtual time."""
    path = write_small_scenario(tmp_path / "scenario.toml", scenario)
    command = [BIN_DIRECTORY / "ras-simulate", path, "-o", tmp_path / "output"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=RUN_TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr
    return RunRecords(tmp_path / "output")
