"""`ras-sim` on a deployment that `rasctl init` has written."""

import json
import shutil
import subprocess

import pytest
from cluster_support import (
    BIN_DIRECTORY,
    REPOSITORY,
    check_simulated_shed_bounds,
    run_and_audit,
    run_ras_sim,
)

SCENARIO = """duration_s = 3
[grid]
deployment = "deployment"
{}
[expect]
min_events = 1
[[step]]
at_s = 1
action = "trip"
contingencies = [0]
"""


@pytest.fixture
def examples(tmp_path):
    """The deployment of docs/commissioning.md."""
    directory = shutil.copytree(REPOSITORY / "docs/examples", tmp_path / "examples")
    command = "--case case.m --nominal-frequency 60 --interconnector 1"
    arguments = [BIN_DIRECTORY / "ras-grid", *command.split()]
    grid = json.loads(subprocess.check_output(arguments, cwd=directory))
    grid["frequency"].update(governor_fast_fraction=0.3, governor_time_constant_s=8)
    (directory / "grid.json").write_text(json.dumps(grid))
    command = (
        "init --grid grid.json --feeders feeders.csv --contingencies contingencies.csv "
        "--priorities priorities.csv --inventory inventory.toml -o deployment"
    )
    subprocess.run([BIN_DIRECTORY / "rasctl", *command.split()], cwd=directory, check=True)
    (directory / "scenario.toml").write_text(SCENARIO.format(""))
    return directory


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def read_opened_feeders(output):
    feeders = json.loads((output / "grid.json").read_text())["feeders"]
    records = map(json.loads, (output / "breakers.jsonl").read_text().splitlines())
    return {feeders[record["feeder"]]["name"] for record in records if "feeder" in record}


def test_a_rehearsal_sheds_as_commissioned_and_shares_nothing(examples, tmp_path):
    deployment, output = examples / "deployment", tmp_path / "output"
    before = read_files(deployment)
    check_simulated_shed_bounds(examples / "scenario.toml", output.with_name("simulated"))
    run_and_audit(output, "run", examples / "scenario.toml", "-o", output)
    assert read_opened_feeders(output) == {"Old Town"}
    assert read_files(deployment) == before

    copy = output / "cluster/deployment"
    name = "nodes/controller-0/initial_settings.json"
    assert (copy / name).read_bytes() == before[deployment / name]
    secret_names = {"secrets.toml", "private_key.pem", "users.toml", "rasctl.toml"}
    secrets = {content for path, content in before.items() if path.name in secret_names}
    assert secrets and secrets.isdisjoint(read_files(copy).values())
    # The example's nodes listen on port 7400.
    assert b":7400" in before[deployment / "nodes/controller-0/scheme.toml"]
    assert not any(b':7400"' in content for content in read_files(copy).values())


def test_a_later_model_with_a_retired_substation_and_later_settings(examples, tmp_path):
    grid = json.loads((examples / "deployment/nodes/controller-0/grid.json").read_text())
    grid["substations"].append({"name": "Closed", "zone": 0, "is_retired": True})
    grid["buses"].append({"substation": len(grid["substations"]) - 1})
    grid["feeders"].append({**grid["feeders"][0], "name": "Gone", "bus": len(grid["buses"]) - 1})
    grid.pop("ac", None)
    names = [feeder["name"] for feeder in grid["feeders"]]
    grid["feeders"][names.index("Harbour")]["load_mw"] += 30
    grid["feeders"][names.index("Smelter")]["load_mw"] -= 30
    (examples / "model.json").write_text(json.dumps(grid))
    old_town = names.index("Old Town")
    settings = {"revision": 7, "settings": {"inhibited_feeders": [old_town]}}
    (examples / "settings.json").write_text(json.dumps(settings))
    keys = 'case = "model.json"\nsettings = "settings.json"'
    (examples / "scenario.toml").write_text(SCENARIO.format(keys))
    output = tmp_path / "output"
    check_simulated_shed_bounds(examples / "scenario.toml", output.with_name("simulated"))
    run_and_audit(output, "run", examples / "scenario.toml", "-o", output)
    assert read_opened_feeders(output) == {"Harbour"}


@pytest.mark.parametrize("output", ["deployment/nodes/controller-0", "deployment/new/", "."])
def test_an_output_directory_that_overlaps_the_deployment_is_refused(examples, output):
    before = read_files(examples)
    result = run_ras_sim("up", "--deployment", examples / "deployment", "-o", examples / output)
    assert result.returncode == 2 and "overlaps" in result.stderr
    assert read_files(examples) == before
