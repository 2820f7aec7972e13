"""Measures the processor time that a hypervisor withholds from this process's cores."""

import bisect
import itertools
import os
import threading
import time
from pathlib import Path

SAMPLE_PERIOD_S = 0.1
STEAL_COLUMN = 8
TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def read_steal_times(cores):
    """Returns each core's steal time since boot, in seconds. No process can add to it."""
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return [int(rows[f"cpu{core}"][STEAL_COLUMN]) * TICK_S for core in cores]


class StealHistory:
    """`samples` holds (wall time, steal time of each core), in order of time."""

    def __init__(self):
        self.samples = []
        self.lock = threading.Lock()

    def add_sample(self):
        with self.lock:
            self.samples.append((time.time(), read_steal_times(sorted(os.sched_getaffinity(0)))))

    def start_sampling(self):
        def sample_forever():
            while True:
                self.add_sample()
                time.sleep(SAMPLE_PERIOD_S)

        threading.Thread(target=sample_forever, daemon=True).start()

    def find_index(self, time_s):
        """Returns the index of the last sample at or before time_s, or 0."""
        return max(0, bisect.bisect(self.samples, time_s, key=lambda sample: sample[0]) - 1)

    def get_steal_times(self, start_s, end_s):
        """Returns each core's steal time between the samples that enclose the interval."""
        _, first = self.samples[self.find_index(start_s)]
        _, last = self.samples[min(self.find_index(end_s) + 1, len(self.samples) - 1)]
        return [after - before for before, after in zip(first, last, strict=True)]

    def find_peak_steal_time(self, start_s, end_s, window_s):
        """Returns the most that one core has lost in any window of window_s in the interval."""
        samples = self.samples[self.find_index(start_s) : self.find_index(end_s) + 1]
        return max(
            max(self.get_steal_times(time_s, min(time_s + window_s, end_s)))
            for time_s, _ in samples
        )

    def extend_to_stall_end(self, end_s):
        """Returns the end of a stall in progress at end_s, or end_s. The kernel adds a stall to
        the steal time only when its core runs again."""
        samples = self.samples[self.find_index(end_s) :]
        stall_ends = [
            time_s
            for (time_s, first), (_, last) in itertools.pairwise(samples)
            if any(time_s - (b - a) <= end_s for a, b in zip(first, last, strict=True))
        ]
        return max([end_s, *stall_ends])


STEAL_HISTORY = StealHistory()
