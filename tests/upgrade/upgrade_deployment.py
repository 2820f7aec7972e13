"""Three controllers and five field nodes in a network namespace, from the binaries of any build."""

import http.client
import json
import socket
import ssl
import subprocess
import tomllib

from cluster_support import wait_until
from goose_wire import EthernetWire
from upgrade_grid import (
    CONTROLLER_COUNT,
    FIRST_API_PORT,
    SwitchingEquipment,
    make_grid,
    make_inventory,
)

CONTROLLERS = [f"controller-{index}" for index in range(CONTROLLER_COUNT)]
FIELD_NODES = ["detector-0", "detector-1", "substation-0", "substation-1", "substation-2"]
TABLE_EXPIRY_S = 13


class ApiConnection(http.client.HTTPConnection):
    """A TLS connection to one controller. The server closes it after 2 s without a request."""

    def __init__(self, deployment, controller=0):
        super().__init__("127.0.0.1", FIRST_API_PORT + controller)
        self.deployment = deployment
        self.token = tomllib.loads(deployment.profile_path.read_text())["token"]

    def connect(self):
        context = ssl.create_default_context(cafile=self.deployment.root / "ca.pem")
        stream = self.deployment.namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock = context.wrap_socket(stream, server_hostname=self.host)
        self.sock.connect((self.host, self.port))

    def send_request(self, method, path, body=None):
        """Returns the status and the text of the response."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        self.request(method, f"/api/v1{path}", body and json.dumps(body), headers)
        response = self.getresponse()
        return response.status, response.read().decode()

    def read_document(self, path):
        """Returns parsed JSON, or the lines of a CSV file."""
        status, text = self.send_request("GET", path)
        assert status == 200, f"GET {path}: {status} {text}"
        return text.splitlines() if path.endswith(".csv") else json.loads(text)


class Deployment:
    def __init__(self, namespace, directory, bin_directory):
        self.namespace = namespace
        self.directory = directory
        self.bin_directory = bin_directory
        self.root = directory / "deployment"
        self.profile_path = self.root / "rasctl.toml"
        self.processes = {}

    def provision_nodes(self, inventory=None):
        (self.directory / "grid.json").write_text(json.dumps(make_grid()))
        (self.directory / "inventory.toml").write_text(inventory or make_inventory())
        inputs = ["--grid", "grid.json", "--inventory", "inventory.toml"]
        command = [self.bin_directory / "rasctl", "init", *inputs, "-o", self.root]
        subprocess.run(command, cwd=self.directory, check=True, stdout=subprocess.DEVNULL)

    def create_equipment(self, **state):
        paths = [self.root / "nodes" / node / "station_lan.toml" for node in FIELD_NODES]
        configs = [tomllib.loads(path.read_text()) for path in paths]
        return SwitchingEquipment(EthernetWire(self.namespace, None), configs, **state)

    def get_program(self, node):
        return self.bin_directory / f"ras-{node.split('-')[0]}"

    def start_nodes(self, nodes):
        for node in nodes:
            program = self.get_program(node)
            with (self.directory / f"{node}.log").open("w") as log:
                self.processes[node] = self.namespace.start_process(
                    [program, "--config", self.root / "nodes" / node / "node.toml"], stdout=log
                )

    def start_controllers(self):
        """Returns once each has applied the whole log."""
        self.start_nodes(CONTROLLERS)
        wait_until(lambda: all(map(self.is_caught_up, range(CONTROLLER_COUNT))))

    def is_caught_up(self, controller):
        try:
            return self.read_documents(["/status"], controller)["/status"]["is_caught_up"]
        except ConnectionRefusedError:
            return False

    def stop_nodes(self, nodes):
        for node in nodes:
            self.processes[node].terminate()
        for node in nodes:
            assert self.processes.pop(node).wait() == 0, f"{node} failed"

    def read_log(self, node, *events):
        """Returns the node's records of these events since its last start."""
        assert self.processes[node].poll() is None, f"{node} has exited"
        lines = (self.directory / f"{node}.log").read_text().split("\n")[:-1]
        return [record for record in map(json.loads, lines) if record["event"] in events]

    def wait_until_armed(self):
        wait_until(lambda: all(self.read_log(node, "armed") for node in self.processes))

    def run_rasctl(self, *arguments):
        command = [self.bin_directory / "rasctl", "--profile", self.profile_path, *arguments]
        process = self.namespace.start_process(command, stdout=subprocess.PIPE, text=True)
        output = process.communicate()[0]
        assert process.returncode == 0, f"rasctl {arguments}: {output}"
        return output

    def read_documents(self, paths, controller=0):
        connection = ApiConnection(self, controller)
        try:
            return {path: connection.read_document(path) for path in paths}
        finally:
            connection.close()

    def read_document(self, path):
        return self.read_documents([path])[path]
