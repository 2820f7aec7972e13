"""Model changes and rolling restarts, on real processes with losses throughout."""

import json
import tarfile
import time
from pathlib import Path

import pytest
from cluster_support import wait_until
from field_equipment import FEEDER_MW
from network_namespace import DAEMON_INTERFACE
from scheme_in_service import MULTICAST_KEY, SchemeInService
from upgrade_deployment import CONTROLLERS, FIELD_NODES
from upgrade_grid import FEEDER_COUNT, FEEDERS_PER_BUS, LINE_CONTINGENCY, make_grid

TOWN, CITY = "substation-1", "substation-2"
PORT_CONTINGENCY = LINE_CONTINGENCY + 1
PORT_NODES = ["detector-2", "detector-3", "substation-3"]
# Plant gets the new line's end. Town and City keep their first files.
PORT_STEPS = (
    dict.fromkeys([*CONTROLLERS, "detector-0", "detector-1"], "reload")
    | dict.fromkeys(PORT_NODES, "start")
    | {"substation-0": "restart"}
)


@pytest.fixture
def scheme(namespace, tmp_path, request):
    is_multicast = getattr(request, "param", "unicast") == "multicast"
    with SchemeInService(namespace, tmp_path, is_multicast).run_with_plant() as running:
        yield running


def write_grid_with_port(scheme):
    """Adds a zone with a substation, its line, two feeders, an import and its detector site."""
    grid = make_grid()
    grid["zones"].append({"name": "Coast"})
    grid["substations"].append({"name": "Port", "zone": 2})
    grid["buses"].append({"substation": 3})
    grid["branches"].append(grid["branches"][2] | {"to_bus": 3})
    grid["generators"].append(grid["generators"][1] | {"bus": 3})
    grid["detector_sites"].append(3)
    # These come first in the file, and must still get the next free IDs.
    grid["feeders"][:0] = [
        grid["feeders"][0] | {"name": name, "bus": 3} for name in ("Quay", "Dock")
    ]
    grid["contingencies"].insert(
        0, grid["contingencies"][0] | {"name": "Cable", "element": 4, "detector_site": 1}
    )
    (scheme.directory / "grid.json").write_text(json.dumps(grid))
    tables = [f'[[detector]]\nsubstation = "Port"\nside = "{side}"' for side in "AB"]
    inventory = scheme.inventory
    for host, table in enumerate([*tables, '[[substation]]\nname = "Port"'], 20):
        inventory += f'{table}\nlisten = ["127.0.1.{host}:7400", "127.0.2.{host}:7400"]\n'
        inventory += f'station_lan = {{ interface = "{DAEMON_INTERFACE}" }}\n'
    (scheme.directory / "inventory.toml").write_text(inventory)


def list_entry(scheme, contingency, version="active"):
    return scheme.read_document(f"/entry?contingencies={contingency}&version={version}")["feeders"]


def test_feeders_are_added_renamed_retired_and_rolled_back(scheme):
    # Town is shed first. With one feeder left there, the added one is next in the order.
    scheme.run_rasctl("settings", "set", f"inhibited_feeders={list(range(2, FEEDERS_PER_BUS))}")
    scheme.wait_for_current_table()
    first_event = scheme.check_protection(0)
    assert {0, 1} <= set(first_event["episode"]["entry_feeders"])
    sequence_path = f"/events/{first_event['event_id']}/sequence.csv"
    first_sequence = scheme.read_document(sequence_path)

    scheme.plant.grid["feeders"][0]["is_retired"] = True
    scheme.wait_for_current_table()
    header, _retired, *rows = scheme.run_rasctl("export", "feeders").splitlines()
    rows = [header, f",Mill,Town,1,West,{FEEDER_MW},,no,no", *reversed(rows)]
    (scheme.directory / "feeders.csv").write_text("\n".join(rows).replace("Feeder 1,", "Market,"))
    change = ["commit", "--feeders", "feeders.csv", "--rename", "feeder:Town/Feeder 1=Market"]
    preview = scheme.run_rasctl("model", *change, "--preview")
    assert "Town/Mill" in preview and "restart" in preview
    assert scheme.read_document("/model")["revision"] == 0
    assert scheme.change_model(*change, "--expected-revision", "0") == {
        ("retired", "feeder", 0),
        ("changed", "feeder", 1),
        ("added", "feeder", FEEDER_COUNT),
    }
    scheme.check_protection(1)

    # Town does not know the new feeder yet, so nothing counts on it.
    assert {0, 1, FEEDER_COUNT} & set(scheme.check_protection(2)["episode"]["entry_feeders"]) == {1}
    assert "model_outdated" in scheme.list_alarm_names()
    scheme.roll_out_files({TOWN: "restart", "detector-0": "reload", "detector-1": "reload"})
    scheme.wait_for_current_table()
    assert FEEDER_COUNT in scheme.check_protection(0)["episode"]["entry_feeders"]
    assert "model_outdated" not in scheme.list_alarm_names()
    assert scheme.read_document(sequence_path) == first_sequence
    report = scheme.run_rasctl("event", "show", first_event["event_id"], "--all")
    assert "Feeder 0" in report and "Feeder 1 " in report and "Market" not in report

    assert scheme.change_model("rollback", "0") == {
        ("reinstated", "feeder", 0),
        ("changed", "feeder", 1),
        ("retired", "feeder", FEEDER_COUNT),
    }
    scheme.roll_out_files({TOWN: "restart", "detector-0": "reload", "detector-1": "reload"})
    scheme.wait_for_current_table()
    assert {0, 1, FEEDER_COUNT} & set(scheme.check_protection(1)["episode"]["entry_feeders"]) == {
        0,
        1,
    }


def test_a_rating_and_a_retired_contingency_reach_the_table_and_the_default(scheme):
    def list_required_mw():
        matrices = [scheme.read_document(f"/matrix?version={name}") for name in ("active", 0)]
        return [matrix["contingencies"][LINE_CONTINGENCY]["required_mw"] for matrix in matrices]

    assert min(list_required_mw()) > 100
    (scheme.directory / "ratings.csv").write_text(
        "From;To;Circuit;Rating (MW)\ntown;Plant;2;1000\n"
    )
    assert scheme.change_model("commit", "--ratings", "ratings.csv") == {("changed", "branch", 1)}
    scheme.check_protection(0)
    scheme.wait_for_pending_steps({})
    assert list_required_mw() == [0, 0] and list_entry(scheme, LINE_CONTINGENCY, 0) == []
    assert scheme.record_loss(LINE_CONTINGENCY)["episode"]["entry_feeders"] == []
    scheme.restore_grid()

    rows = scheme.run_rasctl("export", "contingencies").splitlines()
    (scheme.directory / "list.csv").write_text(
        "\n".join(row for row in rows if "Import 1" not in row)
    )
    assert scheme.change_model(
        "commit", "--contingencies", "list.csv", "--inventory", "inventory.toml"
    ) == {("retired", "contingency", 1)}
    steps = {"detector-0": "restart", "detector-1": "restart"}
    scheme.wait_for_pending_steps(steps)
    assert list_entry(scheme, 1, 0) == []
    # The detectors still watch it.
    assert scheme.record_loss(1)["target_count"] == 0
    scheme.plant.close_elements()
    scheme.roll_out_files(steps)
    scheme.wait_for_current_table()
    scheme.check_protection(2)


@pytest.mark.parametrize("scheme", ["unicast", "multicast"], indirect=True)
def test_a_substation_with_a_detector_site_is_added_while_other_nodes_are_down(scheme):
    def read_secrets():
        return [
            (scheme.staging / "nodes" / node / "secrets.toml").read_text()
            for node in CONTROLLERS + FIELD_NODES
        ]

    secrets = read_secrets()
    write_grid_with_port(scheme)
    scheme.stop_nodes([TOWN, "controller-2"])
    scheme.wait_for_current_table()
    changes = scheme.change_model("commit", "--grid", "grid.json", "--inventory", "inventory.toml")
    added = {
        "zone": 2,
        "substation": 3,
        "bus": 3,
        "branch": 3,
        "generator": 4,
        "feeder": FEEDER_COUNT,
        "detector_site": 1,
        "contingency": PORT_CONTINGENCY,
    }
    assert changes == {("added", *item) for item in [*added.items(), ("feeder", FEEDER_COUNT + 1)]}
    scheme.check_protection(0)
    scheme.start_nodes([TOWN, "controller-2"])

    scheme.roll_out_files(PORT_STEPS)
    assert read_secrets() == secrets
    scheme.wait_for_current_table()
    assert (
        min(scheme.check_protection(PORT_CONTINGENCY)["episode"]["entry_feeders"]) < FEEDERS_PER_BUS
    )
    # The import is disarmed before it is disconnected.
    scheme.run_rasctl(
        "settings", "set", "zone_priorities=[1, 2, 0]", f"modes.{PORT_CONTINGENCY}=disarmed"
    )
    scheme.wait_for_current_table()
    assert FEEDER_COUNT in scheme.check_protection(1)["episode"]["entry_feeders"]

    assert {change[0] for change in scheme.change_model("rollback", "0")} == {"retired"}
    scheme.roll_out_files({"substation-0": "restart"})
    scheme.stop_nodes(PORT_NODES)
    scheme.wait_for_current_table()
    assert max(scheme.check_protection(2)["episode"]["entry_feeders"]) < FEEDER_COUNT
    wait_until(
        lambda: (
            not scheme.list_alarm_names()
            & {
                "node_silent",
                "substation_silent",
                "detector_site_lost",
                "telemetry_missing",
                "topology_change",
            }
        )
    )
    scheme.run_rasctl("keys", "status", "--deployment", scheme.staging, "--wait", "120")


def test_the_stored_default_protects_a_new_site_without_controllers(scheme):
    write_grid_with_port(scheme)
    scheme.change_model("commit", "--grid", "grid.json", "--inventory", "inventory.toml")
    scheme.roll_out_files(PORT_STEPS)
    wait_until(
        lambda: all(
            (scheme.root / "nodes" / node / "data/default.table").exists() for node in (TOWN, CITY)
        )
    )
    # No running node is left from which the two could learn of the site.
    scheme.stop_nodes(list(scheme.processes))
    scheme.start_nodes(FIELD_NODES + PORT_NODES)
    wait_until(
        lambda: all(
            any(alarm["alarm"] == "degraded" for alarm in scheme.read_log(node, "alarm"))
            for node in scheme.processes
        )
    )

    scheme.plant.close_elements()
    time.sleep(3)
    scheme.plant.trip_element(PORT_CONTINGENCY)
    scheme.plant.wait_for_trips(scheme.plant.loss_times[PORT_CONTINGENCY])
    trips = dict(scheme.plant.trips)
    assert set(trips.values()) == {"default"} and min(trips) < FEEDER_COUNT


def test_a_substation_moves_to_another_zone(scheme):
    grid = make_grid()
    grid["substations"][1]["zone"] = 1
    (scheme.directory / "grid.json").write_text(json.dumps(grid))
    assert scheme.change_model("commit", "--grid", "grid.json") == {("changed", "substation", 1)}
    scheme.wait_for_current_table()
    # Town's files still name its former zone.
    assert min(scheme.check_protection(0)["episode"]["entry_feeders"]) < FEEDERS_PER_BUS
    scheme.roll_out_files(dict.fromkeys(CONTROLLERS, "reload") | {TOWN: "restart"})
    scheme.wait_for_current_table()
    assert min(scheme.check_protection(1)["episode"]["entry_feeders"]) < FEEDERS_PER_BUS


def test_protection_stays_in_force_while_each_node_restarts_in_turn(scheme):
    for index, node in enumerate(CONTROLLERS + FIELD_NODES):
        scheme.stop_nodes([node])
        # A substation cannot trip while it is down, so the table must have moved to the others.
        if node in (TOWN, CITY):
            scheme.wait_for_current_table()
        scheme.check_protection(index % 3)
        scheme.start_nodes([node])
        scheme.wait_until_healthy()
        # The documented pause: a detector watches an element once it has seen it carry power.
        if node.startswith("detector"):
            time.sleep(5)
        if node in CONTROLLERS:
            scheme.run_rasctl("status", "--controller", str(index), "--wait-healthy", "120")


def test_bad_input_changes_nothing(scheme):
    def check_refusal(expected_status, expected_text, *arguments):
        status, _, error = scheme.call_rasctl("model", *arguments)
        assert status == expected_status and expected_text in error, error

    def check_grid_refusal(expected_text, **members):
        (scheme.directory / "bad.json").write_text(json.dumps(grid | members))
        check_refusal(2, expected_text, "commit", "--grid", "bad.json")

    grid = make_grid()
    first_line, _, city_line = grid["branches"]
    check_grid_refusal("the same as revision 0")
    check_grid_refusal("bad.json: feeders[0]: bus is 9", feeders=[grid["feeders"][0] | {"bus": 9}])
    check_grid_refusal("2 branches from 'Plant' to 'Town'", branches=[first_line, city_line])
    check_grid_refusal(
        "singular",
        branches=[
            first_line,
            first_line | {"reactance_pu": -first_line["reactance_pu"]},
            city_line,
        ],
    )
    check_grid_refusal("nominal_hz is 60", frequency=grid["frequency"] | {"nominal_hz": 60})
    (scheme.directory / "bad.csv").write_text(
        "feeder,substation,load_mw\nMill,Town,5\nQuay,Port,5\n"
    )
    check_refusal(2, "bad.csv:3", "commit", "--feeders", "bad.csv")
    check_refusal(2, "no feeder has the name 'Mill'", "commit", "--rename", "feeder:Mill=Quay")
    check_refusal(2, "model revision 7 is not stored", "rollback", "7")
    write_grid_with_port(scheme)
    check_refusal(2, "needs --inventory", "commit", "--grid", "grid.json")
    change = ["commit", "--grid", "grid.json", "--inventory", "inventory.toml"]
    check_refusal(1, "current revision is 0", *change, "--expected-revision", "1")
    inventory = (scheme.directory / "inventory.toml").read_text()
    added_controllers = "".join(
        f'[[controller]]\napi = "127.0.0.1:90{host}"\n'
        f'listen = ["127.0.1.{host}:7400", "127.0.2.{host}:7400"]\n'
        for host in (90, 91)
    )
    for expected_text, text in [
        ("has 5 controllers, but the deployment has 3", inventory + added_controllers),
        ("a node in service keeps", inventory.replace("127.0.1.8:", "127.0.1.9:")),
        ("multicast_groups", MULTICAST_KEY + inventory),
    ]:
        (scheme.directory / "bad.toml").write_text(text)
        for options in (["--preview"], []):
            check_refusal(2, expected_text, *change[:-1], "bad.toml", *options)
    assert scheme.read_document("/actions")["items"] == []

    def read_staging():
        return {path: path.read_bytes() for path in scheme.staging.rglob("*") if path.is_file()}

    scheme.change_model(*change)
    staged = read_staging()
    for expected_text, text in [
        ("Port", scheme.inventory),
        ("a node in service keeps", inventory.replace("127.0.1.8:", "127.0.1.9:")),
    ]:
        (scheme.directory / "bad.toml").write_text(text)
        check_refusal(
            2, expected_text, "provision", "--deployment", scheme.staging, "--inventory", "bad.toml"
        )
    assert read_staging() == staged


def test_the_released_deployment_takes_a_change_and_keeps_its_history(namespace, tmp_path):
    scheme = SchemeInService(namespace, tmp_path)
    with tarfile.open(Path(__file__).with_name("release-0.1.0.tar.xz")) as archive:
        for name in archive.getnames():
            (scheme.root / name).unlink(missing_ok=True)
        archive.extractall(scheme.root)

    def read_history():
        events = scheme.read_document("/events")["items"]
        paths = [f"/events/{event['event_id']}/sequence.csv" for event in events]
        paths += [
            f"/entry?contingencies={event['contingency']}&version={event['version']}"
            for event in events
            if event["version"]
        ]
        return [scheme.read_document(path) for path in ["/episodes", "/trips?limit=1000", *paths]]

    scheme.start_controllers()
    history = read_history()
    write_grid_with_port(scheme)
    scheme.run_rasctl("model", "commit", "--grid", "grid.json", "--inventory", "inventory.toml")
    scheme.run_rasctl(
        "model", "provision", "--deployment", scheme.root, "--inventory", "inventory.toml"
    )
    scheme.stop_nodes(CONTROLLERS)
    scheme.start_controllers()
    assert scheme.read_document("/model")["revision"] == 1
    assert len(history) > 4 and read_history() == history
    scheme.start_nodes(FIELD_NODES + PORT_NODES)
    wait_until(
        lambda: (
            {item["step"] for item in scheme.read_document("/model")["pending_nodes"]} <= {"wait"}
        )
    )
