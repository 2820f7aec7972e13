#!/usr/bin/python3
"""Judges every single of a case's table, and random pairs and triples, by AC power flow."""

import argparse
import random
import sys
from itertools import islice

import numpy as np
from ac_reference import AcGrid
from branch_margins import list_violations
from product_tools import compute_table, make_grid
from reference_physics import Grid, Outage

MAX_LOADING = 1.02
MAX_FAILED_COMBINATION_SHARE = 0.001
MIN_JUSTIFIED_ALARM_SHARE = 0.9


def compute_ac_loading(ac_grid, contingencies, bus_shed_mw, units=()):
    """Return the highest loading that the set raises by 1% or more from within the rating.

    It is infinite if there is no solution, or if a voltage falls below the minimum.
    """
    solution = ac_grid.solve(contingencies, bus_shed_mw, units)
    min_pu = ac_grid.data["min_voltage_pu"]
    if solution is None or ((abs(solution[0]) < min_pu) & (abs(ac_grid.start) >= min_pu)).any():
        return np.inf
    rating_mva = ac_grid.grid.rating_mw
    before, after = ac_grid.intact_mva / rating_mva, solution[1] / rating_mva
    return after[(before <= 1) & (after > before + 0.01)].max(initial=0)


def judge_sets(document, table, sets):
    """Return the AC loadings of the verified sets, and whether each alarmed one is justified."""
    ac_grid, dc_grid = AcGrid(Grid(document)), Grid(document, table=table)
    # No allowance of the product's for reactive flow may justify its own alarm.
    dc_grid.rating_mw = np.maximum(dc_grid.rating_mw, ac_grid.grid.rating_mw)
    loadings, justified = [], []
    for members in sets:
        bus_shed_mw = dc_grid.compute_bus_shed_mw(table.compute_entry(members))
        if table.is_alarmed(members):
            outage = Outage(dc_grid, members)
            justified.append(
                outage.splits_grid
                or bool(list_violations(outage, bus_shed_mw))
                or compute_ac_loading(ac_grid, members, bus_shed_mw) > 1
            )
        else:
            loadings.append(compute_ac_loading(ac_grid, members, bus_shed_mw))
    return np.array(loadings), np.array(justified)


def verify_ac(document, table, sample_size, seed):
    """Print a summary, and return the errors."""
    ids, generator = range(len(document["contingencies"])), random.Random(seed)
    combinations = [generator.sample(ids, size) for size in (2, 3) for _ in range(sample_size)]
    # Alarms can be too rare for that sample to judge them.
    draws = (generator.sample(ids, 2 + index % 2) for index in range(100 * sample_size))
    alarmed = list(islice(filter(table.is_alarmed, draws), sample_size))
    errors, alarms = [], []
    for name, sets, max_failed_share in (
        ("singles", [[member] for member in ids], 0),
        ("pairs and triples", combinations, MAX_FAILED_COMBINATION_SHARE),
        ("further alarmed sets", alarmed, 0),
    ):
        loadings, justified = judge_sets(document, table, sets)
        failed_count = (loadings > MAX_LOADING).sum()
        print(
            f"{name}: {len(loadings)} verified, {(loadings > 1).sum()} over 100%, {failed_count} "
            f"failed, worst {loadings.max(initial=0):.1%}; {len(justified)} alarmed, "
            f"{justified.sum():.0f} justified"
        )
        if failed_count > max_failed_share * len(loadings):
            errors.append(f"{failed_count} verified {name} fail in AC")
        alarms.extend(justified)
    if sum(alarms) < MIN_JUSTIFIED_ALARM_SHARE * len(alarms):
        errors.append(f"only {sum(alarms)} of {len(alarms)} alarms are justified")
    return errors


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", help="MATPOWER case")
    parser.add_argument("--sample", type=int, default=150, help="pairs, and triples, to draw")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dc-only", action="store_true", help="judge a table with no AC check")
    options = parser.parse_args()
    document = make_grid("--case", options.case)
    table = compute_table(document, *(["--dc-only"] if options.dc_only else []))
    return "\n".join(verify_ac(document, table, options.sample, options.seed)) or 0


if __name__ == "__main__":
    sys.exit(main())
