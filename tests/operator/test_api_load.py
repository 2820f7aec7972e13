"""The API stays available, and tables keep coming, whatever its clients do."""

import contextlib
import http.client
import resource
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

MAX_CONNECTION_COUNT = 2048
LARGE_ARRAY = "[" + ",".join(["{}"] * 340_000) + "]"


@pytest.fixture
def connections():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        yield stack


def open_socket(cluster):
    url = urlsplit(cluster.urls[0])
    return socket.create_connection((url.hostname, url.port), timeout=30)


def test_large_bodies_are_not_parsed_before_authentication(cluster):
    def send_body(path):
        return cluster.send_request("POST", path, LARGE_ARRAY, token="").status

    with ThreadPoolExecutor(64) as pool:
        statuses = list(pool.map(send_body, ["/session", "/restorations"] * 32))
    assert statuses == [413, 401] * 32


def test_a_large_authenticated_body_is_parsed_within_the_clients_timeout(cluster):
    response = cluster.send_request("POST", "/restorations", LARGE_ARRAY)
    assert response.json["error"] == "the request body must be a JSON object"


def test_idle_connections_beyond_the_limit_lock_nobody_out(cluster, connections):
    for _ in range(MAX_CONNECTION_COUNT + 100):
        connections.enter_context(open_socket(cluster))
    assert cluster.read_api("/status")["controller"] == 0


def test_600_polling_clients_are_all_served(cluster, connections):
    # Each thread that waits for the GIL wakes once per interval, which would starve the clients.
    connections.callback(sys.setswitchinterval, sys.getswitchinterval())
    sys.setswitchinterval(1)
    headers = {"Authorization": f"Bearer {cluster.description['token']}"}

    def poll_status(_):
        client = http.client.HTTPSConnection(
            urlsplit(cluster.urls[0]).netloc, context=cluster.tls_context, timeout=60
        )
        connections.callback(client.close)
        statuses = []
        for _ in range(3):
            client.request("GET", "/api/v1/status", headers=headers)
            response = client.getresponse()
            response.read()
            statuses.append(response.status)
        return statuses

    with ThreadPoolExecutor(600) as pool:
        assert list(pool.map(poll_status, range(600))) == [[200] * 3] * 600


def test_a_client_that_polls_every_6_s_keeps_its_connection(cluster, connections):
    client = http.client.HTTPSConnection(
        urlsplit(cluster.urls[0]).netloc, context=cluster.tls_context, timeout=60
    )
    connections.callback(client.close)
    for delay_s in (0, 6):
        time.sleep(delay_s)
        client.request("GET", "/icon.svg")
        assert client.getresponse().read()


def test_an_oversized_header_closes_the_connection(cluster):
    headers = {f"X-Padding-{index}": "x" * 1000 for index in range(40)}
    with pytest.raises(OSError):
        cluster.send_request("GET", "/status", headers=headers)


@pytest.mark.parametrize(
    "query, headers",
    [("", {f"X-{index}": "1" for index in range(200)}), ("&".join(map(str, range(200))), {})],
    ids=["header", "query"],
)
def test_too_many_fields_close_the_connection(cluster, query, headers):
    with pytest.raises(OSError):
        cluster.send_request("GET", f"/status?{query}", headers=headers, token="")
