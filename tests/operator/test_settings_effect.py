"""A priority or a gain moves the shed as docs/arming.md says, within two versions."""

from collections import Counter

import pytest
from cluster_support import wait_until

INTERCONNECTOR = 0


def change_settings(cluster, changes):
    """Returns the first active table with the change, which must be at most two versions later."""
    body = {"expected_revision": cluster.read_api("/settings")["revision"], "changes": changes}
    response = cluster.send_request("PATCH", "/settings", body)
    response.check_success()
    cluster.wait_for_settings_in_table()
    # A version that was computed before the change can be committed after it. The next cannot be.
    stale_versions = [
        item
        for item in cluster.read_api("/tables?limit=100")["items"]
        if item["snapshot_time_us"] > response.json["time_us"]
        and item["settings_revision"] < response.json["revision"]
    ]
    assert len(stale_versions) <= 1, stale_versions
    return cluster.read_api("/tables/active")


def trip_interconnector(cluster):
    """Returns the MW that the breakers shed in each zone, and restores the grid."""
    report = cluster.trip_largest()
    assert report["contingency"] == INTERCONNECTOR

    def list_trips():
        trips = cluster.list_operations(command="trip", event_id=report["event_id"])
        return trips if len(trips) == len(report["targets"]) else None

    zone_mw = Counter()
    for trip in wait_until(list_trips):
        zone_mw[trip["zone"]] += trip["load_mw"]
    cluster.restore_grid()
    return zone_mw


def test_priorities_and_gains_move_the_shed(cluster):
    table = change_settings(cluster, {"zone_priorities": [0, 1, 2]})
    normal_mw = trip_interconnector(cluster)
    assert set(normal_mw) == {0}

    change_settings(cluster, {"zone_priorities": [2, 1, 0]})
    reversed_mw = trip_interconnector(cluster)
    assert set(reversed_mw) == {2}
    assert reversed_mw.total() == pytest.approx(normal_mw.total(), rel=0.1)

    change_settings(cluster, {"gains": {str(INTERCONNECTOR): 1.3}})
    extra_mw = trip_interconnector(cluster).total() - reversed_mw.total()
    loss_mw = table["details"]["contingencies"][INTERCONNECTOR]["flow_mw"]
    assert extra_mw == pytest.approx(0.3 * loss_mw, rel=0.2)


def test_the_matrix_shows_the_underfrequency_plan_and_its_reserve(cluster):
    def read_matrix(percent):
        cluster.check_rasctl("settings", "set", f"underfrequency_reserve_percent={percent}")
        cluster.wait_for_settings_in_table()
        return cluster.read_api("/matrix")

    reserved = read_matrix(100)
    assert {row["underfrequency_mw"] for row in reserved["contingencies"]} == {0}
    assert all(
        stage["reserved_mw"] == pytest.approx(stage["load_mw"], rel=0.05)
        for stage in reserved["underfrequency_stages"]
    )
    matrix = read_matrix(0)
    largest = max(matrix["contingencies"], key=lambda row: row["underfrequency_mw"])
    plan_mw = sum(stage["load_mw"] for stage in matrix["underfrequency_stages"])
    assert 0 < largest["underfrequency_mw"] <= largest["armed_mw"] + 0.01
    assert largest["underfrequency_percent"] == pytest.approx(
        100 * largest["underfrequency_mw"] / plan_mw, abs=0.1
    )
    assert "UF PLAN %" in cluster.check_rasctl("table", "matrix")
