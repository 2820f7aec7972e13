"""Checks one scenario of faults on real processes and in virtual time, and plants a violation of
each rule in the simulated records."""

import copy

import pytest
from cluster_support import run_small_scenario, simulate_small_scenario
from promise_checks import find_violations
from run_records import read_files

SCENARIO = {
    "duration_s": 14,
    "step": [
        {"at_s": 0.5, "action": "kill", "nodes": "detectors:B"},
        {"at_s": 1, "action": "trip", "select": "largest"},
        {"at_s": 1.05, "action": "kill", "nodes": "leader"},
        {"at_s": 3, "action": "restore"},
        {"at_s": 4, "action": "restart", "nodes": "down", "disk": "empty"},
        {"at_s": 9, "action": "replay_packets", "age_s": 9},
        {"at_s": 12, "action": "trip", "select": "overlapping", "count": 2, "offsets_ms": [0, 50]},
    ],
}
# The restoration proceeds in steps until 30 s. A repeated trip can be planted only after a reclose.
RESTORED_SCENARIO = {
    "duration_s": 42,
    "step": [*SCENARIO["step"][:-1], SCENARIO["step"][-1] | {"at_s": 40}],
}
PLANTED_VIOLATIONS = []


@pytest.fixture(scope="module")
def simulated_files(tmp_path_factory):
    records = simulate_small_scenario(tmp_path_factory.mktemp("simulation"), RESTORED_SCENARIO)
    return read_files(records.directory)


def expect_violation(promise, rule):
    def register_mutation(mutate):
        PLANTED_VIOLATIONS.append(((promise, rule), mutate))
        return mutate

    return register_mutation


def get_first_trip(files):
    trips = (r for r in files["breakers"] if r["command"] == "trip" and r["operated"])
    return min(trips, key=lambda record: record["time_us"])


def remove_first_target(files, name):
    feeder = get_first_trip(files)["feeder"]
    files[name] = [record for record in files[name] if record["feeder"] != feeder]


@expect_violation("format", "missing field")
def remove_field(files):
    del get_first_trip(files)["cause"]


@expect_violation("format", "invalid value")
def use_boolean_as_integer(files):
    files["reports"][0]["controller"] = True


@expect_violation("P1", "mixed versions")
def change_trip_version(files):
    get_first_trip(files)["version"] -= 1


@expect_violation("P1", "trip from a version without a majority")
def keep_two_controllers_versions(files):
    files["versions"] = [record for record in files["versions"] if record["controller"] < 2]


@expect_violation("P1", "two committed contents")
def add_second_digests(files):
    files["versions"] += [record | {"digest": "other"} for record in files["versions"]]


@expect_violation("P1", "entry_feeders differs from the rule")
def shorten_entry(files):
    files["episodes"][0]["entry_feeders"].pop()


@expect_violation("P1", "overlapping events in two episodes")
def split_episode(files):
    episode = files["episodes"][-1]
    files["episodes"].append(episode | {"event_ids": [episode["event_ids"].pop()]})


@expect_violation("P2", "reachable target not commanded")
@expect_violation("P3", "closed feeder reported as tripped")
@expect_violation("P7", "history has a trip that did not happen")
def remove_commands(files):
    remove_first_target(files, "breakers")


@expect_violation("P2", "late trip")
@expect_violation("P3", "late first report")
def advance_detection(files):
    files["detections"][0]["time_us"] -= 150_000


@expect_violation("P3", "target not reported")
def remove_reports(files):
    remove_first_target(files, "reports")


@expect_violation("P3", "no final report")
def leave_targets_unconfirmed(files):
    for record in files["reports"]:
        record["status"] = "unconfirmed"


@expect_violation("P5", "shed above the entry")
def raise_shed(files):
    get_first_trip(files)["load_mw"] += files["episodes"][0]["entry_mw"]


@expect_violation("P5", "shed below the entry")
def halve_shed(files):
    for record in files["breakers"]:
        record["load_mw"] /= 2


@expect_violation("P6", "trip from a stale table")
def age_table(files):
    files["tables"][str(get_first_trip(files)["version"])]["snapshot_time_us"] -= 10_000_000


@expect_violation("P6", "default trip without the degraded flag")
def label_trip_as_default(files):
    get_first_trip(files).update(cause="default", version=0)


@expect_violation("P7", "acknowledged trip lost")
def clear_tripped_feeders(files):
    files["episodes"][0]["tripped_feeders"] = []


@expect_violation("P7", "history has a trip that did not happen")
def postpone_trip_to_a_later_underfrequency(files):
    trip = get_first_trip(files)
    remove_first_target(files, "breakers")
    time_us = files["detections"][-1]["time_us"] + 500_000
    files["breakers"].append(
        trip | {"time_us": time_us, "cause": "underfrequency", "event_id": None, "version": 0}
    )


@expect_violation("P7", "event not in one episode")
def remove_episode(files):
    del files["episodes"][0]


@expect_violation("P8", "trip without an event")
def rename_trip_event(files):
    get_first_trip(files)["event_id"] = "19-9"


@expect_violation("P8", "feeder outside the entry")
def add_trip_outside_entry(files):
    entry = files["episodes"][0]["entry_feeders"]
    feeder = next(record for record in files["feeders"] if record["feeder"] not in entry)
    files["breakers"].append(get_first_trip(files) | feeder)


@expect_violation("P8", "trip without an under-frequency")
def label_trip_as_underfrequency(files):
    get_first_trip(files)["cause"] = "underfrequency"


@expect_violation("P8", "insecure grid without a prior alarm")
def overload_branch(files):
    files["physics"][0]["max_loading_percent"] = 101


@expect_violation("P9", "over-frequency")
def raise_frequency(files):
    files["frequency"][-1]["frequency_hz"] = 51.51


@expect_violation("summary", "wrong trip latency")
def change_summary_latency(files):
    files["summary"]["trip_latency_ms"]["max"] += 1


@expect_violation("P4", "repeated trip")
def repeat_command_after_reclose(files):
    trip = get_first_trip(files)
    files["breakers"].append(trip | {"time_us": files["run"]["end_time_us"], "operated": False})


def check_run(files):
    assert len(files["detections"]) == 3
    assert find_violations(files) == []


def check_full_restoration(files):
    closes = (r for r in files["breakers"] if r["command"] == "close" and r["operated"])
    assert {close["feeder"] for close in closes} == set(files["episodes"][0]["tripped_feeders"])


def test_real_run_passes_both_checkers(tmp_path):
    records = run_small_scenario(tmp_path, SCENARIO, has_simulated_test=True)
    check_run(read_files(records.directory))


def test_real_run_with_a_full_restoration_passes_both_checkers(tmp_path):
    records = run_small_scenario(tmp_path, RESTORED_SCENARIO, has_simulated_test=True)
    files = read_files(records.directory)
    check_run(files)
    check_full_restoration(files)


@pytest.mark.virtual_time
def test_simulated_run_passes_both_checkers(tmp_path):
    check_run(read_files(simulate_small_scenario(tmp_path, SCENARIO).directory))


@pytest.mark.virtual_time
def test_records_have_a_full_restoration_and_no_violation_before_any_is_planted(simulated_files):
    check_run(simulated_files)
    check_full_restoration(simulated_files)


@pytest.mark.virtual_time
@pytest.mark.parametrize(
    ("expected", "mutate"),
    PLANTED_VIOLATIONS,
    ids=[f"{mutate.__name__}-{promise}" for (promise, _), mutate in PLANTED_VIOLATIONS],
)
def test_planted_violation_is_found(simulated_files, expected, mutate):
    files = copy.deepcopy(simulated_files)
    mutate(files)
    assert expected in {(v.promise, v.rule) for v in find_violations(files)}
