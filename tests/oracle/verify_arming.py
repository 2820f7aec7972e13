#!/usr/bin/python3
"""Prints the figures of docs/verification.md. Exits with 1 if a table is wrong or unsafe."""

import argparse
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

# The work is spread over processes; threads inside each would only compete.
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import verification  # noqa: E402
from product_tools import compute_table, make_grid  # noqa: E402
from reference_physics import Grid  # noqa: E402

LARGE_CASES = ("case_ACTIVSg2000", "case1354pegase")
HEADER = (
    "| grid | table | cases | count | insecure with no shed | alarmed | alarmed, securable "
    "| insecure, not alarmed | / bare LP | / LP | / monotone LP |\n" + "| --- " * 11 + "|"
)


def format_cells(cells):
    return "| " + " | ".join(map(str, cells)) + " |"


def format_row(labels, verdicts):
    ratios = [
        verification.compute_ratio_percentiles(verdicts, attribute)
        for attribute in ("bare_minimum_mw", "minimum_mw", "monotone_minimum_mw")
    ]
    cells = [
        *labels,
        len(verdicts),
        sum(not item.is_secure_without_shed for item in verdicts),
        sum(item.is_alarmed for item in verdicts),
        len(verification.list_needless_alarms(verdicts)),
        len(verification.list_silent_failures(verdicts)),
        *("-" if pair is None else f"{pair[0]:.2f}, {pair[1]:.2f}" for pair in ratios),
    ]
    return format_cells(cells)


def verify_live_table(name, document, options):
    grid = Grid(document)
    singles = verification.list_singles(grid)
    close_sets = verification.draw_close_sets(grid, options.close_sets, options.seed)
    rule_sets = singles + close_sets
    for size in (2, 3):
        rule_sets += verification.draw_random_sets(grid, size, options.random_sets, options.seed)
    table = compute_table(document, sets=rule_sets)
    rows, errors = [], []
    if count := verification.count_rule_disagreements(table, rule_sets):
        errors.append(f"{name}: the two rules disagree on {count} of {len(rule_sets)} sets")
    triples, cascades = (
        verification.draw_random_sets(grid, size, options.close_sets // 4, options.seed)
        for size in (3, 10)
    )
    for label, sets in (
        ("singles", singles),
        ("close sets", close_sets),
        ("random triples", triples),
        ("random tens", cascades),
    ):
        # A table verifies sets of up to three, so larger ones are measured but not required.
        is_required = sets is not cascades
        verdicts = [verification.judge_case(grid, table, case, is_required) for case in sets]
        rows.append(format_row((name, "live", label), verdicts))
        if is_required and (cases := verification.list_silent_failures(verdicts)):
            errors.append(f"{name}: insecure and not alarmed: {cases[:20]}")
        if sets is singles and (cases := verification.list_needless_alarms(verdicts)):
            errors.append(f"{name}: singles alarmed although a shed exists: {cases[:20]}")
    return rows, errors


def verify_triple_screen(name, document, options):
    """The screen's misses are too rare for the small sample of verify_live_table."""
    grid, table = Grid(document), compute_table(document)
    triples = verification.draw_random_sets(grid, 3, options.random_sets, options.seed)
    loadings = verification.find_silent_overloads(grid, table, triples)
    alarmed_count = sum(map(table.is_alarmed, triples))
    cells = [name, "live", "triple screen", len(triples), "-", alarmed_count, "-", len(loadings)]
    errors = [
        f"{name}: insecure at a loading of {loading:.1%} and not alarmed: {case}"
        for case, loading in loadings.items()
    ]
    return [format_cells([*cells, "-", "-", "-"])], errors


def verify_default_table(name, document, options):
    nominal = Grid(document)
    singles = verification.list_singles(nominal)
    close_sets = verification.draw_close_sets(nominal, options.close_sets // 4, options.seed)
    table = compute_table(document, "--default")
    rows, errors = [], []
    for level in ("light", "peak"):
        percent = table.document["settings"][f"{level}_load_percent"]
        grid = Grid(document, percent / 100)
        for label, sets in (("singles", singles), ("close sets", close_sets)):
            verdicts = [verification.judge_case(grid, table, case, False) for case in sets]
            rows.append(format_row((name, f"default at {percent:.0f}%", label), verdicts))
            if cases := verification.list_silent_failures(verdicts):
                errors.append(
                    f"{name}: default at {level} load insecure, not alarmed: {cases[:20]}"
                )
    return rows, errors


def list_grids(options):
    grids = {f"bivarra-{seed}": ("--seed", seed) for seed in range(options.seed, options.seed + 3)}
    for case in LARGE_CASES if options.grid_directory else ():
        grids[case] = ("--case", Path(options.grid_directory, f"{case}.m"))
        grids[f"{case}-stressed"] = (*grids[case], "--stressed")
    return {name: arguments for name, arguments in grids.items() if options.only in name}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--grid-directory", default=os.environ.get("RAS_GRID_DIRECTORY"), help="MATPOWER cases"
    )
    parser.add_argument("--only", default="", help="only grids whose name contains this")
    parser.add_argument("--seed", type=int, default=1, help="of the first grid, and of the sets")
    parser.add_argument("--close-sets", type=int, default=2000, help="pairs and triples to solve")
    parser.add_argument("--random-sets", type=int, default=10000, help="pairs and triples, of each")
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count()), help="processes")
    options = parser.parse_args()

    documents = {name: make_grid(*arguments) for name, arguments in list_grids(options).items()}
    errors = []
    with ProcessPoolExecutor(options.jobs) as pool:
        futures = [
            pool.submit(verify, name, document, options)
            for verify in (verify_live_table, verify_triple_screen, verify_default_table)
            for name, document in documents.items()
        ]
        print(HEADER)
        for future in futures:
            rows, new_errors = future.result()
            print("\n".join(rows), flush=True)
            errors += new_errors
    print("\n" + ("\n".join(errors) or "The rules agree, and every insecure case was alarmed."))
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
