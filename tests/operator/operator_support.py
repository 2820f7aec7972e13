"""An operator's view of a live cluster. Every API response is checked against docs/openapi.yaml."""

import http.client
import itertools
import json
import re
from dataclasses import dataclass
from urllib.parse import urlsplit

import jsonschema
import yaml
from cluster_support import REPOSITORY, wait_until
from live_cluster import LiveCluster

# Events that are published while a stream opens precede its first status.
MAX_EVENTS_BEFORE_STATUS = 20


def require_exact_members(schema):
    """Makes an undocumented member, or a missing one, a validation error."""
    if isinstance(schema, dict):
        for value in list(schema.values()):
            require_exact_members(value)
        if schema.get("type") == "object" and "properties" in schema:
            schema["additionalProperties"] = False
            schema["required"] = list(schema["properties"])
    elif isinstance(schema, list):
        for value in schema:
            require_exact_members(value)


OPENAPI = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
require_exact_members(OPENAPI)
# The list of revisions omits it.
OPENAPI["components"]["schemas"]["Revision"]["required"].remove("settings")
# It is absent while it is empty.
OPENAPI["components"]["schemas"]["Settings"]["required"].remove("unclassified_feeders")
OPENAPI["components"]["schemas"]["Settings"]["required"].remove("inhibited_units")
# A case with no solution has no branch and no bus.
OPENAPI["components"]["schemas"]["AcResult"]["required"] = ["verdict"]


def validate_document(document, schema):
    jsonschema.validate(document, schema | {"components": OPENAPI["components"]})


def find_response_schema(method, path):
    for pattern, operations in OPENAPI["paths"].items():
        if re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", pattern), urlsplit(path).path):
            content = operations[method.lower()]["responses"]["200"]["content"]
            return content["application/json"].get("schema", {})
    raise AssertionError(f"{method} {path} is not in docs/openapi.yaml")


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str

    @property
    def json(self):
        return json.loads(self.text)

    def check_success(self):
        assert self.status == 200, self.text


class OperatorCluster(LiveCluster):
    def open_request(self, method, path, body=None, headers=None, controller=0, token=None):
        """token is the engineer's by default; "" sends none."""
        token = self.description["token"] if token is None else token
        all_headers = {"Authorization": f"Bearer {token}"} if token else {}
        if body is not None:
            all_headers["Content-Type"] = "application/json"
        connection = http.client.HTTPSConnection(
            urlsplit(self.urls[controller]).netloc, context=self.tls_context, timeout=30
        )
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        connection.request(method, f"/api/v1{path}", text, all_headers | (headers or {}))
        return connection.getresponse()

    def send_request(self, method, path, body=None, **options):
        with self.open_request(method, path, body, **options) as stream:
            response = Response(stream.status, stream.headers, stream.read().decode())
        if response.status == 200 and response.headers["Content-Type"] == "application/json":
            validate_document(response.json, find_response_schema(method, path))
        return response

    def read_api(self, path, controller=0):
        response = self.send_request("GET", path, controller=controller)
        response.check_success()
        return response.json

    def check_rasctl(self, *arguments, status=0):
        """Returns standard output on success, and both outputs otherwise."""
        result = self.run_rasctl(*map(str, arguments), input="")
        assert result.returncode == status, result.stdout + result.stderr
        return result.stdout + (result.stderr if status else "")

    def read_rasctl(self, *arguments):
        return json.loads(self.check_rasctl(*arguments, "--json"))

    def manage_deployment(self, *arguments, **options):
        directory = self.description["deployment_directory"]
        return self.check_rasctl(*arguments, "--deployment", directory, **options)

    def list_operations(self, **fields):
        """The breaker operations that the simulated equipment has recorded."""
        lines = (self.output_directory / "breakers.jsonl").read_text().split("\n")[:-1]
        fields |= {"operated": True}
        return [r for r in map(json.loads, lines) if fields.items() <= r.items()]

    def wait_for_settings_in_table(self):
        def is_current():
            status = self.read_api("/status")
            return status["active_table"]["settings_revision"] == status["settings_revision"]

        wait_until(is_current)

    def trip_largest(self):
        """Returns the event's report, once every target's confirmation is committed and the test
        bed has recorded its operation."""
        event_id = json.loads(self.run_step("trip", "select=largest"))["event_ids"][0]

        def find_report():
            event = self.send_request("GET", f"/events/{event_id}").json
            targets = event.get("targets")
            is_complete = targets and all(t["command_delay_ms"] is not None for t in targets)
            is_recorded = len(self.list_operations(event_id=event_id)) >= len(targets or [])
            return event if is_complete and is_recorded else None

        return wait_until(find_report, 30)

    def restore_grid(self, action="close_by_hand"):
        """Returns once a table from after the restoration is active. With the action "restore" the
        scheme closes the feeders, in steps that take half a minute for the largest shed."""
        # While its trip command is asserted, a breaker that is closed by hand opens again.
        wait_until(lambda: not self.read_api("/status")["is_episode_open"])
        self.run_step(action)
        wait_until(lambda: self.read_api("/status")["shed_feeder_count"] == 0)
        restored_at_us = self.read_api("/status")["time_us"] + 1_000_000
        wait_until(
            lambda: self.read_api("/status")["active_table"]["snapshot_time_us"] > restored_at_us
        )


def read_first_status(events):
    """Returns the data of the first status among events, which yields (type, data)."""
    for event_type, data in itertools.islice(events, MAX_EVENTS_BEFORE_STATUS + 1):
        if event_type == "status":
            return data
    raise AssertionError(f"no status among the first {MAX_EVENTS_BEFORE_STATUS + 1} events")


def read_stream_events(stream):
    """Yields (id, type, data) for each server-sent event."""
    fields = {}
    while line := stream.readline().decode():
        if line == "\n":
            yield fields["id"], fields["event"], json.loads(fields["data"])
        else:
            name, value = line.rstrip("\n").split(": ", 1)
            fields[name] = value
