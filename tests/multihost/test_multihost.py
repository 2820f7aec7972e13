"""A run on three hosts, all of them on loopback."""

import json
import os
import subprocess
import time

import pytest
from cluster_support import (
    RAS_SIM,
    RUN_TIMEOUT_S,
    check_simulated_shed_bounds,
    run_ras_sim,
    write_small_scenario,
)

PREPARATION_S = 25
HOSTS = {
    "north": {"controllers": [0, 1], "zones": [0, 3]},
    "south": {"controllers": [2, 3, 4], "zones": [1, 4]},
    "east": {"controllers": [], "zones": [2, 5], "substations": [19]},
}
STEPS = [
    {"at_s": 1, "action": "trip", "contingencies": [0, 1], "offsets_ms": [0, 50]},
    {"at_s": 3, "action": "restore"},
    {"at_s": 28, "action": "trip", "contingencies": [0, 1], "offsets_ms": [0, 50]},
]


def write_inventory(path, hosts):
    text = 'format = 1\nsecret = "only for this test"\n'
    # The process ID keeps concurrent runs of this test apart.
    network = f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}"
    for index, (name, nodes) in enumerate(hosts.items()):
        text += f'[[host]]\nname = "{name}"\naddress = "{network}.{index + 1}:7500"\n'
        text += "".join(f"{key} = {ids}\n" for key, ids in nodes.items())
    path.write_text(text)
    return path


def make_host_arguments(directory, name, start_time_s, output_name):
    return [
        *("host", directory / "scenario.toml", "--inventory", directory / "hosts.toml"),
        *("--name", name, "--start-at", str(start_time_s)),
        *("--data-directory", directory / "data", "-o", directory / output_name),
    ]


def list_archived_versions(directory):
    return {int(path.stem) for path in directory.glob("tables/[1-9]*.json")}


def read_last_version(directory):
    return json.loads((directory / "episodes.jsonl").read_text().splitlines()[-1])["version"]


def test_merged_records_pass_the_audit_after_a_host_rejoins(tmp_path):
    scenario = {"duration_s": 32, "expect": {"min_events": 4}, "step": STEPS}
    scenario_path = write_small_scenario(tmp_path / "scenario.toml", scenario)
    check_simulated_shed_bounds(scenario_path, tmp_path / "simulated")
    inventory_path = write_inventory(tmp_path / "hosts.toml", HOSTS)
    start_time_s = int(time.time()) + PREPARATION_S
    processes = {}

    def start_host(name, output_name):
        arguments = make_host_arguments(tmp_path, name, start_time_s, output_name)
        processes[output_name] = subprocess.Popen([RAS_SIM, *arguments])

    try:
        for name in HOSTS:
            start_host(name, name)
        time.sleep(start_time_s + 12 - time.time())
        (tmp_path / "faults.toml").write_text(
            f'format = 1\n[[fault]]\ntime_s = {time.time()}\naction = "kill"\nhosts = ["north"]\n'
        )
        processes["north"].kill()
        time.sleep(1)
        start_host("north", "north-again")
        statuses = {name: process.wait(RUN_TIMEOUT_S) for name, process in processes.items()}
    finally:
        for process in processes.values():
            process.kill()
    assert statuses == {"north": -9, "south": 0, "east": 0, "north-again": 0}

    # Only a host without a history has the table of the last loss.
    name = f"{read_last_version(tmp_path / 'south')}.json"
    (tmp_path / "east/tables").mkdir(exist_ok=True)
    for path in list(tmp_path.glob(f"[ns]o*/tables/{name}")):
        path.replace(tmp_path / "east/tables" / name)

    result = run_ras_sim(
        *("merge", scenario_path, *(tmp_path / name for name in processes)),
        *("--inventory", inventory_path, "--faults", tmp_path / "faults.toml"),
        *("-o", tmp_path / "merged"),
    )
    summary = json.loads((tmp_path / "merged/summary.json").read_text())
    assert summary["passed"], result.stdout
    assert "computation_failed" not in (tmp_path / "merged/alarms.jsonl").read_text()
    assert [event["event_id"] for event in summary["events"]] == ["0-1", "1-1", "0-2", "1-2"]
    assert summary["promises"]["P2"]["checked"] > 100

    assert not [fault for fault in summary["test_bed_faults"] if "of the telemetry" in fault]

    # Any host's breakers can name a version that no episode has, so every archived one is kept.
    archives = {name: list_archived_versions(tmp_path / name) for name in (*processes, "merged")}
    assert archives["merged"] == set().union(*archives.values())
    # Only the leader's host archives each push, and any controller can be the leader.
    last_version = read_last_version(tmp_path / "merged")
    assert archives["merged"] & set(range(last_version - 4, last_version - 1))

    # The same records fall short of a scenario with more telemetry.
    heavier_path = write_small_scenario(
        tmp_path / "heavier.toml", scenario | {"system": {"telemetry_per_s": 9000}}
    )
    result = run_ras_sim(
        *("merge", heavier_path, *(tmp_path / name for name in processes)),
        *("--inventory", inventory_path, "--faults", tmp_path / "faults.toml"),
        *("-o", tmp_path / "merged-with-shortfall"),
    )
    assert result.returncode == 3, result.stdout
    assert "south: controller:2 received" in result.stdout

    result = run_ras_sim(
        *("merge", scenario_path, *(tmp_path / name for name in processes)),
        *("--inventory", inventory_path, "-o", tmp_path / "merged-without-faults"),
    )
    assert result.returncode == 1
    assert "the records are incomplete, and no fault stops host north" in result.stdout


@pytest.mark.parametrize(
    ("hosts", "step", "message"),
    [
        (HOSTS | {"east": {"zones": [2]}}, STEPS[0], "no host with 5 in its zones"),
        (HOSTS | {"east": {"zones": [2, 5, 0]}}, STEPS[0], "hosts.toml:16: zones lists an ID"),
        (HOSTS, {"at_s": 1, "action": "trip", "select": "largest"}, "listed contingencies"),
    ],
)
def test_invalid_input_is_refused(tmp_path, hosts, step, message):
    write_small_scenario(tmp_path / "scenario.toml", {"duration_s": 5, "step": [step]})
    write_inventory(tmp_path / "hosts.toml", hosts)
    result = run_ras_sim(*make_host_arguments(tmp_path, "north", int(time.time()), "north"))
    assert result.returncode == 2
    assert message in result.stderr
