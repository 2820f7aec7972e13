"""Runs consoles.toml while consoles use controller 0, and prints the audited latencies."""

import argparse
import http.client
import json
import os
import ssl
import statistics
import subprocess
import tempfile
import threading
import time
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

SCENARIO = Path(__file__).resolve().with_name("consoles.toml")
RAS_SIM = Path(os.environ.get("RAS_BIN_DIRECTORY", SCENARIO.parents[2] / "build/bin"), "ras-sim")
# What a console reads again after each kind of stream event.
PATHS_BY_EVENT = {b"event: version\n": ["zones", "matrix", "health"], b"event: event\n": ["events"]}


class Console(threading.Thread):
    """Follows the stream until the run ends. A stalled console opens it and never reads."""

    def __init__(self, profile_path: Path, run: subprocess.Popen[bytes], is_stalled: bool) -> None:
        super().__init__()
        self.profile = tomllib.loads(profile_path.read_text())
        self.context = ssl.create_default_context(cafile=profile_path.with_name("ca.pem"))
        self.simulator = run
        self.is_stalled = is_stalled
        self.read_count = 0

    def open_path(self, path: str) -> http.client.HTTPResponse:
        address = urlsplit(self.profile["urls"][0]).netloc
        connection = http.client.HTTPSConnection(address, context=self.context, timeout=10)
        headers = {"Authorization": f"Bearer {self.profile['token']}", "Connection": "close"}
        connection.request("GET", f"/api/v1/{path}", headers=headers)
        return connection.getresponse()

    def follow_stream(self) -> None:
        with self.open_path("stream") as stream:
            if self.is_stalled:
                self.simulator.wait()
            while line := stream.readline():
                for path in PATHS_BY_EVENT.get(line, []):
                    with self.open_path(path) as response:
                        response.read()
                    self.read_count += response.status == 200

    def run(self) -> None:
        while self.simulator.poll() is None:
            try:
                self.follow_stream()
            except (OSError, http.client.HTTPException):
                time.sleep(0.2)


def compute_report_medians_ms(directory: Path) -> list[float]:
    """For each controller, the median time from a detection to a target's first report."""
    detections, reports = (
        map(json.loads, (directory / f"{name}.jsonl").read_text().splitlines())
        for name in ("detections", "reports")
    )
    detected_at_us = {record["event_id"]: record["time_us"] for record in detections}
    delays_ms: dict[int, dict[tuple[str, int], float]] = {}
    for report in reports:
        delay_ms = (report["time_us"] - detected_at_us[report["event_id"]]) / 1000
        target = (report["event_id"], report["feeder"])
        delays_ms.setdefault(report["controller"], {}).setdefault(target, delay_ms)
    return [round(statistics.median(delays_ms[index].values()), 1) for index in sorted(delays_ms)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--consoles", type=int, default=50, help="the first one is stalled")
    console_count = parser.parse_args().consoles
    with tempfile.TemporaryDirectory() as directory:
        command = [str(RAS_SIM), "run", str(SCENARIO), "-o", directory]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as run:
            profile_path = Path(directory, "cluster/deployment/rasctl.toml")
            while not profile_path.exists():
                if run.poll() is not None:
                    raise SystemExit(f"ras-sim exited with status {run.returncode}")
                time.sleep(0.1)
            consoles = [Console(profile_path, run, index == 0) for index in range(console_count)]
            for console in consoles:
                console.start()
        for console in consoles:
            console.join()
        summary = json.loads(Path(directory, "summary.json").read_text())
        medians_ms = compute_report_medians_ms(Path(directory))
    read_count = sum(console.read_count for console in consoles)
    print(f"{console_count} consoles, {read_count} reads, exit status {run.returncode}")
    for name in ("trip_latency_ms", "event_overhead_ms", "report_latency_ms"):
        print(f"  {name}: p50 {summary[name]['p50']:.1f}, max {summary[name]['max']:.1f}")
    print(f"  report_latency_ms, p50 by controller: {medians_ms}")


if __name__ == "__main__":
    main()
