"""A restoration waits, can be cancelled, and closes an unproven feeder only on a confirmation."""

import json

import pytest
from cluster_support import wait_until


def start_restoration(cluster):
    return wait_until(lambda: cluster.send_request("POST", "/restorations", {}).json.get("command"))


def wait_for_command(cluster, command, predicate):
    def find_command():
        document = cluster.read_api(f"/commands/{command['command_id']}")
        return document if predicate(document) else None

    return wait_until(find_command)


@pytest.mark.parametrize(
    "member", ["feeders", "forced_feeders", "confirmed_openings", "expected_shed_revision"]
)
def test_a_null_selection_is_refused(cluster, member):
    reply = cluster.send_request("POST", "/restorations", {member: None})
    assert reply.status == 400 and member in reply.json["error"]


def test_a_waiting_restoration_says_why_and_can_be_cancelled(cluster):
    close_count = len(cluster.list_operations(command="close"))
    cluster.trip_largest()
    command = start_restoration(cluster)
    waiting = wait_for_command(cluster, command, lambda item: "reserve" in item["message"])
    assert (waiting["state"], waiting["failed_feeders"]) == ("waiting", [])
    assert waiting["expires_at_us"] > cluster.read_api("/status")["time_us"]
    assert "waiting until" in cluster.check_rasctl("command", command["command_id"])
    assert "is still to close" in cluster.send_request("POST", "/restorations", {}).json["error"]

    assert "cancelled: 0 feeders" in cluster.check_rasctl("cancel", command["command_id"])
    assert len(cluster.list_operations(command="close")) == close_count
    cluster.restore_grid()
    cancelled = cluster.read_api(f"/commands/{command['command_id']}")
    assert (cancelled["state"], cancelled["operated_feeders"]) == ("cancelled", [])


def test_only_a_substation_that_has_lost_its_counters_needs_a_confirmation(cluster):
    first_index = len(cluster.list_operations())
    feeders = set(cluster.read_rasctl("shed", 70, "--yes")["feeders"])
    wait_until(lambda: len(cluster.list_operations()[first_index:]) == len(feeders))
    trips = cluster.list_operations()[first_index:]
    emptied = trips[0]["substation"]
    unproven = sorted(trip["feeder"] for trip in trips if trip["substation"] == emptied)
    assert feeders > set(unproven)
    shed_at_us = cluster.read_api("/status")["time_us"]
    wait_until(lambda: cluster.read_api("/status")["active_table"]["snapshot_time_us"] > shed_at_us)
    for substation in {trip["substation"] for trip in trips}:
        disk = "empty" if substation == emptied else "intact"
        cluster.run_step("restart", f"nodes=substation:{substation}", f"disk={disk}")
    wait_until(lambda: [item["feeder"] for item in cluster.read_rasctl("unproven")] == unproven)

    command = start_restoration(cluster)
    outcome = wait_for_command(cluster, command, lambda item: item["expires_at_us"] is None)
    assert (outcome["state"], outcome["unproven_feeders"]) == ("partial", unproven)
    assert set(outcome["operated_feeders"]) == feeders - set(unproven)

    opening = cluster.read_rasctl("unproven")[0]
    outdated = {"feeder": unproven[0], "opening_id": opening["opening_id"] - 1}
    body = {"confirmed_openings": [outdated]}
    assert cluster.send_request("POST", "/restorations", body).status == 409
    assert "give --yes" in cluster.check_rasctl("restore", "--confirm", *unproven, status=2)
    arguments = [f"{unproven[0]}@{opening['opening_id']}", *unproven[1:]]
    reply = json.loads(cluster.check_rasctl("restore", "--yes", "--json", "--confirm", *arguments))
    assert reply["command"]["operated_feeders"] == unproven
    assert "confirmed" in cluster.read_api("/actions")["items"][0]["description"]
    cluster.restore_grid()


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ({"confirmed_openings": []}, "confirmed_openings must be an array"),
        ({"confirmed_openings": [3]}, "feeder and opening_id"),
        ({"confirmed_openings": [{"feeder": 3, "opening_id": None}]}, "opening_id"),
        ({"forced_feeders": [10**6]}, "forced_feeders"),
        ({"forced_feeders": [3], "zone": 0}, "zone cannot be combined"),
    ],
)
def test_invalid_feeder_names_are_refused(cluster, body, message):
    response = cluster.send_request("POST", "/restorations", body)
    assert response.status == 400
    assert message in response.json["error"]


def test_load_is_restored_by_mw_and_by_feeder_while_the_import_is_out(cluster):
    cluster.restore_grid()
    first_index = len(cluster.list_operations(command="close"))
    cluster.trip_largest()

    def preview_everything():
        preview = cluster.send_request("POST", "/restorations/preview", {}).json
        is_current = preview.get("hold") and not cluster.read_api("/status")["is_episode_open"]
        return preview if is_current else None

    def list_closed_feeders():
        return {item["feeder"] for item in cluster.list_operations(command="close")[first_index:]}

    everything = wait_until(preview_everything)
    assert everything["reserve_mw"] < everything["load_mw"]
    assert "Reserve (MW)" in cluster.check_rasctl("reserve")
    max_mw = everything["reserve_mw"] / 3
    preview = cluster.read_rasctl("restore", "--mw", max_mw, "--preview")
    assert 0 < preview["load_mw"] <= max_mw and preview["hold"] is None
    for body, status in [
        ({"load_mw": 0.001}, 409),
        ({"load_mw": -1}, 400),
        ({"feeders": []}, 400),
        ({"feeders": preview["feeders"], "load_mw": 1}, 400),
    ]:
        assert cluster.send_request("POST", "/restorations/preview", body).status == status

    def restore_selection(*options):
        return set(cluster.read_rasctl("restore", "--yes", *options)["feeders"])

    feeders = restore_selection("--mw", max_mw)
    wait_until(lambda: list_closed_feeders() == feeders)
    remaining = cluster.read_api("/shed-feeders")["feeders"]
    smallest = min(
        (
            item
            for item in remaining
            if item["feeder"] not in feeders and item["obstacle"] == "none"
        ),
        key=lambda item: item["load_mw"],
    )["feeder"]
    assert restore_selection("--feeder", smallest) == {smallest}
    wait_until(lambda: list_closed_feeders() == feeders | {smallest})
    cluster.check_rasctl("restore", "--feeder", smallest, "--yes", status=1)
    cluster.restore_grid()
