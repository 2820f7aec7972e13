"""A restoration on real processes, with a grid whose frequency responds to the restored load."""

from cluster_support import run_small_scenario

FIRST_STAGE_HZ = 48.8


def check_no_stage_trips(records):
    assert not records.find_trips(cause="underfrequency")


def test_a_large_restoration_closes_in_steps_and_trips_no_stage(tmp_path):
    scenario = {
        "duration_s": 30,
        "grid": {"dispatched_pickup": False},
        "step": [
            {"at_s": 1, "action": "trip", "select": "largest"},
            {"at_s": 4, "action": "restore", "repeat": False},
        ],
    }
    records = run_small_scenario(tmp_path, scenario, check_no_stage_trips)
    closes = records.find_records("breakers", command="close", operated=True)
    assert len({close["time_us"] // 2_000_000 for close in closes}) > 1
    assert min(row["frequency_hz"] for row in records.find_records("frequency")) > FIRST_STAGE_HZ
