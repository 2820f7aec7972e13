"""An earlier release's daemons and the current ones in one deployment, with losses arriving."""

import json
import signal
import subprocess
import tomllib

import pytest
from cluster_support import wait_until
from mixed_releases import FORMAT_LEVEL_BY_RELEASE, MixedReleases
from upgrade_deployment import CONTROLLERS, FIELD_NODES, ApiConnection
from upgrade_grid import PROTECTED_FEEDER, make_grid

DETECTORS, SUBSTATIONS = FIELD_NODES[:2], FIELD_NODES[2:]
NEWEST_LEVEL = 2


@pytest.fixture(params=FORMAT_LEVEL_BY_RELEASE)
def scheme(namespace, tmp_path, request):
    with MixedReleases(namespace, tmp_path, request.param).run_with_plant() as scheme:
        scheme.run_rasctl("settings", "set", f"protected_feeders.{PROTECTED_FEEDER}=yes")
        scheme.wait_for_current_table()
        yield scheme


def check_loss(scheme, contingency):
    """The loss must open exactly its entry, and the restoration must close that."""
    event = scheme.check_protection(contingency)
    assert PROTECTED_FEEDER not in event["episode"]["entry_feeders"]


def rotate_keys(scheme, check_step=lambda: None):
    """Calls check_step while half of the nodes are a step behind. Returns the controllers' keys."""
    nodes = CONTROLLERS + FIELD_NODES
    for step in ("accept", "send", "retire"):
        scheme.run_rasctl("keys", step, "--deployment", scheme.root)
        for node in nodes[::2]:
            scheme.processes[node].send_signal(signal.SIGHUP)
        if step == "send":
            check_step()
        for node in nodes[1::2]:
            scheme.processes[node].send_signal(signal.SIGHUP)
        scheme.run_rasctl("keys", "status", "--deployment", scheme.root, "--wait", "60")
    paths = [scheme.root / "nodes" / node / "secrets.toml" for node in CONTROLLERS]
    return {tomllib.loads(path.read_text())["key"][0]["secret"] for path in paths}


def test_upgrade_in_the_documented_order_keeps_protection_and_records(scheme):
    check_loss(scheme, 0)
    records = scheme.read_records()
    for index, node in enumerate(CONTROLLERS + DETECTORS):
        scheme.stop_node(node)
        check_loss(scheme, index % 3)
        scheme.start_node(node, is_upgraded=True)
        scheme.check_records_are_kept(records)
    for node in SUBSTATIONS[:2]:
        scheme.replace_node(node, is_upgraded=True)
    check_loss(scheme, 2)
    upgrade = scheme.read_upgrade("status")
    assert upgrade["format_level"] == scheme.released_level
    assert upgrade["outdated_nodes"] == ["substation:2"]
    status, _, error = scheme.call_rasctl("monitor-only", "on", "--yes", "-m", "Pilot")
    assert status == 1 and "needs format level 2" in error
    scheme.check_nothing_is_malformed()

    scheme.replace_node(SUBSTATIONS[2], is_upgraded=True)
    assert scheme.read_upgrade("status", "--wait", "120")["format_level"] == NEWEST_LEVEL
    assert len(rotate_keys(scheme, lambda: check_loss(scheme, 0))) == len(CONTROLLERS)
    check_loss(scheme, 1)
    scheme.check_nothing_is_malformed()
    scheme.check_records_are_kept(records)
    for node in CONTROLLERS + FIELD_NODES:
        scheme.stop_node(node)


def test_old_controllers_run_upgraded_field_nodes_and_follow_an_upgraded_leader(scheme):
    for node in FIELD_NODES:
        scheme.replace_node(node, is_upgraded=True)
    # Controllers of level 0 could not load keys of their own, and read TLS files only at a start.
    assert len(rotate_keys(scheme)) == (len(CONTROLLERS) if scheme.released_level else 1)
    check_loss(scheme, 0)
    scheme.check_nothing_is_malformed()

    for node in CONTROLLERS[1:]:
        scheme.replace_node(node, is_upgraded=True)
    if scheme.read_document("/status")["leader"] == 0:
        scheme.stop_node(CONTROLLERS[0])
        wait_until(lambda: scheme.read_document("/status")["leader"] in (1, 2))
        scheme.start_node(CONTROLLERS[0], is_upgraded=False)
    status, _, error = scheme.call_upgrade("finish", "--yes", "--controller", "1")
    assert status == 1 and "run the previous release" in error
    scheme.run_rasctl("settings", "set", "gains.1=1.1", "--controller", "1")
    scheme.wait_for_current_table()
    check_loss(scheme, 2)
    # Controller 0 answers, so the others must have made the same records of the log.
    scheme.check_records_are_kept(scheme.read_records())
    scheme.check_nothing_is_malformed()


def test_new_rasctl_keeps_exemptions_in_a_rollback_on_old_controllers(scheme):
    scheme.run_rasctl("settings", "set", "gains.1=1.1", "inhibited_feeders.1=yes")
    scheme.run_rasctl("settings", "rollback", "0")
    settings = scheme.read_document("/settings")["settings"]
    assert settings["gains"][1] == 1
    assert settings["protected_feeders"] == [PROTECTED_FEEDER]
    assert settings["inhibited_feeders"] == [1]


def test_held_upgrade_is_rolled_back_with_nothing_lost(scheme):
    scheme.replace_node(CONTROLLERS[0], is_upgraded=True)
    wait_until(lambda: "controller:1" in scheme.read_document("/upgrade")["outdated_nodes"])
    change = {"expected_revision": 0, "grid": make_grid() | {"base_mva": 200}}
    assert "previous release" in ApiConnection(scheme).send_request("PUT", "/model", change)[1]
    for node in CONTROLLERS[1:]:
        scheme.replace_node(node, is_upgraded=True)
    assert scheme.read_upgrade("hold", "-m", "Trial week")["state"] == "held"
    change["grid"]["generators"][-1]["governor_gain_mw_per_hz"] = 50
    if scheme.released_level == 0:
        assert "governor data" in ApiConnection(scheme).send_request("PUT", "/model", change)[1]
    for node in FIELD_NODES:
        scheme.replace_node(node, is_upgraded=True)
    check_loss(scheme, 0)
    trips = scheme.read_document("/trips")["items"]

    for node in reversed(CONTROLLERS + FIELD_NODES):
        scheme.replace_node(node, is_upgraded=False)
    kept_trips = scheme.read_document("/trips")["items"]
    assert trips and len(kept_trips) == len(trips)
    assert all(kept.items() <= trip.items() for kept, trip in zip(kept_trips, trips, strict=True))
    check_loss(scheme, 1)


def test_finished_upgrade_refuses_a_rollback_and_alarms_an_old_node(scheme):
    controller, substation = CONTROLLERS[2], SUBSTATIONS[0]
    for node in CONTROLLERS + DETECTORS + SUBSTATIONS[1:]:
        scheme.replace_node(node, is_upgraded=True)
    scheme.stop_node(substation)
    wait_until(lambda: scheme.read_upgrade("status")["silent_nodes"] == ["substation:0"])
    wait_until(lambda: "are silent" in scheme.call_upgrade("finish", "--yes")[2])
    upgrade = scheme.read_upgrade("finish", "--yes", "--ignore-silent-nodes")
    assert upgrade["format_level"] == NEWEST_LEVEL
    scheme.start_nodes([substation])
    wait_until(lambda: "release_outdated" in scheme.list_alarm_names())
    scheme.stop_nodes([substation])
    scheme.start_node(substation, is_upgraded=True)
    check_loss(scheme, 0)
    records = scheme.read_records()

    scheme.stop_node(controller)
    directory = scheme.root / "nodes" / controller
    stored = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    process = scheme.namespace.start_process(
        [scheme.bin_directory / "ras-controller", "--config", directory / "node.toml"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    output = process.communicate()[0]
    assert process.returncode != 0
    released_version = 2 + scheme.released_level
    assert f"format version is 4, but this program reads version {released_version}" in output
    assert {path: path.read_bytes() for path in stored} == stored
    scheme.start_node(controller, is_upgraded=True)
    scheme.check_records_are_kept(records)
    assert json.loads(scheme.call_upgrade("status", "--json")[1])["outdated_nodes"] == []
