"""A command's result is what the simulated breakers did, while parts of the scheme fail."""

import json
import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_support import BIN_DIRECTORY, wait_until

STANDING_STATES = ("in_progress", "waiting")


def wait_for_outcome(cluster, command):
    def find_outcome():
        response = cluster.send_request("GET", f"/commands/{command['command_id']}")
        has_ended = response.status == 200 and response.json["state"] not in STANDING_STATES
        return response.json if has_ended and not response.json["unconfirmed_feeders"] else None

    return wait_until(find_outcome)


def wait_for_alarm(cluster, name, command):
    key = f"{name}/command:{command['command_id']}"
    wait_until(lambda: key in [alarm["key"] for alarm in cluster.read_api("/alarms")["items"]])


class ManualShed:
    """One request for 20 MW, and the breaker operations since its creation."""

    def __init__(self, cluster, key):
        self.cluster = cluster
        self.headers = {"Idempotency-Key": key}
        self.first_index = len(cluster.list_operations())

    def send(self, **members):
        body = {"load_mw": 20} | members
        return self.cluster.send_request("POST", "/manual-sheds", body, headers=self.headers)

    def repeat_until_accepted(self):
        def send_again():
            response = self.send()
            # A refusal is final for its key, and has opened nothing.
            if response.status == 409:
                self.headers["Idempotency-Key"] = str(uuid.uuid4())
            return response.json.get("command")

        return wait_until(send_again)

    def list_operations(self, command):
        operations = self.cluster.list_operations()[self.first_index :]
        return [record for record in operations if record["command"] == command]

    def list_feeders(self, command):
        return sorted(record["feeder"] for record in self.list_operations(command))

    def check_outcome(self, command):
        outcome = wait_for_outcome(self.cluster, command)
        wait_until(lambda: self.list_feeders("trip") == outcome["operated_feeders"], 10)
        loads_mw = [record["load_mw"] for record in self.list_operations("trip")]
        assert outcome["actual_mw"] == pytest.approx(sum(loads_mw), rel=0.02, abs=0.1)
        assert (outcome["state"] == "completed") == (sum(loads_mw) >= 19)
        assert sum(loads_mw) <= 20.5 + max(loads_mw, default=0)
        return outcome


@pytest.fixture
def shed(cluster, request):
    yield ManualShed(cluster, request.node.name)
    cluster.run_step("heal")
    cluster.run_step("jam_breakers", "percent=0")
    cluster.restore_grid()


def test_a_trip_and_its_restoration_raise_no_telemetry_alarm(cluster):
    started_at_us = cluster.read_api("/status")["time_us"]
    contingency = cluster.trip_largest()["contingency"]
    path = f"/entry?contingencies={contingency}"
    wait_until(lambda: cluster.read_api(path)["out_of_service_contingencies"] == [contingency])
    assert cluster.read_api(path)["load_mw"] == 0
    cluster.restore_grid("restore")
    assert cluster.read_api("/actions")["items"][0]["command"]["state"] == "completed"
    lines = (cluster.output_directory / "alarms.jsonl").read_text().split("\n")[:-1]
    names = {
        a["alarm"] for a in map(json.loads, lines) if a["active"] and a["time_us"] > started_at_us
    }
    assert not {name for name in names if name.startswith(("telemetry_", "flow_mismatch"))}


def test_jammed_breakers_fail_a_manual_shed_and_raise_alarms(cluster, shed):
    cluster.run_step("jam_breakers", "percent=100")
    result = cluster.run_rasctl("shed", "20", "--yes", "--json")
    reply = json.loads(result.stdout)
    assert (result.returncode, reply["feeders"], reply["load_mw"]) == (3, [], 0)
    outcome = shed.check_outcome(reply["command"])
    assert outcome["state"] == "failed" and outcome["failed_feeders"]
    wait_for_alarm(cluster, "breaker_failed", outcome)
    wait_for_alarm(cluster, "command_failed", outcome)
    assert "failed: 0 feeders" in cluster.check_rasctl("actions")
    name = cluster.read_api("/grid")["feeders"][outcome["failed_feeders"][0]]["name"]
    assert name in cluster.check_rasctl("command", outcome["command_id"])


def test_a_manual_shed_in_an_unreachable_zone_is_not_reported_as_done(cluster, shed):
    cluster.run_step("partition", "nodes=controllers", "from=zone:1", "one_way=true")
    response = shed.send(zone=1)
    assert response.status in (202, 502) and response.json["load_mw"] == 0
    assert shed.check_outcome(response.json["command"])["state"] == "failed"


def test_a_manual_shed_across_a_split_of_the_controllers_sheds_once(cluster, shed):
    cluster.run_step("partition", "nodes=controllers", "from=controllers")
    with ThreadPoolExecutor(1) as pool:
        first_attempt = pool.submit(shed.send)
        time.sleep(3.2)
        cluster.run_step("heal")
        if first_attempt.result().status == 200:
            wait_until(lambda: shed.list_feeders("trip") == first_attempt.result().json["feeders"])
    shed.check_outcome(shed.repeat_until_accepted())


def test_a_manual_shed_on_slow_disks_reports_what_opened(cluster, shed):
    cluster.run_step("slow_disk", "nodes=controllers", "sync_ms=3500")
    assert shed.send().status != 200 or shed.list_feeders("trip")
    cluster.run_step("heal")
    shed.check_outcome(shed.repeat_until_accepted())


def test_a_restoration_leaves_an_inhibited_feeder_open(cluster, shed):
    response = shed.send()
    assert response.status == 200
    inhibited, *others = shed.check_outcome(response.json["command"])["operated_feeders"]
    cluster.check_rasctl("settings", "set", f"inhibited_feeders.{inhibited}=yes")
    command = wait_until(
        lambda: cluster.send_request("POST", "/restorations", {}).json.get("command")
    )
    outcome = wait_for_outcome(cluster, command)
    assert (outcome["state"], outcome["operated_feeders"]) == ("completed", others)
    assert "inhibited" in outcome["message"]
    wait_until(lambda: shed.list_feeders("close") == others, 10)
    cluster.check_rasctl("settings", "set", f"inhibited_feeders.{inhibited}=no")


def test_a_restoration_of_several_zones_stops_at_a_new_event(cluster, shed):
    command = [BIN_DIRECTORY / "rasctl", "--profile", cluster.description["profile_file"]]
    command += ["restore", "--zone", "2", "0", "--interval-s", "10"]
    wait_until(lambda: cluster.send_request("POST", "/restorations", {}).status == 200)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as restore:
        assert restore.stdout.readline().startswith(b"Z2: ordered")
        restore.send_signal(signal.SIGSTOP)
        try:
            cluster.trip_largest()
        finally:
            restore.send_signal(signal.SIGCONT)
        assert b"stopped before Z0" in restore.stderr.read()
    assert restore.returncode == 3


def test_a_restoration_does_not_succeed_while_unheard_targets_may_be_open(cluster, shed):
    cluster.run_step("partition", "nodes=substations", "from=controllers", "one_way=true")
    cluster.run_step("trip", "select=largest")
    wait_until(lambda: any(z["unconfirmed_feeders"] for z in cluster.read_api("/zones")["zones"]))
    assert "unconfirmed" in cluster.check_rasctl("zones")
    assert "may be open" in cluster.check_rasctl("restore", "--all", status=3)
    cluster.run_step("heal")
    opened_count = len(wait_until(lambda: shed.list_feeders("trip")))
    wait_until(lambda: cluster.read_api("/status")["shed_feeder_count"] >= opened_count)


def test_values_that_are_not_numbers_are_alarmed(cluster):
    cluster.run_step("corrupt_telemetry", "percent=10", "kind=nan")
    wait_until(lambda: "telemetry_invalid" in cluster.check_rasctl("alarms", "list"))
    cluster.run_step("corrupt_telemetry", "percent=0", "kind=nan")


def test_a_functional_test_fails_with_dead_detectors(cluster):
    cluster.run_step("pause", "nodes=detectors")
    output = cluster.check_rasctl("test", 0, status=1)
    cluster.run_step("resume", "nodes=down")
    assert "no detector sent the test event" in output and "FAILED" in output
    command = cluster.read_api("/actions")["items"][0]["command"]
    assert (command["kind"], command["state"]) == ("functional_test", "failed")
    wait_for_alarm(cluster, "command_failed", command)
