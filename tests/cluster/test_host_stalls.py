"""A stall of the host passes unobserved, but an exit or a late trip fails its test."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import cluster_support
import pytest
from cluster_support import (
    RAS_SIM,
    REPOSITORY,
    list_processes,
    run_and_audit,
    run_small_scenario,
    wait_until,
    write_small_scenario,
)
from live_cluster import LiveCluster
from network_namespace import NetworkNamespace

SCENARIO = {
    "duration_s": 3,
    "grid": {"substations": 12, "zones": 2, "feeders": 48, "contingencies": 4},
    "step": [{"at_s": 0.5, "action": "heal"}, {"at_s": 1, "action": "trip", "select": "largest"}],
}
# A stopped stall-free-clock is what its readers see of a stalled core.
WAIT_PROGRAM = """
import os, select, signal, subprocess, threading, time
from stall_free_clock import read_stopped_time_s, run_clock
with run_clock() as writer:
    initial_s, start_s, wall_start_s = read_stopped_time_s(), time.monotonic(), time.time()
    writer.send_signal(signal.SIGSTOP)
    os.waitpid(writer.pid, os.WUNTRACED)
    command = f"sleep 1; kill -CONT {{writer.pid}}"
    with subprocess.Popen(command, shell=True, env={{"PATH": os.environ["PATH"]}}):
        {wait}
        print(time.monotonic() - start_s, time.time() - wall_start_s)
    print(read_stopped_time_s() - initial_s)
"""


@pytest.mark.parametrize(
    "wait",
    [
        "time.sleep(0.3)",
        "threading.Event().wait(0.3)",
        "select.select([], [], [], 0.3)",
        "select.poll().poll(300)",
        "subprocess.run(['sleep', '0.3'])",
        "while time.monotonic() < start_s + 0.301: pass",
    ],
)
def test_a_wait_neither_ends_in_a_stall_nor_includes_it(wait: str) -> None:
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests/support")}
    command = [sys.executable, "-c", WAIT_PROGRAM.format(wait=wait)]
    *durations_s, stopped_s = map(float, subprocess.check_output(command, env=environment).split())
    assert all(0.3 <= duration_s < 0.9 for duration_s in durations_s)
    assert stopped_s > 0.9


def plant_fault(
    monkeypatch: pytest.MonkeyPatch, directory: Path, fault: Callable[[str, Callable], None]
) -> None:
    """fault(action, send_signal) is called after each step, unknown to the audit."""

    def send_signal(argument: str, number: int) -> None:
        for pid, command in list_processes(directory / "output").items():
            if argument in command:
                os.kill(pid, number)

    def run_with_fault(*arguments: str) -> subprocess.CompletedProcess:
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        output = ""
        with subprocess.Popen([RAS_SIM, *arguments], **options) as process:
            for line in process.stdout:
                output += line
                if line.split()[1:2] == ["s"]:
                    fault(line.split()[2], send_signal)
        return subprocess.CompletedProcess([], process.returncode, output, "")

    monkeypatch.setattr(cluster_support, "run_ras_sim", run_with_fault)


def delay_trips(action: str, send_signal: Callable) -> None:
    if action == "heal":
        send_signal("ras-substation", signal.SIGSTOP)
    elif action == "trip":
        time.sleep(0.15)
        send_signal("ras-substation", signal.SIGCONT)


def stop_detector(action: str, send_signal: Callable) -> None:
    if action == "heal":
        send_signal("detector-1/", signal.SIGTERM)


def stop_emulator(action: str, send_signal: Callable) -> None:
    if action == "heal":
        send_signal("ras-sim emulator", signal.SIGTERM)


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        (delay_trips, r"P2: .* was commanded after"),
        (stop_detector, "detector:1 exited with status 0"),
        (stop_emulator, "emulator (exited|was killed)"),
    ],
)
def test_planted_fault_fails_a_scenario(tmp_path, monkeypatch, fault, message) -> None:
    plant_fault(monkeypatch, tmp_path, fault)
    with pytest.raises(AssertionError, match=message):
        run_small_scenario(tmp_path, SCENARIO)


def test_planted_exit_fails_a_live_cluster(tmp_path) -> None:
    scenario = write_small_scenario(tmp_path / "scenario.toml", SCENARIO)
    with (
        pytest.raises(AssertionError, match="detector:1 exited"),
        LiveCluster(scenario, tmp_path / "output") as cluster,
    ):
        pid = cluster.description["pids"]["detector:1"]
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{pid}").exists())


@pytest.mark.usefixtures("namespace")
def test_planted_exit_fails_a_namespace(tmp_path) -> None:
    program = RAS_SIM.with_name("ras-detector")
    with pytest.raises(AssertionError, match="daemons have exited"), NetworkNamespace() as created:
        process = created.start_process([program, "--config", tmp_path / "missing.toml"])
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)


@pytest.mark.parametrize(
    ("status", "output", "rules", "expected_error"),
    [
        (3, "\nReport: ", ["P2 trip deadline", "P3 first report"], pytest.skip.Exception),
        (1, "\nReport: ", ["P2 trip deadline"], AssertionError),
        (3, "", ["P2 trip deadline"], AssertionError),
        (3, "\nReport: ", ["P2 trip deadline", "run complete"], AssertionError),
        (3, "\nReport: ", ["P2 trip deadline", "P4 single operation"], AssertionError),
        (3, "\nReport: ", ["P2 trip deadline", "P5 lower bound"], AssertionError),
    ],
)
def test_only_deadlines_that_stalls_cover_are_skipped(
    tmp_path, monkeypatch, status, output, rules, expected_error
) -> None:
    summary = {"passed": False, "rules": {rule: {"violated": 1} for rule in rules}}
    summary |= {"trip_latency_ms": {"max": 101}, "report_latency_ms": {"max": 151}}
    summary["has_only_timing_violations"] = True
    (tmp_path / "alarms.jsonl").touch()
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    (tmp_path / "stalls.jsonl").write_text('{"duration_us": 3500}\n')
    result = subprocess.CompletedProcess([], status, output, "")
    monkeypatch.setattr(cluster_support, "run_ras_sim", lambda: result)
    with pytest.raises((AssertionError, pytest.skip.Exception)) as error:
        run_and_audit(tmp_path)
    assert error.type is expected_error
