"""An operator's work, in Chromium, on a running cluster."""

import json
import re

from cluster_support import wait_until


def list_operations(cluster, command):
    lines = (cluster.output_directory / "breakers.jsonl").read_text().split("\n")[:-1]
    records = map(json.loads, lines)
    return [record for record in records if record["operated"] and record["command"] == command]


def read_zone_cell(console, contingency, zone):
    selector = f".matrix tbody tr:nth-child({contingency + 1}) td:nth-child({zone + 11})"
    return int(console.get_text(selector) or 0)


def test_priority_trip_report_failover_and_restoration(cluster, console):
    rows = cluster.read_api("/matrix")["contingencies"]
    largest = max(rows, key=lambda row: row["feeder_count"])
    contingency = largest["contingency"]
    zone = largest["zone_mw"].index(max(largest["zone_mw"]))
    console.open_page("matrix")
    initial_mw = read_zone_cell(console, contingency, zone)

    console.open_page("settings")
    console.fill(f"zone_priorities.{zone}", 99)
    console.click("Preview changes")
    console.wait_for_text("→ 99", "dialog")
    console.confirm_dialog("<b>hospital</b>")
    console.wait_for_text("<b>hospital</b>")
    console.open_page("matrix")
    console.wait_for_text("settings revision 1")
    assert read_zone_cell(console, contingency, zone) < initial_mw

    cluster.run_step("trip", f"contingencies=[{contingency}]")
    console.open_page("events")
    console.click(f"{contingency}-1")
    console.wait_for_text("The record is committed")
    console.wait_for_text("Not tripped\n0")

    def find_trip_count():
        # A bay records an operation at its next tick, which can follow the commit.
        count = len(list_operations(cluster, "trip"))
        return count if f"Targets\n{count}\nNot tripped\n0" in console.get_text() else 0

    trip_count = console.retry_until(find_trip_count)
    console.wait_for_text("deadline", ".timeline")

    console.open_page("grid")
    name = cluster.read_api("/grid")["contingencies"][contingency]["name"]
    console.wait_for_text(name, ".map-label")
    console.retry_until(
        lambda: (
            console.count_elements("circle.map-shed")
            == len({record["substation"] for record in list_operations(cluster, "trip")})
        )
    )
    console.retry_until(lambda: console.list_plot_labels()[:1] == ["Frequency"])
    console.wait_for_text(" Hz", "#status")
    console.open_page(f"event/{contingency}-1")

    cluster.run_step("kill", "nodes=controller:0")
    console.retry_until(lambda: not console.driver.current_url.startswith(cluster.urls[0] + "/"))
    console.wait_for_text(f"Targets\n{trip_count}")
    console.open_page("operations")
    console.retry_until(lambda: "Episode open" not in console.get_text("#status"))
    console.retry_until(lambda: "no leader" not in console.get_text("#status"))
    console.click("Restore zone")
    console.confirm_dialog()
    wait_until(lambda: list_operations(cluster, "close"))
    assert len({record["zone"] for record in list_operations(cluster, "close")}) == 1

    def is_zone_restored():
        closed_count = len(list_operations(cluster, "close"))
        zones = cluster.read_api("/zones", 1)["zones"]
        closed_zone = zones[list_operations(cluster, "close")[0]["zone"]]
        shed_count = sum(len(item["shed_feeders"]) for item in zones)
        return not closed_zone["shed_feeders"] and shed_count == trip_count - closed_count

    wait_until(is_zone_restored)
    console.click("Restore all")
    console.confirm_dialog()
    # The rest of the load exceeds the reserve until the lost import returns.
    console.wait_for_text("exceed the reserve")
    remaining_count = trip_count - len(list_operations(cluster, "close"))
    console.wait_for_text("waiting until")
    console.click("Cancel command")
    console.confirm_dialog()
    console.wait_for_text(f"0 of {remaining_count} feeders are known to have closed")
    console.wait_for_text("cancelled")
    cluster.run_step("restore")
    console.wait_for_text("No feeder is shed")
    wait_until(lambda: len(list_operations(cluster, "close")) == trip_count)

    console.open_page("incidents")
    console.click(f"{contingency}-1")
    console.wait_for_text(f"{trip_count} feeders are closed again")
    console.wait_for_text("Predicted with no shed")
    console.retry_until(lambda: console.find_element("[name='lists_all']").click() is None)
    console.wait_for_text("Every breaker")
    console.retry_until(
        lambda: console.list_plot_labels()[:2] == ["Measured", "Predicted with the scheme"]
    )


def test_invalid_setting_conflict_and_rollback(cluster, console):
    console.open_page("settings")
    console.fill("gains.1", -4)
    console.click("Preview changes")
    console.wait_for_text("gains[1]", "dialog")
    console.click("Cancel")

    console.fill("gains.1", 1.2)
    cluster.run_step("set_settings", "gain_scale=1.1")
    console.wait_for_text("while you were editing")
    console.click("Preview changes")
    console.click("Confirm")
    console.wait_for_text("revision", "dialog [role=alert]")
    console.click("Cancel")
    assert cluster.read_api("/settings")["settings"]["gains"][1] == 1

    console.click("Discard edits")
    console.retry_until(lambda: "while you were editing" not in console.get_text())
    console.click("Roll back")
    console.confirm_dialog()
    console.wait_for_text("gain scale: 1.1 → 1")


def test_functional_test_what_if_and_manual_shed(cluster, console):
    rows = cluster.read_api("/matrix")["contingencies"]
    first, second = sorted(rows, key=lambda row: -row["feeder_count"])[:2]
    console.open_page(f"what-if/{first['contingency']},{second['contingency']}")
    console.wait_for_text("Called for by")

    console.open_page("operations")
    console.find_element(f"[name=contingency] [value='{first['contingency']}']").click()
    console.click("Run test")
    console.confirm_dialog()
    console.click("Test report")
    console.wait_for_text("no breaker was opened")
    console.wait_for_text("Commanded after")
    console.wait_for_text("Not confirmed\n0")
    assert "tripped" not in console.get_text().lower() and "MW" not in console.get_text()
    assert list_operations(cluster, "trip") == []

    console.open_page("operations")
    console.fill("load_mw", 30)
    console.click("Shed load")
    console.wait_for_text("for the 30 MW requested", "dialog")
    feeder_count = len(console.driver.find_elements("css selector", "dialog tbody tr"))
    console.confirm_dialog("drill")
    wait_until(lambda: len(list_operations(cluster, "trip")) == feeder_count)
    console.wait_for_text("feeders shed", "#status")
    wait_until(lambda: sum(trip["load_mw"] for trip in list_operations(cluster, "trip")) > 27)

    shed_at_us = cluster.read_api("/status")["time_us"]
    wait_until(lambda: cluster.read_api("/status")["active_table"]["snapshot_time_us"] > shed_at_us)
    # A restoration is refused for the 3 s in which the shed's order is repeated.
    wait_until(lambda: cluster.read_api("/status")["time_us"] > shed_at_us + 3_200_000)
    trip_count = len(list_operations(cluster, "trip"))
    console.wait_for_text(f"{trip_count} feeders shed", "#status")
    # Without its journal, the substation cannot prove its trips.
    substation = list_operations(cluster, "trip")[0]["substation"]
    unproven_count = sum(t["substation"] == substation for t in list_operations(cluster, "trip"))
    cluster.run_step("restart", f"nodes=substation:{substation}", "disk=empty")
    console.wait_for_text("Feeders that need a confirmation")
    console.click("Restore all")
    console.confirm_dialog()
    console.wait_for_text(f"{trip_count - unproven_count} of {trip_count} feeders are known")
    console.click("Close feeder")
    console.confirm_dialog()
    wait_until(lambda: len(list_operations(cluster, "close")) == trip_count - unproven_count + 1)
    cluster.run_step("close_by_hand")


def test_commands_show_what_the_breakers_did(cluster, console):
    def start_shed():
        console.fill("load_mw", 30)
        console.click("Shed load")
        console.click("Confirm")

    console.open_page("operations")
    cluster.run_step("slow_disk", "nodes=controllers", "sync_ms=6000")
    start_shed()
    console.wait_for_text("does not cancel it", "dialog")
    assert "Cancel" not in console.get_text("dialog .row")
    console.wait_for_text("in time", "dialog [role=alert]")
    cluster.run_step("heal")
    wait_until(lambda: cluster.run_rasctl("status", "--wait-healthy", "30").returncode == 0)
    console.click("Confirm")
    console.retry_until(lambda: re.search(r"(completed|failed): \d+ feeders", console.get_text()))
    (action,) = cluster.read_api("/actions")["items"]
    opened = action["command"]["operated_feeders"]
    wait_until(lambda: sorted(r["feeder"] for r in list_operations(cluster, "trip")) == opened)

    console.driver.refresh()
    cluster.run_step("jam_breakers", "percent=100")
    start_shed()
    console.click("Close")
    console.wait_for_text("0.0 of 30.0 MW is known to be shed")

    failure = wait_until(lambda: cluster.read_api("/breaker-failures")["items"])[0]
    console.open_page("alarms")
    # Replacements fail too and add rows, so a click at the button's coordinates can hit another.
    path = f"//tr[td = '{failure['name']}']//button[normalize-space() = 'Clear']"
    button_script = "arguments[0].click(); return true;"
    console.retry_until(
        lambda: console.driver.execute_script(
            button_script, console.driver.find_element("xpath", path)
        )
    )
    console.confirm_dialog()
    wait_until(lambda: failure not in cluster.read_api("/breaker-failures")["items"])
    console.open_page("operations")

    cluster.run_step("kill", "nodes=detectors")
    console.click("Run test")
    console.confirm_dialog()
    console.wait_for_text("no detector sent the test event")
    console.wait_for_text("unprotected", "#status")


def test_lost_detector_alarm_and_stale_display(cluster, console):
    cluster.run_step("kill", "nodes=detectors:A")
    console.open_page("health")
    console.wait_for_text("silent")

    def count_alarmed_detectors():
        alarms = cluster.read_api("/alarms")["items"]
        return sum(a["element_count"] for a in alarms if a["name"] == "detector_side_lost")

    # Each further detector would end the acknowledgement.
    site_count = len(cluster.read_api("/grid")["detector_sites"])
    wait_until(lambda: count_alarmed_detectors() == site_count)
    console.open_page("alarms")
    console.click("Acknowledge", "//tr[contains(., 'detector side lost')]")
    console.wait_for_text(f"by {cluster.description['user']}")

    cluster.run_step("pause", "nodes=controllers")
    console.wait_for_text("STALE DATA", "#stale")
    cluster.run_step("resume", "nodes=down")
    console.retry_until(lambda: console.get_text("#stale") == "")

    # The console may be moving to one of the controllers that are paused next.
    console.driver.get(cluster.urls[0])
    console.wait_for_text("Controller 0", "#status")
    console.retry_until(lambda: console.get_text("#stale") == "")
    cluster.run_step("pause", 'nodes=["controller:2", "controller:3", "controller:4"]')
    console.wait_for_text("has no quorum", "#stale")
    cluster.run_step("partition", "nodes=controller:0")
    cluster.run_step("resume", "nodes=down")
    console.retry_until(lambda: re.search("Controller [1-4]", console.get_text("#status")))
