"""An engineer's and an operator's work with units, on a grid with one export plant."""

import csv

import pytest
from cluster_support import wait_until
from live_cluster import write_export_plant_scenario
from operator_support import OperatorCluster

PLANT = "Plant 20"
# The loss of this circuit needs one of the plant's four units.
LINE = 4


@pytest.fixture(scope="module")
def cluster(module_directory):
    scenario = write_export_plant_scenario(module_directory)
    with OperatorCluster(scenario, module_directory / "output") as running:
        yield running


def list_units(cluster):
    """The plant's units."""
    return cluster.read_api("/units")["items"][-4:]


def wait_until_armed(cluster, index):
    """Returns that unit of the plant, once it is the only one that the line's entry has."""

    def find_armed_unit():
        entry_units = cluster.read_api("/matrix")["contingencies"][LINE]["units"]
        unit = list_units(cluster)[index]
        return entry_units == [unit["unit"]] and LINE in unit["contingencies"] and unit

    return wait_until(find_armed_unit)


def commit_costs(cluster, path, costs, *options):
    rows = [f"{PLANT};{number};{cost}\n" for number, cost in enumerate(costs, 1)]
    path.write_text("Substation;Unit;Cost\n" + "".join(rows))
    return cluster.read_rasctl("model", "commit", "--units", path, *options)


def test_a_cost_and_an_inhibit_choose_the_unit(cluster, tmp_path):
    register = tmp_path / "units.csv"
    commit_costs(cluster, register, ["0,9", "0,4", "0,1", "0,2"])
    cheapest = wait_until_armed(cluster, 2)
    assert len(cluster.read_api("/units")["items"]) == 4
    cluster.check_rasctl("settings", "set", f"inhibited_units.{cheapest['unit']}=yes")
    second = wait_until_armed(cluster, 3)
    cluster.check_rasctl("settings", "rollback", 0)
    cluster.wait_for_settings_in_table()
    assert cluster.read_rasctl("units")["items"][2]["state"] == "inhibited"

    preview = commit_costs(cluster, register, ["", "", "", "0,8"], "--preview")
    assert [change["id"] for change in preview["changes"]] == [second["unit"]]
    assert preview["affected_nodes"] == []
    assert [second["unit"]] in [item["before"]["units"] for item in preview["contingencies"]]
    assert all(second["unit"] not in item["after"]["units"] for item in preview["contingencies"])

    register.write_text(f"substation,unit,inhibited\n{PLANT},3,no\n")
    cluster.check_rasctl("import", "units", register)
    wait_until_armed(cluster, 2)


def test_a_unit_that_only_a_pair_trips_is_shown_as_armed_for_both_lines(cluster):
    def list_pair_only_units():
        rows = cluster.read_api("/matrix")["contingencies"]
        single_units = {unit for row in rows for unit in row["units"]}
        units = [unit for unit in list_units(cluster) if unit["unit"] not in single_units]
        return [unit for unit in units if len(unit["contingencies"]) >= 2]

    assert LINE in wait_until(list_pair_only_units)[0]["contingencies"]


def test_every_view_shows_the_replacement_of_a_jammed_unit(cluster, tmp_path):
    commit_costs(cluster, tmp_path / "units.csv", ["0,8", "0,4", "0,1", "0,2"])
    jammed = wait_until_armed(cluster, 2)
    output_mw = pytest.approx(jammed["output_mw"], rel=0.1)
    entry = cluster.read_api(f"/entry?contingencies={LINE}")
    assert (entry["load_mw"], entry["unit_mw"]) == (0, output_mw)
    assert cluster.read_api("/matrix")["contingencies"][LINE]["units"]

    cluster.run_step("jam_breakers", f"units=[{jammed['unit']}]")
    states = ["breaker_failed", "tripped"]
    event_id = cluster.trip_and_wait(
        LINE, lambda: [unit["state"] for unit in list_units(cluster)[2:]] == states
    )
    unit = list_units(cluster)[3]
    wait_until(lambda: cluster.read_api(f"/unit-trips?unit={unit['unit']}")["items"])
    wait_until(lambda: cluster.read_api(f"/events/{event_id}")["tripped_unit_mw"] == output_mw)
    wait_until(lambda: unit["name"] in cluster.check_rasctl("event", "show", event_id))

    def list_tripped_rows():
        rows = csv.DictReader(cluster.check_rasctl("event", "sequence", event_id).splitlines())
        own_rows = [row for row in rows if row["unit"] == str(unit["unit"])]
        return any(row["status"] == "tripped" for row in own_rows) and own_rows

    (row,) = wait_until(list_tripped_rows)
    assert (row["status"], row["feeder"], row["load_mw"]) == ("tripped", "", "")
    assert float(row["output_mw"]) == output_mw
    assert cluster.read_api("/trips")["items"] == []

    wait_until(lambda: cluster.read_api("/breaker-failures")["unit_items"])
    cluster.check_rasctl("breakers", "clear", "--unit", jammed["unit"])
    wait_until(lambda: list_units(cluster)[2]["state"] != "breaker_failed")
