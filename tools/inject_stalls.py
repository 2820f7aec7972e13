"""Runs a command while its cores stall at random, as under a hypervisor that withholds them.

A stall is a busy loop at the highest real-time priority, so this needs CAP_SYS_NICE. It takes every
core of this process's affinity: restrict that with taskset to cores that nothing else needs.
"""

import argparse
import math
import multiprocessing
import os
import random
import subprocess
import sys
import time


def stall_core(core: int, start_s: float, options: argparse.Namespace) -> None:
    parent_pid = os.getppid()
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    generator = random.Random(f"{options.seed}-{0 if options.together else core}")
    min_s, max_s = options.min_ms / 1000, options.max_ms / 1000
    mean_s = (max_s - min_s) / math.log(max_s / min_s) if max_s > min_s else min_s
    mean_gap_s = mean_s * (1 - options.fraction) / options.fraction
    end_s = start_s
    while os.getppid() == parent_pid:
        start_s = end_s + generator.expovariate(1 / mean_gap_s)
        end_s = start_s + min_s * (max_s / min_s) ** generator.random()
        time.sleep(max(0, start_s - time.monotonic()))
        while time.monotonic() < end_s:
            pass


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--min-ms", type=float, default=20, help="the shortest stall")
    parser.add_argument("--max-ms", type=float, default=1000, help="lengths are log-uniform")
    parser.add_argument("--fraction", type=float, default=0.1, help="of each core's time")
    parser.add_argument("--together", action="store_true", help="stall all cores at once")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    if not (0 < options.min_ms <= options.max_ms and 0 < options.fraction < 1):
        parser.error("expected 0 < --min-ms <= --max-ms, and 0 < --fraction < 1")
    if subprocess.run(["chrt", "--fifo", "99", "true"]).returncode != 0:
        parser.error("real-time priority 99 is refused, so no stall can be injected")
    start_s = time.monotonic()
    for core in os.sched_getaffinity(0):
        arguments = (core, start_s, options)
        multiprocessing.Process(target=stall_core, args=arguments, daemon=True).start()
    return subprocess.run(options.command).returncode


if __name__ == "__main__":
    sys.exit(main())
