#!/usr/bin/python3
"""Starts a cluster of real processes, plays rounds of faults and losses, and records what its
clients send and receive. check_campaign.py judges the record. Needs only the standard library."""

import argparse
import json
import multiprocessing
import os
import socket
import subprocess
import time
from pathlib import Path

import operator_load
import subscribers
from fault_rounds import ROUND_NAMES, SETTLING_S, FaultRounds
from recording_client import RecordingClient, select_members

START_TIMEOUT_S = 600
WRITER_COUNT = 2
HISTORY_ROUTES = (
    *("/events", "/episodes", "/trips", "/unit-trips", "/openings", "/loop-actions"),
    *("/settings/history", "/actions"),
)


def wait_for_cluster(process: subprocess.Popen, run_directory: Path) -> None:
    end_s = time.monotonic() + START_TIMEOUT_S
    while not (run_directory / "cluster.json").exists():
        if process.poll() is not None or time.monotonic() > end_s:
            raise SystemExit(f"ras-sim up did not arm a cluster in {run_directory}")
        time.sleep(0.2)


def enable_iec104(rounds: FaultRounds) -> list[int]:
    """Returns each controller's port."""
    nodes = Path(rounds.client.cluster["deployment_directory"]) / "nodes"
    # Below the ephemeral range, so that no client takes a port while its controller is down.
    ports = [port for port in range(12404, 12504) if is_port_free(port)]
    for controller, port in enumerate(ports[: rounds.client.controller_count]):
        (nodes / f"controller-{controller}" / "iec104.toml").write_text(
            f'format = 1\nlisten = "127.0.0.1:{port}"\nmasters = ["127.0.0.1"]\n'
            f"common_address = {subscribers.COMMON_ADDRESS}\n"
        )
    rounds.run_step("restart", nodes="controllers")
    rounds.wait_for_recovery()
    return ports


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def start_client(arguments, name: str, function, *parameters) -> multiprocessing.Process:
    """Each client is a process, so that none delays another's timestamps."""
    client = RecordingClient(
        arguments.output_directory, arguments.bin_directory, name, arguments.seed
    )
    process = multiprocessing.Process(
        target=function, args=(client, *parameters), name=name, daemon=True
    )
    process.start()
    return process


def start_observers(arguments, ports: list[int], controller_count: int) -> list:
    observers = [
        start_client(arguments, f"stalls-{core}", operator_load.record_stalls, core, is_realtime)
        for core in os.sched_getaffinity(0)
        for is_realtime in (False, True)
    ]
    for index in range(controller_count):
        observers += [
            start_client(arguments, f"stream-{index}", subscribers.record_stream, index),
            start_client(
                arguments, f"iec104-{index}", subscribers.record_iec104, index, ports[index]
            ),
            start_client(arguments, f"reader-{index}", operator_load.read_continuously, index),
        ]
    return observers


def stop_clients(processes: list[multiprocessing.Process]) -> None:
    failed = [process.name for process in processes if not process.is_alive()]
    for process in processes:
        process.terminate()
        process.join()
    if failed:
        raise SystemExit(f"these clients failed, so the record is incomplete: {failed}")


def reduce_incident(report: dict) -> dict:
    members = ("kind", "id", "status", "power_mw", "commanded_at_us", "closed_at_us", "outage")
    return select_members(report, "started_at_us", "ended_at_us", "frequency", "opened") | {
        "operations": [select_members(operation, *members) for operation in report["operations"]],
        "event_ids": [loss["event_id"] for loss in report["losses"]],
    }


def read_final_history(rounds: FaultRounds) -> None:
    client = rounds.client
    for controller in range(client.controller_count):
        for route in HISTORY_ROUTES:
            if not any(client.read_pages(controller, route) is not None for _ in range(20)):
                raise SystemExit(f"controller {controller} does not serve {route}")
    for incident in rounds.read_api("/incidents?limit=1000")["items"]:
        for controller in range(client.controller_count):
            path = f"/incidents/{incident['incident_id']}?operations=all"
            client.send_request(controller, "GET", path, timeout_s=60, reduce=reduce_incident)
    for event in rounds.read_api("/events?limit=1000", reduce=lambda _: None)["items"]:
        if not event["is_test"]:
            rounds.read_api(
                f"/events/{event['event_id']}",
                reduce=lambda body: {key: body[key] for key in ("event_id", "aliases")},
            )


def play_campaign(arguments) -> None:
    run_directory = arguments.output_directory
    (run_directory / "clients").mkdir()
    client = RecordingClient(run_directory, arguments.bin_directory, "driver", arguments.seed)
    rounds = FaultRounds(client, run_directory)
    rounds.run_step("snapshot_disk", nodes="all")
    ports = enable_iec104(rounds)
    observers = start_observers(arguments, ports, client.controller_count)
    writers = [
        start_client(arguments, f"writer-{index}", operator_load.write_settings_continuously)
        for index in range(WRITER_COUNT)
    ]
    contingency_count = len(rounds.grid["contingencies"])
    writers.append(
        start_client(arguments, "rasctl", operator_load.run_rasctl_continuously, contingency_count)
    )
    time.sleep(arguments.warm_up_s)
    end_s = time.monotonic() + arguments.duration_s
    names = arguments.rounds * arguments.repeats
    client.random.shuffle(names)
    for name in names:
        if time.monotonic() < end_s:
            print(f"round {name}", flush=True)
            try:
                rounds.play_round(name)
            except RuntimeError as error:
                client.log.write_record("abort", name=name, error=str(error)[:400])
                break
    stop_clients(writers)
    time.sleep(SETTLING_S)
    stop_clients(observers)
    read_final_history(rounds)
    client.log.write_record("end", controller_count=client.controller_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="its grid, system and network are used")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", nargs="+", choices=ROUND_NAMES, default=ROUND_NAMES)
    parser.add_argument("--repeats", type=int, default=1, help="how often each round is played")
    parser.add_argument("--duration-s", type=float, default=3600, help="no round starts later")
    parser.add_argument("--warm-up-s", type=float, default=10, help="for the search for units")
    parser.add_argument(
        "--bin-directory", type=Path, default=Path(__file__).resolve().parents[3] / "build/bin"
    )
    arguments = parser.parse_args()
    if arguments.output_directory.exists():
        parser.error(f"output_directory {arguments.output_directory} exists")
    command = [arguments.bin_directory / "ras-sim", "up", arguments.scenario]
    command += ["-o", arguments.output_directory, "--seed", str(arguments.seed)]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as process:
        try:
            wait_for_cluster(process, arguments.output_directory)
            play_campaign(arguments)
        finally:
            process.terminate()
    print(json.dumps({"ras_sim_exit_status": process.returncode}))


if __name__ == "__main__":
    main()
