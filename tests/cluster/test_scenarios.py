"""Plays a small version of each scenario. The audit checks the promises; a scenario's own check
below shows that its fault took effect, or what the system must do beyond the promises."""

import os
from pathlib import Path

import pytest
from cluster_support import (
    ACTIONS_WITHOUT_SIMULATION,
    SCENARIO_DIRECTORY,
    load_scenario,
    run_small_scenario,
    simulate_small_scenario,
)

FIRST_STAGE_HZ = 48.8
MAX_REAL_DURATION_S = 60


def get_entry(records, index):
    return set(records.find_records("episodes")[index]["entry_feeders"])


def check_last_event_trips_in_full(records):
    episode = records.find_records("episodes")[-1]
    assert episode["entry_feeders"]
    assert set(episode["entry_feeders"]) <= set(episode["tripped_feeders"])


def check_makeup(records):
    assert records.find_trips(cause="makeup")


def check_unit_replacement(records):
    assert records.find_records("actuators", cause="table")
    assert not records.find_records("actuators", cause="table", operated=True)
    (replacement,) = records.find_records("actuators", cause="makeup", operated=True)
    assert replacement["time_us"] <= records.get_trip_steps()[0]["time_us"] + 3_000_000
    assert records.find_records("episodes")[-1]["event_commanded_by"][-1] == replacement["event_id"]


def check_no_makeup(records):
    assert records.find_trips(cause="table")
    assert not records.find_trips(cause="makeup")


def check_local_default(records):
    assert records.find_alarms("degraded")
    assert records.find_trips(cause="default", version=0)


def check_no_table_trips(records):
    assert not records.find_trips(cause="table")


def check_underfrequency(records):
    assert records.find_trips(cause="frequency_loop")
    assert {trip["cause"] for trip in records.find_trips()} <= {"frequency_loop", "underfrequency"}


def check_nothing_trips(records):
    assert not records.find_records("breakers")


def get_two_episodes(records):
    episodes = records.find_records("episodes")
    assert len(episodes) == 2
    return episodes


def has_initial_settings(records, version):
    """False for version 0, and in virtual time: neither record identifies a settings revision."""
    if version == 0:
        return False
    return records.read_json(f"tables/{version}.json").get("settings_revision") == 0


def check_gain_change(records):
    before, after = get_two_episodes(records)
    assert not has_initial_settings(records, after["version"])
    assert after["entry_mw"] > 1.1 * before["entry_mw"]


def check_telemetry_alarms(records):
    for alarm in ("telemetry_frozen", "telemetry_spike", "telemetry_invalid"):
        assert records.find_alarms(alarm), alarm


def check_partitioned_zone(records):
    zone = {feeder["feeder"] for feeder in records.find_records("feeders", zone=1)}
    reported = {
        report["feeder"] for report in records.find_records("reports", status="unreachable")
    }
    assert get_entry(records, 0) & zone
    assert get_entry(records, 0) & zone <= reported


def check_partitioned_zone_stays_closed(records):
    assert not records.find_trips(zone=1)


def make_alarm_check(alarm):
    def check_alarm_precedes_last_event(records):
        event_time_us = records.get_trip_steps()[-1]["time_us"]
        assert any(time_us < event_time_us for time_us in records.find_alarms(alarm))

    return check_alarm_precedes_last_event


def check_no_exporter_trips(records):
    assert min(trip["load_mw"] for trip in records.find_trips()) >= 0


def check_protected_feeders(records):
    protected = set(records.find_records("steps", action="set_settings")[0]["protected_feeders"])
    assert not [trip for trip in records.find_trips() if trip["feeder"] in protected]


def check_table_and_default_trips(records):
    assert records.find_trips(cause="table") and records.find_trips(cause="default")


def check_settings_survive(records):
    before, after = get_two_episodes(records)
    assert not has_initial_settings(records, after["version"])
    assert not has_initial_settings(records, before["version"])
    assert after["entry_mw"] == pytest.approx(before["entry_mw"], rel=0.05)
    assert len(get_entry(records, 0) & get_entry(records, 1)) > 0.8 * len(get_entry(records, 0))


def check_grid_is_secure(records):
    """With no exception for an alarm."""
    for episode in records.find_records("physics"):
        assert episode["max_loading_percent"] <= 100, episode
        assert episode["min_frequency_hz"] > FIRST_STAGE_HZ, episode


def check_drift_is_measured(records):
    check_grid_is_secure(records)
    version = records.find_records("episodes")[-1]["version"]
    table = records.read_json(f"tables/{version}.json")
    assert all(0.02 < drift < 0.04 for drift in table["details"]["zone_drifts"])


def check_run_down_and_return(records):
    (start,) = records.find_records("steps", action="run_down")
    first, last, recovery = records.find_records("detections")[:3]
    assert first["time_us"] - start["time_us"] > 350_000, "a fifth of the power has gone by then"
    # Either detector can be the first with a step, and each cuts the fall at its own scan.
    assert 0 < first["remaining_mw"] < first["power_mw"]
    assert 0 < last["power_mw"] < first["power_mw"] and "remaining_mw" not in last
    assert recovery["remaining_mw"] > recovery["power_mw"] == 0
    shed_mw = sum(trip["load_mw"] for trip in records.find_records("breakers", operated=True))
    for episode in records.find_records("episodes"):
        opened = {trip["feeder"] for trip in records.find_records("breakers", operated=True)}
        assert set(episode["entry_feeders"]) <= opened
    assert 0 < shed_mw < 1.1 * first["power_mw"]
    samples = [sample["frequency_hz"] for sample in records.find_records("frequency")]
    assert samples[-1] > min(samples) + 0.1


# What must not happen, and what must.
SAFETY_CHECKS = {
    "degraded/no_controllers_light_load": check_no_table_trips,
    "degraded/no_controllers_peak_load": check_no_table_trips,
    "degraded/underfrequency": check_underfrequency,
    "degraded/wrong_clocks_without_controllers": check_no_table_trips,
    "faults/zone_partitioned": check_partitioned_zone_stays_closed,
    "incidents/chile_2025_embedded_generation": check_no_exporter_trips,
    "incidents/loose_card": check_nothing_trips,
    "incidents/texas_2021": check_protected_feeders,
}
OUTCOME_CHECKS = {
    "degraded/close_by_hand": check_grid_is_secure,
    "degraded/zone_without_telemetry": check_grid_is_secure,
    "overlap/slow_cascade": check_grid_is_secure,
    "changes/event_after_reclose": check_grid_is_secure,
    "changes/load_step_after_snapshot": check_grid_is_secure,
    "changes/second_trip_in_one_episode": check_grid_is_secure,
    "changes/second_trip_after_return": check_grid_is_secure,
    "degraded/default_after_unrestored_episode": check_grid_is_secure,
    "degraded/no_controllers_light_load": check_local_default,
    "degraded/no_controllers_peak_load": check_local_default,
    "degraded/old_table": check_grid_is_secure,
    "degraded/second_trip_on_the_default": check_grid_is_secure,
    "degraded/some_substations": make_alarm_check("degraded"),
    "degraded/wrong_clocks_without_controllers": check_local_default,
    "disturbances/run_down_and_return": check_run_down_and_return,
    "faults/controller_full_disk": make_alarm_check("disk_failure"),
    "faults/controllers_restart_on_wrong_clock": make_alarm_check("clock_suspect"),
    "faults/detector_side_lost": check_last_event_trips_in_full,
    "faults/field_clocks_wrong": make_alarm_check("clock_suspect"),
    "faults/field_old_and_empty_disks": check_last_event_trips_in_full,
    "faults/leader_killed_before_event": check_last_event_trips_in_full,
    "faults/nodes_paused_across_restore": check_last_event_trips_in_full,
    "faults/plane_lost": check_last_event_trips_in_full,
    "faults/power_loss_with_torn_writes": check_last_event_trips_in_full,
    "faults/zone_partitioned": check_partitioned_zone,
    "incidents/argentina_2019": make_alarm_check("topology_change"),
    "incidents/basslink_2025": make_alarm_check("substation_silent"),
    "incidents/chile_2025_side_down": make_alarm_check("detector_side_lost"),
    "incidents/hokkaido_2018": make_alarm_check("shortfall"),
    "incidents/hornsdale_2019": check_settings_survive,
    "incidents/texas_2021": check_table_and_default_trips,
    "makeup/jammed_breakers": check_makeup,
    "makeup/lost_confirmations": check_no_makeup,
    "makeup/unreachable_targets": check_makeup,
    "overlap/gain_change": check_gain_change,
    "telemetry/corrupt_values": check_telemetry_alarms,
    "telemetry/fast_drift": check_drift_is_measured,
    "units/jammed_unit": check_unit_replacement,
}
NAMES = sorted(f"{path.parent.name}/{path.stem}" for path in SCENARIO_DIRECTORY.glob("*/*.toml"))


def can_be_simulated(name):
    actions = {step["action"] for step in load_scenario(name)["step"]}
    return actions.isdisjoint(ACTIONS_WITHOUT_SIMULATION)


def test_every_check_has_a_scenario():
    assert set(SAFETY_CHECKS | OUTCOME_CHECKS) <= set(NAMES)


def check_scenario(name, records):
    for checks in (SAFETY_CHECKS, OUTCOME_CHECKS):
        if name in checks:
            checks[name](records)


def needs_processes(name):
    """Two scenarios cover all that only real processes add to unit trips. The splits need a
    larger grid, and most of them ten minutes."""
    if load_scenario(name)["duration_s"] > MAX_REAL_DURATION_S:
        return False
    return not name.startswith(("units/", "splits/")) or name in (
        "units/jammed_unit",
        "units/leader_killed",
    )


@pytest.mark.parametrize("name", filter(needs_processes, NAMES))
def test_scenario(name, tmp_path):
    records = run_small_scenario(
        tmp_path, load_scenario(name), SAFETY_CHECKS.get(name), can_be_simulated(name)
    )
    check_scenario(name, records)


@pytest.mark.virtual_time
@pytest.mark.parametrize("name", filter(can_be_simulated, NAMES))
def test_scenario_in_virtual_time(name, tmp_path):
    check_scenario(name, simulate_small_scenario(tmp_path, load_scenario(name)))


@pytest.mark.virtual_time
def test_steps_of_a_run_down_add_up_if_the_detectors_scan_together(tmp_path):
    scenario = load_scenario("disturbances/run_down_and_return")
    first, last = simulate_small_scenario(tmp_path, scenario).find_records("detections")[:2]
    assert first["remaining_mw"] == last["power_mw"]


@pytest.mark.virtual_time
@pytest.mark.parametrize(
    "delay_s", [0.7, pytest.param(0.3, marks=pytest.mark.xfail(strict=True, reason="known issue"))]
)
def test_second_trip_just_after_an_absorbed_return_is_shed_for(delay_s, tmp_path):
    scenario = load_scenario("changes/second_trip_after_return")
    _, restore, second_trip = scenario["step"]
    second_trip["at_s"] = restore["at_s"] + delay_s
    check_last_event_trips_in_full(simulate_small_scenario(tmp_path, scenario))


@pytest.mark.skipif("RAS_GRID_DIRECTORY" not in os.environ, reason="RAS_GRID_DIRECTORY is unset")
def test_imported_case_relative_to_the_scenario(tmp_path):
    case = Path(os.environ["RAS_GRID_DIRECTORY"]).resolve() / "case_ACTIVSg200.m"
    scenario = {
        "duration_s": 3,
        "grid": {"case": os.path.relpath(case, tmp_path)},
        "step": [{"at_s": 0.5, "action": "trip", "select": "largest"}],
    }
    records = run_small_scenario(tmp_path, scenario)
    check_last_event_trips_in_full(records)
