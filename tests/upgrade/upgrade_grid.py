"""The grid of the upgrade test, its inventory and its mock equipment."""

import select
import time

import field_site
from field_equipment import FEEDER_MW, IMPORT_MW, FieldEquipment
from network_namespace import DAEMON_INTERFACE

SUBSTATION_NAMES = ["Plant", "Town", "City"]
FEEDERS_PER_BUS = 16
FEEDER_COUNT = 2 * FEEDERS_PER_BUS
PROTECTED_FEEDER = 1
UNDERFREQUENCY_FEEDER = FEEDER_COUNT - 1
# Contingencies 0 to 2 are interconnectors. The last is branch 0, one of two lines to Town.
IMPORT_COUNT = LINE_CONTINGENCY = 3
CONTROLLER_COUNT = 3
FIRST_API_PORT = 8443


def make_grid():
    grid = field_site.make_grid()
    generator, interconnector = grid["generators"]
    line = grid["branches"][0]
    output_mw = FEEDER_COUNT * FEEDER_MW - IMPORT_COUNT * IMPORT_MW
    generator |= {"capacity_mw": 1800, "inertia_mw_s": 5000, "output_mw": output_mw}
    feeders = [
        grid["feeders"][0] | {"name": f"Feeder {index}", "bus": 1 + index // FEEDERS_PER_BUS}
        for index in range(FEEDER_COUNT)
    ]
    feeders[UNDERFREQUENCY_FEEDER]["underfrequency_stage"] = 0
    imports = [
        grid["contingencies"][0] | {"name": f"Import {index}", "element": 1 + index}
        for index in range(IMPORT_COUNT)
    ]
    return grid | {
        "zones": [{"name": "West"}, {"name": "East"}],
        "substations": [{"name": name, "zone": int(name == "City")} for name in SUBSTATION_NAMES],
        "buses": [{"substation": index} for index in range(len(SUBSTATION_NAMES))],
        "branches": 2 * [line | {"emergency_rating_mw": 680}] + [line | {"to_bus": 2}],
        "generators": [generator] + IMPORT_COUNT * [interconnector],
        "feeders": feeders,
        "contingencies": [*imports, imports[0] | {"name": "Line", "kind": "line", "element": 0}],
    }


def make_inventory():
    station_lan = f'station_lan = {{ interface = "{DAEMON_INTERFACE}" }}'
    ports = range(FIRST_API_PORT, FIRST_API_PORT + CONTROLLER_COUNT)
    tables = [
        *(f'[[controller]]\napi = "127.0.0.1:{port}"' for port in ports),
        *(f'[[detector]]\nsubstation = "Plant"\nside = "{side}"\n{station_lan}' for side in "AB"),
        *(f'[[substation]]\nname = "{name}"\n{station_lan}' for name in SUBSTATION_NAMES),
    ]
    return 'format = 1\ndata_directory = "data"\n' + "".join(
        f'{table}\nlisten = ["127.0.1.{host}:7400", "127.0.2.{host}:7400"]\n'
        for host, table in enumerate(tables, 1)
    )


class SwitchingEquipment(FieldEquipment):
    """Breakers that also close or jam, and one relay for each element, in the released mapping."""

    def __init__(self, wire, configs, operation_counts, open_feeders=()):
        super().__init__(wire, configs)
        self.trips = dict.fromkeys(open_feeders)
        self.operation_counts = list(operation_counts)
        self.loss_times = {}
        self.jammed_feeders = set()
        self.frequency_hz = 50

    def run_loop(self):
        """Takes every waiting command before it publishes, so that a backlog delays no breaker."""
        while self.is_running:
            timeout_s = 0.1
            while select.select([self.wire.socket], [], [], timeout_s)[0]:
                self.handle_command(*self.wire.receive_pdu())
                timeout_s = 0
            with self.lock:
                self.publish_all()

    def trip_element(self, contingency):
        with self.lock:
            self.loss_times[contingency] = time.time()
            self.operation_counts[contingency] += 1
            self.publish_all()

    def close_elements(self):
        with self.lock:
            self.loss_times.clear()

    def operate_breaker(self, feeder, command):
        if command[1] != b"\x00":
            self.trips.pop(feeder, None)
        elif feeder not in self.jammed_feeders:
            super().operate_breaker(feeder, command)

    def read_element(self, kind, index):
        """Returns the value, and whether the breaker is closed."""
        closed_feeders = [feeder for feeder in range(FEEDER_COUNT) if feeder not in self.trips]
        load_mw = FEEDER_MW * len(closed_feeders)
        town_mw = FEEDER_MW * sum(feeder < FEEDERS_PER_BUS for feeder in closed_feeders)
        match kind, index:
            case "frequency", _:
                return self.frequency_hz, True
            case "feeder", _:
                return (0, False) if index in self.trips else (FEEDER_MW, True)
            case "contingency", _ if index in self.loss_times:
                return 0, False
            case "contingency", _:
                return town_mw / 2 if index == LINE_CONTINGENCY else IMPORT_MW, True
            case "generator", 0:
                imports = set(range(IMPORT_COUNT)) - set(self.loss_times)
                return load_mw - IMPORT_MW * len(imports), True
            case "generator", _:
                return self.read_element("contingency", index - 1)
            case _, 0:
                return self.read_element("contingency", LINE_CONTINGENCY)
            case _, 1:
                return town_mw if LINE_CONTINGENCY in self.loss_times else town_mw / 2, True
        return load_mw - town_mw, True

    def read_point(self, point, _has_tripped):
        return self.read_element(point["kind"], point["index"])

    def read_last_opening(self, point, _tripped_at):
        return self.loss_times.get(point["index"], 0), self.operation_counts[point["index"]]
