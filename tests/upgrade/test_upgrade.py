"""The current daemons on the files that earlier releases wrote. record_release.py made them."""

import json
import re
import shutil
import subprocess
import tarfile
import time
from collections import Counter
from pathlib import Path

import pytest
from cluster_support import BIN_DIRECTORY, wait_until
from field_equipment import (
    CAUSE_DEFAULT,
    CAUSE_MEMBER,
    CAUSE_TABLE,
    FEEDER_MW,
    IMPORT_MW,
    wait_for_shed,
)
from stored_documents import convert_released_documents, list_differences, remove_accompanying_trips
from upgrade_deployment import CONTROLLERS, FIELD_NODES, TABLE_EXPIRY_S, Deployment
from upgrade_grid import CONTROLLER_COUNT, FEEDERS_PER_BUS, LINE_CONTINGENCY, PROTECTED_FEEDER

for_each_release = pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
# A substation reports a failure of a breaker that is still closed this long after its command.
OPENING_TIMEOUT_S = 0.1
# With no shed, an import's loss gives 48.4 Hz against 49.2, and the line's 800 MW against 680.
IMPORT_SHED_MW, LINE_SHED_MW = 100, 120


@pytest.fixture
def release():
    """Of the tests without for_each_release."""
    return "0.1.0"


@pytest.fixture
def deployment(namespace, tmp_path, release):
    """New keys and accounts. Every other file is the release's."""
    deployment = Deployment(namespace, tmp_path, BIN_DIRECTORY)
    deployment.provision_nodes()
    with tarfile.open(Path(__file__).with_name(f"release-{release}.tar.xz")) as archive:
        for name in archive.getnames():
            # It may be a hard link.
            (deployment.root / name).unlink(missing_ok=True)
        archive.extractall(deployment.root)
    return deployment


@pytest.fixture
def expected(deployment):
    return json.loads((deployment.root / "expected.json").read_text())


def read_entry_feeders(deployment, contingency):
    """Returns the entry of the latest event, once that is a committed loss of contingency."""

    def find_event_id():
        event = deployment.read_document("/events")["items"][0]
        is_committed = event["contingency"] == contingency and event["is_acknowledged"]
        return is_committed and event["event_id"]

    event = deployment.read_document(f"/events/{wait_until(find_event_id)}")
    return set(event["episode"]["entry_feeders"])


def shed_for_loss(deployment, equipment, contingency, cause, max_shed_mw=IMPORT_MW):
    """Checks that the loss opens enough feeders and no more, and returns them."""
    required_mw = LINE_SHED_MW if contingency == LINE_CONTINGENCY else IMPORT_SHED_MW
    earlier_feeders = set(equipment.trips)
    equipment.trip_element(contingency)
    loss_time = equipment.loss_times[contingency]
    wait_for_shed(
        lambda: (len(equipment.trips) - len(earlier_feeders)) * FEEDER_MW >= required_mw, loss_time
    )
    # A second shed or a make-up would come within this time.
    time.sleep(1.5)
    feeders = sorted(set(equipment.trips) - earlier_feeders)
    assert PROTECTED_FEEDER not in feeders
    assert contingency != LINE_CONTINGENCY or max(feeders) < FEEDERS_PER_BUS
    if cause == CAUSE_TABLE:
        equipment.check_shed_deadline(
            feeders,
            loss_time,
            lambda: read_entry_feeders(deployment, contingency) - earlier_feeders,
        )
    assert len(feeders) * FEEDER_MW <= max_shed_mw
    assert {equipment.trips[feeder][CAUSE_MEMBER] for feeder in feeders} == {cause}
    return feeders


def wait_for_new_table(deployment):
    """Skips the tables from the 5 s after a loss, which round the whole import up to feeders."""

    def get_version():
        return deployment.read_document("/status")["active_table"]["version"]

    version = get_version()
    wait_until(lambda: get_version() >= version + 2)
    wait_until(
        lambda: deployment.read_document(f"/tables/{get_version()}")["common"]["balance_headroom"]
    )


def list_tripped_feeders(deployment, event_id, late_feeders=()):
    """Omits at most one breaker_failed record of each of late_feeders."""
    trips = deployment.read_document("/trips?limit=1000")["items"]
    records = Counter((t["feeder"], t["outcome"]) for t in trips if t["event_id"] == event_id)
    records -= Counter((feeder, "breaker_failed") for feeder in late_feeders)
    return sorted(feeder for feeder, _ in records.elements())


def check_loss_is_stored(deployment, equipment, contingency, feeders, earlier_event_count):
    wait_until(lambda: len(deployment.read_document("/events")["items"]) > earlier_event_count)
    event, *others = deployment.read_document("/events")["items"]
    assert (event["contingency"], len(others)) == (contingency, earlier_event_count)
    timeout_at = equipment.loss_times[contingency] + OPENING_TIMEOUT_S
    late_feeders = [feeder for feeder in feeders if equipment.get_opening_time(feeder) > timeout_at]

    def list_stored_feeders():
        return list_tripped_feeders(deployment, event["event_id"], late_feeders)

    wait_until(lambda: set(list_stored_feeders()) >= set(feeders))
    assert list_stored_feeders() == feeders


def check_incident_reports(deployment):
    """Each released event and trip is in a report, which has no trace."""
    reports = [
        deployment.read_document(f"/incidents/{item['incident_id']}?operations=all")
        for item in deployment.read_document("/incidents")["items"]
    ]
    events = deployment.read_document("/events")["items"]
    assert sorted(loss["event_id"] for report in reports for loss in report["losses"]) == sorted(
        event["event_id"] for event in events if not event["is_test"]
    )
    operations = [operation for report in reports for operation in report["operations"]]
    trips = deployment.read_document("/trips?limit=1000")["items"]
    assert sorted(item["id"] for item in operations if item["status"] == "opened") == sorted(
        trip["feeder"] for trip in trips if trip["outcome"] == "tripped"
    )
    assert not any(report["trace"]["is_measured"] for report in reports)


def restore_unproven_feeders(deployment, equipment):
    """The upgrade has restarted the substations, and the released mapping has no counters. After
    so long an outage, each feeder also exceeds a step, so a crew closes all but two."""

    def list_unproven_feeders():
        zones = deployment.read_document("/zones")["zones"]
        return sorted(item["feeder"] for zone in zones for item in zone["unproven_openings"])

    feeders = sorted(equipment.trips)
    wait_until(lambda: list_unproven_feeders() == feeders)
    names = [str(feeders[0]), str(feeders[-1])]
    deployment.run_rasctl("restore", "--yes", "--confirm", *names, "--force", *names)
    with equipment.lock:
        assert sorted(equipment.trips) == feeders[1:-1]
        equipment.trips.clear()
    wait_until(lambda: deployment.read_document("/status")["shed_feeder_count"] == 0)


def wait_for_journal_trips(deployment, expected):
    deployment.start_nodes(CONTROLLERS + FIELD_NODES)
    deployment.wait_until_armed()
    events = expected["documents"]["/events?limit=1000"]["items"]
    latest_id = next(event["event_id"] for event in events if event["contingency"] == 1)
    event_id = f"1-{int(latest_id.removeprefix('1-')) + 1}"
    wait_until(
        lambda: list_tripped_feeders(deployment, event_id) == expected["journal_feeders"], 15
    )


@for_each_release
def test_journal_trips_are_stored_after_their_element_has_returned(deployment, expected):
    state = {key: expected[key] for key in ("operation_counts", "open_feeders")}
    with deployment.create_equipment(**state):
        wait_for_journal_trips(deployment, expected)


@for_each_release
def test_every_released_record_reads_back_on_every_controller(deployment, expected, release):
    # The second start opens what the first has migrated.
    for _ in range(2):
        deployment.start_controllers()
        for controller in range(CONTROLLER_COUNT):
            documents = deployment.read_documents(expected["documents"], controller)
            released = expected["documents"]
            if release < "0.3.0":
                released = convert_released_documents(released)
                documents = remove_accompanying_trips(documents)
            assert list_differences(released, documents) == []
        check_incident_reports(deployment)
        deployment.stop_nodes(CONTROLLERS)


# The default of 0.2 alarms the line's loss, and does not shed LINE_SHED_MW for it.
@pytest.mark.parametrize(
    ("release", "contingency"),
    [("0.1.0", 0), ("0.1.0", LINE_CONTINGENCY), ("0.2.0", 0), ("0.3.0", 0)],
)
def test_field_nodes_shed_on_the_released_default(deployment, expected, contingency):
    with deployment.create_equipment(operation_counts=expected["operation_counts"]) as equipment:
        deployment.start_nodes(FIELD_NODES)
        # With no controller, nothing reports that the detectors have heard their relays.
        time.sleep(5)
        shed_for_loss(deployment, equipment, contingency, CAUSE_DEFAULT)


@pytest.mark.parametrize(
    ("release", "first_loss"),
    [("0.1.0", 1), ("0.1.0", LINE_CONTINGENCY), ("0.2.0", 1), ("0.3.0", 1)],
)
def test_shed_feeders_are_restored_and_new_losses_are_shed_for(deployment, expected, first_loss):
    state = {key: expected[key] for key in ("operation_counts", "open_feeders")}
    with deployment.create_equipment(**state) as equipment:
        # The recording ends with this element open.
        equipment.loss_times[1] = time.time()
        wait_for_journal_trips(deployment, expected)
        equipment.close_elements()
        wait_for_new_table(deployment)
        assert sorted(equipment.trips) == expected["open_feeders"]
        alarms = deployment.read_document("/alarms")["items"]
        assert "breaker_failed" not in [alarm["name"] for alarm in alarms], "it was acknowledged"

        restore_unproven_feeders(deployment, equipment)
        for contingency in [first_loss, 2]:
            wait_for_new_table(deployment)
            earlier_events = deployment.read_document("/events")["items"]
            feeders = shed_for_loss(deployment, equipment, contingency, CAUSE_TABLE)
            check_loss_is_stored(deployment, equipment, contingency, feeders, len(earlier_events))

        wait_for_new_table(deployment)
        assert "local_default" in deployment.read_document("/tables/0")
        deployment.stop_nodes(CONTROLLERS)
        time.sleep(TABLE_EXPIRY_S)
        shed_for_loss(deployment, equipment, 0, CAUSE_DEFAULT)


def is_local_opening_kept(deployment, expected, reverted_nodes):
    """A crew closes and opens a shed feeder. The nodes then get the release's data again."""
    feeder, substation = 0, "substation-1"
    nodes_directory = deployment.root / "nodes"
    backup = shutil.copytree(nodes_directory, deployment.directory / "backup")
    state = {key: expected[key] for key in ("operation_counts", "open_feeders")}
    with deployment.create_equipment(**state) as equipment:
        wait_for_journal_trips(deployment, expected)
        with equipment.lock:
            equipment.trips.clear()
        wait_for_new_table(deployment)
        with equipment.lock:
            equipment.trips[feeder] = None
        wait_for_new_table(deployment)

        stopped_nodes = sorted({*reverted_nodes, substation})
        deployment.stop_nodes(stopped_nodes)
        for node in stopped_nodes:
            shutil.rmtree(nodes_directory / node / "data")
            if node in reverted_nodes and (backup / node / "data").exists():
                shutil.copytree(backup / node / "data", nodes_directory / node / "data")
        deployment.start_nodes(stopped_nodes)
        deployment.wait_until_armed()
        wait_for_new_table(deployment)
        command = [BIN_DIRECTORY / "rasctl", "--profile", deployment.profile_path, "restore"]
        process = deployment.namespace.start_process(
            [*command, "--all", "--interval-s", "0"], stdout=subprocess.PIPE, text=True
        )
        none_closed = r"failed: 0 feeders operated.*\n(  needs --confirm: .*\n)+(?!  )"
        assert re.search(rf"Command \d+ (completed|{none_closed})", process.communicate()[0])
        return feeder in equipment.trips


def test_released_backup_closes_no_local_opening_at_a_replaced_substation(deployment, expected):
    assert is_local_opening_kept(deployment, expected, CONTROLLERS)


def test_second_upgrade_after_a_rollback_closes_no_local_opening(deployment, expected):
    assert is_local_opening_kept(deployment, expected, CONTROLLERS + FIELD_NODES)


def test_a_loss_just_after_another_is_shed_for_within_one_feeder(deployment, expected):
    with deployment.create_equipment(operation_counts=expected["operation_counts"]) as equipment:
        deployment.start_nodes(CONTROLLERS + FIELD_NODES)
        deployment.wait_until_armed()
        # A detector watches an element once it has seen it carry power.
        time.sleep(5)
        wait_for_new_table(deployment)
        shed_for_loss(deployment, equipment, 0, CAUSE_TABLE)
        shed_for_loss(deployment, equipment, 2, CAUSE_TABLE, IMPORT_MW + FEEDER_MW)
