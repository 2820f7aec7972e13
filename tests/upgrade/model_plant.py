"""Mock equipment for any grid file, which can be rebuilt and rewired while it runs."""

import collections

import goose_wire
import numpy
from field_equipment import CAUSE_MEMBER, MEMBERS_PER_COMMAND
from upgrade_grid import SwitchingEquipment

CAUSES = ["table", "default", "makeup", "underfrequency", "manual", "frequency_loop", "relief"]


class ModelPlant(SwitchingEquipment):
    """`trips` maps each open feeder to the cause of its trip. Generator 0 keeps the balance."""

    def __init__(self, wire, grid, configs):
        super().__init__(wire, configs, operation_counts=[])
        self.grid = grid
        self.operation_counts = collections.Counter()

    def replace_equipment(self, grid, configs):
        with self.lock:
            self.grid = grid
            self.configs = configs
            for config in configs:
                for block in config.get("publication", []):
                    self.publications[block["app_id"], block["reference"]] = block

    def handle_command(self, app_id, pdu):
        reference, members = goose_wire.decode_pdu(pdu)
        publication = self.publications[app_id, reference]
        for index, feeder in enumerate([] if publication["test"] else publication["feeders"]):
            command = members[MEMBERS_PER_COMMAND * index :]
            with self.lock:
                if command[0] != b"\x00":
                    self.trips.setdefault(feeder, CAUSES[command[CAUSE_MEMBER][0]])
                elif command[1] != b"\x00":
                    self.trips.pop(feeder, None)

    def get_monitored_element(self, contingency):
        item = self.grid["contingencies"][contingency]
        return "branches" if item["kind"] == "line" else "generators", item["element"]

    def solve_power_flow(self):
        """Returns the MW of each closed element, by its list in the grid file and its index."""
        lost = set(map(self.get_monitored_element, self.loss_times))
        lost |= {("feeders", feeder) for feeder in self.trips}

        def list_closed(name):
            return [
                ((name, index), item)
                for index, item in enumerate(self.grid[name])
                if (name, index) not in lost and not item.get("is_retired")
            ]

        power_mw = {}
        bus_count = len(self.grid["buses"])
        injections = numpy.zeros(bus_count)
        for name, member, sign in [("feeders", "load_mw", -1), ("generators", "output_mw", 1)]:
            for key, item in list_closed(name):
                power_mw[key] = item[member]
                injections[item["bus"]] += sign * item[member]
        power_mw["generators", 0] -= injections.sum()
        injections[self.grid["generators"][0]["bus"]] -= injections.sum()
        keys, branches = zip(*list_closed("branches"), strict=True)
        buses = numpy.eye(bus_count)
        incidence = numpy.array(
            [buses[item["from_bus"]] - buses[item["to_bus"]] for item in branches]
        )
        weighted = incidence / numpy.array([[item["reactance_pu"]] for item in branches])
        flows_mw = weighted @ numpy.linalg.pinv(incidence.T @ weighted, 1e-9) @ injections
        return power_mw | dict(zip(keys, flows_mw, strict=True))

    def publish_all(self):
        self.power_mw = self.solve_power_flow()
        super().publish_all()

    def read_point(self, point, _has_tripped):
        kind, index = point["kind"], point["index"]
        if kind == "frequency":
            return 50, True
        if kind == "contingency":
            key = self.get_monitored_element(index)
        else:
            key = "branches" if kind.startswith("branch") else f"{kind}s", index
        return self.power_mw.get(key, 0), key in self.power_mw

    def read_last_opening(self, point, _tripped_at):
        return self.loss_times.get(point["index"], 0), self.operation_counts[point["index"]]
