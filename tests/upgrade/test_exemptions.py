"""An exempt load stays closed through a move, a rename, rollbacks and a restore from a backup."""

import csv
import io

import pytest
from cluster_support import wait_until
from scheme_in_service import SchemeInService
from test_disaster_recovery import (
    back_up_first_controller,
    restore_all_controllers,
    wait_for_settings,
)
from upgrade_grid import FEEDER_COUNT, FEEDERS_PER_BUS

# Town is shed first, and has feeders 0 to 15.
HOSPITAL = FEEDERS_PER_BUS


@pytest.fixture
def scheme(namespace, tmp_path):
    with SchemeInService(namespace, tmp_path).run_with_plant() as running:
        yield running


def read_register(scheme):
    return list(csv.DictReader(io.StringIO(scheme.run_rasctl("export", "feeders"))))


def commit_register(scheme, rows):
    columns = ["asset_key", "feeder", "substation", "load_mw", "protected"]
    with (scheme.directory / "feeders.csv").open("w") as file:
        writer = csv.DictWriter(file, columns, extrasaction="ignore")
        writer.writeheader()
        writer.writerows(rows)
    return scheme.change_model("commit", "--feeders", "feeders.csv")


def list_exempt_keys(scheme, column):
    return [row["asset_key"] for row in read_register(scheme) if row[column] == "yes"]


def test_protection_follows_the_asset_and_a_new_one_is_unarmed(scheme):
    rows = read_register(scheme)
    rows[HOSPITAL]["asset_key"] = "H-17"
    assert commit_register(scheme, rows) == {("changed", "feeder", HOSPITAL)}
    scheme.run_rasctl("settings", "set", "protected_feeders.H-17=yes")

    hospital = rows.pop(HOSPITAL) | {"feeder": "General", "substation": "Town"}
    commit_register(scheme, rows)
    added = {"asset_key": "N-1", "feeder": "New", "substation": "Town", "load_mw": 1}
    commit_register(scheme, [*rows, hospital, added])
    scheme.run_rasctl("settings", "rollback", "0")
    assert list_exempt_keys(scheme, "protected") == ["H-17", "N-1"]
    assert scheme.read_document("/grid")["feeders"][FEEDER_COUNT]["asset_key"] == "H-17"
    settings = scheme.read_document("/settings")["settings"]
    assert settings["unclassified_feeders"] == [FEEDER_COUNT + 1]
    for assignment in (f"inhibited_feeders.{HOSPITAL}=yes", f"inhibited_feeders=[{HOSPITAL}]"):
        status, _, error = scheme.call_rasctl("settings", "set", assignment)
        assert status == 2 and f"is now feeder {FEEDER_COUNT}" in error

    # Only the exemptions keep the two from being shed first.
    scheme.run_rasctl("settings", "set", f"inhibited_feeders={list(range(FEEDERS_PER_BUS))}")
    restarts = dict.fromkeys(["substation-1", "substation-2"], "restart")
    scheme.roll_out_files(restarts | dict.fromkeys(["detector-0", "detector-1"], "reload"))
    scheme.wait_for_current_table()
    assert max(scheme.check_protection(0)["episode"]["entry_feeders"]) < FEEDER_COUNT

    scheme.run_rasctl("settings", "set", "protected_feeders.N-1=no")
    assert "unclassified_feeders" not in scheme.read_document("/settings")["settings"]
    scheme.change_model("rollback", "0")
    assert list_exempt_keys(scheme, "protected") == ["H-17"]


def test_restore_from_backup_keeps_later_exemptions(scheme):
    back_up_first_controller(scheme)
    scheme.run_rasctl("settings", "set", "protected_feeders=[0, 2]", "inhibited_feeders=[1, 3]")
    scheme.run_rasctl("settings", "set", "protected_feeders.2=no", "inhibited_feeders.3=no")
    wait_for_settings(scheme, 2)
    restore_all_controllers(scheme)
    scheme.wait_for_current_table()
    assert min(scheme.check_protection(0)["episode"]["entry_feeders"]) > 1
    assert "feeder-0" in list_exempt_keys(scheme, "protected")
    assert "feeder-1" in list_exempt_keys(scheme, "inhibited")


def wait_for_latest_settings(scheme):
    scheme.wait_for_current_table()
    wait_until(lambda: scheme.read_document("/settings")["pending_substation_count"] == 0)


def test_restore_from_backup_keeps_the_protection_of_an_asset_that_moved_since(scheme):
    back_up_first_controller(scheme)
    rows = read_register(scheme)
    rows.append(rows.pop(HOSPITAL) | {"substation": "Town"})
    commit_register(scheme, rows)
    restarts = dict.fromkeys(["substation-1", "substation-2"], "restart")
    scheme.roll_out_files(restarts | dict.fromkeys(["detector-0", "detector-1"], "reload"))
    (scheme.directory / "moved.json").write_text(scheme.run_rasctl("model", "export"))
    scheme.run_rasctl("settings", "set", f"protected_feeders.feeder-{HOSPITAL}=yes")
    wait_for_latest_settings(scheme)
    restore_all_controllers(scheme)
    wait_for_latest_settings(scheme)
    scheme.stop_nodes(["substation-1"])
    scheme.start_nodes(["substation-1"])
    scheme.run_rasctl("model", "commit", "--grid", "moved.json")
    wait_for_latest_settings(scheme)
    assert f"feeder-{HOSPITAL}" in list_exempt_keys(scheme, "protected")
