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
