"""A quick subset of verify_arming.py."""

import os
import re
from pathlib import Path

import numpy as np
import pytest
import verification
from load_drift import DriftingGrid, compute_drifted_loadings
from product_tools import compute_table, make_grid
from reference_physics import Grid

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
    for size in (2, 3, 10):
        sets += verification.draw_random_sets(grid, size, 500, seed=1)
    sets += [(*case, case[0]) for case in sets[:500]]
    table = compute_table(document, sets=sets)
    assert verification.count_rule_disagreements(table, sets) == 0
    for case in sets:
        assert np.isin(table.compute_entry(case[1:]), table.compute_entry(case)).all(), case


def test_every_case_is_secure_or_alarmed(document):
    grid, table = Grid(document), compute_table(document)
    singles = [
        verification.judge_case(grid, table, case, False)
        for case in verification.list_singles(grid)
    ]
    close_sets = verification.draw_close_sets(grid, 200, seed=1)
    combined = [verification.judge_case(grid, table, case, False) for case in close_sets]
    assert verification.list_silent_failures(singles + combined) == []
    assert verification.list_needless_alarms(singles) == []
    assert sum(item.is_secure and not item.is_secure_without_shed for item in singles) >= 10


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
    verdicts = [verification.judge_case(generated, table, case) for case in sets]
    median, p95 = verification.compute_ratio_percentiles(verdicts, "monotone_minimum_mw")
    assert 0.98 <= median <= 1.10
    assert p95 <= 1.25


def test_drift_minimum_is_between_the_bare_minimum_and_the_shed(generated):
    table = compute_table(generated.document)
    verdicts = [verification.judge_case(generated, table, (line,)) for line in range(20, 50)]
    for item in verdicts:
        assert 0 < item.bare_minimum_mw < item.drift_minimum_mw < item.shed_mw, item.contingencies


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


@pytest.mark.parametrize("level", ["light", "peak"])
def test_default_table_secures_every_single(generated, level):
    table = compute_table(generated.document, "--default")
    grid = Grid(generated.document, table.document["settings"][f"{level}_load_percent"] / 100)
    for case in verification.list_singles(grid):
        assert verification.judge_case(grid, table, case, False).is_secure, case


def test_oracle_detects_a_table_that_sheds_too_little(generated):
    table = compute_table(generated.document)
    table.common["contingencies"][0].update(loss=0, credits=[])
    table.terms.clear()
    verdicts = [verification.judge_case(generated, table, case, False) for case in [(0,), (30,)]]
    assert verification.list_silent_failures(verdicts) == [(0,), (30,)]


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
