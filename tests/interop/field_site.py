"""A scheme provisioned by rasctl and run from the shipped daemons, with no simulator."""

import contextlib
import json
import subprocess
import tomllib

from cluster_support import BIN_DIRECTORY, wait_until
from field_equipment import FEEDER_COUNT, FEEDER_MW, IMPORT_MW, FieldEquipment
from goose_wire import EthernetWire, RoutableWire
from network_namespace import DAEMON_INTERFACE

VLAN_ID = 5
KEY = bytes(range(32))
# Where the substations send, for each UDP link.
EQUIPMENT_ADDRESSES = {"routable": ("127.0.3.1", 102), "multicast": ("239.192.0.2", 103)}
DAEMON_GROUP = "239.192.0.1"
IEC104_ADDRESS = ("127.0.0.1", 2404)
STANDBY_HOST = "127.0.0.2"
COMMON_ADDRESS = 7
FIELD_NODES = ["detector-0", "detector-1", "substation-0", "substation-1"]


def make_grid():
    """A generator and an interconnector at one substation, and the feeders at another."""
    unit = {"bus": 0, "is_in_service": True}
    generator = {"capacity_mw": 600, "participation": 1, "inertia_mw_s": 3000}
    interconnector = {"capacity_mw": IMPORT_MW, "participation": 0, "inertia_mw_s": 0}
    line = {"from_bus": 0, "to_bus": 1, "reactance_pu": 0.01, "phase_shift_rad": 0}
    feeder = {"bus": 1, "load_mw": FEEDER_MW, "is_protected": False, "underfrequency_stage": None}
    return {
        "format_version": 1,
        "base_mva": 100,
        "frequency": {
            "nominal_hz": 50,
            "security_limit_hz": 49.2,
            "underfrequency_stages_hz": [49],
            "droop_pu": 0.2,
            "governor_fast_fraction": 0.3,
            "governor_time_constant_s": 8,
            "load_damping_pu": 1,
            "agc_time_constant_s": 60,
        },
        "zones": [{"name": "Zone"}],
        "substations": [{"name": "Plant", "zone": 0}, {"name": "Town", "zone": 0}],
        "buses": [{"substation": 0}, {"substation": 1}],
        "branches": [line | {"emergency_rating_mw": 1000, "is_in_service": True}],
        "generators": [
            unit
            | generator
            | {"output_mw": FEEDER_COUNT * FEEDER_MW - IMPORT_MW, "is_interconnector": False},
            unit | interconnector | {"output_mw": IMPORT_MW, "is_interconnector": True},
        ],
        "feeders": [feeder | {"name": f"Feeder {index}"} for index in range(FEEDER_COUNT)],
        "contingencies": [
            {"name": "Import", "kind": "interconnector", "element": 1, "detector_site": 0}
        ],
        "detector_sites": [0],
    }


def make_inventory(link):
    tables = [
        '[[controller]]\napi = "127.0.0.1:8443"',
        '[[detector]]\nsubstation = "Plant"\nside = "A"',
        '[[detector]]\nsubstation = "Plant"\nside = "B"',
        '[[substation]]\nname = "Plant"',
        '[[substation]]\nname = "Town"',
    ]
    text = 'format = 1\ndata_directory = "data"\n'
    for host, table in enumerate(tables, 1):
        text += f'{table}\nlisten = ["127.0.1.{host}:7400", "127.0.2.{host}:7400"]\n'
        if host > 1 and link in EQUIPMENT_ADDRESSES:
            address = "0.0.0.0" if link == "multicast" else f"127.0.3.{host}"
            text += f'station_lan.listen = "{address}:102"\n'
            text += 'station_lan.destination = "{}:{}"\n'.format(*EQUIPMENT_ADDRESSES[link])
        elif host > 1:
            text += f'station_lan = {{ interface = "{DAEMON_INTERFACE}" }}\n'
    return text


class FieldSite:
    """link is "ethernet", "vlan", "routable" or "multicast"."""

    def __init__(self, namespace, directory, link, inventory_replacements=None):
        self.namespace = namespace
        self.directory = directory
        self.link = link
        self.nodes = directory / "deployment" / "nodes"
        self.processes = {}
        (directory / "grid.json").write_text(json.dumps(make_grid()))
        inventory = make_inventory(link)
        for old_text, new_text in (inventory_replacements or {}).items():
            inventory = inventory.replace(old_text, new_text)
        (directory / "inventory.toml").write_text(inventory)
        inputs = ["--grid", "grid.json", "--inventory", "inventory.toml"]
        command = [BIN_DIRECTORY / "rasctl", "init", *inputs, "-o", "deployment"]
        subprocess.run(command, cwd=directory, check=True)
        self.configs = [self.edit_station_lan(node) for node in FIELD_NODES]
        host, port = IEC104_ADDRESS
        (self.nodes / "controller-0" / "iec104.toml").write_text(
            f'format = 1\nlisten = "{host}:{port}"\nmasters = [["{host}", "{STANDBY_HOST}"]]\n'
            f"common_address = {COMMON_ADDRESS}\n"
        )

    def edit_station_lan(self, node):
        path = self.nodes / node / "station_lan.toml"
        text = path.read_text().replace("[udp]", f'[udp]\nkey = "{KEY.hex()}"\nkey_id = 1')
        if self.link == "vlan":
            text = text.replace("[ethernet]", f"[ethernet]\nvlan_id = {VLAN_ID}")
        if self.link == "multicast":
            text = text.replace("[udp]", f'[udp]\ngroups = ["{DAEMON_GROUP}"]\ninterface = "lo"')
        path.write_text(text)
        return tomllib.loads(text)

    def start_daemons(self):
        """Returns once every daemon is armed."""
        for node in ["controller-0", *FIELD_NODES]:
            program = BIN_DIRECTORY / f"ras-{node.split('-')[0]}"
            with (self.directory / f"{node}.log").open("w") as log:
                self.processes[node] = self.namespace.start_process(
                    [program, "--config", self.nodes / node / "node.toml"], stdout=log
                )
        wait_until(lambda: all(self.read_log(node, "armed") for node in self.processes))

    @contextlib.contextmanager
    def run_with_equipment(self, equipment_class=FieldEquipment):
        if self.link in EQUIPMENT_ADDRESSES:
            wire = RoutableWire(self.namespace, EQUIPMENT_ADDRESSES[self.link], KEY)
        else:
            wire = EthernetWire(self.namespace, VLAN_ID if self.link == "vlan" else None)
        with equipment_class(wire, self.configs) as equipment:
            self.start_daemons()
            yield equipment

    def read_log(self, node, event):
        lines = (self.directory / f"{node}.log").read_text().splitlines()
        return [record for record in map(json.loads, lines) if record["event"] == event]

    def list_reported_events(self):
        """One ID for each report of each detector."""
        detectors = [node for node in FIELD_NODES if node.startswith("detector")]
        return [loss["event_id"] for node in detectors for loss in self.read_log(node, "loss")]
