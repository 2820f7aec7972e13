"""Cases for the bare fan-out program: the floor and the alternative designs."""

import json
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

NO_WAN = "--min-delay-ms 0 --max-delay-ms 0 --loss-percent 0 --link-mbit-s 10000"
ONE_ROUND = "--repeat-offsets-ms 0"
# No path is faster than another, so the sender's link decides the result.
UNICAST = "--design unicast --min-delay-ms 80 --episode-interval-ms 700 --episodes 10"
CASES = {
    "floor": "--episodes 100",
    "floor_80ms": "--min-delay-ms 80",
    "floor_80ms_triple": "--min-delay-ms 80 --loss-percent 5 --event-offsets-ms 0 10 20",
    "floor_no_wan": f"{NO_WAN} {ONE_ROUND} --episodes 100",
    "nats_no_wan": f"--design nats {ONE_ROUND} --episodes 100",
    "central": "--design central",
    "central_80ms": "--design central --min-delay-ms 80 --episodes 20",
    "bridge": f"--design bridge {ONE_ROUND} --realtime 0",
} | {
    f"unicast_{receiver_count}_at_{rate_mbit_s}_mbit": (
        f"{UNICAST} --receivers {receiver_count} --link-mbit-s {rate_mbit_s}"
        f" --telemetry-per-s {receiver_count * 50}"
    )
    for receiver_count, rate_mbit_s in ((100, 10), (250, 10), (1200, 10), (1200, 100), (1200, 1000))
}
BRIDGE_NAMESPACE_COUNT = 40
NATS_START_TIMEOUT_S = 10


@contextmanager
def run_nats_server() -> Iterator[int]:
    """Yield the loopback port of a nats-server that accepts connections."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    program = shutil.which("nats-server") or "/usr/sbin/nats-server"
    command = [program, "--addr", "127.0.0.1", "--port", str(port)]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
        try:
            wait_for_listener(port)
            yield port
        finally:
            server.kill()


def wait_for_listener(port: int) -> None:
    deadline = time.monotonic() + NATS_START_TIMEOUT_S
    while time.monotonic() < deadline:
        with socket.socket() as client:
            if client.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    raise TimeoutError(f"nats-server did not listen on port {port} in {NATS_START_TIMEOUT_S} s")


def read_result(command: Sequence[str | Path]) -> dict[str, Any]:
    return dict(json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout))


def run_case(name: str, bin_directory: Path, seed: int) -> dict[str, Any]:
    command = [str(bin_directory / "fanout-benchmark"), "--seed", str(seed), *CASES[name].split()]
    if "nats" in command:
        with run_nats_server() as port:
            return read_result([*command, "--nats-port", str(port)])
    if "bridge" in command:
        script = Path(__file__).parent / "fanout" / "run_on_bridge.sh"
        count = str(BRIDGE_NAMESPACE_COUNT)
        return read_result([script, count, *command, "--namespaces", count])
    return read_result(command)
