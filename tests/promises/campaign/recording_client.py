"""An HTTP API client and a rasctl wrapper that record each request with its response."""

import http.client
import json
import os
import random
import ssl
import subprocess
import time
import uuid
from pathlib import Path
from urllib.parse import urlsplit

from client_log import ClientLog, get_time_us

NO_RESPONSE = 0
UNDECIDED_STATUSES = (NO_RESPONSE, 503)


def list_by_state(nodes: list[dict]) -> dict:
    return {index: node["state"] for index, node in enumerate(nodes) if node["state"] != "current"}


def select_members(document: dict, *names: str) -> dict:
    return {name: document[name] for name in names if name in document}


def reduce_revision(body: dict) -> dict:
    settings = select_members(
        body["settings"], "inhibited_feeders", "inhibited_units", "protected_feeders"
    )
    return select_members(body, "revision", "state", "comment") | {"settings": settings}


# The members of large responses that the checks read. Other responses are recorded whole.
REDUCERS = {
    "/settings": reduce_revision,
    "/status": lambda body: select_members(body, "time_us", "is_armed", "active_table", "role"),
    "/health": lambda body: {
        "substation": list_by_state(body["substations"]),
        "detector": list_by_state(body["detectors"]),
    },
    "/matrix": lambda body: {
        "protected": [
            row["contingency"] for row in body["contingencies"] if row["protection"] == "protected"
        ]
    },
    "/zones": lambda body: {
        name: [feeder for zone in body["zones"] for feeder in zone[name]]
        for name in ("shed_feeders", "unconfirmed_feeders")
    },
    "/units": lambda body: {
        state: [item["unit"] for item in body["items"] if item["state"] == state]
        for state in ("tripped", "available")
    },
}


def open_connection(cluster: dict, controller: int, timeout_s: float) -> http.client.HTTPConnection:
    context = ssl.create_default_context(cafile=cluster["ca_file"])
    address = urlsplit(cluster["urls"][controller]).netloc
    return http.client.HTTPSConnection(address, timeout=timeout_s, context=context)


class RecordingClient:
    def __init__(self, run_directory: Path, bin_directory: Path, name: str, seed: int) -> None:
        self.cluster = json.loads((run_directory / "cluster.json").read_text())
        self.bin_directory = bin_directory
        self.controller_count = len(self.cluster["urls"])
        self.log = ClientLog(run_directory, name)
        self.random = random.Random(f"{seed} {name}")

    def choose_controller(self) -> int:
        return self.random.randrange(self.controller_count)

    def raise_priority(self, priority: int) -> None:
        try:
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))
        except PermissionError:
            self.log.write_record("note", text=f"real-time priority {priority} was refused")

    def create_comment(self) -> str:
        """Identifies one write in the history."""
        return uuid.uuid4().hex[:12]

    def send_request(self, controller, method, path, body=None, timeout_s=4, reduce=None, **labels):
        """Returns the status, or NO_RESPONSE, and the whole response. The comment of a write is
        also its idempotency key."""
        headers = {"Authorization": f"Bearer {self.cluster['token']}"}
        if body is not None:
            headers |= {"Content-Type": "application/json", "Idempotency-Key": body["comment"]}
        connection = open_connection(self.cluster, controller, timeout_s)
        start_us = get_time_us()
        try:
            connection.request(method, f"/api/v1{path}", body and json.dumps(body), headers)
            reply = connection.getresponse()
            status, content = reply.status, reply.read()
            is_stale = reply.getheader("RAS-Stale") == "true"
            end_us = get_time_us()
            response = json.loads(content)
        except (OSError, http.client.HTTPException) as error:
            status, is_stale, response = NO_RESPONSE, False, {"error": repr(error)}
            end_us = get_time_us()
        finally:
            connection.close()
        route = urlsplit(path).path
        reduce = reduce or REDUCERS.get(route)
        self.log.write_record(
            "request",
            time_us=end_us,
            start_us=start_us,
            controller=controller,
            method=method,
            route=route,
            path=path,
            body=body,
            status=status,
            is_stale=is_stale,
            response=reduce(response) if reduce and status == 200 else response,
            **labels,
        )
        return status, response

    def send_until_decided(self, method, path, body=None, deadline_s=60, **options):
        """Repeats the request on random controllers, as docs/reference/api.md advises."""
        end_s = time.monotonic() + deadline_s
        while True:
            status, response = self.send_request(
                self.choose_controller(), method, path, body, **options
            )
            if status not in UNDECIDED_STATUSES or time.monotonic() > end_s:
                return status, response
            time.sleep(0.2)

    def read_pages(self, controller: int, route: str) -> list[dict] | None:
        """Records the items as the controller's final history. None if a page is not served."""
        items, query = [], ""
        while True:
            status, page = self.send_request(
                controller, "GET", f"{route}?limit=1000{query}", timeout_s=30, reduce=lambda _: None
            )
            if status != 200:
                return None
            items += page["items"]
            if not page["next_cursor"]:
                self.log.write_record("history", controller=controller, route=route, items=items)
                return items
            query = f"&cursor={page['next_cursor']}"

    def run_rasctl(self, *arguments: str, **labels: object) -> int:
        command = [self.bin_directory / "rasctl", "--profile", self.cluster["profile_file"]]
        start_us = get_time_us()
        result = subprocess.run([*command, *arguments], capture_output=True, text=True)
        self.log.write_record(
            "rasctl",
            start_us=start_us,
            arguments=arguments,
            exit_status=result.returncode,
            output=(result.stdout + result.stderr)[:400],
            **labels,
        )
        return result.returncode
