"""Requests manual sheds at random controllers, and compares their reports with the breakers."""

import contextlib
import http.client
import math

from cluster_support import wait_until

SHED_MW = 5
MAX_SHED_COUNT = 12


def request_sheds(cluster, generator, is_finished):
    """Repeats each request with its key until it is decided, and returns the accepted commands."""
    refusal_count = 0

    def send_request():
        nonlocal refusal_count
        key = f"shed-{len(commands)}-{refusal_count}"
        options = {"headers": {"Idempotency-Key": key}, "controller": generator.randrange(5)}
        with contextlib.suppress(OSError, http.client.HTTPException):
            reply = cluster.send_request("POST", "/manual-sheds", {"load_mw": SHED_MW}, **options)
            refusal_count += reply.status == 409
            return reply.json.get("command")
        return None

    commands = []
    while len(commands) < MAX_SHED_COUNT and not is_finished.wait(generator.uniform(0.2, 2)):
        commands.append(wait_until(send_request))
    return commands


def find_shed_violations(cluster, commands):
    def read_outcomes():
        replies = [cluster.send_request("GET", f"/commands/{c['command_id']}") for c in commands]
        if all(reply.status == 200 and reply.json["state"] != "in_progress" for reply in replies):
            return [reply.json for reply in replies]
        return None

    outcomes = wait_until(read_outcomes)
    trips = [record for record in cluster.list_operations() if record["command"] == "trip"]
    reported = sorted(feeder for outcome in outcomes for feeder in outcome["operated_feeders"])
    if reported != (opened := sorted(trip["feeder"] for trip in trips)):
        yield f"the manual sheds report feeders {reported}, but {opened} opened"
    for command in commands + outcomes:
        load_mw = sum(t["load_mw"] for t in trips if t["feeder"] in command["operated_feeders"])
        is_short = command["state"] == "completed" and load_mw < 0.95 * SHED_MW
        if is_short or not math.isclose(command["actual_mw"], load_mw, rel_tol=0.02, abs_tol=0.1):
            yield f"{command} has opened {load_mw} MW"
