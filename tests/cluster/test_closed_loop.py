"""The physical outcome, in virtual time, when a shed falls short or positions are in doubt."""

import pytest
from cluster_support import load_scenario, simulate_small_scenario

pytestmark = pytest.mark.virtual_time

FIRST_STAGE_HZ = 48.8
STAGE_DELAY_US = 250_000
# A line of the small grid whose relief is all in one zone.
LINE = 12


def make_step(at_s, action, **keys):
    return {"at_s": at_s, "action": action} | keys


def simulate_steps(tmp_path, duration_s, *steps):
    tmp_path.mkdir(exist_ok=True)
    return simulate_small_scenario(tmp_path, {"duration_s": duration_s, "step": list(steps)})


def sum_shed_mw(records):
    return sum(trip["load_mw"] for trip in records.find_trips())


def check_entry_is_shed(records):
    entry_mw = sum(episode["entry_mw"] for episode in records.find_records("episodes"))
    assert sum_shed_mw(records) == pytest.approx(entry_mw, rel=0.05)


def check_grid_ends_secure(records):
    samples = records.find_records("frequency")
    assert all(FIRST_STAGE_HZ < sample["frequency_hz"] <= 51.5 for sample in samples)
    assert samples[-1]["max_loading_percent"] <= 100


def test_a_fall_of_the_load_after_a_snapshot_sheds_the_committed_amount(tmp_path):
    records = simulate_small_scenario(tmp_path, load_scenario("changes/load_step_after_snapshot"))
    check_entry_is_shed(records)
    check_grid_ends_secure(records)


def test_a_fall_of_the_load_that_no_table_has_seen_is_made_up(tmp_path):
    records = simulate_steps(
        tmp_path,
        8,
        make_step(2.2, "step_load", percent=-10),
        # The step starts an urgent table, which is in force after about 1 s.
        make_step(2.8, "trip", select="largest", count=3),
    )
    assert records.find_trips(cause="makeup")
    check_entry_is_shed(records)
    check_grid_ends_secure(records)


@pytest.mark.parametrize("lead_s", [-1, 0, 0.3, 0.6, 0.9])
def test_a_late_makeup_counts_the_trips_on_frequency(tmp_path, lead_s):
    """The quorum returns lead_s before the frequency loop trips."""
    steps = [
        make_step(0.5, "jam_breakers", percent=15),
        make_step(1, "pause", nodes=["controller:0", "controller:1", "controller:2"]),
        make_step(1.5, "trip", select="largest", count=3),
    ]
    unaided = simulate_steps(tmp_path / "unaided", 7, *steps)
    loop_us = unaided.find_trips(cause="frequency_loop")[0]["time_us"]
    loop_s = 1.5 + (loop_us - unaided.find_records("detections")[0]["time_us"]) / 1e6
    resumption = make_step(round(loop_s - lead_s, 2), "resume", nodes="down")
    records = simulate_steps(tmp_path / "resumed", 11, *steps, resumption)
    entry_mw = records.find_records("episodes")[0]["entry_mw"]
    assert sum_shed_mw(records) >= 0.95 * entry_mw
    check_grid_ends_secure(records)
    # What picks up only after a make-up has acted is beyond the leader's control.
    for makeup in records.find_trips(cause="makeup"):
        shed_mw = sum(
            trip["load_mw"]
            for trip in records.find_trips()
            if trip["time_us"]
            <= makeup["time_us"] + (0 if trip["cause"] == "frequency_loop" else STAGE_DELAY_US)
        )
        assert shed_mw <= 1.05 * entry_mw


def simulate_jam_with_slow_disks(tmp_path, sync_ms):
    return simulate_steps(
        tmp_path,
        12,
        make_step(0.5, "jam_breakers", percent=15),
        make_step(0.5, "slow_disk", nodes="controllers", sync_ms=sync_ms),
        make_step(1, "trip", select="largest"),
    )


def test_a_makeup_outlasts_slow_disks(tmp_path):
    records = simulate_jam_with_slow_disks(tmp_path, sync_ms=400)
    assert records.find_trips(cause="makeup")
    check_entry_is_shed(records)


def test_very_slow_disks_leave_a_bounded_shed_and_a_secure_grid(tmp_path):
    records = simulate_jam_with_slow_disks(tmp_path, sync_ms=1200)
    assert not records.find_trips(cause="underfrequency")
    entry_mw = records.find_records("episodes")[0]["entry_mw"]
    lost_mw = records.find_records("detections")[0]["power_mw"]
    loop_mw = sum(trip["load_mw"] for trip in records.find_trips(cause="frequency_loop"))
    assert sum_shed_mw(records) - loop_mw <= 1.05 * entry_mw
    assert 0.95 * entry_mw <= sum_shed_mw(records) <= lost_mw
    check_grid_ends_secure(records)


@pytest.mark.parametrize("second_trip_s", [11, 15, 19])
def test_late_tables_arm_no_feeder_that_a_restoration_has_left_open(tmp_path, second_trip_s):
    records = simulate_steps(
        tmp_path,
        second_trip_s + 5,
        make_step(0.2, "slow_disk", nodes="controllers", sync_ms=2200),
        make_step(2.5, "trip", select="largest"),
        make_step(5, "restore"),
        make_step(second_trip_s, "trip", select="previous"),
    )
    check_grid_ends_secure(records)


def test_a_zone_that_the_controllers_cannot_hear_still_relieves_its_line(tmp_path):
    heard = simulate_steps(tmp_path / "heard", 3, make_step(1, "trip", contingencies=[LINE]))
    assert heard.find_records("physics")[0]["max_loading_without_shed_percent"] > 103
    (zone,) = {trip["zone"] for trip in heard.find_trips()}
    records = simulate_steps(
        tmp_path / "silent",
        16,
        make_step(0.5, "partition", nodes=f"zone:{zone}") | {"from": "controllers"},
        make_step(13, "trip", contingencies=[LINE]),
    )
    assert records.find_records("physics")[0]["max_loading_percent"] <= 100


@pytest.mark.parametrize("killed_at_s", [0.5, 6.9])
def test_a_dead_zone_does_not_leave_the_balance_short(tmp_path, killed_at_s):
    records = simulate_steps(
        tmp_path,
        12,
        make_step(killed_at_s, "kill", nodes="zone:1"),
        make_step(7, "trip", select="largest"),
    )
    detected_us = records.find_records("detections")[0]["time_us"]
    assert max(trip["time_us"] for trip in records.find_trips()) < detected_us + 2_000_000
    check_entry_is_shed(records)
    check_grid_ends_secure(records)
