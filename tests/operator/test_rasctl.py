"""An operator's tasks through rasctl, checked against the simulated breakers."""

import csv
import io
import json
import subprocess

import pytest
from cluster_support import BIN_DIRECTORY, wait_until
from operator_support import read_first_status


@pytest.fixture
def largest(cluster):
    """The ID of the contingency with the most feeders. Settings are rolled back afterwards."""
    revision = cluster.read_api("/settings")["revision"]
    rows = cluster.read_api("/matrix")["contingencies"]
    yield max(rows, key=lambda row: row["feeder_count"])["contingency"]
    if cluster.read_api("/settings")["revision"] != revision:
        cluster.check_rasctl("settings", "rollback", revision)
        cluster.wait_for_settings_in_table()


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        ("status", "24 current"),
        ("zones", "safe import limit"),
        ("health --all", "side B"),
        ("table list", "DIGEST"),
        ("table matrix --version 0", "SHORTFALL MW"),
        ("table entry 0,1", "CONSTRAINT"),
        ("table dump", '"version"'),
        ("settings show", "zone_priorities"),
        ("settings history", "REVISION"),
    ],
)
def test_a_read_prints_text_or_json(cluster, command, expected_text):
    assert expected_text in cluster.check_rasctl(*command.split())
    assert cluster.read_rasctl(*command.split())


def test_a_named_group_is_listed_and_explained(cluster):
    group = cluster.read_api("/matrix")["groups"][0]
    assert group["name"] in cluster.check_rasctl("table", "matrix")
    entry = cluster.read_rasctl("table", "entry", group["name"].upper())
    assert entry["contingencies"] == group["contingencies"]
    assert entry["assurance"] in ("verified", "alarmed")
    assert bool(entry["advice"]) == bool(entry["overloads"])


def test_exit_statuses(cluster, tmp_path):
    assert "IDs are 0 to 7" in cluster.check_rasctl("table", "entry", 8, status=2)
    cluster.check_rasctl("no-such-command", status=2)
    assert "--yes" in cluster.check_rasctl("shed", 5, status=2)
    stale_edit = ("settings", "set", "gain_scale=2", "--expected-revision", 99)
    assert "current revision is" in cluster.check_rasctl(*stale_edit, status=1)
    (tmp_path / "token").write_text("ras_wrong\n")
    cluster.check_rasctl("status", "--token-file", tmp_path / "token", status=4)
    assert "last engineer" in cluster.manage_deployment("user", "remove", "admin", status=2)


def test_a_setting_is_previewed_applied_and_recorded(cluster, largest):
    feeder = cluster.read_rasctl("table", "entry", largest)["feeders"][0]
    revision = cluster.read_api("/settings")["revision"]
    assignments = ("settings", "set", f"protected_feeders.{feeder}=yes")
    assert "gain_scale" in cluster.check_rasctl(*assignments, "gain_scale=9", status=2)
    preview = cluster.read_rasctl(*assignments, "--preview")
    changed = {row["contingency"]: row for row in preview["contingencies"]}
    assert changed[largest]["removed_feeder_count"] > 0
    assert "nothing is committed" in cluster.check_rasctl(*assignments, "--preview")
    assert cluster.read_api("/settings")["revision"] == revision

    cluster.check_rasctl(*assignments, "-m", "Hospital")
    latest = cluster.read_api("/settings/history")["items"][0]
    assert (latest["user"], latest["comment"]) == ("admin", "Hospital")
    change = {"field": "protected_feeders", "index": feeder, "before": False, "after": True}
    assert latest["changes"] == [change]
    cluster.wait_for_settings_in_table()
    assert feeder not in cluster.read_rasctl("table", "entry", largest)["feeders"]
    wait_until(
        lambda: (
            feeder not in cluster.read_api(f"/entry?version=0&contingencies={largest}")["feeders"]
        )
    )


def test_registers_are_exported_and_imported(cluster, largest, tmp_path):
    path = tmp_path / "register.csv"
    for name in ("feeders", "contingencies", "priorities"):
        cluster.check_rasctl("export", name, "-o", path)
        assert "Nothing changes" in cluster.check_rasctl("import", name, path)

    settings = cluster.read_api("/settings")["settings"]
    path.write_text("ID;Gain\r\n1;1,5\r\n2;high\r\n")
    assert "register.csv:3: gain" in cluster.check_rasctl("import", "contingencies", path, status=2)
    assert cluster.read_api("/settings")["settings"] == settings

    path.write_text(f"Gains für 2027\r\n\r\nID;Gain;Mode\r\n{largest};1,5;Test\r\n;;\r\n", "cp1252")
    assert "--encoding" in cluster.check_rasctl("import", "contingencies", path, status=2)
    cluster.check_rasctl("import", "contingencies", path, "--encoding", "WINDOWS-1252")
    settings["gains"][largest], settings["modes"][largest] = 1.5, "test"
    assert cluster.read_api("/settings")["settings"] == settings


def test_a_functional_test_times_every_target_and_opens_nothing(cluster, largest):
    operations = cluster.list_operations()
    result = cluster.run_rasctl("test", str(largest), "--json")
    event = json.loads(result.stdout)
    assert event["is_test"] and event["targets"]
    assert all(target["command_delay_ms"] > 0 for target in event["targets"])
    assert result.returncode == (0 if event["latency_ms"] <= 100 else 1)
    assert cluster.list_operations() == operations


def test_failed_relays_show_by_element_and_fail_the_functional_test(cluster):
    def wait_for_alarm(name):
        key = f"{name}/contingency:0"
        wait_until(lambda: any(item["key"] == key for item in cluster.read_api("/alarms")["items"]))

    cluster.run_step("fail_relay", "contingencies=[0]", "relay=1", "kind=false_trip")
    wait_for_alarm("detection_degraded")
    wait_until(lambda: "2 of 2" in cluster.check_rasctl("health"))
    assert "relay 1: disagreeing" in cluster.check_rasctl("test", 0, status=1)
    for relay in (0, 2):
        cluster.run_step("fail_relay", "contingencies=[0]", f"relay={relay}", "kind=silent")
    wait_for_alarm("detection_lost")
    cluster.run_step("heal")
    wait_until(lambda: cluster.read_api("/health")["detection"][0]["state"] == "normal")


def test_a_manual_shed_is_restored_zone_by_zone(cluster):
    load_mw = max(zone["sheddable_mw"] for zone in cluster.read_api("/zones")["zones"]) * 1.2
    assert "over-frequency" in cluster.check_rasctl("shed", load_mw, "--yes", status=1)
    first_index = len(cluster.list_operations())

    def list_feeders(command):
        operations = cluster.list_operations()[first_index:]
        return sorted(record["feeder"] for record in operations if record["command"] == command)

    sheds = [
        cluster.read_rasctl("shed", 5, "--zone", zone, "--yes", "-m", "Supply deficit")
        for zone in (0, 1)
    ]
    assert all(shed["load_mw"] >= 5 for shed in sheds)
    feeders = sorted(feeder for shed in sheds for feeder in shed["feeders"])
    wait_until(lambda: list_feeders("trip") == feeders)
    wait_until(lambda: cluster.read_api("/status")["shed_feeder_count"] == len(feeders))

    zone = next(zone for zone in cluster.read_api("/zones")["zones"] if zone["shed_feeders"])
    wait_until(lambda: cluster.run_rasctl("restore", "--zone", str(zone["zone"])).returncode == 0)
    wait_until(lambda: list_feeders("close") == zone["shed_feeders"])
    cluster.check_rasctl("restore", "--all", "--interval-s", 0)
    wait_until(lambda: list_feeders("close") == feeders)
    assert "Supply deficit" in cluster.check_rasctl("actions")
    assert cluster.read_api("/actions")["items"][0]["user"] == "admin"
    cluster.restore_grid()


def test_an_event_is_explained(cluster):
    event_id = cluster.trip_largest()["event_id"]
    opened = sorted(record["feeder"] for record in cluster.list_operations(event_id=event_id))
    assert "No target is missing" in cluster.check_rasctl("event", "show", event_id)
    for listing in ("list", "episodes", "trips"):
        assert event_id in cluster.check_rasctl("event", listing)
    text = cluster.check_rasctl("event", "sequence", event_id).removeprefix("\ufeff")
    detection, *trips = csv.DictReader(io.StringIO(text))
    assert detection["status"] == "detected"
    assert sorted(int(row["feeder"]) for row in trips) == opened
    assert [row["time_utc"] for row in trips] == sorted(row["time_utc"] for row in trips)
    cluster.restore_grid()


def test_watch_continues_on_another_controller(cluster):
    command = [BIN_DIRECTORY / "rasctl", "--profile", cluster.description["profile_file"]]
    with subprocess.Popen([*command, "watch", "--json"], stdout=subprocess.PIPE) as watch:
        try:
            events = map(json.loads, watch.stdout)
            assert read_first_status((e["type"], e["data"]) for e in events)["controller"] == 0
            cluster.run_step("restart", "nodes=controller:0")
            assert any(event["type"] == "reset" for event in events)
            assert any(event["type"] == "version" for event in events)
            statuses = (event["data"] for event in events if event["type"] == "status")
            controller = next(statuses)["controller"]
            cluster.run_step("partition", f"nodes=controller:{controller}")
            wait_until(lambda: next(statuses)["controller"] != controller)
        finally:
            watch.terminate()
            cluster.run_step("heal")
    cluster.check_rasctl("status", "--controller", 0, "--wait-healthy", 60)


def test_watch_prints_an_event_just_after_its_controller_hangs(cluster):
    command = [BIN_DIRECTORY / "rasctl", "--profile", cluster.description["profile_file"]]
    with subprocess.Popen([*command, "watch", "--json"], stdout=subprocess.PIPE) as watch:
        try:
            events = map(json.loads, watch.stdout)
            assert read_first_status((e["type"], e["data"]) for e in events)["controller"] == 0
            cluster.run_step("pause", "nodes=controller:0")
            event_id = json.loads(cluster.run_step("trip", "select=largest"))["event_ids"][0]
            next(event for event in events if event["type"] == "reset")
            replayed = [next(events)]
            while sum(event["type"] == "status" for event in replayed) < 3:
                replayed.append(next(events))
        finally:
            watch.terminate()
            cluster.run_step("resume", "nodes=controller:0")
    cluster.check_rasctl("status", "--controller", 0, "--wait-healthy", 60)
    cluster.restore_grid()
    assert event_id in [event["data"]["event_id"] for event in replayed if event["type"] == "event"]


def test_rasctl_fails_over_and_an_alarm_is_acknowledged(cluster):
    cluster.run_step("kill", "nodes=controller:0")
    try:
        cluster.check_rasctl("status", "--controller", 0, status=3)
        key = "peer_lost/controller:0"

        def find_alarm(controller):
            alarms = cluster.read_api("/alarms", controller)["items"]
            return next((alarm for alarm in alarms if alarm["key"] == key), None)

        wait_until(lambda: find_alarm(4) and find_alarm(1))
        assert key in cluster.check_rasctl("alarms", "list")
        cluster.check_rasctl("alarms", "acknowledge", key, "-m", "Rebooting")
        assert wait_until(lambda: find_alarm(4)["acknowledgement"])["comment"] == "Rebooting"
    finally:
        cluster.run_step("restart", "nodes=controller:0")
        cluster.check_rasctl("status", "--controller", 0, "--wait-healthy", 60)


def test_a_recovery_override_ends_a_stall_and_is_recorded(cluster):
    cluster.run_step("kill", 'nodes=["controller:3", "controller:4"]')
    cluster.run_step("restart", "nodes=controller:0")
    try:
        wait_until(lambda: "recovering" in cluster.run_rasctl("status", "--controller", "0").stdout)
        assert cluster.send_request("GET", "/settings").status == 503
        override = ("recovery-override", "--yes", "-m", "Centre B is lost")
        assert "--controller" in cluster.check_rasctl(*override, status=2)
        cluster.check_rasctl(*override, "--controller", 0)
        wait_until(lambda: "Centre B is lost" in cluster.send_request("GET", "/actions").text)
    finally:
        cluster.run_step("restart", "nodes=down")
        cluster.check_rasctl("status", "--wait-healthy", 60)
