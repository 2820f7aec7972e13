"""The meters, relay and breakers of the test grid, on a thread, driven by station_lan.toml."""

import math
import random
import select
import threading
import time
from collections import Counter

import goose_wire
from cluster_support import wait_until
from goose_wire import encode_element

FEEDER_COUNT, FEEDER_MW, IMPORT_MW = 8, 50.0, 200.0
MEMBERS_PER_COMMAND = 8
CAUSE_MEMBER = 6
CAUSE_TABLE, CAUSE_DEFAULT, CAUSE_MAKEUP = b"\x00", b"\x01", b"\x02"
TRIP_TIMEOUT_S = 4
MAX_OPENING_DELAY_S = 0.15


def encode_boolean(value):
    return encode_element(0x83, bytes([value]))


def wait_for_shed(condition, loss_time):
    wait_until(condition, TRIP_TIMEOUT_S, f"the shed for the loss at {loss_time:.3f}")


class FieldEquipment:
    """A context manager. `trips` maps each opened feeder to its command's members."""

    def __init__(self, wire, configs):
        self.wire = wire
        self.configs = configs
        self.publications = {
            (block["app_id"], block["reference"]): block
            for config in configs
            for block in config.get("publication", [])
        }
        self.trips = {}
        # When each open feeder was first published as open.
        self.opening_times = {}
        self.tripped_at = None
        # When the last relay's message of that trip had been sent.
        self.trip_published_at = None
        # By gocbRef: each control block numbers its own states.
        self.state_numbers = Counter()
        self.lock = threading.Lock()
        self.is_running = True
        self.thread = threading.Thread(target=self.run_loop)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_running = False
        self.thread.join()
        self.wire.socket.close()

    def trip_interconnector(self):
        with self.lock:
            self.tripped_at = time.time()
            self.publish_all()
            self.trip_published_at = time.time()

    def wait_for_trips(self, loss_time):
        wait_for_shed(lambda: self.trips, loss_time)

    def get_opening_time(self, feeder):
        return self.opening_times.get(feeder, math.inf)

    def check_shed_deadline(self, feeders, loss_time, read_targets=tuple):
        """Fails if feeders include a make-up, and a target was late or missing.
        read_targets() returns the entry. With one substation, all targets open or none does."""
        makeups = {feeder for feeder in feeders if self.trips[feeder][CAUSE_MEMBER] == CAUSE_MAKEUP}
        if not makeups:
            return
        shed_feeders = set(feeders) - makeups
        delay_s = math.inf
        if shed_feeders and shed_feeders.issuperset(read_targets()):
            delay_s = max(map(self.get_opening_time, shed_feeders)) - loss_time
        message = f"a make-up followed a target that was not open for {delay_s:.2f} s"
        assert delay_s <= MAX_OPENING_DELAY_S, message

    def send_false_trip(self, quality=goose_wire.QUALITY_GOOD, is_simulated=False, **overrides):
        """Sends the relay's message for a trip once, with some fields of its block replaced."""
        with self.lock:
            for config, block in self.list_blocks():
                if block["points"][0]["kind"] == "contingency":
                    members = self.encode_point(block["points"][0], time.time(), quality)
                    self.send_state(config, block | overrides, members, is_simulated)

    def run_loop(self):
        while self.is_running:
            if select.select([self.wire.socket], [], [], 0.1)[0]:
                self.handle_command(*self.wire.receive_pdu())
            with self.lock:
                self.publish_all()

    def handle_command(self, app_id, pdu):
        reference, members = goose_wire.decode_pdu(pdu)
        publication = self.publications[app_id, reference]
        for index, feeder in enumerate(publication["feeders"]):
            command = members[MEMBERS_PER_COMMAND * index :][:MEMBERS_PER_COMMAND]
            if not publication["test"]:
                self.operate_breaker(feeder, command)

    def operate_breaker(self, feeder, command):
        if command[0] != b"\x00":
            self.trips.setdefault(feeder, command)

    def list_blocks(self):
        return [(config, block) for config in self.configs for block in config["subscription"]]

    def publish_all(self):
        open_feeders = list(self.trips)
        for config, block in self.list_blocks():
            points = block["points"]
            members = [
                member for point in points for member in self.encode_point(point, self.tripped_at)
            ]
            self.send_state(config, block, members)
        self.opening_times = {
            feeder: self.opening_times.get(feeder, time.time()) for feeder in open_feeders
        }

    def advance_state_number(self, config, block):
        key = id(config), block["reference"]
        self.state_numbers[key] += 1
        return self.state_numbers[key]

    def send_state(self, config, block, members, is_simulated=False):
        state_number = self.advance_state_number(config, block)
        pdu = goose_wire.encode_pdu(block, state_number, time.time(), members, is_simulated)
        self.wire.send_pdu(config, block["app_id"], pdu)

    def read_point(self, point, has_tripped):
        """Returns the value, and whether the breaker is closed."""
        load_mw = FEEDER_MW * (FEEDER_COUNT - len(self.trips))
        import_mw = 0 if has_tripped else IMPORT_MW
        match point["kind"], point["index"]:
            case "feeder", feeder:
                return (0, False) if feeder in self.trips else (FEEDER_MW, True)
            case ("contingency", _) | ("generator", 1):
                return import_mw, not has_tripped
            case "generator", _:
                return load_mw - import_mw, True
            case "frequency", _:
                return 50, True
        return load_mw, True

    def read_last_opening(self, _point, tripped_at):
        """Returns a relay's time of the opening, and its operation count."""
        return (0, 41) if tripped_at is None else (tripped_at, 42)

    def encode_point(self, point, tripped_at, quality=goose_wire.QUALITY_GOOD):
        """Returns the standard mapping's members, wrapped in a structure as a data object is."""
        value, is_closed = self.read_point(point, tripped_at is not None)
        if "power_element" in point:
            return [encode_boolean(is_closed), encode_boolean(False), encode_element(0x84, quality)]
        members = [goose_wire.encode_float(value * random.uniform(0.9999, 1.0001))]
        if "position" in point:
            position = goose_wire.POSITION_CLOSED if is_closed else goose_wire.POSITION_OPEN
            members.append(encode_element(0x84, position))
        members.append(encode_element(0x84, quality))
        if point["kind"] == "contingency":
            opened_at, operation_count = self.read_last_opening(point, tripped_at)
            members.append(goose_wire.encode_time(0x91, opened_at))
            members.append(goose_wire.encode_integer(0x86, operation_count))
        return [encode_element(0xA2, b"".join(members))]
