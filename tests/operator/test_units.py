"""An engineer's and an operator's work with units, on a grid with one export plant."""

import csv
import json
import subprocess

import pytest
from cluster_support import BIN_DIRECTORY, wait_until
from operator_support import OperatorCluster

UNIT_MW = 30
UNIT_COUNT = 4


def add_export_plant(grid):
    """The loss of one of its three circuits needs one of its units. The first is the cheapest."""
    substation, bus = len(grid["substations"]), len(grid["buses"])
    remote_site = 0
    remote_bus = [item["substation"] for item in grid["buses"]].index(grid["detector_sites"][0])
    grid["substations"].append(grid["substations"][grid["detector_sites"][0]] | {"name": "Plant"})
    grid["buses"].append({"substation": substation})
    grid["detector_sites"].append(substation)
    town = {"name": "Town", "bus": remote_bus, "load_mw": UNIT_COUNT * UNIT_MW}
    grid["feeders"].append(town | {"is_protected": True, "underfrequency_stage": None})
    grid |= {"trippable_units": [], "max_generation_trip_mw": 100}
    for index in range(UNIT_COUNT):
        unit = {"generator": len(grid["generators"]), "cost": (index + 1) / 20}
        grid["trippable_units"].append(unit)
        power = {"output_mw": UNIT_MW, "capacity_mw": 36, "participation": 30, "inertia_mw_s": 150}
        grid["generators"].append(
            power | {"bus": bus, "is_interconnector": False, "is_in_service": True}
        )
    grid["contingencies"].append(
        {
            "name": "Circuit",
            "kind": "line",
            "element": len(grid["branches"]),
            "detector_site": len(grid["detector_sites"]) - 1,
            "remote_detector_site": remote_site,
        }
    )
    ends = {"from_bus": bus, "to_bus": remote_bus}
    grid["branches"] += [grid["branches"][0] | ends | {"emergency_rating_mw": 50}] * 3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("units")
    size = ["--substations", "20", "--zones", "2", "--feeders", "100", "--contingencies", "4"]
    grid = json.loads(subprocess.check_output([BIN_DIRECTORY / "ras-grid", *size]))
    add_export_plant(grid)
    (directory / "grid.json").write_text(json.dumps(grid))
    (directory / "scenario.toml").write_text(
        'duration_s = 1\ngrid = {case = "grid.json"}\n'
        "system = {controllers = 3, telemetry_per_s = 400}\n"
    )
    with OperatorCluster(directory / "scenario.toml", directory / "output") as running:
        yield running


def list_units(cluster):
    return cluster.read_api("/units")["items"]


def wait_until_armed(cluster, index):
    """Returns that unit of the register, once it is the only one in the active table."""

    def find_armed_unit():
        units = list_units(cluster)
        return [unit for unit in units if unit["contingencies"]] == [units[index]] and units[index]

    return wait_until(find_armed_unit)


def test_an_inhibit_and_a_cost_choose_the_unit(cluster, tmp_path):
    first = wait_until_armed(cluster, 0)
    cluster.check_rasctl("settings", "set", f"inhibited_units.{first['unit']}=yes")
    wait_until_armed(cluster, 1)
    cluster.check_rasctl("settings", "rollback", 0)
    assert cluster.read_rasctl("units")["items"][0]["state"] == "inhibited"

    register = tmp_path / "units.csv"
    register.write_text("Substation;Unit;Cost\nPlant;1;\nPlant;2;0,9\nPlant;3;\nPlant;4;\n")
    preview = cluster.read_rasctl("model", "commit", "--units", register, "--preview")
    assert [change["id"] for change in preview["changes"]] == [first["unit"] + 1]
    assert preview["affected_nodes"] == []
    cluster.check_rasctl("model", "commit", "--units", register)
    wait_until_armed(cluster, 2)

    register.write_text("substation,unit,inhibited\nPlant,1,no\n")
    cluster.check_rasctl("import", "units", register)
    assert not list_units(cluster)[0]["is_inhibited"]


def test_every_view_shows_the_unit_that_the_plant_has_opened(cluster):
    armed = wait_until(lambda: [unit for unit in list_units(cluster) if unit["contingencies"]])
    (line,) = armed[0]["contingencies"]
    entry = wait_until(
        lambda: (item := cluster.read_api(f"/entry?contingencies={line}"))["units"] and item
    )
    assert entry["load_mw"] == 0 and entry["unit_mw"] == pytest.approx(UNIT_MW, rel=0.1)
    wait_until(lambda: cluster.read_api("/matrix")["contingencies"][line]["units"])

    event_id = json.loads(cluster.run_step("trip", f"contingencies=[{line}]"))["event_ids"][0]

    def find_tripped_unit():
        return next((unit for unit in list_units(cluster) if unit["state"] == "tripped"), None)

    unit = wait_until(find_tripped_unit)
    records = cluster.output_directory / "actuators.jsonl"
    wait_until(lambda: f'"actuator":{unit["unit"]},' in records.read_text())
    wait_until(lambda: cluster.read_api(f"/events/{event_id}")["tripped_unit_mw"])
    wait_until(lambda: cluster.read_api(f"/unit-trips?unit={unit['unit']}")["items"])
    assert unit["name"] in cluster.check_rasctl("event", "show", event_id)
    rows = csv.DictReader(cluster.check_rasctl("event", "sequence", event_id).splitlines())
    (row,) = (row for row in rows if row["unit"] == str(unit["unit"]))
    assert (row["status"], row["feeder"], row["load_mw"]) == ("tripped", "", "")
    assert float(row["output_mw"]) == pytest.approx(UNIT_MW, rel=0.1)
    assert cluster.read_api("/trips")["items"] == []
