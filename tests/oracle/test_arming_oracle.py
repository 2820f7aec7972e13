"""A quick subset of verify_arming.py."""

import os
import re
from pathlib import Path

import numpy as np
import pytest
import verification
from ac_reference import AcGrid
from load_drift import DriftingGrid, compute_drifted_loadings
from overfrequency import compute_peak_hz, find_highest_peaks
from product_tools import compute_table, make_grid
from reference_physics import Grid, Outage
from verify_ac import verify_ac

SMALL_GRID = ("--substations", 240, "--zones", 8, "--feeders", 1200, "--contingencies", 60)


def get_case_path(name):
    directory = os.environ.get("RAS_GRID_DIRECTORY")
    if not directory:
        pytest.skip("RAS_GRID_DIRECTORY is not set")
    return Path(directory, f"{name}.m")


@pytest.fixture(scope="module", name="document", params=["generated", "imported"])
def make_document(request):
    if request.param == "generated":
        return make_grid(*SMALL_GRID)
    path = get_case_path("case_ACTIVSg200")
    return make_grid("--case", path, "--stressed", "--feeders", 1200, "--contingencies", 40)


@pytest.fixture(scope="module", name="generated")
def make_generated_grid():
    return Grid(make_grid(*SMALL_GRID, "--seed", 2))


def test_rule_agrees_with_the_product_and_is_monotone(document):
    grid = Grid(document)
    sets = verification.list_singles(grid)
    for size in (2, 3, 20):
        sets += verification.draw_random_sets(grid, size, 500, seed=1)
    sets += [(*case, case[0]) for case in sets[:500]]
    table = compute_table(document, sets=sets)
    assert verification.count_rule_disagreements(table, sets) == 0
    for case in sets:
        assert np.isin(table.compute_entry(case[:-1]), table.compute_entry(case)).all(), case


def test_every_case_is_secure_or_alarmed(document):
    table = compute_table(document)
    grid = Grid(document, table=table)
    singles = verification.list_singles(grid)
    sets = singles + verification.draw_close_sets(grid, 200, seed=1)
    assert verification.find_silent_overloads(grid, table, sets) == {}
    assert verification.classify_alarmed_singles(grid, table)[0] == []
    assert verification.list_useless_feeders(grid, table) == []
    assert sum(Outage(grid, case).compute_loading() > 1 for case in singles) >= 10


@pytest.mark.parametrize("settings", [{}, {"gain_scale": 3}])
def test_no_set_exceeds_the_frequency_limit(document, settings):
    grid, table = Grid(document), compute_table(document, settings=settings)
    assert max(find_highest_peaks(grid, table))[0] <= grid.max_hz
    for storm in verification.draw_random_sets(grid, 40, 2, seed=1):
        assert (
            max(compute_peak_hz(grid, table, storm[:size]) for size in range(4, 41)) <= grid.max_hz
        )


def test_oracle_detects_a_storm_with_no_budget(generated):
    table = compute_table(generated.document)
    table.storm = None
    assert compute_peak_hz(generated, table, range(25, 60)) > generated.max_hz


def test_every_case_is_secure_or_alarmed_with_no_reserve(document):
    units = [unit | {"capacity_mw": max(0, unit["output_mw"])} for unit in document["generators"]]
    table = compute_table(document | {"generators": units})
    grid = Grid(document | {"generators": units}, table=table)
    assert table.details["balance_headroom_mw"] == pytest.approx(grid.base.headroom_mw, rel=0.02)
    sets = verification.list_singles(grid) + verification.draw_random_sets(grid, 3, 100, seed=1)
    assert verification.find_silent_overloads(grid, table, sets) == {}


def test_shortfall_is_the_overload_that_a_low_gain_leaves(generated):
    table = compute_table(generated.document, settings={"gain_scale": 0.6})
    for line in range(30, 50):
        shed_mw = generated.compute_bus_shed_mw(table.compute_entry([line]))
        flows_mw = Outage(generated, [line]).compute_flows_mw(shed_mw)
        overloads_mw = np.abs(flows_mw) - generated.rating_mw
        details = table.details["contingencies"][line]
        assert details["shortfall_mw"] == pytest.approx(overloads_mw.max(), abs=0.01)
        assert details["overloads"][0]["branch"] == overloads_mw.argmax()


def test_triples_with_third_order_overloads_are_secure_or_alarmed():
    """Superposing each triple's pairs predicts a flow below the rating. The real one is above."""
    document = make_grid("--case", get_case_path("case1354pegase"), "--stressed")
    triples = [(6, 16, 65), (1, 20, 110), (4, 139, 265), (124, 133, 151)]
    assert (
        verification.find_silent_overloads(Grid(document), compute_table(document), triples) == {}
    )


def test_shed_is_near_the_minimum(generated):
    table = compute_table(generated.document)
    sets = verification.list_singles(generated) + verification.draw_close_sets(
        generated, 60, seed=1
    )
    assert 0.8 <= verification.compute_shed_ratio(generated, table, sets) <= 1.05


@pytest.mark.parametrize("percent_per_s", [0.2, 0.5, 2])
def test_singles_stay_secure_under_drift_for_the_life_of_the_table(generated, percent_per_s):
    runs = []
    for seed, history_s in enumerate((3, 3, 20, 60)):
        drifting = DriftingGrid(generated, percent_per_s, seed)
        runs.append((drifting, drifting.compute_table(history_s)))
    singles = verification.list_singles(generated)
    assert (compute_drifted_loadings(generated, runs, singles, (1.4, 3.4, 6, 10)) <= 1).all()


def test_fast_drift_overloads_a_table_without_a_load_history(generated):
    grids = [DriftingGrid(generated, 2, seed) for seed in range(4)]
    runs = [(drifting, drifting.compute_table(history_s=0.1)) for drifting in grids]
    singles = verification.list_singles(generated)
    assert compute_drifted_loadings(generated, runs, singles, (1.4, 3.4)).max() > 1


def test_oracle_detects_a_table_that_sheds_too_little(generated):
    table = compute_table(generated.document)
    table.common["contingencies"][0].update(loss=0, credits=[])
    table.terms.clear()
    assert len(verification.find_silent_overloads(generated, table, [(0,), (30,)])) == 2


def test_priorities_and_gains_move_the_shed(generated):
    def compute_zone_shed_mw(settings):
        entry = compute_table(generated.document, settings=settings).compute_entry([0])
        return np.bincount(generated.bus_zones, generated.compute_bus_shed_mw(entry))

    normal_mw = compute_zone_shed_mw({})
    reversed_mw = compute_zone_shed_mw({"zone_priorities": list(range(7, -1, -1))})
    assert normal_mw[:2].sum() > 0.9 * normal_mw.sum()
    assert reversed_mw[-2:].sum() > 0.9 * reversed_mw.sum()
    loss_mw = generated.setpoint_mw[generated.contingencies[0]["element"]]
    extra_mw = compute_zone_shed_mw({"gains": {"0": 1.2}}).sum() - normal_mw.sum()
    assert extra_mw == pytest.approx(0.2 * loss_mw, rel=0.1)


def test_product_power_flow_agrees_with_scipy_across_phase_shifters():
    document = make_grid("--case", get_case_path("case1354pegase"), "--contingencies", 100)
    flow_mw = Grid(document).base.compute_flows_mw()
    details = compute_table(document).details["contingencies"]
    lines = [
        pair
        for pair in zip(document["contingencies"], details, strict=True)
        if pair[0]["kind"] == "line"
    ]
    assert len(lines) > 50
    for contingency, item in lines:
        assert abs(item["flow_mw"]) == pytest.approx(abs(flow_mw[contingency["element"]]), abs=0.1)


def test_imported_flows_are_near_the_ac_solution_stored_in_the_case():
    path = get_case_path("case_ACTIVSg2000")
    rows = re.search(r"mpc\.branch = \[(.*?);\s*\];", path.read_text(), re.DOTALL)[1].split(";")
    ac_flow_mw = np.array([float(row.split()[13]) for row in rows])
    for options in ((), ("--stressed",)):
        flow_mw = Grid(make_grid("--case", path, *options)).base.compute_flows_mw()[: len(rows)]
        assert np.abs(flow_mw - ac_flow_mw).sum() < 0.05 * np.abs(ac_flow_mw).sum()


def test_ac_check_corrects_what_the_dc_model_misses():
    path = get_case_path("case_ACTIVSg200")
    document = make_grid("--case", path, "--feeders", 1200, "--contingencies", 40)
    intact_mva = AcGrid(Grid(document)).intact_mva
    for branch, flow_mva in zip(document["branches"], intact_mva, strict=True):
        branch["emergency_rating_mw"] = max(0.45 * branch["emergency_rating_mw"], 1.5 * flow_mva)
    dc_table = compute_table(document, "--dc-only")
    assert "verified singles fail in AC" in verify_ac(document, dc_table, 0, 1)[0]
    table = compute_table(document)
    assert not verify_ac(document, table, 0, 1)
    assert "dc" not in table.details["verified_by"]
    assert any(single["is_corrected"] for single in table.details["ac"]["singles"])
