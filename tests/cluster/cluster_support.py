"""Runs ras-sim on small clusters and reads its records."""

import contextlib
import json
import os
import subprocess
import time
import tomllib
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
SCENARIO_DIRECTORY = REPOSITORY / "scenarios"
BIN_DIRECTORY = Path(os.environ.get("RAS_BIN_DIRECTORY", REPOSITORY / "build/bin")).resolve()
RAS_SIM = BIN_DIRECTORY / "ras-sim"
RUN_TIMEOUT_S = 400
# After such a stall of the host an event can have expired, or a table have missed its slot.
LONG_STALL_MS = 250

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


def wait_until(condition, timeout_s=150):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition was still false after {timeout_s} s"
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
        return [record["time_us"] for record in raised if record["alarm"] == name]

    def get_trip_steps(self):
        return self.find_records("steps", action="trip")


def check_promises(result, directory):
    """Fails on any violation that a stall or an overload of the host cannot have caused.
    check_timed_results judges the violations that are only suspect."""
    output = result.stdout + result.stderr
    assert (directory / "summary.json").exists(), output
    records = RunRecords(directory)
    summary = records.summary
    if summary["stall_suspect_violation_count"] > 0:
        stall_count = summary["stall_suspect_violation_count"] + summary["stalled_violation_count"]
        assert sum(counts["violated"] for counts in summary["promises"].values()) == stall_count, (
            output
        )
        assert result.returncode == 1, output
    else:
        assert result.returncode in ((0, 3) if summary["passed"] else (3,)), output
    assert not list_processes(directory)
    return records


@contextlib.contextmanager
def check_timed_results(records):
    """For checks that need the scenario to have been played on time. They always run, and the test
    is skipped only if one fails in a run with a long stall of the host."""
    try:
        assert records.summary["stall_suspect_violation_count"] == 0, "a wrong shed"
        yield
    except AssertionError as error:
        if (stall_ms := records.summary["longest_stall_ms"]) < LONG_STALL_MS:
            raise
        pytest.skip(f"the host stalled for {stall_ms:.0f} ms, and a timed check failed: {error}")


def run_small_scenario(tmp_path, scenario):
    path = write_small_scenario(tmp_path / "scenario.toml", scenario)
    result = run_ras_sim("run", path, "--output-directory", tmp_path / "output")
    return check_promises(result, tmp_path / "output")
