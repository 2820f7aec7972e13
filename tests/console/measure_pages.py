"""Times each console page and API read at rated size after 100,000 manual trips.

Usage: PYTHONPATH=tests/support:tests/cluster python3 tests/console/measure_pages.py DIRECTORY
It leaves a screenshot of each page in DIRECTORY.
"""

import json
import statistics
import sys
import time
from pathlib import Path

from browser import Console
from cluster_support import SCENARIO_DIRECTORY, wait_until
from live_cluster import LiveCluster

MANUAL_TRIP_COUNT = 100_000
SAMPLE_COUNT = 5


def try_restoration(cluster):
    """A restoration is refused while the shed is being carried out."""
    cluster.run_rasctl("restore", "--all", "--interval-s", "0")
    return cluster.read_api("/status")["shed_feeder_count"] == 0


def store_trips(cluster):
    """Returns the number of trips that the controllers have retained."""
    trip_count = 0
    while trip_count < MANUAL_TRIP_COUNT:
        result = cluster.run_rasctl("--json", "shed", "9000", "--yes")
        if result.returncode == 0:
            trip_count += len(json.loads(result.stdout)["feeders"])
        wait_until(lambda: try_restoration(cluster))
    return sum(1 for _ in list_trips(cluster))


def list_trips(cluster):
    page = cluster.read_api("/trips?limit=1000")
    yield from page["items"]
    while page["next_cursor"]:
        page = cluster.read_api(f"/trips?limit=1000&cursor={page['next_cursor']}")
        yield from page["items"]


def time_read(cluster, path):
    start = time.perf_counter()
    cluster.read_api(path)
    return 1000 * (time.perf_counter() - start)


def print_times(label, times_ms):
    print(f"{label:32} median {statistics.median(times_ms):6.0f} ms, max {max(times_ms):6.0f} ms")


def measure_pages(cluster, console, directory):
    event_id = cluster.read_api("/events")["items"][0]["event_id"]
    for path in ["trips?limit=1000", "trips?feeder=5", "matrix", "health", f"events/{event_id}"]:
        print_times(f"GET {path}", [time_read(cluster, f"/{path}") for _ in range(SAMPLE_COUNT)])
    pages = ["matrix", "what-if/0,1", "health", "alarms", "events", f"event/{event_id}"]
    times_ms = {page: [] for page in [*pages, "operations", "settings", "overview"]}
    for _ in range(SAMPLE_COUNT):
        for page, page_times_ms in times_ms.items():
            page_times_ms.append(console.open_page(page))
            console.driver.save_screenshot(str(directory / f"{page.split('/')[0]}.png"))
    for page, page_times_ms in times_ms.items():
        print_times(page, page_times_ms)


def main():
    directory = Path(sys.argv[1])
    with LiveCluster(SCENARIO_DIRECTORY / "rated.toml", directory / "run") as cluster:
        print(f"{store_trips(cluster)} stored trips")
        time.sleep(6)
        cluster.run_step("trip", "select=largest")
        time.sleep(4)
        console = Console()
        try:
            console.driver.get(cluster.urls[0])
            console.log_in(cluster.description["user"], cluster.description["password"])
            measure_pages(cluster, console, directory)
        finally:
            console.driver.quit()


if __name__ == "__main__":
    main()
