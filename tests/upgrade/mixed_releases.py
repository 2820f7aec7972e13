"""A deployment of an earlier release, whose nodes are upgraded and rolled back one at a time."""

import json
import os
import subprocess
from pathlib import Path

from cluster_support import BIN_DIRECTORY, REPOSITORY
from record_release import read_stored_records
from scheme_in_service import SchemeInService
from stored_documents import list_differences, remove_unarmed_amounts
from upgrade_deployment import CONTROLLERS

FORMAT_LEVEL_BY_RELEASE = {"0.2.0": 0, "0.3.0": 1}


def build_previous_release(release):
    """Returns the directory of its programs."""
    if directory := os.environ.get("RAS_PREVIOUS_RELEASES_DIRECTORY"):
        return Path(directory).resolve() / release / "bin"
    subprocess.run([Path(__file__).with_name("build-previous-release"), release], check=True)
    return REPOSITORY / "build/previous-release" / release / "bin"


class MixedReleases(SchemeInService):
    """The previous release provisions it. rasctl is upgraded first, so it is the current one."""

    def __init__(self, namespace, directory, release, is_multicast=False):
        super().__init__(namespace, directory, is_multicast, build_previous_release(release))
        self.released_level = FORMAT_LEVEL_BY_RELEASE[release]
        self.upgraded_nodes = set()

    def get_program(self, node):
        program = super().get_program(node)
        return BIN_DIRECTORY / program.name if node in self.upgraded_nodes else program

    def get_rasctl(self):
        return BIN_DIRECTORY / "rasctl"

    def call_upgrade(self, *arguments):
        return self.call_rasctl("upgrade", *arguments)

    def read_upgrade(self, *arguments):
        status, output, error = self.call_upgrade(*arguments, "--json")
        assert status == 0, error
        return json.loads(output)

    def stop_node(self, node):
        """Checks that the node has had a live table ever since its first."""
        records = self.read_log(node, "armed", "alarm")
        armed_index = [record["event"] for record in records].index("armed")
        alarms = {record["alarm"] for record in records[armed_index + 1 :] if record["active"]}
        assert not alarms & {"degraded", "table_stale", "computation_failed"}, node
        self.stop_nodes([node])

    def start_node(self, node, is_upgraded):
        if is_upgraded:
            self.upgraded_nodes.add(node)
        else:
            self.upgraded_nodes.discard(node)
        self.start_nodes([node])
        self.wait_until_healthy()

    def replace_node(self, node, is_upgraded):
        self.stop_node(node)
        self.start_node(node, is_upgraded)

    def check_nothing_is_malformed(self):
        for controller in range(len(CONTROLLERS)):
            counts = self.read_documents(["/status"], controller)["/status"]["drop_counts"]
            assert counts["malformed"] == counts["bad_authenticator"] == 0, controller
        for node in set(self.processes) - set(CONTROLLERS):
            assert not any(counts.get("malformed") for counts in self.read_log(node, "counters"))

    def check_records_are_kept(self, expected):
        """Every controller must have each record of expected, which read_records has returned."""
        if self.released_level == 0:
            expected = remove_unarmed_amounts(expected)
        for controller in range(len(CONTROLLERS)):
            documents = self.read_documents(expected, controller)
            for path, document in expected.items():
                if "items" in document:
                    # Later records come first.
                    items = documents[path]["items"]
                    documents[path]["items"] = items[len(items) - len(document["items"]) :]
            differences = list_differences(expected, documents)
            assert differences == [], f"controller {controller}: {differences}"

    def read_records(self):
        return read_stored_records(self)
