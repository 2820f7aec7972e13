"""A scheme with one substation node, whose controllers read the rest of the grid from the EMS."""

import csv
import json
import re
import shutil
import time

import pytest
from cluster_support import wait_until
from ems_server import COMMON_ADDRESS, EmsServer
from goose_wire import EthernetWire
from model_plant import ModelPlant
from scheme_in_service import SchemeInService
from upgrade_deployment import CONTROLLERS
from upgrade_grid import FEEDERS_PER_BUS, make_grid, make_inventory

PORTS = [2404, 2405]
PILOT_NODES = ["detector-0", "detector-1", "substation-1"]
TOWN_FEEDERS = set(range(FEEDERS_PER_BUS))


def make_pilot_inventory(omitted_names):
    pattern = rf'\[\[substation\]\]\nname = "({omitted_names})"\n.*\n.*\n'
    return "uses_ems = true\n" + re.sub(pattern, "", make_inventory())


class PilotScheme(SchemeInService):
    def provision_nodes(self, _inventory=None):
        super().provision_nodes(make_pilot_inventory("Plant|City"))

    def write_ems_files(self):
        """Maps each row of the template, in kW."""
        template = self.run_rasctl("export", "ems-points", "--grid", "grid.json")
        self.rows = list(csv.DictReader(template.lstrip("\ufeff").splitlines()))
        for index, row in enumerate(self.rows):
            row |= {"mw_address": 1000 + index, "position_address": 2000 + index, "scale": 0.001}
        servers = json.dumps([f"127.0.0.1:{port}" for port in PORTS])
        for controller in CONTROLLERS:
            directory = self.root / "nodes" / controller
            with (directory / "points.csv").open("w") as file:
                writer = csv.DictWriter(file, self.rows[0].keys())
                writer.writeheader()
                writer.writerows(self.rows)
            (directory / "ems.toml").write_text(
                f"format = 1\nservers = {servers}\ncommon_address = {COMMON_ADDRESS}\n"
                'point_map = "points.csv"\n'
            )

    def read_ems_values(self):
        values = {}
        with self.plant.lock:
            self.plant.power_mw = self.plant.solve_power_flow()
            for row in self.rows:
                point = {"kind": row["kind"], "index": int(row["id"])}
                power_mw, values[row["position_address"]] = self.plant.read_point(point, False)
                # Only the flows fluctuate: the loads and outputs are within their deadbands.
                noise_kw = int(time.time()) % 2 if row["kind"] == "branch_from" else 0
                values[row["mw_address"]] = 1000.0 * float(power_mw) + noise_kw
        return values

    def list_ems_states(self):
        return [server["state"] for server in self.read_document("/health")["ems"]["servers"]]


@pytest.fixture
def scheme(namespace, tmp_path):
    scheme = PilotScheme(namespace, tmp_path)
    scheme.write_ems_files()
    shutil.copytree(scheme.root, scheme.staging)
    mappings = scheme.read_mappings(PILOT_NODES)
    with (
        ModelPlant(EthernetWire(namespace, None), make_grid(), mappings) as scheme.plant,
        EmsServer(namespace, PORTS[0], scheme.read_ems_values) as first,
        EmsServer(namespace, PORTS[1], scheme.read_ems_values) as second,
    ):
        scheme.servers = [first, second]
        scheme.start_nodes(CONTROLLERS + PILOT_NODES)
        scheme.wait_until_healthy()
        yield scheme


def test_tables_follow_the_ems_and_shed_only_where_there_is_a_node(scheme):
    nodes = {path.parent.name for path in scheme.root.glob("nodes/*/node.toml")}
    assert nodes == {*CONTROLLERS, *PILOT_NODES}
    states = [node["state"] for node in scheme.read_document("/health")["substations"]]
    assert states[0] == states[2] == "ems_only"

    grid = make_grid()
    grid["generators"][1] = grid["generators"][1] | {
        "output_mw": 1.1 * grid["generators"][1]["output_mw"]
    }
    scheme.plant.replace_equipment(grid, scheme.plant.configs)
    import_mw = sum(unit["output_mw"] for unit in grid["generators"][1:])
    scheme.servers[scheme.list_ems_states().index("active")].close()
    wait_until(lambda: sorted(scheme.list_ems_states()) == ["active", "disconnected"])
    wait_until(lambda: scheme.read_document("/zones")["import_mw"] == pytest.approx(import_mw))
    wait_until(lambda: "ems_degraded" in scheme.list_alarm_names())
    assert "Connection refused" in scheme.run_rasctl("health")
    unexpected = {"node_silent", "ems_lost", "telemetry_frozen", "telemetry_missing"}
    assert not unexpected & scheme.list_alarm_names()

    entry = scheme.check_protection(1)["episode"]["entry_feeders"]
    assert set(entry) <= TOWN_FEEDERS

    for server in scheme.servers:
        server.close()
    wait_until(lambda: {"ems_lost", "substation_silent"} <= scheme.list_alarm_names())


def test_substation_gets_its_node_in_service(scheme):
    def read_city_sheddable_mw():
        return scheme.read_document("/zones")["zones"][1]["sheddable_mw"]

    assert read_city_sheddable_mw() == 0
    scheme.run_rasctl("keys", "status", "--deployment", scheme.staging)
    (scheme.directory / "inventory.toml").write_text(make_pilot_inventory("Plant"))
    scheme.change_model(
        "commit", "--inventory", "inventory.toml", "--deployment", scheme.staging, "-m", "City"
    )
    steps = dict.fromkeys([*CONTROLLERS, "detector-0", "detector-1"], "reload")
    scheme.roll_out_files(steps | {"substation-2": "start"})
    wait_until(lambda: read_city_sheddable_mw() > 0)
    scheme.wait_for_current_table()
    scheme.check_protection(0)
