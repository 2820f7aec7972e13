"""Authentication, roles, validation and concurrency of the HTTP API."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import ANY

import pytest
from cluster_support import REPOSITORY
from operator_support import OPENAPI, read_first_status, read_stream_events, validate_document

ROLES = ["viewer", "operator", "engineer"]
OPERATIONS = [
    (method.upper(), path, operation["x-role"])
    for path, operations in OPENAPI["paths"].items()
    for method, operation in operations.items()
    if "x-role" in operation
]
# These members of a settings revision advance with each table. The others never change.
ANY_ROLLOUT = {"state": ANY, "pending_substation_count": ANY}
# A stream sends a status at once, and the second after 1 s.
FIRST_STATUS_TIMEOUT_S = 0.8


def add_user(cluster, name, role):
    return json.loads(cluster.manage_deployment("user", "add", name, role, "--json"))


def change_settings(cluster, revision, changes, **options):
    body = {"expected_revision": revision, "changes": changes}
    return cluster.send_request("PATCH", "/settings", body, **options)


def test_the_document_has_every_route_and_is_served(cluster):
    routes = re.findall(
        r'\{"(\w+)", "(/[^"]+)"', (REPOSITORY / "src/controller/api/routes.cpp").read_text()
    )
    assert len(routes) > 20 and set(routes) <= {operation[:2] for operation in OPERATIONS}
    response = cluster.send_request("GET", "/openapi.yaml", token="")
    assert response.text == (REPOSITORY / "docs/openapi.yaml").read_text()
    assert "default-src 'none'" in response.headers["Content-Security-Policy"]


def test_every_operation_needs_its_documented_role(cluster):
    tokens = {role: add_user(cluster, f"a-{role}", role)["token"] for role in ROLES}
    for method, pattern, lowest_role in OPERATIONS:
        path = pattern.format(
            version="active", revision=0, event_id="0-99", incident_id="0-99", command_id=0
        )
        # The unknown member keeps a permitted write from taking effect.
        body = None if method == "GET" else {"unknown": 1}
        for token in ("", "ras_wrong"):
            assert cluster.send_request(method, path, body, token=token).status == 401, path
        for role in ROLES if path != "/stream" else []:
            status = cluster.send_request(method, path, body, token=tokens[role]).status
            is_permitted = ROLES.index(role) >= ROLES.index(lowest_role)
            assert status in ((200, 400, 404) if is_permitted else (403,)), (path, role)


def test_a_session_needs_its_csrf_token_and_works_on_every_controller(cluster):
    login = {"user": "kim", "password": add_user(cluster, "kim", "operator")["password"]}
    wrong_login = login | {"password": "admin"}
    assert cluster.send_request("POST", "/session", wrong_login, token="").status == 401
    response = cluster.send_request("POST", "/session", login, token="")
    cookie, *attributes = response.headers["Set-Cookie"].split("; ")
    assert {"Secure", "HttpOnly", "SameSite=Strict"} <= set(attributes)

    def send(method, path, body=None, controller=3, **headers):
        options = {"headers": {"Cookie": cookie} | headers, "controller": controller, "token": ""}
        return cluster.send_request(method, path, body, **options).status

    csrf_header = {"X-CSRF-Token": response.json["csrf_token"]}
    assert send("GET", "/status") == 200
    assert send("POST", "/restorations", {}) == 403
    assert send("POST", "/restorations", {}, **csrf_header) == 200
    assert send("DELETE", "/session", **csrf_header) == 200
    assert send("GET", "/status") == 401
    cluster.manage_deployment("user", "reset", "kim")
    assert send("GET", "/status", controller=1) == 401


def test_removing_a_user_ends_the_stream(cluster):
    token = add_user(cluster, "lee", "viewer")["token"]
    with cluster.open_request("GET", "/stream", token=token) as stream:
        start_s = time.time()
        status = read_first_status(event[1:] for event in read_stream_events(stream))
        end_s = time.time()
        validate_document(status, {"$ref": "#/components/schemas/Status"})
        assert end_s - start_s <= FIRST_STATUS_TIMEOUT_S
        cluster.manage_deployment("user", "remove", "lee")
        assert len(list(zip(range(50), read_stream_events(stream), strict=False))) < 50
    assert cluster.send_request("GET", "/status", token=token).status == 401


@pytest.mark.parametrize(
    ("method", "path", "body", "status", "message"),
    [
        ("GET", "/nothing", None, 404, "/api/v1/nothing does not exist"),
        ("PUT", "/settings", {}, 405, "takes GET or PATCH"),
        ("GET", "/events?limit=0", None, 400, "limit is 0"),
        ("GET", "/events?limt=1", None, 400, "unknown query parameter 'limt'"),
        ("GET", "/events/x", None, 400, "event_id is 'x'"),
        ("GET", "/tables/999999", None, 404, "version 999999 is not stored"),
        ("GET", "/entry?contingencies=1,8", None, 400, "contingency is 8"),
        ("POST", "/restorations", {"zones": [1]}, 400, "unknown member 'zones'"),
        ("POST", "/restorations", {"zone": -1}, 400, "zone is -1"),
        ("POST", "/restorations", "{", 400, "not JSON"),
        ("POST", "/restorations", '{"zone":' + "[" * 100, 400, "nested more than 8"),
        ("POST", "/manual-sheds", {"load_mw": "5"}, 400, "load_mw is"),
        ("POST", "/manual-sheds", {"load_mw": 1e6}, 409, "MW can be shed"),
        ("PATCH", "/settings", {"changes": {}}, 400, "expected_revision is required"),
        pytest.param("POST", "/restorations", " " * (2**20 + 1), 413, "exceeds", id="large"),
    ],
)
def test_a_bad_request_is_refused_by_name(cluster, method, path, body, status, message):
    response = cluster.send_request(method, path, body)
    assert (response.status, message in response.json["error"]) == (status, True), response.text


def test_one_of_five_concurrent_edits_commits(cluster):
    revision = cluster.read_api("/settings")["revision"]

    def edit(controller):
        changes = {"gains": {"1": 1.5 + controller / 10}}
        return change_settings(cluster, revision, changes, controller=controller)

    with ThreadPoolExecutor(5) as pool:
        responses = list(pool.map(edit, range(5)))
    assert sorted(response.status for response in responses) == [200, 409, 409, 409, 409]
    committed = next(response.json for response in responses if response.status == 200)
    assert committed["revision"] == revision + 1
    assert cluster.read_api("/settings") == committed | ANY_ROLLOUT


def test_a_repeated_write_commits_once(cluster):
    revision = cluster.read_api("/settings")["revision"]
    headers = {"Idempotency-Key": "repeated"}
    first, second = (
        change_settings(cluster, revision, {"gain_scale": 1.05}, headers=headers, controller=index)
        for index in (0, 2)
    )
    assert first.status == 200 and second.json == first.json | ANY_ROLLOUT
    assert cluster.read_api("/settings")["revision"] == revision + 1
    preview = cluster.send_request("POST", "/settings/preview", {"target_revision": revision})
    assert preview.json["changes"] == [
        {"field": "gain_scale", "index": None, "before": 1.05, "after": 1}
    ]


def test_a_resumed_stream_has_every_report_and_pages_have_every_trip(cluster):
    cluster.wait_for_settings_in_table()
    with cluster.open_request("GET", "/stream") as stream:
        resume_header = {"Last-Event-ID": next(read_stream_events(stream))[0]}
    event = cluster.trip_largest()
    targets = {target["feeder"] for target in event["targets"]}

    pending = set(targets)
    sequence = int(resume_header["Last-Event-ID"].split("-")[1])
    with cluster.open_request("GET", "/stream", headers=resume_header) as stream:
        for event_id, event_type, data in read_stream_events(stream):
            sequence += event_type != "status"
            assert event_id.endswith(f"-{sequence}")
            if event_type == "report":
                pending -= {report["feeder"] for report in data if report["status"] == "tripped"}
            if not pending:
                break
    with cluster.open_request("GET", "/stream", headers=resume_header, controller=1) as stream:
        assert next(read_stream_events(stream))[1:] == ("reset", {"reason": "other_stream"})

    trips, cursor = [], ""
    while cursor is not None:
        page = cluster.read_api(f"/trips?limit=3{cursor and '&cursor=' + cursor}")
        trips, cursor = trips + page["items"], page["next_cursor"]
    outcomes = sorted((trip["feeder"], trip["outcome"]) for trip in trips)
    assert outcomes == [(feeder, "tripped") for feeder in sorted(targets)]
    assert cluster.read_api("/episodes")["items"][0]["tripped_feeders"] == sorted(targets)
    assert cluster.read_api("/events")["items"][0]["target_count"] == len(targets)
    cluster.restore_grid()


def test_the_alert_rules_use_metrics_that_exist(cluster):
    rules = (REPOSITORY / "packaging/prometheus_rules.yaml").read_text()
    source = (REPOSITORY / "src/controller/api/metrics.cpp").read_text()
    assert all(f'"{name}"' in source for name in re.findall(r"\bras_(\w+)", rules))
    metrics = cluster.check_rasctl("metrics")
    assert (
        "\nras_armed 1\n" in metrics and 'ras_nodes{role="substation",state="current"}' in metrics
    )
    assert "\nras_wan_send_failures_total 0\n" in metrics
