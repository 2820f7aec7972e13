"""The entry rule, implemented from docs/table-format.md alone."""

from collections import Counter, defaultdict
from itertools import combinations

import numpy as np


def _to_arrays(items):
    return (
        np.array([item["feeder"] for item in items], dtype=int),
        np.array([item["threshold"] for item in items], dtype=np.int64),
    )


class Table:
    def __init__(self, document):
        self.document = document
        self.common = document["common"]
        self.details = document["details"]
        zones = document["zones"]
        self.balance_list = _to_arrays([item for zone in zones for item in zone["balance_feeders"]])
        self.constraint_lists = []
        self.terms = defaultdict(list)
        for constraint in (item for zone in zones for item in zone["constraints"]):
            for term in constraint["terms"]:
                key = tuple(sorted(term["contingencies"]))
                self.terms[key].append((len(self.constraint_lists), term["weight"]))
            self.constraint_lists.append(_to_arrays(constraint["feeders"]))
        self.alarmed_cases = {frozenset(case) for case in self.details["alarmed_cases"]}
        self.max_alarmed_size = max(map(len, self.alarmed_cases), default=0)

    def _compute_balance_level(self, armed):
        credits, reserves = Counter(), Counter()
        remaining = -self.common["balance_headroom"]
        for contingency in (self.common["contingencies"][index] for index in armed):
            remaining += contingency["loss"]
            amounts = Counter({item["segment"]: item["amount"] for item in contingency["credits"]})
            credits |= amounts
            if contingency["loss"] == 0:
                reserves |= amounts
        remaining -= credits.total() - reserves.total()
        level = 0
        for segment, size in enumerate(self.common["segment_sizes"]):
            if remaining <= 0:
                break
            room = max(0, size - credits[segment])
            level += credits[segment] + remaining if remaining <= room else size
            remaining -= room
        return level

    def compute_entry(self, contingencies):
        """Return the entry's feeders as a sorted array."""
        known = self.common["contingencies"]
        armed = [i for i in contingencies if i < len(known) and known[i]["state"] == "armed"]
        levels = Counter()
        for size in (1, 2, 3):
            for subset in combinations(sorted(set(armed)), size):
                for constraint, weight in self.terms.get(subset, ()):
                    levels[constraint] += weight
        lists = [(self.balance_list, self._compute_balance_level(armed))]
        lists += [(self.constraint_lists[index], level) for index, level in levels.items()]
        selected = [feeders[level > thresholds] for (feeders, thresholds), level in lists]
        return np.unique(np.concatenate(selected))

    def _exceeds_cascade_limit(self, contingencies):
        limits = self.details["cascade_limits"]
        losses = np.array([limits["loss_kw"], limits["response_permille"]]).T[
            list(set(contingencies))
        ]
        total_kw, total_permille = losses.sum(axis=0)
        index, totals_kw = total_permille // 50, limits["max_total_kw"]
        return losses.any(axis=1).sum() >= 4 and (
            index >= len(totals_kw) or total_kw > totals_kw[index]
        )

    def is_alarmed(self, contingencies):
        return (len(contingencies) > 3 and bool(self._exceeds_cascade_limit(contingencies))) or any(
            frozenset(subset) in self.alarmed_cases
            for size in range(self.max_alarmed_size + 1)
            for subset in combinations(contingencies, size)
        )
