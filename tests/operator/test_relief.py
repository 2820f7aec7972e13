"""Relief stops at the entry's bound, and the operator sheds the proposed rest."""

import pytest
from cluster_support import wait_until


def find_line_with_largest_entry(cluster):
    contingencies = cluster.read_api("/grid")["contingencies"]
    lines = [index for index, item in enumerate(contingencies) if item["kind"] == "line"]
    return max(
        lines, key=lambda line: len(cluster.read_api(f"/entry?contingencies={line}")["feeders"])
    )


def test_an_operator_sheds_the_proposed_relief(cluster):
    assert cluster.read_api("/relief-proposal")["overloads"] == []
    line = find_line_with_largest_entry(cluster)
    cluster.check_rasctl("settings", "set", f"modes.{line}=disarmed")
    cluster.wait_for_settings_in_table()
    cluster.run_step("trip", f"contingencies=[{line}]")

    wait_until(lambda: cluster.read_rasctl("relief", "show")["feeders"])
    wait_until(lambda: "is proposed" in cluster.check_rasctl("alarms", "list"))
    assert not cluster.list_operations()
    cluster.check_rasctl("relief", "shed", "--yes", "--comment", "line overload")
    wait_until(lambda: not cluster.read_api("/relief-proposal")["overloads"])
    assert cluster.list_operations(cause="manual")
    assert cluster.read_api("/loop-actions")["items"] == []

    cluster.restore_grid()
    cluster.check_rasctl("settings", "set", f"modes.{line}=armed", "allows_relief_beyond_entry=yes")
    assert cluster.read_api("/settings")["settings"]["allows_relief_beyond_entry"] is True


@pytest.mark.parametrize("members", [{"is_relief": True}, {"is_relief": "yes", "feeders": [0]}])
def test_a_relief_needs_feeders_and_a_boolean(cluster, members):
    response = cluster.send_request("POST", "/manual-sheds", {"load_mw": 1} | members)
    assert response.status == 400 and "is_relief" in response.json["error"]
