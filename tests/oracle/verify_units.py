#!/usr/bin/python3
"""Judges a case's table with every unit registered, against an integer program and no units."""

import argparse
import sys
from collections.abc import Sequence

import numpy as np
import verification
from ac_reference import AcGrid
from entry_rule import Table
from product_tools import compute_table, make_grid
from reference_physics import Grid, Outage
from unit_optimum import UnitBounds, UnitProgram
from verify_ac import MAX_LOADING, compute_ac_loading

MAX_COST_RATIO = 1.15
MIN_SECURED_SHARE = 0.9
MAX_COMBINATION_RATIO = 1.05
MAX_ADDED_ALARM_SHARE = 0.01
#: Alarms cost no power flow, so their sample is this many times larger.
ALARM_SAMPLE_FACTOR = 50


def list_unit_pairs(table: Table) -> list[tuple[int, int]]:
    """Return the pairs that trip further units. Few samples have one."""
    rules = table.document["common"]["contingencies"]
    return [
        (first, pair["partner"])
        for first, rule in enumerate(rules)
        for pair in rule.get("pair_units", ())
    ]


class UnitStudy:
    """The tables of one grid with its units and without. Each check returns its errors."""

    def __init__(self, document: dict, arguments: Sequence, sample_size: int, seed: int) -> None:
        plain_grid = Grid(document)
        self.singles = verification.list_singles(plain_grid)
        self.lines = [
            i for i, item in enumerate(plain_grid.contingencies) if item["kind"] == "line"
        ]
        self.samples = {
            name: verification.draw_random_sets(plain_grid, size, sample_size, seed)
            for name, size in (("pairs", 2), ("triples", 3))
        }
        self.samples["close sets"] = verification.draw_close_sets(plain_grid, sample_size, seed)
        self.seed, self.sample_size = seed, sample_size
        sets = self.singles + [case for sample in self.samples.values() for case in sample]
        self.unit_pairs = list_unit_pairs(compute_table(document, *arguments))
        sets += self.unit_pairs
        self.table = compute_table(document, *arguments, sets=sets)
        self.plain = compute_table(document | {"trippable_units": []}, *arguments, sets=sets)
        self.feeders = dict(zip(sets, self.table.document["entries"], strict=True))
        self.units = dict(zip(sets, self.table.document["unit_entries"], strict=True))
        self.plain_feeders = dict(zip(sets, self.plain.document["entries"], strict=True))
        self.grid = Grid(document, table=self.table)
        limits_mw = np.array(self.table.details["ac"]["branch_limits_mw"])
        self.ac_grid = AcGrid(plain_grid) if len(limits_mw) else None
        self.limited_grid = Grid(document)
        if len(limits_mw):
            self.limited_grid.rating_mw = np.where(limits_mw > 0, limits_mw, np.inf)
        for overload in self.table.details["base_overloads"]:
            self.limited_grid.rating_mw[overload["branch"]] = overload["limit_mw"]
        self.grid.rating_mw = np.maximum(self.grid.rating_mw, plain_grid.rating_mw)

    def _sum_load_mw(self, feeders: dict, sets: Sequence) -> float:
        return sum(self.grid.load_mw[feeders[case]].sum() for case in sets)

    def _compute_bus_shed_mw(self, case: tuple) -> np.ndarray:
        return self.grid.compute_bus_shed_mw(np.array(self.feeders[case], dtype=int))

    def check_singles(self) -> list[str]:
        """Compare the line entries with the integer program's."""
        bounds = UnitBounds(self.limited_grid, self.table)
        cost = optimum_cost = entry_count = securable_count = secured_count = 0
        for line in self.lines:
            case, is_alarmed = (line,), self.table.is_alarmed([line])
            was_alarmed = self.plain.is_alarmed(case)
            is_empty = not (self.feeders[case] or self.units[case])
            if (is_empty and not (is_alarmed or was_alarmed)) or Outage(
                self.grid, case
            ).splits_grid:
                continue
            program = UnitProgram(bounds, line)
            optimum = program.solve()
            if was_alarmed and (not is_alarmed or (optimum and self._passes_ac(case, optimum))):
                securable_count += 1
                secured_count += not is_alarmed
            if optimum and not is_alarmed:
                # The program has a time limit, and must not be worse than the table's own units.
                own = program.solve_with_units(tuple(self.units[case])) or optimum
                optimum_cost += min(optimum.cost, own.cost)
                cost += bounds.bus_costs @ self._compute_bus_shed_mw(case)
                cost += bounds.unit_costs[np.isin(bounds.units, self.units[case])].sum()
                entry_count += not is_empty
        rounding_cost = entry_count * self.grid.load_mw[self.grid.is_sheddable].mean()
        max_cost = MAX_COST_RATIO * optimum_cost + rounding_cost
        print(
            f"cost of {entry_count} line entries: {cost:.0f}, against {optimum_cost:.0f} by the "
            f"program ({cost / max(optimum_cost, 1e-9):.3f} times); at most {max_cost:.0f} passes\n"
            f"alarmed with no units, but securable: {securable_count}, secured: {secured_count}"
        )
        errors = [f"the cost {cost:.0f} exceeds {max_cost:.0f}"] * int(cost > max_cost)
        if secured_count < MIN_SECURED_SHARE * securable_count:
            errors.append(
                f"only {secured_count} of {securable_count} securable singles are secured"
            )
        return errors

    def _passes_ac(self, case: tuple, optimum) -> bool:
        return not self.ac_grid or (
            compute_ac_loading(self.ac_grid, case, optimum.bus_shed_mw, optimum.units) <= 1
        )

    def check_alarmed_singles(self) -> list[str]:
        alarmed, plain_alarmed = (
            {case for case in self.singles if table.is_alarmed(case)}
            for table in (self.table, self.plain)
        )
        both = [(line,) for line in self.lines if (line,) not in alarmed | plain_alarmed]
        unit_mw = sum(self.grid.setpoint_mw[self.units[case]].sum() for case in both)
        print(
            f"alarmed singles: {len(plain_alarmed)} -> {len(alarmed)}\n"
            f"customer MW of the lines that both secure: "
            f"{self._sum_load_mw(self.plain_feeders, both):.0f} -> "
            f"{self._sum_load_mw(self.feeders, both):.0f}, with {unit_mw:.0f} MW of units"
        )
        return [f"{case} is alarmed only with units" for case in sorted(alarmed - plain_alarmed)]

    def check_combinations(self) -> list[str]:
        """The close sets are no sample of all sets, so they count only towards the total MW."""
        errors, totals_mw = [], np.zeros(2)
        for name, sets in self.samples.items():
            both = [
                case
                for case in sets
                if not self.table.is_alarmed(case) and not self.plain.is_alarmed(case)
            ]
            load_mw = self._sum_load_mw(self.feeders, both)
            plain_mw = self._sum_load_mw(self.plain_feeders, both)
            if name != "close sets":
                count = ALARM_SAMPLE_FACTOR * self.sample_size
                sets = verification.draw_random_sets(self.grid, len(sets[0]), count, self.seed)
            share, plain_share = (
                np.mean([table.is_alarmed(case) for case in sets])
                for table in (self.table, self.plain)
            )
            print(
                f"{name}: customer MW {plain_mw:.0f} -> {load_mw:.0f} over {len(both)} sets; "
                f"alarmed {plain_share:.1%} -> {share:.1%}"
            )
            totals_mw += load_mw, plain_mw
            if name != "close sets" and share > plain_share + MAX_ADDED_ALARM_SHARE:
                errors.append(f"{share:.1%} of {name} are alarmed, {plain_share:.1%} with no units")
        if totals_mw[0] > MAX_COMBINATION_RATIO * totals_mw[1]:
            errors.append("the sets shed {:.0f} MW, and {:.0f} MW with no units".format(*totals_mw))
        return errors

    def check_verified_sets(self) -> list[str]:
        """Solve every verified set that trips a unit in DC, and every verified single in AC."""
        errors, dc_count, ac_count = [], 0, 0
        cap_mw = self.grid.document["max_generation_trip_mw"]
        for case, units in self.units.items():
            if self.grid.setpoint_mw[units].sum() > cap_mw:
                errors.append(f"{case} trips more than {cap_mw} MW")
            if self.table.is_alarmed(case):
                continue
            bus_shed_mw = self._compute_bus_shed_mw(case)
            dc_count += bool(units)
            if units and not Outage(self.grid, case, units).is_secure(bus_shed_mw):
                errors.append(f"{case} is verified, but fails in DC")
            if self.ac_grid and len(case) == 1:
                ac_count += 1
                if compute_ac_loading(self.ac_grid, case, bus_shed_mw, units) > MAX_LOADING:
                    errors.append(f"{case} is verified, but fails in AC")
        print(f"verified sets solved: {dc_count} in DC, {ac_count} in AC; {len(errors)} failed")
        return errors

    def check_failures(self) -> list[str]:
        """Leave out each single's largest plant, and then its substation with the most shed."""
        grid, extremes_hz = self.grid, []
        substations = np.array([bus["substation"] for bus in grid.document["buses"]])
        for case in filter(self.units.get, self.singles):
            units = np.array(self.units[case])
            unit_substations = substations[grid.generators["bus"][units]]
            shed_mw = np.bincount(substations, self._compute_bus_shed_mw(case))
            unit_mw = np.bincount(unit_substations, grid.setpoint_mw[units], len(shed_mw))
            for silent, opens_feeders in ((unit_mw.argmax(), 1), ((shed_mw - unit_mw).argmax(), 0)):
                outage = Outage(grid, case, units[unit_substations != silent])
                load_mw = shed_mw.sum() - (1 - opens_feeders) * shed_mw[silent]
                extremes_hz += outage.compute_extremes_hz(outage.compute_loss_mw(), load_mw)
        min_hz, max_hz = (
            select(extremes_hz, default=grid.frequency["nominal_hz"]) for select in (min, max)
        )
        print(f"with a failed plant or a silent substation: {min_hz:.2f} to {max_hz:.2f} Hz")
        is_secure = grid.frequency["underfrequency_stages_hz"][0] < min_hz and max_hz <= grid.max_hz
        return [] if is_secure else ["one failure takes the frequency out of its limits"]

    def run_checks(self) -> list[str]:
        times_s = [
            table.document.get(key, 0) / 1000
            for table, key in (
                (self.table, "unit_search_time_ms"),
                (self.plain, "compute_time_ms"),
                (self.table, "compute_time_ms"),
            )
        ]
        print("search {:.1f} s; table {:.1f} -> {:.1f} s".format(*times_s))
        errors = self.check_alarmed_singles() + self.check_combinations() + self.check_failures()
        return errors + self.check_verified_sets() + self.check_singles()


def main() -> str | int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", help="MATPOWER case")
    parser.add_argument("--stressed", action="store_true")
    parser.add_argument("--contingencies", type=int, default=300)
    parser.add_argument("--cap-mw", type=float, default=3000, help="max_generation_trip_mw")
    parser.add_argument("--sample", type=int, default=400, help="sets of each kind to draw")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--dc-only", action="store_true", help="judge tables with no AC check")
    options = parser.parse_args()
    document = make_grid(
        *("--case", options.case, "--contingencies", options.contingencies),
        *("--trippable-units", "all", "--max-generation-trip-mw", options.cap_mw),
        *["--stressed"] * options.stressed,
    )
    arguments = ["--threads", options.threads, *["--dc-only"] * options.dc_only]
    return "\n".join(UnitStudy(document, arguments, options.sample, options.seed).run_checks()) or 0


if __name__ == "__main__":
    sys.exit(main())
