"""Counts each rule's checks, and keeps its failures."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field


@dataclass
class RuleResult:
    checked_count: int = 0
    wrong: list[str] = field(default_factory=list)
    late: list[str] = field(default_factory=list)
    limits: Counter = field(default_factory=Counter)


class Findings:
    """A failure is `wrong` if no delay can cause it, and `late` if a slow host can. One that a
    documented limit covers is counted under that limit."""

    def __init__(self) -> None:
        self.rules: dict[str, RuleResult] = defaultdict(RuleResult)
        self.samples: dict[str, list[float]] = defaultdict(list)

    def check_rule(self, rule, is_kept, detail, limit=None, is_timing=False) -> None:
        result = self.rules[rule]
        result.checked_count += 1
        if is_kept:
            return
        if limit:
            result.limits[limit] += 1
        else:
            (result.late if is_timing else result.wrong).append(str(detail))

    def count_failures(self) -> Counter:
        return +Counter({rule: len(r.wrong) + len(r.late) for rule, r in self.rules.items()})
