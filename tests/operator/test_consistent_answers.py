"""Previews, reports and records agree with each other and with what the breakers did."""

import csv
import json

import pytest
from cluster_support import wait_until
from operator_support import read_stream_events


def read_sequence(cluster, event_id):
    return list(csv.DictReader(cluster.check_rasctl("event", "sequence", event_id).splitlines()))


def test_a_functional_test_reads_as_no_operation(cluster):
    with cluster.open_request("GET", "/stream") as stream:
        event = json.loads(cluster.run_rasctl("test", "0", "--json").stdout)
        events = read_stream_events(stream)
        reports = next(data for _, event_type, data in events if event_type == "report")
    assert "tripped" not in json.dumps(reports)
    assert cluster.read_api("/actions")["items"][0]["command"]["actual_mw"] == 0
    assert (event["tripped_mw"], event["openings"], event["status_counts"]["tripped"]) == (0, [], 0)
    assert {(target["status"], target["trip"]) for target in event["targets"]} == {
        ("confirmed", None)
    }
    rows = read_sequence(cluster, event["event_id"])
    assert {(row["status"], row["load_mw"]) for row in rows} == {
        ("test_started", ""),
        ("confirmed", ""),
    }


def test_a_manual_shed_opens_the_previewed_feeders(cluster):
    first_index = len(cluster.list_operations())
    preview = cluster.read_rasctl("shed", 30, "--preview")
    assert 30 <= preview["load_mw"] < 33
    outdated = {"load_mw": 60, "feeders": preview["feeders"]}
    response = cluster.send_request("POST", "/manual-sheds", outdated)
    assert response.status == 409 and "preview the shed again" in response.json["error"]
    assert cluster.list_operations()[first_index:] == []

    body = {"load_mw": 30, "feeders": preview["feeders"]}
    shed = cluster.send_request("POST", "/manual-sheds", body).json
    assert shed["feeders"] == preview["feeders"]
    assert shed["load_mw"] == pytest.approx(preview["load_mw"], rel=0.05)
    wait_until(
        lambda: (
            sorted(trip["feeder"] for trip in cluster.list_operations()[first_index:])
            == preview["feeders"]
        )
    )
    cluster.restore_grid()


def test_disarmed_contingencies_count_nowhere_and_the_preview_warns(cluster):
    rows = cluster.read_api("/matrix")["contingencies"]
    assert rows[0]["armed_mw"] == rows[0]["entry_mw"] > 0
    changes = [f"modes.{row['contingency']}=disarmed" for row in rows]
    assert "removes the protection" in cluster.check_rasctl(
        "settings", "set", *changes, "--preview"
    )
    preview = cluster.read_rasctl("settings", "set", *changes, "--preview")
    assert len(preview["removed_protections"]) == len(rows)
    assert {row["after"]["armed_mw"] for row in preview["contingencies"]} == {0}

    cluster.check_rasctl("settings", "set", *changes)
    cluster.wait_for_settings_in_table()
    row = cluster.read_api("/matrix")["contingencies"][0]
    assert (row["armed_mw"], sum(row["zone_mw"]), row["verified_by"]) == (0, 0, "none")
    assert row["entry_mw"] > 0 == cluster.read_api("/entry?contingencies=0")["load_mw"]
    cluster.check_rasctl("settings", "set", *(text.replace("=dis", "=") for text in changes))
    cluster.wait_for_settings_in_table()


def test_undetected_losses_count_nowhere(cluster):
    cluster.run_step("kill", "nodes=detectors")
    wait_until(lambda: {zone["armed_mw"] for zone in cluster.read_api("/zones")["zones"]} == {0})
    matrix = cluster.read_api("/matrix")
    rows = matrix["contingencies"] + matrix["groups"]
    assert {(row["armed_mw"], row["verified_by"]) for row in rows} == {(0, "none")}
    assert cluster.read_api("/entry?contingencies=0")["load_mw"] == 0
    cluster.run_step("restart", "nodes=down")
    wait_until(lambda: cluster.read_api("/zones")["protection_counts"]["unprotected"] == 0)


def test_an_event_lists_the_frequency_loop_and_names_one_version(cluster):
    cluster.run_step("partition", "nodes=detectors")
    cluster.run_step("trip", "select=largest")
    cluster.run_step("step_load", "percent=10")
    wait_until(lambda: cluster.list_operations(cause="frequency_loop"))
    cluster.run_step("heal")
    # The previous test has restarted the detectors, so the step cannot predict the event's ID.
    *_, event_id = wait_until(
        lambda: [e["event_id"] for e in cluster.read_api("/events")["items"] if not e["is_test"]]
    )

    def are_records_complete():
        expected = sorted(
            trip["feeder"] for trip in cluster.list_operations(cause="frequency_loop")
        )
        openings = cluster.send_request("GET", f"/events/{event_id}").json.get("openings", [])
        reported = [item["feeders"] for item in openings if item["cause"] == "frequency_loop"]
        return reported == [expected] and expected == sorted(
            int(row["feeder"])
            for row in read_sequence(cluster, event_id)
            if row["cause"] == "frequency_loop"
        )

    wait_until(are_records_complete)
    version = cluster.read_api(f"/events/{event_id}")["version"]
    assert read_sequence(cluster, event_id)[0]["version"] == str(version)
    assert "Opened by frequency_loop" in cluster.check_rasctl("event", "show", event_id)
