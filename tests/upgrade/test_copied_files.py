"""`model provision` on files that were copied back from a node that lacks an earlier change."""

import json
import resource
import shutil
import tomllib

from scheme_in_service import SchemeInService
from upgrade_grid import FEEDER_COUNT, FEEDERS_PER_BUS, UNDERFREQUENCY_FEEDER, make_grid


def test_files_of_an_older_revision_get_every_later_change(namespace, tmp_path):
    def provision_grid():
        (tmp_path / "grid.json").write_text(json.dumps(grid))
        scheme.run_rasctl("model", "commit", "--grid", "grid.json")
        status, _, error = scheme.call_rasctl(
            "model", "provision", "--deployment", scheme.staging, "--inventory", "inventory.toml"
        )
        assert status == 0, error
        return error

    def copy_back(*names):
        for name in names:
            shutil.copy(scheme.root / "nodes/substation-2" / name, staged_directory)

    def list_mapped_points(kind):
        blocks = load_file("station_lan.toml")["subscription"]
        points = [point for block in blocks for point in block["points"]]
        return sorted(point["index"] for point in points if point["kind"] == kind)

    def load_file(name):
        return tomllib.loads((staged_directory / name).read_text())

    scheme = SchemeInService(namespace, tmp_path)
    shutil.copytree(scheme.root, scheme.staging)
    staged_directory = scheme.staging / "nodes/substation-2"
    scheme.start_controllers()
    grid = make_grid()
    grid["feeders"].append(grid["feeders"][FEEDERS_PER_BUS] | {"name": "Mill"})
    grid["feeders"][FEEDERS_PER_BUS]["is_retired"] = True
    grid["feeders"][UNDERFREQUENCY_FEEDER]["underfrequency_stage"] = None
    grid["branches"].append(grid["branches"][2])
    provision_grid()

    copy_back("station_lan.toml")
    grid["feeders"].append(grid["feeders"][-1] | {"name": "Quay"})
    notes = provision_grid()
    expected_feeders = list(range(FEEDERS_PER_BUS + 1, FEEDER_COUNT + 2))
    assert list_mapped_points("feeder") == expected_feeders
    blocks = [block for block in load_file("station_lan.toml")["publication"] if not block["test"]]
    assert set(expected_feeders) <= {feeder for block in blocks for feeder in block["feeders"]}
    assert "branch_to 3" in notes

    copy_back("station_lan.toml", "node.toml")
    grid["feeders"][0]["load_mw"] += 1
    assert "branch_to" not in provision_grid()
    assert list_mapped_points("feeder") == expected_feeders
    assert list_mapped_points("branch_to") == [2, 3]
    assert all("underfrequency_hz" not in feeder for feeder in load_file("node.toml")["feeder"])


def stage_added_feeder(namespace, tmp_path):
    """Commits a feeder at substation 2. Returns the scheme and that node's staged directory."""
    scheme = SchemeInService(namespace, tmp_path)
    shutil.copytree(scheme.root, scheme.staging)
    scheme.start_controllers()
    grid = make_grid()
    grid["feeders"].append(grid["feeders"][FEEDERS_PER_BUS] | {"name": "Mill"})
    (tmp_path / "grid.json").write_text(json.dumps(grid))
    scheme.run_rasctl("model", "commit", "--grid", "grid.json")
    return scheme, scheme.staging / "nodes/substation-2"


def call_provision(scheme):
    return scheme.call_rasctl(
        "model", "provision", "--deployment", scheme.staging, "--inventory", "inventory.toml"
    )


def test_a_node_keeps_its_edited_timing(namespace, tmp_path):
    scheme, staged_directory = stage_added_feeder(namespace, tmp_path)
    path = staged_directory / "scheme.toml"
    path.write_text(path.read_text().replace("table_life_ms = 10000", "table_life_ms = 30000"))
    status, _, notes = call_provision(scheme)
    assert status == 0, notes
    assert tomllib.loads(path.read_text())["timing"]["table_life_ms"] == 30000
    assert "substation-2/scheme.toml: [timing] differs" in notes


def test_a_failed_provision_leaves_no_partial_copy_of_a_mapping(namespace, tmp_path):
    scheme, staged_directory = stage_added_feeder(namespace, tmp_path)
    path = staged_directory / "station_lan.toml"
    expected_text = path.read_text() + "# A comment.\n" * 20_000
    path.write_text(expected_text)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (len(expected_text) - 1, limits[1]))
    try:
        status, _, _ = call_provision(scheme)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert status != 0
    assert call_provision(scheme)[0] == 0
    assert (staged_directory / "station_lan.toml.before-1").stat().st_size == len(expected_text)
