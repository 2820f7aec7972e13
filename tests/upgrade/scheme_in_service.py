"""A running deployment, with an engineer's steps for a change, and losses that check protection."""

import contextlib
import json
import shutil
import signal
import subprocess
import time
import tomllib

from cluster_support import BIN_DIRECTORY, wait_until
from field_equipment import (
    FEEDER_MW,
    IMPORT_MW,
    TRIP_TIMEOUT_S,
)
from goose_wire import EthernetWire
from model_plant import ModelPlant
from upgrade_deployment import CONTROLLERS, FIELD_NODES, ApiConnection, Deployment
from upgrade_grid import make_grid, make_inventory

MULTICAST_KEY = 'multicast_groups = ["239.10.0.1:7400", "239.20.0.1:7400"]\n'
# An element is monitored again once it has carried power, and every meter has reported it.
SETTLING_S = 1.5


class SchemeInService(Deployment):
    """`root` has the nodes' installed files, and `staging` the engineer's copy."""

    def __init__(self, namespace, directory, is_multicast=False, bin_directory=BIN_DIRECTORY):
        super().__init__(namespace, directory, bin_directory)
        self.inventory = (MULTICAST_KEY if is_multicast else "") + make_inventory()
        self.staging = directory / "staging"
        self.provision_nodes(self.inventory)

    @contextlib.contextmanager
    def run_with_plant(self):
        shutil.copytree(self.root, self.staging)
        wire = EthernetWire(self.namespace, None)
        with ModelPlant(wire, make_grid(), self.read_mappings(FIELD_NODES)) as self.plant:
            self.start_nodes(CONTROLLERS + FIELD_NODES)
            self.wait_until_healthy()
            yield self

    def read_mappings(self, nodes):
        paths = [self.root / "nodes" / node / "station_lan.toml" for node in nodes]
        return [tomllib.loads(path.read_text()) for path in paths if path.exists()]

    def get_rasctl(self):
        return self.bin_directory / "rasctl"

    def call_rasctl(self, *arguments):
        """Returns the exit status, the standard output and the standard error."""
        command = [self.get_rasctl(), "--profile", self.profile_path, *arguments]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = self.namespace.start_process(command, cwd=self.directory, text=True, **pipes)
        output, error = process.communicate()
        return process.returncode, output, error

    def run_rasctl(self, *arguments):
        status, output, error = self.call_rasctl(*arguments)
        assert status == 0, f"rasctl {arguments}: {output}{error}"
        return output

    def send_until_accepted(self, method, path, body=None):
        """Returns the text of the first success from any running controller. body can be a
        function that makes it for each attempt."""

        def send_to_controllers():
            document = body() if callable(body) else body
            for index in range(len(CONTROLLERS)):
                connection = ApiConnection(self, index)
                with contextlib.suppress(OSError), contextlib.closing(connection):
                    status, text = connection.send_request(method, path, document)
                    assert status in (200, 409, 503), f"{method} {path}: {status} {text}"
                    if status == 200:
                        return text

        return wait_until(send_to_controllers)

    def read_document(self, path):
        text = self.send_until_accepted("GET", path)
        return text if path.endswith(".csv") else json.loads(text)

    def list_alarm_names(self):
        return {alarm["name"] for alarm in self.read_document("/alarms")["items"]}

    def wait_until_healthy(self):
        self.wait_until_armed()
        self.run_rasctl("status", "--wait-healthy", "120")
        contingencies = self.read_document("/grid")["contingencies"]
        wait_until(
            lambda: all(
                item["is_retired"] or detection["state"] == "normal"
                for item, detection in zip(
                    contingencies, self.read_document("/health")["detection"], strict=True
                )
            )
        )

    def wait_for_current_table(self):
        """Returns once the active table describes the plant as it is now."""
        earliest_us = (time.time() + SETTLING_S) * 1e6
        wait_until(lambda: self.read_document("/zones")["table"]["snapshot_time_us"] > earliest_us)

    def change_model(self, *arguments):
        """Runs `rasctl model`, and rebuilds the plant to match. Returns each (action, kind, id)."""
        revision = json.loads(self.run_rasctl("model", *arguments, "--json"))
        self.plant.replace_equipment(
            json.loads(self.run_rasctl("model", "export")), self.plant.configs
        )
        return {(change["action"], change["kind"], change["id"]) for change in revision["changes"]}

    def wait_for_pending_steps(self, expected):
        def has_expected_steps():
            status = json.loads(self.call_rasctl("model", "status", "--json")[1] or "{}")
            steps = {
                item["node"].replace(":", "-"): item["step"]
                for item in status.get("pending_nodes", [])
            }
            return status.get("is_in_force") and steps == expected

        wait_until(has_expected_steps)

    def roll_out_files(self, steps):
        """Follows docs/operations.md. `steps` must be exactly the pending ones."""
        self.wait_for_pending_steps(steps)
        self.run_rasctl(
            "model", "provision", "--deployment", self.staging, "--inventory", "inventory.toml"
        )
        for node, step in sorted(
            steps.items(), key=lambda item: ["reload", "start", "restart"].index(item[1])
        ):
            for path in (self.staging / "nodes" / node).iterdir():
                installed = self.root / "nodes" / node / path.name
                installed.parent.mkdir(exist_ok=True)
                # It may be a hard link.
                installed.unlink(missing_ok=True)
                shutil.copy(path, installed)
            self.plant.replace_equipment(
                self.plant.grid, self.read_mappings({*self.processes, node})
            )
            if step == "reload":
                self.processes[node].send_signal(signal.SIGHUP)
            else:
                self.stop_nodes([node] if step == "restart" else [])
                self.start_nodes([node])
                self.wait_until_armed()
        self.run_rasctl("model", "status", "--wait", "120")
        self.wait_until_healthy()

    def record_loss(self, contingency):
        """Trips the element, and returns its committed event."""

        def list_event_ids():
            events = self.read_document("/events")["items"]
            return {event["event_id"] for event in events if event["is_acknowledged"]}

        assert not self.plant.trips, "feeders have opened with no loss"
        earlier_ids = list_event_ids()
        self.plant.trip_element(contingency)
        (event_id,) = wait_until(lambda: list_event_ids() - earlier_ids)
        event = self.read_document(f"/events/{event_id}")
        assert event["contingency"] == contingency
        return event

    def restore_grid(self):
        def make_request():
            zones = self.read_document("/zones")["zones"]
            openings = [item for zone in zones for item in zone.get("unproven_openings", [])]
            # No crew works in this plant, and its breakers have no operation counters.
            openings = [item for item in openings if item["opening_id"]]
            return {"comment": "test"} | ({"confirmed_openings": openings} if openings else {})

        def request_restoration():
            self.send_until_accepted("POST", "/restorations", make_request)
            return self.poll_plant(lambda: not self.plant.trips, 10)

        self.plant.close_elements()
        wait_until(request_restoration)
        self.wait_for_current_table()

    @staticmethod
    def poll_plant(condition, timeout_s):
        deadline = time.monotonic() + timeout_s
        wait_until(lambda: condition() or time.monotonic() > deadline)
        return condition()

    def check_protection(self, contingency):
        """Checks that an import's loss opens exactly its table's entry. Returns the event."""
        event = self.record_loss(contingency)
        expected = dict.fromkeys(event["episode"]["entry_feeders"], "table")
        self.poll_plant(lambda: expected.keys() <= self.plant.trips.keys(), TRIP_TIMEOUT_S)
        # A second shed or a make-up would come within this time.
        time.sleep(1)
        with self.plant.lock:
            trips = dict(self.plant.trips)
            opened_at = max(map(self.plant.get_opening_time, expected), default=0)
        delay_s = opened_at - self.plant.loss_times[contingency]
        self.restore_grid()
        assert trips == expected, f"contingency {contingency} is not protected ({delay_s:.3f} s)"
        # Soon after another loss there is no headroom, and the shed is rounded up.
        assert FEEDER_MW <= FEEDER_MW * len(trips) <= IMPORT_MW + FEEDER_MW
        return event
