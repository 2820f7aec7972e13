"""A breaker that has failed is the last resort until it is cleared."""

import json

import pytest
from cluster_support import wait_until


def read_entry(cluster, contingency):
    entry = cluster.read_api(f"/entry?contingencies={contingency}")
    return set(entry["feeders"])


def test_failed_breakers_are_not_armed_until_an_operator_clears_them(cluster):
    contingency = 0
    jammed = sorted(read_entry(cluster, contingency))[:2]
    cluster.run_step("jam_breakers", f"feeders={json.dumps(jammed)}")
    cluster.run_step("trip", f"contingencies=[{contingency}]")
    wait_until(
        lambda: [item["feeder"] for item in cluster.read_rasctl("breakers", "list")] == jammed
    )
    wait_until(lambda: cluster.list_operations(cause="makeup"))
    wait_until(lambda: any(item["tripped_mw"] for item in cluster.read_rasctl("loop-actions")))
    action = cluster.read_api("/loop-actions")["items"][-1]
    assert (action["action_id"], action["cause"]) == (1, "makeup")
    assert action["failed_feeders"] and set(action["failed_feeders"]) <= set(jammed)
    wait_until(lambda: not cluster.read_api("/status")["is_episode_open"])
    cluster.restore_grid()

    entry = wait_until(lambda: read_entry(cluster, contingency))
    assert entry.isdisjoint(jammed)
    names = [cluster.read_api("/grid")["feeders"][feeder]["name"] for feeder in jammed]
    assert names[0] in cluster.check_rasctl("alarms", "show", "breaker_defective")

    healthy = min(entry)
    refusal = cluster.send_request("POST", "/breaker-clearances", {"feeders": [*jammed, healthy]})
    assert refusal.status == 409 and f"feeder {healthy} " in refusal.json["error"]
    assert len(cluster.read_api("/breaker-failures")["items"]) == len(jammed)

    cluster.run_step("jam_breakers", "percent=0")
    cluster.check_rasctl("breakers", "clear", *names, "--comment", "trip coils replaced")
    assert cluster.read_api("/breaker-failures", controller=1)["items"] == []
    assert "trip coils replaced" in cluster.check_rasctl("actions")
    wait_until(lambda: read_entry(cluster, contingency).issuperset(jammed))


@pytest.mark.parametrize("feeders", [[], 3, ["F1"], [-1], [1.5], [10**6]])
def test_a_clearance_needs_a_list_of_feeder_ids(cluster, feeders):
    response = cluster.send_request("POST", "/breaker-clearances", {"feeders": feeders})
    assert response.status == 400 and "feeders" in response.json["error"]
