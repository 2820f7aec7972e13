"""The entry rule, implemented from docs/reference/table-format.md alone."""

from collections import Counter, defaultdict
from itertools import combinations, product

import numpy as np


def _to_arrays(items):
    return (
        np.array([item["feeder"] for item in items], dtype=int),
        np.array([item["threshold"] for item in items], dtype=np.int64),
    )


def _index_terms(terms):
    """Return (other members, weight) of each term, by its lowest member."""
    indexed = defaultdict(list)
    for term in terms:
        first, *others = term["contingencies"]
        indexed[first].append((others, term["weight"]))
    return indexed


def _list_weights(terms, members):
    return [weight for others, weight in terms if members.issuperset(others)]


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
        self.storm = self.common.get("storm")
        self.storm_terms = _index_terms(self.storm["terms"] if self.storm else ())
        self.overlaps = _index_terms(self.storm["overlaps"] if self.storm else ())
        self.alarmed_cases = {frozenset(case) for case in self.details["alarmed_cases"]}
        self.alarmed_groups = [
            set(group["contingencies"])
            for group in self.details.get("groups", ())
            if group["entry"]["insecurity"] != "none"
        ]
        self.max_alarmed_size = max(map(len, self.alarmed_cases), default=0)

    def _is_behind(self, index, line):
        nearest = self.common["contingencies"][index].get("radial_line")
        return nearest is not None and (nearest == line or self._is_behind(nearest, line))

    def _compute_balance_level(self, armed, other_supply=0):
        """Return the level, and the level less the reserves that it has passed."""
        for pair in product(filter(self._has_radial_line, armed), armed):
            if self._is_behind(*pair):
                subsets = ([index for index in armed if index != omitted] for omitted in pair)
                levels = [self._compute_balance_level(rest, other_supply) for rest in subsets]
                return tuple(map(max, *levels))
        credits, reserves = Counter(), Counter()
        remaining = other_supply - self.common["balance_headroom"]
        for contingency in (self.common["contingencies"][index] for index in armed):
            remaining += contingency["loss"]
            amounts = Counter({item["segment"]: item["amount"] for item in contingency["credits"]})
            credits |= amounts
            if contingency["loss"] == 0:
                reserves |= amounts
        remaining -= credits.total() - reserves.total()
        level = passed = 0
        for segment, size in enumerate(self.common["segment_sizes"]):
            if remaining <= 0:
                break
            room = max(0, size - credits[segment])
            level += credits[segment] + remaining if remaining <= room else size
            passed += 0 if remaining <= room else min(reserves[segment], size)
            remaining -= room
        return level, level - passed

    def _has_radial_line(self, index):
        return "radial_line" in self.common["contingencies"][index]

    def _is_separated(self, index, lines):
        return self._has_radial_line(index) and any(self._is_behind(index, line) for line in lines)

    def _list_values(self, members, key):
        return [self.common["contingencies"][index][key] for index in members]

    def _compute_surplus(self, prefix, withheld_depth):
        depths = self._list_values(prefix, "depth")
        surplus = max(self._compute_balance_level(prefix)[1], withheld_depth, *depths)
        surplus += sum(self._list_values(prefix, "relief")) + self.storm["shared_relief"]
        connected = [index for index in prefix if not self._is_separated(index, prefix)]
        surplus -= sum(self._list_values(connected, "supply"))
        members = set(prefix)
        for first in members:
            surplus += sum(_list_weights(self.storm_terms[first], members))
            surplus -= self._find_overlap(first, members)
        return surplus

    def _find_overlap(self, first, members):
        return max(_list_weights(self.overlaps[first], members), default=0)

    def _fits_budget(self, prefix, withheld_depth=0):
        repeated = [index for index, count in Counter(prefix).items() if count > 1]
        has_gain = self._list_values(repeated, "loss") != self._list_values(repeated, "supply")
        is_assured = len(prefix) <= self.storm["assured_count"] and not has_gain
        return is_assured or self._compute_surplus(prefix, withheld_depth) <= self.storm["budget"]

    def _count_later_supply(self, relieved, later):
        members = set(relieved)
        lines = [index for index in members if self.common["contingencies"][index]["loss"] == 0]
        relief = sum(self._list_values(lines, "relief"))
        relief -= sum(self._find_overlap(line, members) for line in lines)
        gain = sum(self._list_values(relieved, "loss")) - sum(self._list_values(relieved, "supply"))
        standing = max(0, relief + gain - self.common["balance_headroom"])
        total, earlier = 0, list(relieved)
        for index in later:
            rule = self.common["contingencies"][index]
            shared = [
                other
                for other in earlier
                if self._is_behind(index, other) or self._is_behind(other, index)
            ]
            supply = rule["supply"] - sum(self._list_values(shared, "supply"))
            total += max(0, supply - standing * rule["response_permille"] // 1000)
            earlier.append(index)
        return total

    def _split_events(self, contingencies, powers_kw):
        """Return the members of S in detection order, and the supply of the smaller losses."""
        known = self.common["contingencies"]
        armed, other_supply = [], 0
        for index, power_kw in zip(contingencies, powers_kw, strict=True):
            if index >= len(known) or (rule := known[index])["state"] != "armed":
                continue
            if power_kw and max(power_kw, 0) < rule.get("min_power_kw", 0):
                lines = [
                    line
                    for line in contingencies
                    if self._is_behind(index, line) and known[line]["state"] == "armed"
                ]
                supply = rule["supply"] * max(power_kw, 0) // rule["power_kw"]
                other_supply += max(0, supply - sum(self._list_values(lines, "supply")))
            else:
                armed.append(index)
        return armed, other_supply

    def _apply_budget(self, contingencies, powers_kw):
        """Return the members that get their relief, and the balance level."""
        is_running = self.common.get("uses_running_maximum", False)
        relieved, level, withheld_depth = [], 0, 0
        for count in range(1, len(contingencies) + 1) if is_running else [len(contingencies)]:
            armed, other_supply = self._split_events(contingencies[:count], powers_kw[:count])
            candidates = [armed] if is_running else [armed[:n] for n in range(len(armed), 0, -1)]
            relieved = next(
                (p for p in candidates if not self.storm or self._fits_budget(p, withheld_depth)),
                relieved,
            )
            if withheld := armed[len(relieved) :]:
                later = self._count_later_supply(relieved, withheld)
                other_supply += later
                depth = self._compute_balance_level(relieved, later)[1]
                withheld_depth = max(withheld_depth, depth)
            level = max(level, self._compute_balance_level(relieved, other_supply)[0])
        return relieved, level

    def compute_entry(self, contingencies, powers_kw=None):
        """Return the sorted feeders of the entry for contingencies in detection order."""
        powers_kw = powers_kw or [None] * len(contingencies)
        armed, balance_level = self._apply_budget(list(contingencies), list(powers_kw))
        levels = Counter()
        for size in (1, 2, 3):
            for subset in combinations(sorted(set(armed)), size):
                for constraint, weight in self.terms.get(subset, ()):
                    levels[constraint] += weight
        lists = [(self.balance_list, balance_level)]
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
        if any(group <= set(contingencies) for group in self.alarmed_groups):
            return True
        return (len(contingencies) > 3 and bool(self._exceeds_cascade_limit(contingencies))) or any(
            frozenset(subset) in self.alarmed_cases
            for size in range(self.max_alarmed_size + 1)
            for subset in combinations(contingencies, size)
        )
