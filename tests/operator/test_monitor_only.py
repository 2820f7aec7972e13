"""The monitor-only switch on real processes. tests/deterministic has the amounts and the faults."""


def test_a_loss_opens_nothing_and_every_interface_shows_the_switch(cluster):
    assert cluster.read_api("/monitor-only")["changed_by"] is None
    refusal = cluster.send_request("PUT", "/monitor-only", {"is_monitor_only": "yes"})
    assert refusal.status == 400 and "is_monitor_only" in refusal.json["error"]

    output = cluster.check_rasctl("monitor-only", "on", "-y", "--wait", 120, "--comment", "pilot")
    assert "pilot" in output and "Every substation has confirmed it." in output
    assert "MONITOR-ONLY" in cluster.check_rasctl("status")
    assert cluster.read_api("/status")["is_monitor_only"] is True
    assert "\nras_monitor_only 1\n" in cluster.send_request("GET", "/metrics").text

    cluster.trip_and_wait(
        0, lambda: any(item["blocked_mw"] for item in cluster.read_api("/events")["items"])
    )
    assert {trip["outcome"] for trip in cluster.read_api("/trips")["items"]} == {"blocked"}
    assert "MONITOR-ONLY" in cluster.check_rasctl("event", "show", "0-1")
    assert "Would have opened" in cluster.check_rasctl("incident", "show", "0-1")
    assert cluster.read_api("/episodes")["items"][0]["tripped_mw"] == 0
    assert cluster.read_api("/status")["shed_feeder_count"] == 0
    assert cluster.list_operations() == []

    cluster.check_rasctl("monitor-only", "off", "-y", "--wait", 120)
    assert cluster.read_api("/monitor-only")["is_monitor_only"] is False
