"""`rasctl init` is run again, and the old deployment_id is copied to keep the data."""

import json
import re
import shutil
import subprocess
import time
import tomllib

import pytest
from cluster_support import wait_until
from scheme_in_service import SchemeInService
from upgrade_deployment import CONTROLLERS, FIELD_NODES, TABLE_EXPIRY_S
from upgrade_grid import make_grid

ID_PATTERN = re.compile("deployment_id.*")


@pytest.fixture
def scheme(namespace, tmp_path):
    """Stopped controllers, whose stored settings protect feeder 0."""
    stopped = SchemeInService(namespace, tmp_path)
    stopped.start_controllers()
    stopped.run_rasctl("settings", "set", "protected_feeders=[0]")
    stopped.stop_nodes(CONTROLLERS)
    return stopped


def provision_again(scheme, grid, *options):
    previous_root = scheme.root.rename(scheme.directory / "previous")
    (scheme.directory / "grid.json").write_text(json.dumps(grid))
    inputs = ["--grid", "grid.json", "--inventory", "inventory.toml", *options]
    command = [scheme.bin_directory / "rasctl", "init", *inputs, "-o", scheme.root]
    subprocess.run(command, cwd=scheme.directory, check=True, stdout=subprocess.DEVNULL)
    for node in CONTROLLERS + FIELD_NODES:
        source, target = previous_root / "nodes" / node, scheme.root / "nodes" / node
        id_line = ID_PATTERN.search((source / "scheme.toml").read_text())[0]
        path = target / "scheme.toml"
        path.write_text(ID_PATTERN.sub(id_line, path.read_text()))
        if (source / "data").exists():
            (source / "data").rename(target / "data")
    shutil.rmtree(previous_root)


def is_start_refused(scheme):
    config_path = scheme.root / "nodes/controller-0/node.toml"
    log_path = scheme.directory / "start.log"
    with log_path.open("w") as log:
        command = [scheme.bin_directory / "ras-controller", "--config", config_path]
        process = scheme.namespace.start_process(command, stdout=log, stderr=log)
    wait_until(lambda: process.poll() is not None or '"started"' in log_path.read_text())
    process.terminate()
    return process.wait() == 2 and "first_grid.json" in log_path.read_text()


def make_reordered_grid(kind):
    grid = make_grid()
    first, second = grid[kind][:2]
    first["name"], second["name"] = second["name"], first["name"]
    return grid


def test_other_ids_are_refused_until_the_first_model_is_provisioned(scheme):
    extended = make_grid()
    extended["feeders"].append(extended["feeders"][0] | {"name": "Mill"})
    for grid in [*map(make_reordered_grid, ["feeders", "zones", "contingencies"]), extended]:
        provision_again(scheme, grid)
        assert is_start_refused(scheme)
    copy_path = scheme.root / "nodes/controller-0/data/first_grid.json"
    provision_again(scheme, json.loads(copy_path.read_text()))
    scheme.start_controllers()
    assert scheme.read_document("/settings")["settings"]["protected_feeders"] == [0]


def test_other_loads_and_names_keep_the_data(scheme):
    grid = make_grid()
    grid["feeders"][0] |= {"name": "Mill", "load_mw": 45}
    provision_again(scheme, grid)
    scheme.start_controllers()
    assert scheme.read_document("/settings")["settings"]["protected_feeders"] == [0]


def test_committed_local_default_follows_each_provisioning(scheme):
    def wait_for_default_load(expected_mw):
        def read_load_mw():
            zones = scheme.read_document("/zones?version=0")
            is_committed = zones["table"]["settings_revision"] == 1
            return is_committed and sum(zone["load_mw"] for zone in zones["zones"])

        wait_until(lambda: read_load_mw() == pytest.approx(expected_mw, abs=0.1))

    for added_mw in (0, 5, 0):
        grid = make_grid()
        grid["feeders"][2]["load_mw"] += added_mw
        provision_again(scheme, grid)
        scheme.start_controllers()
        wait_for_default_load(sum(feeder["load_mw"] for feeder in grid["feeders"]))
        scheme.stop_nodes(CONTROLLERS)


def test_inhibits_of_the_first_register_outlast_a_provisioning_without_it(namespace, tmp_path):
    scheme = SchemeInService(namespace, tmp_path)
    header, *rows = scheme.run_rasctl("export", "feeders", "--grid", "grid.json").splitlines()
    rows[::2] = [re.sub(",no,$", ",yes,", row) for row in rows[::2]]
    inhibited = list(range(0, len(rows), 2))
    (tmp_path / "feeders.csv").write_text("\n".join([header, *rows]))
    provision_again(scheme, make_grid(), "--feeders", "feeders.csv")
    with scheme.run_with_plant():
        scheme.wait_for_current_table()
        scheme.stop_nodes(CONTROLLERS + FIELD_NODES)
        provision_again(scheme, make_grid())
        scheme.start_nodes(CONTROLLERS + FIELD_NODES)
        scheme.wait_until_healthy()
        scheme.wait_for_current_table()
        assert scheme.read_document("/settings")["settings"]["inhibited_feeders"] == inhibited

        wait_until(lambda: scheme.read_document("/settings")["pending_substation_count"] == 0)
        scheme.stop_nodes(CONTROLLERS)
        time.sleep(TABLE_EXPIRY_S)
        scheme.plant.trip_element(0)
        scheme.plant.wait_for_trips(scheme.plant.loss_times[0])
        time.sleep(1)
        assert not scheme.plant.trips.keys() & inhibited


def test_torn_copy_of_the_first_model_is_replaced(scheme):
    (scheme.root / "nodes/controller-0/data/first_grid.json").write_text('{"format')
    scheme.start_controllers()
    scheme.stop_nodes(CONTROLLERS)
    provision_again(scheme, make_reordered_grid("feeders"))
    assert is_start_refused(scheme)


def test_upgraded_substation_stores_its_feeder_order_with_its_first_table(namespace, tmp_path):
    scheme = SchemeInService(namespace, tmp_path)
    directory = scheme.root / "nodes/substation-2"
    copy_path = directory / "data/first_feeders.bin"
    deployment_id = tomllib.loads((directory / "scheme.toml").read_text())["deployment_id"]
    copy_path.parent.mkdir()
    (copy_path.parent / "deployment_id").write_text(f"{deployment_id}\n")
    expected = (directory / "first_feeders.bin").read_bytes()
    with scheme.run_with_plant():
        wait_until(lambda: copy_path.exists() and copy_path.read_bytes() == expected)


def test_other_ids_are_refused_on_data_of_an_earlier_build(scheme):
    first_grid = (scheme.root / "nodes/controller-0/grid.json").read_text()
    copy_path = scheme.root / "nodes/controller-0/data/first_grid.json"
    copy_path.unlink()
    assert not is_start_refused(scheme)
    copy_path.unlink()
    provision_again(scheme, make_reordered_grid("feeders"))
    assert is_start_refused(scheme)
    (copy_path.parent / "deployment_id").unlink()
    # A refusal must not mark the data as this provisioning's.
    assert is_start_refused(scheme) and not (copy_path.parent / "deployment_id").exists()

    provision_again(scheme, make_grid())
    copy_path.write_text(first_grid)
    scheme.start_controllers()
    assert scheme.read_document("/settings")["settings"]["protected_feeders"] == [0]


def test_substation_refuses_stored_feeder_ids_that_it_cannot_verify(namespace, tmp_path):
    scheme = SchemeInService(namespace, tmp_path)
    directory = scheme.root / "nodes/substation-2"
    (directory / "data").mkdir()
    (directory / "data/journal").touch()
    command = [scheme.bin_directory / "ras-substation", "--config", directory / "node.toml"]
    process = namespace.start_process(command, stderr=subprocess.PIPE, text=True)
    error = process.communicate(timeout=60)[1]
    assert process.returncode == 2 and "has no first_feeders.bin" in error
