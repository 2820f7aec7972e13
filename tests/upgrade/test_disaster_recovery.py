"""The documented backup, restore, replacement and override, with feeders open meanwhile."""

import json
import shutil

import pytest
from cluster_support import wait_until
from field_equipment import wait_for_shed
from scheme_in_service import SchemeInService
from test_model_change import PORT_CONTINGENCY, PORT_STEPS, write_grid_with_port
from upgrade_deployment import CONTROLLERS, FIELD_NODES


@pytest.fixture
def scheme(namespace, tmp_path):
    with SchemeInService(namespace, tmp_path).run_with_plant() as running:
        running.wait_for_current_table()
        yield running


def get_data_directory(scheme, controller):
    return scheme.root / "nodes" / controller / "data"


def back_up_first_controller(scheme):
    scheme.stop_nodes(CONTROLLERS[:1])
    shutil.copytree(get_data_directory(scheme, CONTROLLERS[0]), scheme.directory / "backup")
    scheme.start_nodes(CONTROLLERS[:1])
    scheme.wait_until_healthy()


def restore_first_controller(scheme, lost_controllers):
    for controller in lost_controllers:
        shutil.rmtree(get_data_directory(scheme, controller))
    shutil.copytree(scheme.directory / "backup", get_data_directory(scheme, CONTROLLERS[0]))


def restore_all_controllers(scheme):
    scheme.stop_nodes(CONTROLLERS)
    restore_first_controller(scheme, CONTROLLERS)
    scheme.start_nodes(CONTROLLERS)
    scheme.wait_until_armed()


def commit_rating(scheme, rating_mw):
    text = f"from,to,circuit,rating_mw\nPlant,Town,2,{rating_mw}\n"
    (scheme.directory / "ratings.csv").write_text(text)
    scheme.change_model("commit", "--ratings", "ratings.csv")


def install_deployed_model(scheme):
    scheme.roll_out_files({})
    for controller in CONTROLLERS:
        for path in (scheme.staging / "nodes" / controller).glob("*.json"):
            shutil.copy(path, scheme.root / "nodes" / controller)


def read_rating_mw(scheme):
    return json.loads(scheme.run_rasctl("model", "export"))["branches"][1]["emergency_rating_mw"]


def override_recovery(scheme, index):
    """Repeats the command until the controller listens."""
    command = ["recovery-override", "--controller", str(index), "--yes", "-m", "test"]
    wait_until(lambda: scheme.call_rasctl(*command)[0] == 0 or scheme.is_caught_up(index))


def shed_for_loss(scheme, contingency):
    """Returns the event once the history has a trip of each feeder of its entry."""
    event = scheme.record_loss(contingency)
    feeders = set(event["episode"]["entry_feeders"])
    assert feeders
    loss_time = scheme.plant.loss_times[contingency]
    wait_for_shed(lambda: feeders <= scheme.plant.trips.keys(), loss_time)
    path = f"/events/{event['event_id']}"
    wait_until(lambda: feeders <= set(scheme.read_document(path)["episode"]["tripped_feeders"]))
    return event


def wait_for_settings(scheme, revision):
    """Returns once every substation holds the revision's table and local default."""

    def is_in_force():
        latest = scheme.read_document("/settings")
        return latest["revision"] == revision and latest["pending_substation_count"] == 0

    wait_until(is_in_force)


def check_event_is_kept(scheme, event):
    stored = scheme.read_document(f"/events/{event['event_id']}")
    assert stored["version"] == event["version"]
    assert stored["episode"]["entry_feeders"] == event["episode"]["entry_feeders"]


def test_restore_from_backup_and_replacement_keep_the_history_and_close_shed_feeders(scheme):
    first_event = shed_for_loss(scheme, 0)
    back_up_first_controller(scheme)
    scheme.restore_grid()
    scheme.run_rasctl("settings", "set", "gain_scale=1.1")
    wait_for_settings(scheme, 1)
    lost_event = shed_for_loss(scheme, 1)

    scheme.stop_nodes(CONTROLLERS)
    restore_first_controller(scheme, CONTROLLERS)
    scheme.start_nodes(CONTROLLERS)
    scheme.wait_until_armed()
    wait_for_settings(scheme, 0)
    check_event_is_kept(scheme, first_event)
    assert scheme.plant.trips
    scheme.restore_grid()

    scheme.stop_nodes(CONTROLLERS[:1])
    shutil.rmtree(get_data_directory(scheme, CONTROLLERS[0]))
    last_event = shed_for_loss(scheme, 0)
    assert last_event["version"] > lost_event["version"]
    scheme.start_nodes(CONTROLLERS[:1])
    scheme.wait_until_armed()
    for event in (first_event, last_event):
        check_event_is_kept(scheme, event)
    scheme.restore_grid()


def test_controller_that_returns_after_an_override_keeps_its_log_and_rejoins(scheme):
    back_up_first_controller(scheme)
    scheme.run_rasctl("settings", "set", "gain_scale=1.1")
    shed_for_loss(scheme, 0)
    # The last controller must know that commits after the backup are committed.
    scheme.wait_for_current_table()

    scheme.stop_nodes(CONTROLLERS)
    restore_first_controller(scheme, CONTROLLERS[:2])
    scheme.start_nodes(CONTROLLERS[:2])
    for index in (0, 1):
        override_recovery(scheme, index)
    scheme.wait_until_armed()
    wait_for_settings(scheme, 0)

    scheme.start_nodes(CONTROLLERS[2:])
    scheme.wait_until_armed()
    assert scheme.read_log(CONTROLLERS[2], "store_discarded")
    assert (get_data_directory(scheme, CONTROLLERS[2]) / "raft.sqlite.conflicting").exists()
    assert scheme.read_documents(["/settings"], 2)["/settings"]["revision"] == 0
    scheme.restore_grid()
    shed_for_loss(scheme, 1)


def test_restore_from_backup_keeps_a_later_site_protected(scheme):
    back_up_first_controller(scheme)
    write_grid_with_port(scheme)
    scheme.change_model("commit", "--grid", "grid.json", "--inventory", "inventory.toml")
    scheme.run_rasctl("settings", "set", f"gains.{PORT_CONTINGENCY}=1.1")
    scheme.roll_out_files(PORT_STEPS)
    expected_model = scheme.run_rasctl("model", "export")

    restore_all_controllers(scheme)
    # The backup is so recent that its own last table can count as armed.
    scheme.wait_for_current_table()
    assert scheme.run_rasctl("model", "export") == expected_model
    assert scheme.read_document("/settings")["settings"]["gains"][PORT_CONTINGENCY] == 1.1
    scheme.wait_until_healthy()
    scheme.wait_for_current_table()
    scheme.check_protection(PORT_CONTINGENCY)
    scheme.run_rasctl("keys", "status", "--deployment", scheme.staging, "--wait", "60")


def test_revision_number_of_the_files_is_not_used_for_another_model(scheme):
    back_up_first_controller(scheme)
    for rating_mw in (701, 702, 703):
        commit_rating(scheme, rating_mw)
    install_deployed_model(scheme)
    restore_all_controllers(scheme)
    scheme.wait_for_current_table()
    assert read_rating_mw(scheme) == 703
    commit_rating(scheme, 704)
    assert scheme.read_document("/status")["model_revision"] == 4


def test_recovery_of_a_much_later_model_keeps_the_revisions_of_the_backup(scheme):
    commit_rating(scheme, 700)
    back_up_first_controller(scheme)
    for rating_mw in range(701, 735):
        commit_rating(scheme, rating_mw)
    install_deployed_model(scheme)
    restore_all_controllers(scheme)
    wait_until(lambda: scheme.read_document("/status")["model_revision"] == 35)
    assert read_rating_mw(scheme) == 734
    scheme.change_model("rollback", "1")
    assert read_rating_mw(scheme) == 700


def test_deployed_model_does_not_revert_a_later_revision_of_the_backup(scheme):
    commit_rating(scheme, 700)
    install_deployed_model(scheme)
    commit_rating(scheme, 560)
    back_up_first_controller(scheme)
    restore_all_controllers(scheme)
    scheme.run_rasctl("model", "commit", "--grid", scheme.staging / "authority/grid.json")
    assert read_rating_mw(scheme) == 560

    commit_rating(scheme, 700)
    scheme.roll_out_files({})
    restore_all_controllers(scheme)
    scheme.run_rasctl("model", "commit", "--grid", scheme.staging / "authority/grid.json")
    assert read_rating_mw(scheme) == 700


def test_event_id_that_the_backup_lacks_is_not_used_again(scheme):
    back_up_first_controller(scheme)
    lost_event = shed_for_loss(scheme, 0)
    scheme.restore_grid()
    detectors = ["detector-0", "detector-1"]
    restore_all_controllers(scheme)
    scheme.wait_for_current_table()
    scheme.stop_nodes(detectors)
    scheme.start_nodes(detectors)
    scheme.wait_until_healthy()
    scheme.wait_for_current_table()
    assert scheme.check_protection(0)["event_id"] != lost_event["event_id"]


def test_event_id_is_not_used_again_if_every_node_restarts_for_a_restore(scheme):
    back_up_first_controller(scheme)
    lost_event = shed_for_loss(scheme, 0)
    scheme.restore_grid()
    scheme.stop_nodes(CONTROLLERS + FIELD_NODES)
    restore_first_controller(scheme, CONTROLLERS)
    scheme.start_nodes(CONTROLLERS + FIELD_NODES)
    scheme.wait_until_healthy()
    scheme.wait_for_current_table()
    assert scheme.record_loss(0)["event_id"] != lost_event["event_id"]


def test_nodes_restart_on_data_that_they_wrote_after_its_deletion(scheme):
    nodes = CONTROLLERS + FIELD_NODES
    for node in nodes:
        scheme.wait_until_healthy()
        # A rename is atomic, so it cannot collide with a write.
        get_data_directory(scheme, node).rename(scheme.directory / f"deleted-{node}")
        if node in CONTROLLERS:
            wait_until((get_data_directory(scheme, node) / "raft.sqlite").exists)
    scheme.check_protection(0)
    assert any((get_data_directory(scheme, node) / "journal").exists() for node in FIELD_NODES)
    scheme.stop_nodes(nodes)
    scheme.start_nodes(nodes)
    scheme.wait_until_healthy()
    scheme.check_protection(0)
