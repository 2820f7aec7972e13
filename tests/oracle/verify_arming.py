#!/usr/bin/python3
"""Prints the figures of docs/figures.md. Exits with 1 if a table is wrong or unsafe."""

import sys

import grid_survey
import verification
from branch_margins import list_violations
from overfrequency import compute_peak_hz, find_highest_peaks
from product_tools import compute_table
from reference_physics import Grid, Outage

MAX_SHED_RATIO = 1.15
MIN_JUSTIFIED_ALARM_SHARE = 0.9


def draw_sets(grid, options):
    sets = verification.draw_close_sets(grid, options.close_sets, options.seed)
    for size in (2, 3):
        sets += verification.draw_random_sets(grid, size, options.random_sets, options.seed)
    return sets


def verify_frequency(name, document, options):
    grid = Grid(document)
    size = min(40, len(grid.contingencies))
    storms = verification.draw_random_sets(grid, size, options.storms, options.seed)
    prefixes = [storm[:count] for storm in storms for count in range(4, size + 1)]
    table = compute_table(document, sets=prefixes)
    peaks = find_highest_peaks(grid, table)
    peaks.append(max((compute_peak_hz(grid, table, case), case) for case in prefixes))
    errors = [f"{name}: {case} reaches {hz:.2f} Hz" for hz, case in peaks if hz > grid.max_hz]
    if count := verification.count_rule_disagreements(table, prefixes):
        errors.append(f"{name}: the two rules disagree on {count} of {len(prefixes)} prefixes")
    columns = ("single", "pair", "triple", "storm")
    row = {column: f"{hz:.2f}" for column, (hz, _) in zip(columns, peaks, strict=True)}
    return errors, [("Highest frequency", row)]


def verify_singles(name, document, _options):
    """The linear program is DC, so it judges the table with no corrections from the AC check."""
    table = compute_table(document, "--dc-only")
    grid = Grid(document, table=table)
    singles = verification.list_singles(grid)
    needless, trimmed = verification.classify_alarmed_singles(grid, table)
    ratio = verification.compute_shed_ratio(grid, table, singles)
    useless = verification.list_useless_feeders(grid, table)
    errors = [f"{name}: alarmed although a bounded shed exists: {needless}"] if needless else []
    if ratio > MAX_SHED_RATIO:
        errors.append(f"{name}: the singles shed {ratio:.2f} times the minimum")
    if useless:
        errors.append(f"{name}: (line, feeder) with under 5% of relief: {useless[:20]}")
    row = {
        "overloaded already": len(table.details["base_overloads"]),
        "alarmed": sum(map(table.is_alarmed, singles)),
        "trimmed for a union": len(trimmed),
        "alarmed, securable": len(needless),
        "shed / minimum": f"{ratio:.2f}",
    }
    return errors, [("Singles", row)]


def verify_security(name, document, options):
    """verify_ac.py judges the alarms of the AC check."""
    sets = draw_sets(Grid(document), options) + verification.list_singles(Grid(document))
    table = compute_table(document, "--dc-only", sets=sets)
    grid = Grid(document, table=table)
    loadings = verification.find_silent_overloads(grid, table, sets)
    errors = [f"{name}: {case} is not alarmed at {value:.1%}" for case, value in loadings.items()]
    if count := verification.count_rule_disagreements(table, sets):
        errors.append(f"{name}: the two rules disagree on {count} of {len(sets)} sets")
    alarmed = [case for case in sets if table.is_alarmed(case)]
    justified_count = 0
    for case in alarmed:
        outage, shed_mw = Outage(grid, case), grid.compute_bus_shed_mw(table.compute_entry(case))
        justified_count += bool(
            outage.splits_grid or not outage.is_secure(shed_mw) or list_violations(outage, shed_mw)
        )
    if justified_count < MIN_JUSTIFIED_ALARM_SHARE * len(alarmed):
        errors.append(f"{name}: {justified_count} of {len(alarmed)} alarmed sets exceed a limit")
    row = {
        "sets": len(sets),
        "alarmed": len(alarmed),
        "of those, over a limit": justified_count,
        "insecure, not alarmed": len(loadings),
    }
    return errors, [("Security", row)]


def main():
    parser = grid_survey.make_parser(__doc__)
    parser.add_argument("--close-sets", type=int, default=400, help="pairs and triples")
    parser.add_argument("--random-sets", type=int, default=400, help="pairs and triples, of each")
    parser.add_argument("--storms", type=int, default=10, help="sequences of 40 events")
    checks = (verify_singles, verify_frequency, verify_security)
    return grid_survey.run_checks(checks, parser.parse_args())


if __name__ == "__main__":
    sys.exit(main())
