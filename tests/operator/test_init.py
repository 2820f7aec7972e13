"""`rasctl init` on the example files of docs/examples."""

import json
import shutil
import subprocess

import pytest
from cluster_support import BIN_DIRECTORY, REPOSITORY


def run_init(directory, *options):
    command = (
        "init --json --grid case.m --feeders feeders.csv --contingencies contingencies.csv "
        "--priorities priorities.csv --inventory inventory.toml -o deployment"
    )
    arguments = [BIN_DIRECTORY / "rasctl", *command.split(), *options]
    return subprocess.run(arguments, cwd=directory, capture_output=True, text=True, timeout=60)


@pytest.fixture
def examples(tmp_path):
    return shutil.copytree(REPOSITORY / "docs/examples", tmp_path / "examples")


def test_the_registers_reach_the_nodes(examples):
    result = run_init(examples, "--groups", "groups.csv")
    assert result.returncode == 0, result.stderr
    controller = examples / "deployment/nodes/controller-0"
    grid = json.loads((controller / "grid.json").read_text())
    settings = json.loads((controller / "initial_settings.json").read_text())
    assert [grid["feeders"][index]["name"] for index in settings["protected_feeders"]] == [
        "Hospital"
    ]
    assert [item["name"] for item in grid["contingencies"]] == ["North import", "North-City 2"]
    assert grid["groups"] == [{"name": "North busbar", "contingencies": [0, 1]}]
    assert settings["gains"] == [1.1, 1] and settings["zone_priorities"] == [2, 1]

    password = json.loads(result.stdout)["password"].encode()
    files = [path for path in (examples / "deployment").rglob("*") if path.is_file()]
    assert not any(password in path.read_bytes() for path in files)


@pytest.mark.parametrize(("options", "is_dated"), [([], False), (["--monitor-only"], True)])
def test_only_a_monitor_only_position_has_the_time_of_init(examples, options, is_dated):
    def provision_default_table():
        assert run_init(examples, *options).returncode == 0
        content = (examples / "deployment/nodes/substation-0/default_table.bin").read_bytes()
        shutil.rmtree(examples / "deployment")
        return content

    assert (provision_default_table() != provision_default_table()) == is_dated


def edit_file(path, old, new):
    path.write_text(path.read_text().replace(old, new))


def add_detectors(examples, substation, relay_count):
    with (examples / "inventory.toml").open("a") as inventory:
        for host, side in enumerate("AB", 10 * int(substation[-1])):
            inventory.write(
                f'[[detector]]\nsubstation = "{substation}"\nside = "{side}"\n'
                f'listen = ["127.111.0.{host}:7400", "127.121.0.{host}:7400"]\n'
                f'station_lan.listen = "127.131.0.{host}:7500"\nrelays = {relay_count}\n'
            )


def read_grid(examples):
    return json.loads((examples / "deployment/nodes/controller-0/grid.json").read_text())


def test_a_detector_with_has_voltage_maps_a_voltage(examples):
    edit_file(examples / "inventory.toml", 'side = "A"', 'side = "A"\nhas_voltage = true')
    run_init(examples)
    for detector, has_voltage in (("detector-0", True), ("detector-1", False)):
        mapping = (examples / "deployment/nodes" / detector / "station_lan.toml").read_text()
        assert "time = 3" in mapping
        assert ("voltage = 5" in mapping) == has_voltage


def test_a_line_is_watched_at_each_end_that_has_detectors(examples):
    with (examples / "contingencies.csv").open("a") as contingencies:
        contingencies.write("South unit,generator,Bus 3,,,,\nCity-South,line,Bus 2,Bus 3,,,\n")
    add_detectors(examples, "Bus 3", 1)
    summary = json.loads(run_init(examples).stdout)["detection"]
    assert "1 of 1" in summary[0] and summary[0].endswith("Sites: Bus 3.")
    assert "2 of 3" in summary[1] and summary[1].endswith("Sites: Bus 1.")
    assert "at one end" in summary[2] and summary[2].endswith("North-City 2, City-South.")

    shutil.rmtree(examples / "deployment")
    add_detectors(examples, "Bus 2", 2)
    assert "at one end" not in run_init(examples).stdout
    grid = read_grid(examples)
    line = grid["contingencies"][-1]
    sites = [line["detector_site"], line["remote_detector_site"]]
    assert [grid["detector_sites"][site] for site in sites] == [1, 2]


def test_each_pole_of_an_interconnector_can_be_a_contingency(examples):
    pole = "1 150 0 0 0 1 100 1 160 0;\n"
    edit_file(examples / "case.m", "1 300 0 0 0 1 100 1 320 0;\n", 2 * pole)
    edit_file(
        examples / "contingencies.csv",
        "North import,interconnector,Bus 1,,,",
        "Pole 1,interconnector,Bus 1,,1,,\nPole 2,interconnector,Bus 1,,2,",
    )
    result = run_init(examples)
    assert result.returncode == 0, result.stderr
    grid = read_grid(examples)
    poles = [grid["generators"][item["element"]] for item in grid["contingencies"][:2]]
    assert [(pole["output_mw"], pole["is_interconnector"]) for pole in poles] == [(150, True)] * 2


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


@pytest.mark.parametrize(
    ("register", "message"),
    [
        ("feeder,substation,load_mw\nA,Bus 2,150\nB,Bus 3,200\n", "have 350.0 MW of load"),
        ("feeder,substation,load_mw\nA,Bus 3,700\n", "'Bus 2' has no feeder"),
        (
            "feeder,substation,load_mw,zone\nA,Bus 2,300,Zone 2\nB,Bus 3,400,Zone 2\n",
            "feeders.csv:2: zone is 'Zone 2'",
        ),
    ],
)
def test_register_that_describes_another_grid_is_refused(examples, register, message):
    (examples / "feeders.csv").write_text(register)
    result = run_init(examples)
    assert result.returncode == 2 and message in result.stderr, result.stderr


@pytest.mark.parametrize("grid_file", ["case.m", "grid.json"])
def test_dc_line_within_one_island_is_refused_as_a_contingency(examples, grid_file):
    with (examples / "case.m").open("a") as case:
        case.write("mpc.dcline = [1 2 1 50 50 0 0 1 1 -60 60 0 0 0 0 0 0];\n")
    (examples / "contingencies.csv").write_text(
        "contingency,kind,from\nLink,interconnector,Bus 2\n"
    )
    converted = subprocess.check_output([BIN_DIRECTORY / "ras-grid", "--case", examples / "case.m"])
    (examples / "grid.json").write_bytes(converted)
    command = ["inventory", "--grid", grid_file, "--contingencies", "contingencies.csv"]
    result = subprocess.run(
        [BIN_DIRECTORY / "rasctl", *command], cwd=examples, capture_output=True, text=True
    )
    assert result.returncode == 2 and "'Link' is a DC line within one AC island" in result.stderr
