"""A quick case of verify_units.py."""

import pytest
from product_tools import compute_table, make_grid
from test_arming_oracle import get_case_path
from verify_units import UnitStudy

UNITS = ("--trippable-units", "all")


def test_units_meet_every_bound_on_a_stressed_case():
    path = get_case_path("case_ACTIVSg200")
    document = make_grid(
        "--case", path, "--stressed", "--feeders", 1200, "--contingencies", 40, *UNITS
    )
    study = UnitStudy(document, ["--threads", 2], sample_size=60, seed=1)
    assert sum(bool(study.units[case]) for case in study.singles) >= 5
    assert sum(map(study.table.is_alarmed, study.singles)) < sum(
        map(study.plain.is_alarmed, study.singles)
    )
    assert study.run_checks() == []


def test_pairs_with_further_units_are_verified_and_secure():
    path = get_case_path("case_ACTIVSg200")
    document = make_grid("--case", path, "--stressed", "--contingencies", 300, *UNITS)
    study = UnitStudy(document, ["--threads", 2], sample_size=1, seed=1)
    assert any(not study.table.is_alarmed(pair) for pair in study.unit_pairs)
    assert study.check_verified_sets() == []


def test_units_secure_every_single_although_a_cut_leaves_little_surplus():
    path = get_case_path("case_ACTIVSg200")
    table = compute_table(make_grid("--case", path, "--stressed", "--contingencies", 300, *UNITS))
    assert {entry["insecurity"] for entry in table.details["contingencies"]} == {"none"}


def test_unit_mw_is_the_output_of_the_entrys_units_and_respects_the_cap():
    size = ("--substations", 240, "--zones", 8, "--feeders", 1200, "--contingencies", 60)
    singles = [[index] for index in range(60)]
    table = compute_table(make_grid(*size, *UNITS), sets=singles)
    outputs_mw = [
        sum(table.details["generator_mw"][unit] for unit in units)
        for units in table.document["unit_entries"]
    ]
    assert max(outputs_mw) > 100
    reported_mw = [entry["unit_mw"] for entry in table.details["contingencies"]]
    assert reported_mw == pytest.approx(outputs_mw, rel=0.01)
    capped = compute_table(make_grid(*size, *UNITS, "--max-generation-trip-mw", 100))
    assert max(entry["unit_mw"] for entry in capped.details["contingencies"]) <= 100


def test_unit_stays_armed_when_its_step_up_transformer_is_monitored():
    path = get_case_path("case_ACTIVSg200")
    document = make_grid(
        "--case", path, "--stressed", "--feeders", 1200, "--contingencies", 40, *UNITS
    )
    singles = [[index] for index in range(40)]
    unit_entries = compute_table(document, sets=singles).document["unit_entries"]
    unit = next(unit for units in unit_entries for unit in units)
    bus = document["generators"][unit]["bus"]
    (transformer,) = [
        index
        for index, branch in enumerate(document["branches"])
        if bus in (branch["from_bus"], branch["to_bus"])
    ]
    document["contingencies"].append(
        {
            "name": "Step-up transformer",
            "kind": "line",
            "element": transformer,
            "detector_site": document["contingencies"][0]["detector_site"],
        }
    )
    table = compute_table(document, sets=singles + [[*single, 40] for single in singles]).document
    lines = [line for line in range(40) if unit in table["unit_entries"][line]]
    assert lines
    # The transformer reports the trip of its unit.
    assert all(table["entries"][40 + line] == table["entries"][line] for line in lines)
