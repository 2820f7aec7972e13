"""Operators that read and write throughout a campaign, whatever its faults."""

import os
import time

from client_log import get_time_us
from recording_client import RecordingClient

READ_PATHS = (
    *("/settings",) * 4,
    *("/status", "/zones", "/zones", "/units", "/health", "/matrix", "/events?limit=10"),
    *("/trips?limit=10", "/unit-trips?limit=10", "/zones?allow_stale=true"),
)
READ_INTERVAL_S = 0.2
WRITE_INTERVAL_S = 12
MAX_INHIBITED_FEEDERS = 3
STALL_THRESHOLD_US = 10_000


def read_continuously(client: RecordingClient, controller: int) -> None:
    while True:
        client.send_request(controller, "GET", client.random.choice(READ_PATHS))
        time.sleep(client.random.uniform(0, 2 * READ_INTERVAL_S))


def choose_inhibits(client: RecordingClient) -> dict:
    """Chooses from armed targets, so that an ignored inhibit would move a breaker."""
    status, matrix = client.send_until_decided("GET", "/matrix")
    rows = [row for row in matrix["contingencies"] if row["feeder_count"]] if status == 200 else []
    if not rows:
        return {"inhibited_feeders": []}
    row = max(client.random.sample(rows, min(5, len(rows))), key=lambda row: row["feeder_count"])
    path = f"/entry?contingencies={row['contingency']}"
    feeders = client.send_until_decided("GET", path, reduce=lambda _: None)[1].get("feeders", [])
    units = [unit for row in matrix["contingencies"] for unit in row["units"]]
    return {
        "inhibited_feeders": sorted(
            client.random.sample(feeders, min(len(feeders), MAX_INHIBITED_FEEDERS))
        ),
        "inhibited_units": client.random.sample(units, min(len(units), 1)),
    }


def write_settings_continuously(client: RecordingClient) -> None:
    """All writers wake at the same multiples of WRITE_INTERVAL_S, so their changes conflict."""
    while True:
        changes = choose_inhibits(client)
        status, current = client.send_until_decided("GET", "/settings")
        time.sleep(WRITE_INTERVAL_S - time.time() % WRITE_INTERVAL_S)
        if status != 200:
            continue
        body = {
            "expected_revision": current["revision"],
            "changes": changes,
            "comment": client.create_comment(),
        }
        for _ in range(2):  # The repeat must return the first result.
            client.send_until_decided("PATCH", "/settings", body)
            client.send_request(client.choose_controller(), "GET", "/settings")


def run_rasctl_continuously(client: RecordingClient, contingency_count: int) -> None:
    while True:
        time.sleep(client.random.uniform(5, 15))
        contingency, comment = client.random.randrange(contingency_count), client.create_comment()
        if client.random.random() < 0.3:
            gain = f"gains.{contingency}={client.random.uniform(1, 1.01):.5f}"
            client.run_rasctl("settings", "set", gain, "-m", comment, comment=comment)
        else:
            client.run_rasctl("test", f"id:{contingency}", "-m", comment, comment=comment)


def record_stalls(client: RecordingClient, core: int, is_realtime: bool) -> None:
    """Records each late wake-up on the core. The trip path runs at real-time priority, and the
    API and the simulated equipment at normal priority."""
    os.sched_setaffinity(0, {core})
    if is_realtime:
        client.raise_priority(99)
    while True:
        start_us = get_time_us()
        time.sleep(0.01)
        if (delay_us := get_time_us() - start_us - 10_000) > STALL_THRESHOLD_US:
            client.log.write_record("stall", is_realtime=is_realtime, duration_us=delay_us)
