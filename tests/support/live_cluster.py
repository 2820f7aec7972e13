"""A cluster from `ras-sim up`, for tests that act as its operators."""

import json
import ssl
import subprocess
import tempfile
import urllib.request

from cluster_support import (
    BIN_DIRECTORY,
    RAS_SIM,
    RUN_TIMEOUT_S,
    run_ras_sim,
    wait_until,
)

EXPORT_PLANT_SCENARIO = """
duration_s = 1
system = {controllers = 3, telemetry_per_s = 400}
[grid]
substations = 20
zones = 2
feeders = 100
contingencies = 4
export_plants = 1
trippable_units = "all"
"""


def write_export_plant_scenario(directory):
    path = directory / "scenario.toml"
    path.write_text(EXPORT_PLANT_SCENARIO)
    return path


class LiveCluster:
    """A context manager. `description` is the content of the run's cluster.json. Leaving it fails
    if ras-sim has failed, or a daemon has exited that no step stopped."""

    def __init__(self, scenario_path, output_directory):
        self.output_directory = output_directory
        self.command = [RAS_SIM, "up", scenario_path, "-o", output_directory]

    def __enter__(self):
        path = self.output_directory / "cluster.json"
        path.unlink(missing_ok=True)
        self.log = tempfile.TemporaryFile("w+")  # noqa: SIM115
        self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=self.log)
        try:
            wait_until(lambda: path.exists() or self.process.poll() is not None)
            self.description = json.loads(path.read_text())
        except BaseException:
            self.__exit__()
            raise
        self.urls = self.description["urls"]
        self.load_ca_file()
        return self

    def load_ca_file(self):
        self.tls_context = ssl.create_default_context(cafile=self.description["ca_file"])

    def __exit__(self, *_):
        self.process.terminate()
        status = self.process.wait(RUN_TIMEOUT_S)
        with self.log:
            self.log.seek(0)
            output = self.log.read()
        print(output)
        assert status == 0, f"ras-sim up ended with status {status}"
        failures = [line for line in output.splitlines() if line.startswith("FAILURE: ")]
        assert not failures, failures
        assert "computation_failed" not in (self.output_directory / "log.jsonl").read_text()

    def run_step(self, action, *assignments):
        result = run_ras_sim("step", "-o", self.output_directory, action, *assignments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def trip_and_wait(self, contingency, condition):
        """Trips the element once the active table has been replaced twice, and returns the event's
        ID once condition() is true."""

        def get_version():
            return self.read_api("/status")["active_table"]["version"]

        first_version = get_version()
        wait_until(lambda: get_version() >= first_version + 2)
        step = json.loads(self.run_step("trip", f"contingencies=[{contingency}]"))
        wait_until(condition, timeout_s=30)
        return step["event_ids"][0]

    def run_rasctl(self, *arguments, **options):
        command = [BIN_DIRECTORY / "rasctl", "--profile", self.description["profile_file"]]
        return subprocess.run(
            [*command, *arguments], capture_output=True, text=True, timeout=RUN_TIMEOUT_S, **options
        )

    def read_api(self, path, controller=0):
        request = urllib.request.Request(
            f"{self.urls[controller]}/api/v1{path}",
            headers={"Authorization": f"Bearer {self.description['token']}"},
        )
        with urllib.request.urlopen(request, context=self.tls_context, timeout=30) as response:
            return json.load(response)
