"""A read is current, or says that it is not."""

import contextlib
import json

import pytest
from check_linearizability import Call, find_violations, record_calls
from cluster_support import wait_until


@pytest.mark.parametrize(
    "call",
    [
        Call("/settings", 0, 4, 5, "ok", 0, "stale"),
        Call("/settings", 0, 0, 1, "ok", 1, "first"),
        Call("write", 0, 2, 3, "ok", 1, "second"),
        Call("write", 0, 4, 5, "conflict", 2, "refused"),
    ],
)
def test_checker_rejects_a_history_that_is_not_linearizable(call):
    write = Call("write", 0, 2, 3, "ok", 1, "first")
    assert not list(find_violations([write]))
    assert list(find_violations([write, call]))


def change_gain(cluster, revision, controller):
    body = {"expected_revision": revision, "changes": {"gains": {"0": 1.01 + revision / 100}}}
    return cluster.send_request("PATCH", "/settings", body, controller=controller)


def test_cut_off_controller_refuses_or_labels_its_answers(cluster):
    cluster.run_step("partition", "nodes=controller:0")
    assert not cluster.read_api("/status")["is_caught_up"]
    revision = cluster.read_api("/settings", 1)["revision"]
    assert change_gain(cluster, revision, 1).status == 200
    assert cluster.send_request("GET", "/settings").status == 503
    assert change_gain(cluster, revision + 1, 0).status == 503
    stale = cluster.send_request("GET", "/settings?allow_stale=true")
    assert (stale.json["revision"], stale.headers["RAS-Stale"]) == (revision, "true")
    assert cluster.read_rasctl("status")["settings_revision"] == revision + 1
    wait_until(lambda: "no_quorum" in cluster.check_rasctl("alarms", "list", "--controller", 0))
    assert "STALE DATA" in cluster.run_rasctl("alarms", "list", "--controller", "0").stderr
    wait_until(lambda: "no_quorum" not in cluster.check_rasctl("alarms", "list"))
    confirmation = cluster.run_rasctl("monitor-only", "status", "--wait", "1", "--controller", "0")
    assert confirmation.returncode != 0 and "has confirmed" not in confirmation.stdout
    cluster.run_step("heal")
    wait_until(lambda: cluster.read_api("/status")["is_caught_up"])


def test_setting_is_in_force_once_every_substation_has_it(cluster):
    cluster.run_step("partition", "nodes=substation:3")
    revision = cluster.read_api("/settings")["revision"]
    assert change_gain(cluster, revision, 0).json["state"] == "pending"
    expected = {"state": "partial", "pending_substation_count": 1}
    wait_until(lambda: expected.items() <= cluster.read_api("/settings").items())
    cluster.run_step("heal")
    wait_until(lambda: cluster.read_api("/settings")["state"] == "in_force")


def test_setting_is_pending_while_a_detector_can_name_an_older_table(cluster):
    site = cluster.read_api("/grid")["contingencies"][0]["detector_site"]
    detectors = json.dumps([f"detector:{2 * site + side}" for side in (0, 1)])
    feeder = cluster.read_api("/entry?contingencies=0")["feeders"][0]
    cluster.run_step("partition", "nodes=all", f"from={detectors}", "one_way=true")
    revision = cluster.read_api("/settings")["revision"]
    body = {"expected_revision": revision, "changes": {"inhibited_feeders": [feeder]}}
    assert cluster.send_request("PATCH", "/settings", body).status == 200
    cluster.wait_for_settings_in_table()
    assert cluster.read_api(f"/settings/history/{revision}")["state"] == "superseded"
    wait_until(lambda: cluster.read_api("/settings")["state"] == "in_force")
    report = cluster.trip_largest()
    cluster.run_step("heal")
    opened = [trip["feeder"] for trip in cluster.list_operations(event_id=report["event_id"])]
    assert report["contingency"] == 0 and feeder not in opened
    cluster.restore_grid()


def test_starting_controller_marks_its_view_of_the_protection_as_stale(cluster):
    wait_until(lambda: cluster.read_api("/matrix")["contingencies"][0]["protection"] == "protected")
    cluster.run_step("partition", "nodes=detectors", "from=controller:0", "one_way=true")
    restarted_at_us = cluster.read_api("/status")["time_us"]
    cluster.run_step("restart", "nodes=controller:0")

    def is_current():
        with contextlib.suppress(OSError):
            response = cluster.send_request("GET", "/matrix?allow_stale=true")
            return response.status == 200 and "RAS-Stale" not in response.headers

    wait_until(is_current)
    elapsed_us = cluster.read_api("/status")["time_us"] - restarted_at_us
    cluster.run_step("heal")
    cluster.check_rasctl("status", "--wait-healthy", 60)
    # A node counts as silent after 4 s.
    assert elapsed_us >= 4_000_000


def test_without_a_quorum_a_shed_is_shown_and_an_expired_table_is_not(cluster):
    cluster.run_step("pause", 'nodes=["controller:2", "controller:3", "controller:4"]')
    event_id = json.loads(cluster.run_step("trip", "select=largest"))["event_ids"][0]

    def shows_shed():
        event = cluster.send_request("GET", f"/events/{event_id}?allow_stale=true").json
        shed_mw = sum(trip["load_mw"] for trip in cluster.list_operations(event_id=event_id))
        return shed_mw > 0 and event.get("tripped_mw") == pytest.approx(shed_mw, rel=0.02)

    wait_until(shows_shed, 30)
    assert "STALE DATA" in cluster.run_rasctl("event", "list", "--controller", "0").stderr
    path = "/entry?contingencies=0&allow_stale=true"
    wait_until(lambda: "has expired" in cluster.send_request("GET", path).text, 30)
    cluster.run_step("resume", "nodes=down")
    wait_until(lambda: cluster.read_api("/status")["is_caught_up"])
    cluster.restore_grid()


def test_calls_under_controller_faults_are_linearizable(cluster):
    calls = record_calls(cluster, 1000, seed=1)
    assert not list(find_violations(calls))
    assert any(call.operation == "write" and call.outcome == "ok" for call in calls)
