"""Runs processes on a clock that stops while one of their cores is stalled from outside.

Usage: stall_free_clock.py COMMAND...
"""

import contextlib
import ctypes
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("RAS_BIN_DIRECTORY", REPOSITORY / "build/bin")).resolve()
LIBRARY = BIN_DIRECTORY.parent / "lib/ras/libras_stall_free_clock.so"
CLOCK_VARIABLE = "RAS_STALL_FREE_CLOCK"


def is_library_preloaded() -> bool:
    return str(LIBRARY) in os.environ.get("LD_PRELOAD", "")


def restart_with_library() -> None:
    """Replaces this process by the same command with the library preloaded, unless it is."""
    if not is_library_preloaded():
        preload = f"{LIBRARY} {os.environ.get('LD_PRELOAD', '')}"
        os.execve(sys.executable, sys.orig_argv, os.environ | {"LD_PRELOAD": preload})


@contextlib.contextmanager
def run_clock() -> Iterator[subprocess.Popen]:
    """Moves this process, and those that it starts, to a new clock for its cores. Yields the
    process that advances it."""
    memory_directory = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
    with tempfile.TemporaryDirectory(prefix="ras-clock-", dir=memory_directory) as directory:
        path = f"{directory}/clock"
        with subprocess.Popen(
            [BIN_DIRECTORY / "stall-free-clock", path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={name: value for name, value in os.environ.items() if name != CLOCK_VARIABLE},
            start_new_session=True,
        ) as process:
            attach_clock = ctypes.CDLL(str(LIBRARY)).ras_attach_clock
            attach_clock.restype = ctypes.c_bool
            if not (process.stdout.readline() and attach_clock(os.fsencode(path))):
                raise RuntimeError(f"stall-free-clock did not create {path}")
            os.environ[CLOCK_VARIABLE] = path
            yield process


def read_stopped_time_s() -> float:
    """Grows by the time for which this process's clock is stopped."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()


def run_command(command: list[str]) -> int:
    restart_with_library()
    with run_clock():
        initial_s = read_stopped_time_s()
        status = subprocess.run(command).returncode
        print(f"Host stalls stopped the clock for {read_stopped_time_s() - initial_s:.1f} s.")
    return status


if __name__ == "__main__":
    sys.exit(run_command(sys.argv[1:]))
