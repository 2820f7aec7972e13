"""The shipped daemons on a host whose network and service manager behave as real ones do."""

import json
import os
import re
import signal
import socket
import subprocess

import pytest
from cluster_support import BIN_DIRECTORY, wait_until
from field_site import FieldSite

GROUPS = 'format = 1\nmulticast_groups = ["239.10.0.1:7400", "239.20.0.1:7400"]'
TOWN_PLANE_B = "192.0.2.5"


def start_town(site, prefix=(), **options):
    config = site.nodes / "substation-1/node.toml"
    command = [*prefix, BIN_DIRECTORY / "ras-substation", "--config", config]
    process = site.namespace.start_process(command, stdout=subprocess.PIPE, **options)
    assert json.loads(process.stdout.readline())["event"] == "started"
    return process


def read_output(namespace, *command):
    process = namespace.start_process(command, stdout=subprocess.PIPE, text=True)
    output, _ = process.communicate()
    assert process.returncode == 0
    return output


def list_alarms(site):
    profile = site.nodes.parent / "rasctl.toml"
    command = [BIN_DIRECTORY / "rasctl", "--profile", profile, "--json", "alarms", "list"]
    return {item["name"]: item for item in json.loads(read_output(site.namespace, *command))}


def test_a_plane_that_is_down_at_the_start_is_added_later(namespace, tmp_path):
    replacements = {"format = 1": GROUPS, "127.0.2.5": TOWN_PLANE_B}
    site = FieldSite(namespace, tmp_path, "ethernet", inventory_replacements=replacements)
    start_town(site)
    list_groups = ["ip", "maddress", "show", "dev", "equipment0"]
    assert "239.20.0.1" not in read_output(namespace, *list_groups)
    read_output(namespace, "ip", "address", "add", f"{TOWN_PLANE_B}/32", "dev", "equipment0")
    wait_until(lambda: "239.20.0.1" in read_output(namespace, *list_groups))


def test_a_substation_outside_the_event_group_is_alarmed(namespace, tmp_path):
    site = FieldSite(namespace, tmp_path, "ethernet", inventory_replacements={"format = 1": GROUPS})
    for path in list((site.nodes / "substation-1").glob("*.toml")):
        text = path.read_text().replace("239.20.0.1:", "239.30.0.1:")
        path.unlink()
        path.write_text(text)
        path.chmod(0o600)
    with site.run_with_equipment():
        alarm = wait_until(lambda: list_alarms(site).get("event_path_degraded"))
    assert alarm["detail"] == "from the detectors at Plant to Town"


def test_the_units_capabilities_suffice_for_port_102(namespace, tmp_path):
    unit = BIN_DIRECTORY.parent / "packaging/ras-substation/ras-substation.service"
    names = re.search(r"CapabilityBoundingSet=(.*)", unit.read_text())[1].lower().split()
    bounding_set = ",".join(["-all", *(name.replace("cap_", "+") for name in names)])
    start_town(
        FieldSite(namespace, tmp_path, "routable"), ["setpriv", f"--bounding-set={bounding_set}"]
    )


def test_the_watchdog_is_reset_only_while_the_daemon_runs(namespace, tmp_path):
    with namespace.create_socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("\0manager")
        manager.settimeout(30)
        environment = os.environ | {"NOTIFY_SOCKET": "@manager", "WATCHDOG_USEC": "400000"}
        process = start_town(FieldSite(namespace, tmp_path, "ethernet"), env=environment)
        assert [manager.recv(100) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
        process.send_signal(signal.SIGSTOP)
        manager.settimeout(2)
        with pytest.raises(TimeoutError):
            for _ in range(20):
                manager.recv(100)
