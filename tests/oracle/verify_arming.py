#!/usr/bin/python3
"""Prints the figures of docs/verification.md. Exits with 1 if a table is wrong or unsafe."""

import json
import sys

import grid_survey
import verification
from product_tools import compute_table
from reference_physics import Grid

#: Column, and the arguments of compute_ratio_percentiles.
RATIOS = {
    "shed / bare LP": ("bare_minimum_mw",),
    "shed / drift LP": ("drift_minimum_mw",),
    "shed / monotone LP": ("monotone_minimum_mw",),
    "drift LP / bare LP": ("bare_minimum_mw", "drift_minimum_mw"),
    "subset bound / bare LP": ("bare_minimum_mw", "monotone_bound_mw"),
}


def describe_security(label, verdicts):
    return {
        "cases": label,
        "count": len(verdicts),
        "insecure with no shed": sum(not item.is_secure_without_shed for item in verdicts),
        "alarmed": sum(item.is_alarmed for item in verdicts),
        "alarmed, securable": len(verification.list_needless_alarms(verdicts)),
        "insecure, not alarmed": len(verification.list_silent_failures(verdicts)),
    }


def describe_amount(label, verdicts):
    row = {"cases": label}
    for column, arguments in RATIOS.items():
        pair = verification.compute_ratio_percentiles(verdicts, *arguments)
        row[column] = "-" if pair is None else f"{pair[0]:.2f}, {pair[1]:.2f}"
    return row


def verify_live_table(name, document, options):
    grid = Grid(document)
    singles = verification.list_singles(grid)
    close_sets = verification.draw_close_sets(grid, options.close_sets, options.seed)
    rule_sets = singles + close_sets
    for size in (2, 3):
        rule_sets += verification.draw_random_sets(grid, size, options.random_sets, options.seed)
    table = compute_table(document, sets=rule_sets, settings=options.settings)
    errors, rows, verdicts = [], [], {}
    if count := verification.count_rule_disagreements(table, rule_sets):
        errors.append(f"{name}: the two rules disagree on {count} of {len(rule_sets)} sets")
    for label, sets in (("singles", singles), ("close sets", close_sets)):
        verdicts[label] = [verification.judge_case(grid, table, case) for case in sets]
        rows.append(("Security", describe_security(label, verdicts[label])))
        if cases := verification.list_silent_failures(verdicts[label]):
            errors.append(f"{name}: insecure and not alarmed: {cases[:20]}")
    if cases := verification.list_needless_alarms(verdicts["singles"]):
        errors.append(f"{name}: singles alarmed although a shed exists: {cases[:20]}")
    verdicts["pooled"] = verdicts["singles"] + verdicts["close sets"]
    return errors, rows + [("Amount", describe_amount(*item)) for item in verdicts.items()]


def verify_random_triples(name, document, options):
    grid, table = Grid(document), compute_table(document)
    triples = verification.draw_random_sets(grid, 3, options.random_sets, options.seed)
    loadings = verification.find_silent_overloads(grid, table, triples)
    row = {
        "count": len(triples),
        "alarmed": sum(map(table.is_alarmed, triples)),
        "insecure, not alarmed": len(loadings),
    }
    errors = [
        f"{name}: insecure at a loading of {loading:.1%} and not alarmed: {case}"
        for case, loading in loadings.items()
    ]
    return errors, [("Random triples", row)]


def verify_cascades(name, document, options):
    """A table does not verify sets of ten, but the product's assessment must expose each miss."""
    grid = Grid(document)
    sets = verification.draw_random_sets(grid, 10, options.close_sets // 4, options.seed)
    table = compute_table(document, "--assess", sets=sets)
    verdicts = [verification.judge_case(grid, table, case, False) for case in sets]
    pairs = zip(verdicts, table.document["is_secure"], strict=True)
    missed = [item.contingencies for item, is_secure in pairs if is_secure and not item.is_secure]
    errors = [f"{name}: assessed as secure, but insecure: {missed[:20]}"] if missed else []
    if name.startswith("bivarra") and (cases := verification.list_silent_failures(verdicts)):
        errors.append(f"{name}: insecure and not alarmed: {cases[:20]}")
    row = describe_security("random tens", verdicts) | {"insecure, assessed as secure": len(missed)}
    return errors, [("Cascades", row)]


def verify_default_table(name, document, options):
    nominal = Grid(document)
    singles = verification.list_singles(nominal)
    close_sets = verification.draw_close_sets(nominal, options.close_sets // 4, options.seed)
    table = compute_table(document, "--default")
    errors, rows = [], []
    for level in ("light", "peak"):
        percent = table.document["settings"][f"{level}_load_percent"]
        grid = Grid(document, percent / 100)
        verdicts = [
            verification.judge_case(grid, table, case, False) for case in singles + close_sets
        ]
        row = describe_security(f"{percent:.0f}% load", verdicts)
        row["singles alarmed"] = sum(map(table.is_alarmed, singles))
        rows.append(("Local default", row))
        if cases := verification.list_silent_failures(verdicts):
            errors.append(f"{name}: default at {level} load insecure, not alarmed: {cases[:20]}")
    return errors, rows


def main():
    parser = grid_survey.make_parser(__doc__)
    parser.add_argument("--close-sets", type=int, default=2000, help="pairs and triples to solve")
    parser.add_argument("--random-sets", type=int, default=10000, help="pairs and triples, of each")
    parser.add_argument("--settings", type=json.loads, help="JSON, for singles and close sets")
    checks = (verify_live_table, verify_random_triples, verify_cascades, verify_default_table)
    return grid_survey.run_checks(checks, parser.parse_args())


if __name__ == "__main__":
    sys.exit(main())
