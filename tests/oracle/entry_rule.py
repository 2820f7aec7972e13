"""The entry rule, implemented from docs/reference/table-format.md alone."""

from collections import Counter, defaultdict
from itertools import combinations, product, zip_longest

import numpy as np
from balance_steps import Event, split_events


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
        self.unassured_sets = self.common.get("unassured_sets", ())
        self.surplus_margins = self.common.get("surplus_margins", {"by_size": (), "exceptions": ()})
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

    def _compute_surplus(self, prefix, min_depth, other_supply=0):
        depths = self._list_values(prefix, "depth")
        depth = self._compute_balance_level(prefix, other_supply)[1]
        surplus = max([depth, min_depth, *depths]) - other_supply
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

    def _is_assured(self, prefix: list[int]) -> bool:
        repeated = [index for index, count in Counter(prefix).items() if count > 1]
        has_gain = self._list_values(repeated, "loss") != self._list_values(repeated, "supply")
        has_export = len(prefix) > 1 and any(map(set(prefix).issuperset, self.unassured_sets))
        return len(prefix) <= self.storm["assured_count"] and not has_gain and not has_export

    def _compute_margin(self, prefix: list[int]) -> int:
        by_size, members = self.surplus_margins["by_size"], set(prefix)
        if not (0 < len(prefix) == len(members) <= len(by_size) and self._is_assured(prefix)):
            return 0
        exceptions = self.surplus_margins["exceptions"]
        weights = [item["weight"] for item in exceptions if members >= set(item["contingencies"])]
        return min([by_size[len(prefix) - 1], *weights])

    def _fits_budget(self, prefix, withheld_depth=0):
        if self._is_assured(prefix):
            return True
        return self._compute_surplus(prefix, withheld_depth) <= self.storm["budget"]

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

    def _apply_budget(self, events):
        """Return the members that get their relief, and the balance level."""
        is_running = self.common.get("uses_running_maximum", False)
        relieved, level, withheld_depth, max_depth = [], 0, 0, 0
        counts = [index + 1 for index, event in enumerate(events) if not event.is_recovery()]
        for count in counts if is_running else [len(events)]:
            inputs = split_events(self.common, events[:count], self._is_behind)
            armed, other_supply = inputs.members, inputs.other_supply
            if not self.storm:
                relieved = armed
            elif not is_running:
                prefixes = (armed[:size] for size in range(len(armed), -1, -1))
                relieved = next(filter(self._fits_budget, prefixes))
            elif inputs.known_surplus or inputs.has_late_member:
                surplus = self._compute_surplus(armed, max_depth, other_supply)
                has_margin = inputs.known_surplus <= self._compute_margin(armed)
                is_within_budget = surplus + inputs.known_surplus <= self.storm["budget"]
                if is_within_budget or (has_margin and not inputs.has_late_member):
                    relieved = armed
            elif self._fits_budget(armed, withheld_depth):
                relieved = armed
            if withheld := armed[len(relieved) :]:
                later = self._count_later_supply(relieved, withheld)
                other_supply += later
                depth = self._compute_balance_level(relieved, later)[1]
                withheld_depth = max(withheld_depth, depth)
            prefix_level, depth = self._compute_balance_level(relieved, other_supply)
            level, max_depth = max(level, prefix_level), max(max_depth, depth)
        return relieved, level

    def compute_entry(self, contingencies, *columns):
        """Return the sorted feeders of the entry for contingencies in detection order.

        columns are lists of the further members of Event, in its order.
        """
        events = [Event(*row) for row in zip_longest(contingencies, *columns)]
        armed, balance_level = self._apply_budget(events)
        armed = armed + split_events(self.common, events, self._is_behind).island_members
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
