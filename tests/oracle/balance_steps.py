"""The section "Steps of the balance" of docs/reference/table-format.md."""

from dataclasses import dataclass, field
from typing import NamedTuple


class Event(NamedTuple):
    contingency: int
    power_kw: int | None = None
    remaining_kw: int | None = None
    witness_kw: int | None = None
    manual_shed_kw: int | None = None

    def is_recovery(self):
        return self.remaining_kw is not None and self.remaining_kw >= (self.power_kw or 0)


@dataclass
class RuleInputs:
    members: list[int] = field(default_factory=list)
    other_supply: int = 0
    known_surplus: int = 0
    has_late_member: bool = False
    island_members: list[int] = field(default_factory=list)


@dataclass
class _Series:
    first: Event
    rule: dict | None
    levels_kw: list[int]
    is_open: bool = False
    is_member: bool = False


def _convert_to_units(common, power_kw):
    unit_w = common.get("unit_w", 0)
    return -(-1000 * max(0, power_kw) // unit_w) if unit_w else 0


def _start_series(common, event):
    known = common["contingencies"]
    is_armed = event.contingency < len(known) and known[event.contingency]["state"] == "armed"
    rule = known[event.contingency] if is_armed else None
    is_unmeasured = is_armed and event.remaining_kw is None and not event.power_kw
    start_kw = rule.get("power_kw", 0) if is_unmeasured else max(0, event.power_kw or 0)
    return _Series(event, rule, [start_kw])


def _count_other_supply(common, series):
    rule, start_kw, lowest_kw = series.rule, series.levels_kw[0], min(series.levels_kw)
    power_kw, supply = rule.get("power_kw", 0), 0
    if power_kw and not series.is_member:
        supply = rule["supply"] * min(start_kw - lowest_kw, power_kw) // power_kw
    confirmed_kw = min(start_kw, series.first.witness_kw or 0) - lowest_kw
    excess_kw = min(confirmed_kw - power_kw, 2 * (confirmed_kw - rule.get("max_power_kw", 0)))
    supply += min(rule.get("max_excess", 0), _convert_to_units(common, excess_kw))
    return supply


def split_events(common, events, is_behind):
    inputs, all_series, latest = RuleInputs(), [], {}
    for event in events:
        is_opening = event.remaining_kw is None
        series = latest.get(event.contingency)
        if series is None or (is_opening and series.is_open):
            series = latest[event.contingency] = _start_series(common, event)
            all_series.append(series)
        levels_kw = series.levels_kw
        if (
            is_opening
            and series.rule
            and not series.is_member
            and levels_kw[0] >= series.rule.get("min_power_kw", 0)
            and (len(levels_kw) == 1 or levels_kw[0] > 0)
        ):
            series.is_member = True
            if series.rule.get("is_on_other_island"):
                inputs.island_members.append(event.contingency)
            else:
                inputs.members.append(event.contingency)
                inputs.has_late_member |= min(levels_kw) < levels_kw[0]
        choose_level = max if event.is_recovery() else min
        levels_kw.append(choose_level(levels_kw[-1], max(0, event.remaining_kw or 0)))
        series.is_open = is_opening or (series.is_open and not event.is_recovery())
    surplus_kw = max((event.manual_shed_kw or 0 for event in events), default=0)
    for series in all_series:
        if series.rule and series.rule.get("is_on_other_island"):
            continue
        levels_kw = series.levels_kw
        surplus_kw += max(0, levels_kw[-1] - (min(levels_kw) if series.rule else levels_kw[0]))
        if series.rule and (supply := _count_other_supply(common, series)):
            lines = [line for line in inputs.members if is_behind(series.first.contingency, line)]
            supply -= sum(common["contingencies"][line]["supply"] for line in lines)
            inputs.other_supply += max(0, supply)
    inputs.known_surplus = _convert_to_units(common, surplus_kw)
    return inputs
