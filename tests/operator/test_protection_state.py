"""Lost protection is shown before the event, and its consequence after it."""

import json

from cluster_support import wait_until


def find_alarm(cluster, name):
    alarms = cluster.read_api("/alarms")["items"]
    return next((alarm for alarm in alarms if alarm["name"] == name), None)


def test_unreachable_targets_lower_the_what_if_and_the_import_limit(cluster):
    entry = cluster.read_api("/entry?contingencies=0")
    assert entry["is_secure"] and entry["feeders"] and not entry["unreachable_feeders"]
    cluster.run_step("partition", "nodes=detectors", "from=substations")

    def find_unreachable_entry():
        entry = cluster.read_api("/entry?contingencies=0")
        return entry if entry["unreachable_feeders"] == entry["feeders"] != [] else None

    entry = wait_until(find_unreachable_entry)
    assert (entry["is_secure"], entry["assurance"]) == (False, "alarmed")
    assert entry["min_frequency_hz"] < 48.8
    assert "WOULD NOT OPEN" in cluster.check_rasctl("table", "entry", 0)
    zones = cluster.read_api("/zones")
    assert zones["safe_import_limit_mw"] < zones["import_mw"] / 2
    assert wait_until(lambda: find_alarm(cluster, "import_limit_exceeded"), 10)
    assert cluster.read_api("/status")["drop_counts"]["malformed"] == 0
    cluster.run_step("heal")
    wait_until(lambda: cluster.read_api("/zones")["protection_counts"]["unprotected"] == 0)


def test_lost_sites_show_in_groups_the_status_and_the_functional_test(cluster):
    contingencies = cluster.read_api("/grid")["contingencies"]
    line = next(id for id, item in enumerate(contingencies) if item["remote_detector_site"])
    member = contingencies[cluster.read_api("/matrix")["groups"][0]["contingencies"][0]]
    sites = [contingencies[line]["remote_detector_site"], member["detector_site"]]
    detectors = [f"detector:{2 * site + side}" for site in sites for side in (0, 1)]
    cluster.run_step("kill", f"nodes={json.dumps(detectors)}")
    wait_until(lambda: cluster.read_api("/status")["detectors"]["silent"] >= len(detectors))
    group = cluster.read_api("/matrix")["groups"][0]
    assert group["protection"] == "unprotected" and member["name"] in group["protection_reason"]
    assert " unprotected" in cluster.check_rasctl("status")
    assert "one end of the line" in cluster.check_rasctl("test", line, status=1)
    cluster.run_step("restart", "nodes=down")
    wait_until(lambda: cluster.read_api("/zones")["protection_counts"]["unprotected"] == 0)


def test_an_interconnector_without_detectors_is_shown_as_unprotected(cluster):
    grid = cluster.read_api("/grid")
    rows = cluster.read_api("/matrix")["contingencies"]
    contingency = max(
        (id for id, item in enumerate(grid["contingencies"]) if item["kind"] == "interconnector"),
        key=lambda id: rows[id]["flow_mw"],
    )
    assert rows[contingency]["protection"] == "protected"
    assert cluster.read_api(f"/entry?contingencies={contingency}")["is_secure"]

    site = grid["contingencies"][contingency]["detector_site"]
    substation = grid["substations"][grid["detector_sites"][site]]
    cluster.run_step("kill", f"nodes=zone:{substation['zone']}")
    cluster.run_step("restart", "nodes=substations")
    wait_until(lambda: find_alarm(cluster, "detector_site_lost"))
    wait_until(
        lambda: cluster.read_api("/matrix")["contingencies"][contingency]["state"] == "unprotected"
    )
    assert "unprotected: no working detector" in cluster.check_rasctl("table", "matrix")
    entry = cluster.read_api(f"/entry?contingencies={contingency}")
    assert (entry["is_secure"], entry["assurance"], entry["load_mw"]) == (False, "alarmed", 0)
    zones = cluster.read_api("/zones")
    assert zones["safe_import_limit_mw"] < zones["import_mw"]
    assert wait_until(lambda: find_alarm(cluster, "import_limit_exceeded"))

    first = cluster.read_api("/alarms")["items"][0]
    assert (first["name"], first["severity"]) == ("detector_site_lost", "critical")
    text = cluster.check_rasctl("alarms", "show", first["key"])
    assert f"{substation['name']} detector B" in text
    assert "Both detectors of a site are silent" in text

    cluster.run_step("trip", f"contingencies=[{contingency}]")
    cluster.run_step("step_load", "percent=10")
    wait_until(lambda: find_alarm(cluster, "frequency_loop_shed"))

    def is_recorded():
        items = cluster.read_api("/underfrequency-sheds")["items"]
        sheds = [shed for shed in items if shed["cause"] == "frequency_loop"]
        trips = cluster.list_operations(cause="frequency_loop")
        return sorted(id for shed in sheds for id in shed["feeders"]) == sorted(
            trip["feeder"] for trip in trips
        )

    wait_until(is_recorded)
