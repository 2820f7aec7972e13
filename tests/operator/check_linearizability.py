"""Records API calls under random controller faults, and checks that they are linearizable.

Clients read and compare-and-set the settings, and read the newest table, at random controllers.
Both objects number their states, so a history is linearizable exactly if those numbers respect
the real-time order of the calls, and each number has one value that was written in time.
Meanwhile one client requests manual sheds, whose reports must match the breakers.

    PYTHONPATH=tests/support:tests/cluster tests/operator/check_linearizability.py DIRECTORY
"""

import argparse
import http.client
import json
import math
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from cluster_support import write_small_scenario
from manual_shed_history import find_shed_violations, request_sheds
from operator_support import OperatorCluster

CLIENT_COUNT = 24


@dataclass
class Call:
    operation: str
    controller: int
    start_s: float
    end_s: float = math.inf
    # "ok", "conflict", "stale" (labelled so) or "unknown" (503 or no answer).
    outcome: str = "unknown"
    # The revision or version that was read, or that a write tried to create.
    number: int | None = None
    value: str | None = None


def execute_call(cluster, call, known_revision):
    options = {"controller": call.controller}
    if call.operation == "write":
        call.number, call.value = known_revision + 1, f"{threading.get_ident()} {call.start_s}"
        changes = {"gains": {"0": 1.0 + call.number % 10 / 100}}
        body = {"expected_revision": known_revision, "changes": changes, "comment": call.value}
        response = cluster.send_request("PATCH", "/settings", body, **options)
    else:
        response = cluster.send_request("GET", call.operation, **options)
    assert response.status in (200, 409, 503), response.text
    call.end_s = time.monotonic()
    if response.status != 200:
        call.outcome = "conflict" if response.status == 409 else "unknown"
        return
    call.outcome = "stale" if response.headers["RAS-Stale"] else "ok"
    document = response.json
    if call.operation == "/status":
        assert document["is_caught_up"] == (call.outcome == "ok")
        call.number = document["settings_revision"]
    elif call.operation.startswith("/tables"):
        call.number, call.value = document["items"][0]["version"], document["items"][0]["digest"]
    else:
        call.number, call.value = document["revision"], document["comment"]


def inject_fault(cluster, generator):
    nodes = generator.choice(["leader", *(f"controller:{index}" for index in range(5))])
    pair = json.dumps([f"controller:{index}" for index in generator.sample(range(5), 2)])
    fault, repair = generator.choice(
        [
            (["partition", f"nodes={nodes}"], ["heal"]),
            (["partition", f"nodes={pair}"], ["heal"]),
            (["partition", f"nodes={nodes}", "one_way=true"], ["heal"]),
            (["pause", f"nodes={nodes}"], ["resume", "nodes=down"]),
            (["kill", f"nodes={pair}"], ["restart", "nodes=down"]),
            (["kill", f"nodes={nodes}"], ["restart", "nodes=down", "disk=empty"]),
        ]
    )
    for step in (fault, repair):
        cluster.run_step(*step)
        time.sleep(generator.uniform(0.5, 3))


def record_calls(cluster, call_count, seed):
    calls = []
    revisions = {cluster.read_api("/settings")["revision"]}
    is_finished = threading.Event()
    operations = ["write", "/settings", "/settings?allow_stale=true", "/status", "/tables?limit=1"]

    def run_client(generator):
        while not is_finished.wait(0.02):
            call = Call(generator.choice(operations), generator.randrange(5), time.monotonic())
            try:
                execute_call(cluster, call, max(revisions))
            except ConnectionRefusedError:
                continue
            except (OSError, http.client.HTTPException):
                pass
            calls.append(call)
            if call.outcome == "ok" and not call.operation.startswith("/tables"):
                revisions.add(call.number)

    generator = random.Random(seed)
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        clients = [
            pool.submit(run_client, random.Random(generator.random())) for _ in range(CLIENT_COUNT)
        ]
        try:
            while len(calls) < call_count and not any(client.done() for client in clients):
                inject_fault(cluster, generator)
        finally:
            is_finished.set()
        for client in clients:
            client.result()
    return calls


def find_order_violations(calls):
    """calls are the successful calls on one object."""
    ended = sorted(calls, key=lambda call: call.end_s, reverse=True)
    highest = -1
    values = {}
    for call in sorted(calls, key=lambda call: call.start_s):
        while ended[-1].end_s < call.start_s:
            highest = max(highest, ended.pop().number)
        if call.number < highest + (call.operation == "write"):
            yield f"{call} began after number {highest} was returned"
        if call.value is not None and values.setdefault(call.number, call.value) != call.value:
            yield f"{call} gives its number a second value"


def find_violations(calls):
    tables = [call for call in calls if call.operation.startswith("/tables")]
    settings = [call for call in calls if not call.operation.startswith("/tables")]
    for object_calls in (tables, settings):
        yield from find_order_violations([call for call in object_calls if call.outcome == "ok"])
    writes = {}
    for call in settings:
        if call.operation == "write" and call.outcome != "conflict":
            writes.setdefault(call.number, []).append(call)
    for call in settings:
        # A conflict says that another write had created the revision, whatever its value.
        is_conflict = call.outcome == "conflict"
        if is_conflict or (call.outcome == "ok" and call.number >= min(writes, default=math.inf)):
            sources = [write for write in writes.get(call.number, []) if write.start_s < call.end_s]
            if not any(is_conflict or call.value in (None, write.value) for write in sources):
                yield f"{call} shows a revision that no earlier call wrote"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--calls", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    scenario = write_small_scenario(directory / "scenario.toml", {"duration_s": 1})
    with OperatorCluster(scenario, directory / "output") as cluster, ThreadPoolExecutor(1) as pool:
        is_finished = threading.Event()
        sheds = pool.submit(request_sheds, cluster, random.Random(arguments.seed), is_finished)
        try:
            calls = record_calls(cluster, arguments.calls, arguments.seed)
        finally:
            is_finished.set()
        violations = list(find_shed_violations(cluster, sheds.result()))
    print(f"{len(sheds.result()):6} manual sheds")
    (directory / "calls.jsonl").write_text("".join(json.dumps(asdict(c)) + "\n" for c in calls))
    violations += find_violations(calls)
    for (operation, outcome), count in sorted(
        Counter((c.operation, c.outcome) for c in calls).items()
    ):
        print(f"{count:6} {operation} {outcome}")
    print(*violations, f"{len(calls)} calls, {len(violations)} violations", sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
