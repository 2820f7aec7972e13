"""The command line and the process pool of the verify_*.py scripts. Import it before NumPy."""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

# The work is spread over processes; threads inside each would only compete.
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

from product_tools import make_grid

LARGE_CASES = ("case_ACTIVSg2000", "case1354pegase")


def make_parser(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--grid-directory", default=os.environ.get("RAS_GRID_DIRECTORY"), help="MATPOWER cases"
    )
    parser.add_argument("--case", type=Path, nargs="*", default=[], help="further MATPOWER cases")
    parser.add_argument("--only", default="", help="only grids whose name contains this")
    parser.add_argument("--seed", type=int, default=1, help="of the first grid, and of the sets")
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count()), help="processes")
    return parser


def _list_grids(options):
    # The slowest come first.
    grids = {path.stem: ("--case", path) for path in options.case}
    for case in LARGE_CASES if options.grid_directory else ():
        grids[case] = ("--case", Path(options.grid_directory, f"{case}.m"))
        grids[f"{case}-stressed"] = (*grids[case], "--stressed")
    for seed in range(options.seed, options.seed + 3):
        grids[f"bivarra-{seed}"] = ("--seed", seed)
    return {name: arguments for name, arguments in grids.items() if options.only in name}


def run_checks(checks, options):
    """Print a Markdown table for each title, and the errors. Return the exit status.

    A check takes a grid's name, its document and the options. It returns a list of errors, and a
    list of (title, row), where a row is a dictionary from column to cell.
    """
    documents = {name: make_grid(*arguments) for name, arguments in _list_grids(options).items()}
    errors, tables = [], {}
    with ProcessPoolExecutor(options.jobs) as pool:
        futures = [
            (name, pool.submit(check, name, document, options))
            for check in checks
            for name, document in documents.items()
        ]
        for name, future in futures:
            new_errors, rows = future.result()
            errors += new_errors
            for title, row in rows:
                tables.setdefault(title, []).append({"grid": name} | row)
    for title, rows in tables.items():
        print(f"## {title}\n")
        for cells in (rows[0], ["---"] * len(rows[0]), *(row.values() for row in rows)):
            print("| " + " | ".join(map(str, cells)) + " |")
        print()
    print("\n".join(errors) or "No errors.")
    return 1 if errors else 0
