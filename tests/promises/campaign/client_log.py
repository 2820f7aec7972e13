"""The clients' record: one JSON Lines file for each client process, in the run's clients/."""

import json
import threading
import time
from pathlib import Path


def get_time_us() -> int:
    return time.time_ns() // 1000


class ClientLog:
    def __init__(self, run_directory: Path, client: str) -> None:
        self.client = client
        self.file = (run_directory / "clients" / f"{client}.jsonl").open("a", buffering=1)
        self.lock = threading.Lock()

    def write_record(self, kind: str, **fields: object) -> None:
        record = {"kind": kind, "client": self.client, "time_us": get_time_us(), **fields}
        with self.lock:
            self.file.write(json.dumps(record, separators=(",", ":")) + "\n")
