#!/usr/bin/python3
"""Prints how often drift overloads a branch after a shed. Exits with 1 if it ever does."""

import sys

import grid_survey
import numpy as np
import verification
from load_drift import DriftingGrid, compute_drifted_loadings
from reference_physics import Grid

#: The oldest table of a healthy scheme, and of one whose controllers are down.
MAX_AGES_S = (3.4, 10)
AGES_S = np.array([1.4, 2.4, 3.4, 5, 6.7, 8.3, 10])
#: Runs alternate between a controller that has just started and one with a full history.
HISTORIES_S = (3, 60)


def verify_drift(name, document, options):
    grid = Grid(document)
    sets = verification.list_singles(grid)
    sets += verification.draw_close_sets(grid, options.close_sets, options.seed)
    errors, rows = [], []
    for percent_per_s in options.percent_per_s:
        runs = []
        for index in range(options.runs):
            drifting = DriftingGrid(grid, percent_per_s, (options.seed, index))
            runs.append((drifting, drifting.compute_table(HISTORIES_S[index % len(HISTORIES_S)])))
        loadings = compute_drifted_loadings(grid, runs, sets, AGES_S)
        is_alarmed = np.isnan(loadings[:, :, 0])
        row = {"drift, %/s": percent_per_s, "cases": is_alarmed.size, "alarmed": is_alarmed.sum()}
        for max_age_s in MAX_AGES_S:
            highest = loadings[~is_alarmed][:, max_age_s >= AGES_S].max(axis=1, initial=0)
            overload_count, worst = (highest > 1).sum(), highest.max(initial=0)
            row[f"overloads by {max_age_s} s, worst"] = f"{overload_count}, {worst:.1%}"
        if overload_count:
            errors.append(
                f"{name}: at {percent_per_s} %/s, a table leaves a loading of {worst:.1%}"
            )
        rows.append(("Drift", row))
    return errors, rows


def main():
    parser = grid_survey.make_parser(__doc__)
    parser.add_argument("--close-sets", type=int, default=300, help="pairs and triples")
    parser.add_argument("--runs", type=int, default=20, help="tables for each grid and drift")
    parser.add_argument("--percent-per-s", type=float, nargs="+", default=[0.2, 0.5, 2])
    return grid_survey.run_checks([verify_drift], parser.parse_args())


if __name__ == "__main__":
    sys.exit(main())
