"""ras-study, from its files to its CSV, against an independent bisection."""

import csv
import json
import subprocess

import numpy as np
import pytest
from product_tools import BIN_DIRECTORY, make_grid
from reference_physics import Grid
from study_limits import TOLERANCE_MW, Transfer, make_state
from test_import_limit_oracle import scale_capacities

GRID = ("--substations", 60, "--zones", 3, "--feeders", 1200, "--contingencies", 20, "--seed", 3)
ZONE_FACTORS = [(0.8, 0.9, 0.75), (1.0, 0.95, 1.05)]
# The product's search ends within this share of the load.
SEARCH_TOLERANCE = 0.0025
# Of the safe surplus: the entries of any three singles must fit in it together.
ASSURED_SHARE = 1 / 3


def run_study(directory, document, zone_loads_mw, *options):
    names = [zone["name"] for zone in document["zones"]]
    lines = [",".join(["time", *names])]
    for hour, loads_mw in enumerate(zone_loads_mw):
        lines.append(",".join([f"2024-03-01 {hour:02}:00", *map(str, loads_mw)]))
    (directory / "states.csv").write_text("\n".join(lines))
    (directory / "grid.json").write_text(json.dumps(document))
    arguments = "--grid", "grid.json", "--states", "states.csv", "--dc-only", "-o", "output"
    command = [BIN_DIRECTORY / "ras-study", *arguments, "--threads", "2", *options]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
    assert "(100%)" in result.stderr and "<svg" in (directory / "output/study.html").read_text()
    with (directory / "output/study.csv").open(encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def make_document():
    """A grid whose units and load respond enough that some import is secure with no shed."""
    document = scale_capacities(make_grid(*GRID), 3)
    document["frequency"] |= {"droop_pu": 0.04, "load_damping_pu": 10}
    for unit in document["generators"]:
        unit["capacity_mw"] *= 1 if unit["is_interconnector"] else 2
        unit["inertia_mw_s"] *= 10
    for branch in document["branches"]:
        branch["emergency_rating_mw"] *= 1.1
    return document


@pytest.mark.parametrize("zone", [None, 0])
def test_limits_agree_with_an_independent_bisection(tmp_path, zone):
    document = make_document()
    grid = Grid(document)
    masks = [grid.bus_zones[grid.feeders["bus"]] == index for index in range(3)]
    zone_loads_mw = np.array(ZONE_FACTORS) * [grid.load_mw[mask].sum() for mask in masks]
    options = () if zone is None else ("--import-area", document["zones"][zone]["name"])
    rows = run_study(tmp_path, document, zone_loads_mw, *options)

    for row, loads_mw in zip(rows, zone_loads_mw, strict=True):
        state = make_state(document, zip(masks, loads_mw, strict=True), {})
        transfer = Transfer(state, None if zone is None else grid.bus_zones == zone)
        assert float(row["import_mw"]) == pytest.approx(transfer.present_mw, abs=0.2)
        unshed_mw, assured_mw, ideal_mw = map(transfer.find_limit_mw, (0, ASSURED_SHARE, 1))
        tolerance_mw = SEARCH_TOLERANCE * loads_mw.sum() + TOLERANCE_MW
        assert -TOLERANCE_MW <= unshed_mw - float(row["safe_without_mw"]) <= tolerance_mw
        assert assured_mw - tolerance_mw <= float(row["safe_with_mw"]) <= ideal_mw + TOLERANCE_MW
    assert any(float(row["gain_mw"]) > 0 and float(row["at_risk_mw"]) > 0 for row in rows)
