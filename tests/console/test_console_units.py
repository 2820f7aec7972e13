"""An operator's work with units, in Chromium."""

import pytest
from cluster_support import wait_until
from live_cluster import LiveCluster, write_export_plant_scenario

LINE = 4


@pytest.fixture
def cluster(tmp_path):
    with LiveCluster(write_export_plant_scenario(tmp_path), tmp_path / "run") as live_cluster:
        yield live_cluster


def wait_for_armed_name(cluster, excluded_name=None):
    """Returns the name of the line's unit, once its entry has only one."""

    def find_name():
        entry_units = cluster.read_api("/matrix")["contingencies"][LINE]["units"]
        units = [
            unit for unit in cluster.read_api("/units")["items"] if unit["unit"] in entry_units
        ]
        names = [unit["name"] for unit in units if LINE in unit["contingencies"]]
        return len(names) == 1 and names[0] != excluded_name and names[0]

    return wait_until(find_name)


def test_an_inhibited_unit_is_spared_and_the_tripped_one_leads_to_its_event(cluster, console):
    inhibited_name = wait_for_armed_name(cluster)
    console.open_page("units")
    console.click("Inhibit", f"//tr[td = '{inhibited_name}']")
    console.confirm_dialog("outage work")
    console.wait_for_text("Lift inhibit")
    wait_for_armed_name(cluster, inhibited_name)

    def list_tripped_names():
        units = cluster.read_api("/units")["items"]
        return [unit["name"] for unit in units if unit["state"] == "tripped"]

    cluster.trip_and_wait(LINE, list_tripped_names)
    (name,) = list_tripped_names()
    console.retry_until(lambda: console.find_element("main a[href^='#/event/']").click() is None)
    console.wait_for_text("The record is committed")
    console.wait_for_text(name)
    assert inhibited_name not in console.get_text()
