"""The answer to a write is its outcome, and a revoked credential stops working."""

import contextlib
import http.server
import json
import os
import shutil
import socket
import ssl
import threading
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from cluster_support import wait_until


def exchange_bytes(cluster, request_line, fields, body=""):
    """Returns all that the server sends until it closes the connection."""
    address = urlsplit(cluster.urls[0])
    token = cluster.description["token"]
    header = [f"{request_line} HTTP/1.1", f"Authorization: Bearer {token}", *fields]
    text = "\r\n".join([*header, "Content-Type: application/json", "", body])
    plain = socket.create_connection((address.hostname, address.port), 30)
    with cluster.tls_context.wrap_socket(plain, server_hostname=address.hostname) as connection:
        connection.sendall(text.encode())
        return connection.makefile("rb").read().decode()


@pytest.mark.parametrize(
    "fields",
    [
        [],
        ["Content-Length: x"],
        ["Content-Length: 0", "Content-Length: 13"],
        ["Transfer-Encoding: chunked"],
    ],
)
def test_body_of_unknown_length_gets_one_refusal_and_a_closed_connection(cluster, fields):
    response = exchange_bytes(cluster, "POST /api/v1/restorations", fields, '{"zone": 1}\r\n')
    assert response.startswith("HTTP/1.1 400") and response.count("HTTP/1.1") == 1
    assert "Connection: close" in response


def test_range_header_is_not_parsed(cluster):
    fields = ["Range: bytes=" + "0-," * 2600 + "9-1", "Connection: close"]
    assert exchange_bytes(cluster, "GET /api/v1/status", fields).startswith("HTTP/1.1 200")


def test_empty_or_prefixed_number_commits_nothing(cluster):
    revision = cluster.read_api("/settings")["revision"]
    for arguments in ([""], ["0x0"], ["0", "--expected-revision", ""]):
        cluster.check_rasctl("settings", "rollback", *arguments, status=2)
    assert "revision 100 " in cluster.check_rasctl("settings", "rollback", "0100", status=2)
    assert cluster.read_api("/settings")["revision"] == revision


def test_unchanged_settings_are_committed_with_a_comment_of_500_characters(cluster):
    revision = cluster.read_api("/settings")["revision"]
    cluster.check_rasctl("settings", "set", "gain_scale=1", "-m", "ж" * 500)
    settings = cluster.read_api("/settings")
    assert (settings["revision"], settings["comment"]) == (revision + 1, "ж" * 500)


def test_logout_ends_the_session_on_every_controller(cluster):
    credentials = {name: cluster.description[name] for name in ("user", "password")}
    login = cluster.send_request("POST", "/session", credentials, token="")
    headers = {
        "Cookie": login.headers["Set-Cookie"].split(";")[0],
        "X-CSRF-Token": login.json["csrf_token"],
    }

    def get_status(method, path, controller):
        return cluster.send_request(
            method, path, headers=headers, controller=controller, token=""
        ).status

    assert get_status("GET", "/settings", 1) == 200
    assert get_status("DELETE", "/session", 0) == 200
    assert {get_status("GET", "/settings", index) for index in range(len(cluster.urls))} == {401}


def test_reset_applies_although_the_file_keeps_its_time_and_size(cluster):
    token = json.loads(cluster.manage_deployment("user", "add", "shift", "viewer", "--json"))[
        "token"
    ]
    assert cluster.send_request("GET", "/status", token=token).status == 200
    path = Path(cluster.description["deployment_directory"], "nodes/controller-0/users.toml")
    before = path.stat()
    cluster.manage_deployment("user", "reset", "shift")
    assert int(path.stat().st_mtime) > int(before.st_mtime)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert cluster.send_request("GET", "/status", token=token).status == 401


def test_full_disk_fails_the_health_gate_and_no_alarm_list_is_half_acknowledged(cluster):
    def find_alarm():
        alarms = cluster.read_api("/alarms", 2)["items"]
        return next((alarm for alarm in alarms if alarm["key"] == "disk_failure"), None)

    cluster.run_step("fill_disk", "nodes=controller:2")
    try:
        wait_until(find_alarm)
        cluster.check_rasctl("status", "--wait-healthy", 1, status=1)
        result = cluster.run_rasctl(
            "alarms", "acknowledge", "disk_failure", "none", "--controller", "2"
        )
        assert result.returncode != 0
        actions = cluster.read_rasctl("actions")
        assert not any("acknowledge" in action["description"] for action in actions)
    finally:
        cluster.run_step("heal")


@contextlib.contextmanager
def serve_responses(cluster, responses):
    """Yields the URL of a mock controller that sends each (status, document) once."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, document = responses.pop(0)
            body = json.dumps(document).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            self.do_GET()

    directory = Path(cluster.description["deployment_directory"], "nodes/controller-0")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "certificate.pem", directory / "private_key.pem")
    host = urlsplit(cluster.urls[0]).hostname
    with http.server.HTTPServer((host, 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"https://{host}:{server.server_port}"
        server.shutdown()


COMMAND_IN_PROGRESS = {
    "command_id": 7,
    "kind": "manual_shed",
    "state": "in_progress",
    "message": "",
    "actual_mw": 0,
    "operated_feeders": [],
    "failed_feeders": [],
    "unconfirmed_feeders": [],
}
ERROR = {"error": "mock"}


@pytest.mark.parametrize(
    "responses, status, text",
    [
        ([(503, ERROR), (409, ERROR)], 1, "mock"),
        ([(503, ERROR), (401, ERROR)], 3, "outcome is unknown"),
        ([(500, ERROR), (400, ERROR)], 3, "outcome is unknown"),
        ([(202, {"command": COMMAND_IN_PROGRESS}), (404, ERROR)], 3, "rasctl command 7"),
        ([(502, {"command": COMMAND_IN_PROGRESS | {"state": "unconfirmed"}})], 3, "is committed"),
        ([(502, {"command": COMMAND_IN_PROGRESS | {"state": "partial"}})], 3, "is committed"),
    ],
)
def test_rasctl_reports_a_refusal_only_if_it_is_final(cluster, responses, status, text):
    with serve_responses(cluster, list(responses)) as url:
        arguments = ["shed", 20, "--yes", "--url", url, "--url", url]
        assert text in cluster.check_rasctl(*arguments, status=status)


def test_failed_restoration_is_not_reported_as_a_refusal(cluster):
    command = COMMAND_IN_PROGRESS | {"kind": "restoration", "state": "failed"}
    zones = {"shed_revision": 1, "zones": [{"zone": 0, "priority": 0, "shed_feeders": [1]}]}
    responses = [(200, zones), (200, {"feeders": [1], "command": command})]
    with serve_responses(cluster, responses) as url:
        output = cluster.check_rasctl("restore", "--all", "--json", "--url", url, status=3)
    assert "may still take effect" in output


@pytest.mark.parametrize(
    "arguments, kind, state",
    [
        (["restore", "--zone", 0], "restoration", "failed"),
        (["shed", 20, "--yes", "--zone", 0], "manual_shed", "failed"),
        (["test", 0], "functional_test", "unconfirmed"),
    ],
)
def test_unknown_outcome_is_not_printed_as_a_failure(cluster, arguments, kind, state):
    command = COMMAND_IN_PROGRESS | {"kind": kind, "state": state, "failed_feeders": [1]}
    responses = [
        (200, cluster.read_api("/model/history/0")["grid"]),
        (200, {"feeders": [1], "event_id": "0-test1", "command": command}),
        (404, ERROR),
    ]
    if kind == "restoration":
        responses.insert(0, (200, {"shed_revision": 1, "zones": []}))
    with serve_responses(cluster, responses) as url:
        output = cluster.check_rasctl(*arguments, "--url", url, status=3)
    assert "Command 7 outcome unknown" in output and "not operated: " in output
    assert "failed" not in output.lower()


def test_refusal_of_a_later_zone_is_not_a_refusal_of_the_restoration(cluster):
    zones = [{"zone": zone, "priority": 0, "shed_feeders": [zone]} for zone in (0, 1)]
    state = (200, {"shed_revision": 1, "zones": zones})
    stage = (200, {"feeders": [0], "command": COMMAND_IN_PROGRESS | {"kind": "restoration"}})
    with serve_responses(cluster, [state, stage, state, (409, ERROR)]) as url:
        arguments = ["restore", "--all", "--interval-s", 0, "--json", "--url", url]
        assert "had been committed" in cluster.check_rasctl(*arguments, status=3)


def test_interrupted_user_change_is_not_reported_as_a_refusal(cluster, tmp_path):
    deployment = Path(cluster.description["deployment_directory"])
    shutil.copytree(deployment / "authority", tmp_path / "authority")
    (tmp_path / "nodes/controller-0").mkdir(parents=True)
    arguments = ["user", "add", "relief", "viewer", "--deployment", tmp_path]
    assert "outcome is unknown" in cluster.check_rasctl(*arguments, status=3)
    assert "relief" in (tmp_path / "nodes/controller-0/users.toml").read_text()


def test_conflict_of_a_model_change_is_final_for_its_key(cluster):
    revision = cluster.read_api("/settings")["revision"]
    grid = cluster.read_api("/model/history/0")["grid"]
    grid["feeders"][0]["name"] = "Renamed"
    body = {"expected_revision": 0, "expected_settings_revision": revision + 1, "grid": grid}
    for gain_scale in (1.01, 1):
        response = cluster.send_request("PUT", "/model", body, headers={"Idempotency-Key": "model"})
        assert response.status == 409, response.text
        cluster.check_rasctl("settings", "set", f"gain_scale={gain_scale}")


def test_what_if_accepts_a_name_with_a_comma(cluster):
    grid = cluster.read_api("/model/history/0")["grid"]
    grid["contingencies"][1]["name"] = "Évora, North"
    response = cluster.send_request("PUT", "/model", {"expected_revision": 0, "grid": grid})
    assert response.status == 200, response.text
    cluster.wait_for_settings_in_table()
    entry = cluster.read_rasctl("table", "entry", "évora, north", "2,3")
    assert entry["contingencies"] == [1, 2, 3]


def test_health_gate_needs_enough_relays_but_not_every_one(cluster):
    def list_faults():
        return cluster.read_api("/health")["detection"][0]["input_faults"]

    try:
        cluster.run_step("fail_relay", "contingencies=[0]", "kind=silent")
        wait_until(list_faults)
        cluster.check_rasctl("status", "--wait-healthy", 60)
        for relay in (1, 2):
            cluster.run_step("fail_relay", "contingencies=[0]", "kind=silent", f"relay={relay}")
        wait_until(lambda: cluster.read_api("/health")["detection"][0]["state"] != "degraded")
        assert "too few ready relays" in cluster.check_rasctl(
            "status", "--wait-healthy", 1, status=1
        )
    finally:
        cluster.run_step("heal")
