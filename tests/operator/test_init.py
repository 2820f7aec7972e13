"""`rasctl init` on the example files of docs/examples."""

import json
import shutil
import subprocess

import pytest
from cluster_support import BIN_DIRECTORY, REPOSITORY


def run_init(directory):
    command = (
        "init --json --grid case.m --feeders feeders.csv --contingencies contingencies.csv "
        "--priorities priorities.csv --inventory inventory.toml -o deployment"
    )
    arguments = [BIN_DIRECTORY / "rasctl", *command.split()]
    return subprocess.run(arguments, cwd=directory, capture_output=True, text=True, timeout=60)


@pytest.fixture
def examples(tmp_path):
    return shutil.copytree(REPOSITORY / "docs/examples", tmp_path / "examples")


def test_the_registers_reach_the_nodes(examples):
    result = run_init(examples)
    assert result.returncode == 0, result.stderr
    controller = examples / "deployment/nodes/controller-0"
    grid = json.loads((controller / "grid.json").read_text())
    settings = json.loads((controller / "initial_settings.json").read_text())
    assert [grid["feeders"][index]["name"] for index in settings["protected_feeders"]] == [
        "Hospital"
    ]
    assert [item["name"] for item in grid["contingencies"]] == ["North import", "North-City 2"]
    assert settings["gains"] == [1.1, 1] and settings["zone_priorities"] == [2, 1]

    password = json.loads(result.stdout)["password"].encode()
    files = [path for path in (examples / "deployment").rglob("*") if path.is_file()]
    assert not any(password in path.read_bytes() for path in files)


@pytest.mark.parametrize(
    ("name", "old", "new", "message"),
    [
        ("feeders.csv", "Bus 3", "Bus 9", "feeders.csv:4: substation is 'Bus 9'"),
        ("contingencies.csv", "Bus 2,2", "Bus 2,", "contingencies.csv:3: circuit is empty"),
        ("inventory.toml", "api =", "apl =", "unknown key 'apl'"),
    ],
)
def test_bad_input_is_named_and_writes_nothing(examples, name, old, new, message):
    path = examples / name
    path.write_text(path.read_text().replace(old, new, 1))
    result = run_init(examples)
    assert result.returncode == 2 and message in result.stderr, result.stderr
    assert not (examples / "deployment").exists()
