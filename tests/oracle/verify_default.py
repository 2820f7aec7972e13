#!/usr/bin/python3
"""Checks the local default against independent implementations of its rule and of the physics."""

import random
import sys

import grid_survey

# isort: split
import default_outcomes as outcomes
from product_tools import compute_table
from reference_physics import Grid

LOAD_SCALES = (0.7, 1.0, 1.1)


def list_degraded_sets(document, seed):
    """Return the substations by the name of the set; None stands for all."""
    zones = [substation["zone"] for substation in document["substations"]]
    split = len(document["zones"]) // 5
    return {
        "all": None,
        "first fifth of the zones": [index for index, zone in enumerate(zones) if zone < split],
        "other zones": [index for index, zone in enumerate(zones) if zone >= split],
        "random 30%": random.Random(seed).sample(range(len(zones)), round(0.3 * len(zones))),
    }


def verify_security(name, document, options):
    """Every single, and the three largest losses together, for each degraded set."""
    if not name.startswith("bivarra"):
        return [], []
    low_hz = document["frequency"]["underfrequency_stages_hz"][0]
    errors, rows = [], []
    for label, degraded in list_degraded_sets(document, options.seed).items():
        lows, highs, loadings = [], [], []
        for load_scale in LOAD_SCALES:
            grid = Grid(document, load_scale)
            cases = [(index,) for index in range(len(grid.contingencies))]
            cases.append(tuple(outcomes.list_supplies(grid)[:3]))
            entries = outcomes.compute_product_entries(document, load_scale, cases, degraded)
            result = outcomes.simulate_frequency(grid, cases, entries)
            lows.append(result.min_frequency_hz.min())
            highs.append(result.max_frequency_hz.max())
            loadings.append(outcomes.compute_loadings(grid, cases[:-1], entries[:-1]).max())
        row = {
            "degraded": label,
            "lowest Hz": " / ".join(f"{value:.2f}" for value in lows),
            "highest Hz": " / ".join(f"{value:.2f}" for value in highs),
            "highest loading": " / ".join(f"{value:.1%}" for value in loadings),
        }
        rows.append(("Security at 70 / 100 / 110% of load", row))
        if min(lows) <= low_hz or max(highs) > grid.max_hz or max(loadings) > 1:
            errors.append(f"{name}: insecure: {row}")
    return errors, rows


def verify_surplus(name, document, options):
    """The searched-for worst sets, and a storm of every line, stay below the frequency limit."""
    default = compute_table(document, "--default").document["local_default"]
    # Each of three simultaneous events can be the first that its own substations hear.
    unlimited = [item | {"allowance_kw": float("inf")} for item in default["contingencies"]]
    errors, set_highs, storm_highs = [], [], []
    for load_scale in LOAD_SCALES:
        grid = Grid(document, load_scale)
        lines = [index for index, item in enumerate(grid.contingencies) if item["kind"] == "line"]
        cases = [*outcomes.list_worst_sets(grid, default, options.candidates), tuple(lines)]
        entries = outcomes.compute_product_entries(document, load_scale, cases)
        expected = outcomes.compute_entries(grid, default, cases)
        # The two power flows can differ by 1 kW, which can decide one feeder.
        differing = [
            case
            for case, first, second in zip(cases, entries, expected, strict=True)
            if len(set(first) ^ set(second)) > 1
        ]
        if differing:
            errors.append(f"{name}: at {load_scale:.0%} the rule differs for {differing[:5]}")
        highs = outcomes.simulate_frequency(grid, cases, entries).max_frequency_hz
        sets = [case for case in cases[:-1] if len(case) > 1]
        entries = outcomes.compute_entries(grid, default | {"contingencies": unlimited}, sets)
        raced_highs = outcomes.simulate_frequency(grid, sets, entries).max_frequency_hz
        set_highs.append(max(*highs[:-1], *raced_highs))
        storm_highs.append(highs[-1])
    row = {
        "highest Hz, up to three": " / ".join(f"{value:.2f}" for value in set_highs),
        "highest Hz, every line": " / ".join(f"{value:.2f}" for value in storm_highs),
    }
    if max(set_highs + storm_highs) > grid.max_hz:
        errors.append(f"{name}: over-frequency: {row}")
    return errors, [("Over-frequency at 70 / 100 / 110% of load", row)]


def main():
    parser = grid_survey.make_parser(__doc__)
    parser.add_argument("--candidates", type=int, default=6, help="of each kind, for the triples")
    return grid_survey.run_checks((verify_surplus, verify_security), parser.parse_args())


if __name__ == "__main__":
    sys.exit(main())
