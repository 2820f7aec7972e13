"""Exit statuses, records and clean-up of ras-sim."""

import contextlib
import json
import os
import signal
import subprocess
import time

import pytest
from cluster_support import (
    RAS_SIM,
    RUN_TIMEOUT_S,
    RunRecords,
    list_processes,
    run_and_audit,
    run_ras_sim,
    run_small_scenario,
    wait_until,
    write_small_scenario,
)

TRIP = {"at_s": 0.5, "action": "trip", "select": "largest"}
LATENCY_FIELDS = {"count", "p50", "p99", "p999", "max"}
# A run need not raise an alarm, so test_scenarios.py checks those fields where one must be raised.
RECORD_FIELDS = {
    "feeders": "feeder substation zone",
    "detections": "time_us event_id contingency",
    "breakers": "time_us feeder substation zone command operated load_mw event_id version cause",
    "steps": "time_us action nodes at_s",
    "paths": "event_id substation floor_us",
    "physics": "event_ids min_frequency_hz max_frequency_hz max_loading_percent "
    "max_loading_without_shed_percent shed_mw",
    "acknowledgements": "time_us event_id feeder",
    "reports": "time_us controller event_id feeder status",
    "versions": "time_us controller version digest",
    "episodes": "event_ids version entry_feeders entry_mw prefix_feeders tripped_feeders",
}


@contextlib.contextmanager
def start_ras_sim(command, tmp_path, scenario):
    path = write_small_scenario(tmp_path / "scenario.toml", scenario)
    arguments = [RAS_SIM, command, path, "-o", tmp_path / "output"]
    with subprocess.Popen(
        arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def read_until(process, text):
    assert any(text in line for line in process.stdout), f"ras-sim never printed '{text}'"


def find_pids(tmp_path, text):
    return [pid for pid, line in list_processes(tmp_path / "output").items() if text in line]


def test_records_have_their_fields_with_relative_paths_and_a_reused_directory(tmp_path):
    write_small_scenario(tmp_path / "first.toml", {"duration_s": 1, "step": [TRIP | {"count": 2}]})
    write_small_scenario(tmp_path / "second.toml", {"duration_s": 3, "step": [TRIP]})
    output = tmp_path / "my runs" / "output"
    output.mkdir(parents=True)
    (output / "notes.txt").write_text("kept")
    for name in ("first.toml", "second.toml"):
        arguments = ("run", name, "-o", "my runs/output", "--seed", "7")
        records = run_and_audit(output, *arguments, cwd=tmp_path)

    assert (output / "notes.txt").read_text() == "kept"
    assert records.read_json("run.json")["seed"] == 7
    for name, fields in RECORD_FIELDS.items():
        assert set(fields.split()) <= set(records.find_records(name)[0]), name
    (episode,) = records.find_records("episodes")
    assert episode["event_ids"] == [d["event_id"] for d in records.find_records("detections")]
    assert len(episode["event_ids"]) == 1
    assert records.read_json(f"tables/{episode['version']}.json")["version"] == episode["version"]
    for name in ("trip_latency_ms", "event_latency_ms", "event_overhead_ms", "report_latency_ms"):
        assert set(records.summary[name]) >= LATENCY_FIELDS
    assert records.summary["process_count"] > 120
    assert run_ras_sim("audit", output).returncode == 0


def test_history_is_read_back_with_every_controller_down_at_the_end(tmp_path):
    steps = [
        {"at_s": 2, "action": "kill", "nodes": "followers"},
        {"at_s": 2, "action": "pause", "nodes": "leader"},
        {"at_s": 2, "action": "partition", "nodes": "controllers"},
        TRIP,
    ]
    records = run_small_scenario(tmp_path, {"duration_s": 3, "step": steps})
    automatic_steps = records.find_records("steps", automatic=True)
    assert [step["action"] for step in automatic_steps] == ["heal", "resume", "restart"]
    (episode,) = records.find_records("episodes")
    assert episode["tripped_feeders"]


def test_restore_during_the_shed_leaves_the_whole_shed_in_the_physics_record(tmp_path):
    steps = [TRIP, {"at_s": TRIP["at_s"] + 0.03, "action": "restore"}]
    scenario = {"duration_s": 2, "network": {"delay_ms": [60, 60]}, "step": steps}
    records = run_small_scenario(tmp_path, scenario)
    (physics,) = records.find_records("physics")
    shed_mw = sum(trip["load_mw"] for trip in records.find_trips())
    assert shed_mw > 0
    assert physics["shed_mw"] == pytest.approx(shed_mw, rel=0.01)


def test_targets_are_those_of_the_next_trip(tmp_path):
    steps = [
        {"at_s": 0.4, "action": "kill", "nodes": "targets:100%"},
        TRIP | {"select": "random"},
    ]
    records = run_small_scenario(tmp_path, {"duration_s": 1, "step": steps})
    killed = set(records.find_records("steps", action="kill")[0]["nodes"])
    unreachable = records.find_records("paths", floor_us=None)
    assert killed and killed == {f"substation:{path['substation']}" for path in unreachable}
    assert not records.find_trips(cause="table")


@pytest.mark.parametrize("controller_count", [1, 3])
def test_other_controller_counts(tmp_path, controller_count):
    scenario = {"duration_s": 2, "system": {"controllers": controller_count}, "step": [TRIP]}
    records = run_small_scenario(tmp_path, scenario)
    assert records.find_trips(cause="table")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("duration_s = 5\n[network]\nloss = 1\n", "bad.toml:3: unknown key 'loss'"),
        ("duration_s = = 5\n", "bad.toml:1:"),
        ("duration_s = 5\n[grid]\nsubstations = 10\nzones = 11\n", "bad.toml:2:"),
        ("duration_s = 5\n[grid]\ncase = 'bad.toml'\n", "bad.toml"),
        ("duration_s = 5\n[[step]]\nat_s = 1\naction = 'kill'\nnodes = 'zone:40'", "bad.toml:5:"),
    ],
)
def test_invalid_scenario_exits_with_2_and_writes_nothing(tmp_path, text, expected):
    (tmp_path / "bad.toml").write_text(text)
    result = run_ras_sim("run", "bad.toml", "-o", "output", cwd=tmp_path)
    assert result.returncode == 2
    assert expected in result.stderr
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize(
    "arguments", [[], ["run"], ["run", "absent.toml"], ["demo", "--seed", "-1"], ["step", "heal"]]
)
def test_invalid_arguments_exit_with_2(tmp_path, arguments):
    assert run_ras_sim(*arguments, cwd=tmp_path).returncode == 2


def test_directories_that_no_run_made_are_not_removed(tmp_path):
    (tmp_path / "tables").mkdir()
    (tmp_path / "tables" / "mine.csv").touch()
    scenario = write_small_scenario(tmp_path / "scenario.toml", {"duration_s": 1})
    assert run_ras_sim("run", scenario, "-o", tmp_path).returncode == 2
    assert (tmp_path / "tables" / "mine.csv").exists()


def test_missed_expectation_exits_with_1(tmp_path):
    scenario = {"duration_s": 1, "expect": {"min_events": 1}}
    path = write_small_scenario(tmp_path / "scenario.toml", scenario)
    assert run_ras_sim("run", path, "-o", tmp_path / "output").returncode == 1
    assert not RunRecords(tmp_path / "output").summary["passed"]


def test_insecure_grid_with_no_detector_is_counted_with_its_excuse(tmp_path):
    # The frequency loop opens no jammed breaker either.
    steps = [
        {"at_s": 0.4, "action": "kill", "nodes": "detectors"},
        {"at_s": 0.4, "action": "jam_breakers", "percent": 100},
        TRIP,
    ]
    summary = run_small_scenario(tmp_path, {"duration_s": 4, "step": steps}).summary
    expected = {"every detector of the element was down or starting": 1}
    assert summary["rules"]["P8 secure grid"]["exceptions"] == expected


def test_alignment_without_a_table_fails_the_run(tmp_path):
    steps = [
        {"at_s": 0, "action": "kill", "nodes": "controllers"},
        {"at_s": 1, "action": "heal", "align": "table_push"},
    ]
    path = write_small_scenario(tmp_path / "scenario.toml", {"duration_s": 1, "step": steps})
    result = run_ras_sim("run", path, "-o", tmp_path / "output")
    assert result.returncode == 1
    assert "no table_push came within 10 s" in result.stdout


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL, signal.SIGSEGV])
def test_no_process_outlives_the_runner(tmp_path, signal_number):
    steps = [{"at_s": 0, "action": "pause", "nodes": "zone:0"}]
    with start_ras_sim("run", tmp_path, {"duration_s": 300, "step": steps}) as process:
        read_until(process, "pause")
        assert len(list_processes(tmp_path / "output")) > 120
        process.send_signal(signal_number)
        assert process.wait(RUN_TIMEOUT_S) != 0
    wait_until(lambda: not list_processes(tmp_path / "output"))


@pytest.mark.parametrize(
    ("argument", "name", "expected_status"),
    [("substation-7/", "substation:7", 1), ("ras-sim emulator", "emulator", 3)],
)
def test_unexpected_exit_fails_the_run(tmp_path, argument, name, expected_status):
    with start_ras_sim("run", tmp_path, {"duration_s": 5}) as process:
        pid = wait_until(lambda: find_pids(tmp_path, argument))[0]
        read_until(process, "Armed")
        os.kill(pid, signal.SIGKILL)
        assert f"{name} was killed by signal 9" in process.stdout.read()
        assert process.wait() == expected_status
    assert not list_processes(tmp_path / "output")


@pytest.mark.parametrize("role", ["detector", "controller"])
def test_daemon_logs_the_process_that_stopped_it(tmp_path, role):
    with start_ras_sim("run", tmp_path, {"duration_s": 5}) as process:
        pid = wait_until(lambda: find_pids(tmp_path, f"{role}-1/"))[0]
        read_until(process, "Armed")
        os.kill(pid, signal.SIGTERM)
        assert f"{role}:1 exited with status 0" in process.stdout.read()
    lines = map(json.loads, (tmp_path / "output/log.jsonl").read_text().splitlines())
    expected = {"node": f"{role}:1", "event": "stopping", "signal": 15, "sender_pid": os.getpid()}
    assert any(expected.items() <= line.items() for line in lines)


def test_nodes_do_not_exit_at_realtime_priority(tmp_path):
    with start_ras_sim("run", tmp_path, {"duration_s": 5}) as process:
        pid = wait_until(lambda: find_pids(tmp_path, "substation-7/"))[0]
        read_until(process, "Armed")
        if os.sched_getparam(pid).sched_priority == 0:
            pytest.skip("this host grants no real-time priority")
        # The runner must now wait for it, so its last priority can be read.
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: os.sched_getparam(pid).sched_priority == 0)


def test_undelivered_load_exits_with_3(tmp_path):
    scenario = {"duration_s": 5, "grid": {"substations": 12, "zones": 2, "feeders": 48}}
    scenario["grid"]["contingencies"] = 4
    with start_ras_sim("run", tmp_path, scenario) as process:
        read_until(process, "Started")
        feeders = find_pids(tmp_path, "ras-sim feeder")[:4]
        read_until(process, "Armed")
        for pid in feeders:
            os.kill(pid, signal.SIGSTOP)
        read_until(process, "Reading the history")
        for pid in feeders:
            os.kill(pid, signal.SIGCONT)
        assert "this host is overloaded" in process.stdout.read()
        assert process.wait() == 3


def test_stall_is_recorded(tmp_path):
    with start_ras_sim("run", tmp_path, {"duration_s": 5}) as process:
        read_until(process, "Armed")
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.4)
        process.send_signal(signal.SIGCONT)
        process.communicate(timeout=RUN_TIMEOUT_S)
    stalls = RunRecords(tmp_path / "output").find_records("stalls")
    assert max(stall["duration_us"] for stall in stalls) >= 250_000


def test_up_runs_steps_until_it_is_interrupted(tmp_path):
    output = tmp_path / "output"
    with start_ras_sim("up", tmp_path, {"duration_s": 1}) as process:
        wait_until((output / "cluster.json").exists)
        assert len(json.loads((output / "cluster.json").read_text())["urls"]) == 5
        second_run = run_ras_sim("run", tmp_path / "scenario.toml", "-o", output)
        assert second_run.returncode == 2 and "in use" in second_run.stderr

        refused = run_ras_sim("step", "-o", output, "kill", "nodes=controller:9")
        assert refused.returncode == 2 and "has the ID 9" in refused.stderr
        trip = json.loads(run_ras_sim("step", "-o", output, "trip", "select=largest").stdout)
        wait_until(lambda: trip["event_ids"][0] in (output / "breakers.jsonl").read_text())
        assert run_ras_sim("step", "-o", output, "restore").returncode == 0
        wait_until(lambda: '"close"' in (output / "breakers.jsonl").read_text())

        process.send_signal(signal.SIGINT)
        assert process.wait(RUN_TIMEOUT_S) == 0
    assert not list_processes(output)
