"""Makes a history with a release's binaries, and archives its files and API documents.

PYTHONPATH=tests/cluster:tests/interop python3 tests/upgrade/record_release.py BIN_DIRECTORY ARCHIVE
"""

import argparse
import contextlib
import json
import sqlite3
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_support import wait_until
from network_namespace import NetworkNamespace
from upgrade_deployment import CONTROLLERS, FIELD_NODES, TABLE_EXPIRY_S, ApiConnection, Deployment
from upgrade_grid import LINE_CONTINGENCY, PROTECTED_FEEDER, UNDERFREQUENCY_FEEDER

# The test provisions its own keys, certificates and accounts.
KEY_FILE_PATTERNS = ["*.pem", "secrets.toml", "public_keys_*", "users.toml", "rasctl.toml"]
# The release numbers events by these. The last two exceed the seconds since 2020, and INT32_MAX.
OPERATION_COUNTS = [40, 65_000, 900_000_000, 4_000_000_000]
SNAPSHOT_THRESHOLD_ENTRIES = 10_000
WRITER_COUNT = 10
# A table that shows a change of the grid is active after this time.
TABLE_DELAY_S = 5


def restore_grid(deployment, equipment):
    time.sleep(TABLE_DELAY_S)
    equipment.close_elements()
    time.sleep(TABLE_DELAY_S)
    deployment.run_rasctl("restore", "--all", "--interval-s", "0", "-m", "Supply is back")
    wait_until(lambda: not equipment.trips)
    time.sleep(TABLE_DELAY_S)


def make_history(deployment, equipment, gain):
    """Makes one record of each kind, and leaves feeders shed by every cause."""
    deployment.run_rasctl("settings", "rollback", "1", "-m", "Study withdrawn")
    deployment.run_rasctl("settings", "set", f"gains.1={gain}", "-m", "Étude 41")
    time.sleep(TABLE_DELAY_S)
    deployment.run_rasctl("test", "0")
    for contingency in [LINE_CONTINGENCY, 0, 1]:
        equipment.trip_element(contingency)
        time.sleep(0.05)
    # A second loss, against a table that has the element out of service.
    time.sleep(TABLE_DELAY_S)
    equipment.close_elements()
    time.sleep(1)
    equipment.trip_element(1)
    restore_grid(deployment, equipment)

    equipment.jammed_feeders = {deployment.read_document("/entry?contingencies=0")["feeders"][0]}
    equipment.trip_element(0)
    time.sleep(TABLE_DELAY_S)
    equipment.jammed_feeders = set()
    for alarm in deployment.read_document("/alarms")["items"]:
        deployment.run_rasctl("alarms", "acknowledge", alarm["key"], "-m", "Crew sent")
    deployment.run_rasctl("shed", "40", "--zone", "East", "--yes", "-m", "Reserve is low")
    equipment.frequency_hz = 48.9
    wait_until(lambda: UNDERFREQUENCY_FEEDER in equipment.trips)
    equipment.frequency_hz = 50
    time.sleep(1)

    deployment.stop_nodes(CONTROLLERS)
    time.sleep(TABLE_EXPIRY_S)
    equipment.trip_element(2)
    time.sleep(1)
    deployment.start_nodes(CONTROLLERS)
    deployment.wait_until_armed()
    time.sleep(TABLE_DELAY_S)


def fill_log(deployment):
    """Appends commands that are refused when applied, so that the snapshot stays small."""
    connection = ApiConnection(deployment)
    for _ in range(SNAPSHOT_THRESHOLD_ENTRIES // WRITER_COUNT):
        body = {"expected_revision": 0, "target_revision": 0}
        assert connection.send_request("POST", "/settings/rollback", body)[0] == 409


def read_stored_records(deployment):
    lists = ["/events", "/episodes", "/trips", "/actions", "/settings/history"]
    documents = deployment.read_documents(f"{path}?limit=1000" for path in lists)
    events, _, _, _, revisions = (document["items"] for document in documents.values())
    paths = ["/grid", "/grid/model", "/settings"]
    paths += [f"/settings/history/{revision['revision']}" for revision in revisions]
    for event in events:
        paths += [f"/events/{event['event_id']}", f"/events/{event['event_id']}/sequence.csv"]
        if (version := event["version"]) and "test" not in event["event_id"]:
            paths += [f"/tables/{version}", f"/matrix?version={version}"]
            paths += [f"/entry?version={version}&contingencies={event['contingency']}"]
    return documents | deployment.read_documents(paths)


def record_release(deployment):
    """Leaves the deployment stopped, with expected.json in its directory."""
    deployment.provision_nodes()
    with deployment.create_equipment(operation_counts=OPERATION_COUNTS) as equipment:
        deployment.start_nodes(CONTROLLERS + FIELD_NODES)
        deployment.wait_until_armed()
        deployment.run_rasctl(
            "settings", "set", f"protected_feeders.{PROTECTED_FEEDER}=yes", "-m", "Hospital"
        )
        deployment.run_rasctl("settings", "set", "modes.2=test", "-m", "Commissioning")
        # The first history ends up in the snapshot, and the second in the log.
        make_history(deployment, equipment, gain=1.1)
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            list(pool.map(fill_log, WRITER_COUNT * [deployment]))
        restore_grid(deployment, equipment)
        make_history(deployment, equipment, gain=1.2)
        equipment.close_elements()
        time.sleep(TABLE_DELAY_S)

        # These trips are only in the substations' journals.
        deployment.stop_nodes(CONTROLLERS)
        committed_feeders = set(equipment.trips)
        equipment.trip_element(1)
        time.sleep(2)
        deployment.stop_nodes(FIELD_NODES)
    # With no field node running, the documents show only what is stored.
    deployment.start_controllers()
    documents = read_stored_records(deployment)
    deployment.stop_nodes(CONTROLLERS)
    expected = {
        "documents": documents,
        "open_feeders": sorted(equipment.trips),
        "journal_feeders": sorted(set(equipment.trips) - committed_feeders),
        "operation_counts": equipment.operation_counts,
    }
    (deployment.root / "expected.json").write_text(json.dumps(expected))


def write_archive(root, archive_path):
    # The free pages hold the entries that the snapshot replaced, and would be 90% of the archive.
    for path in root.rglob("raft.sqlite"):
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.execute("VACUUM")
    with tarfile.open(archive_path, "w:xz", dereference=True) as archive:
        for path in sorted(root.rglob("*")):
            if path.is_file() and not any(map(path.match, KEY_FILE_PATTERNS)):
                archive.add(path, path.relative_to(root))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin_directory", type=Path)
    parser.add_argument("archive_path", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, NetworkNamespace() as namespace:
        deployment = Deployment(namespace, Path(directory), arguments.bin_directory.resolve())
        record_release(deployment)
        write_archive(deployment.root, arguments.archive_path)


if __name__ == "__main__":
    main()
