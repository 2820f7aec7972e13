"""P8 and P9: each operation of a breaker has a real cause, and the grid stays secure."""

import math
from collections import Counter

from campaign_record import Burst, CampaignRecord, get_breaker, get_step_mw
from fault_history import SECOND_US
from findings import Findings
from shed_checks import find_deadline_limit, is_target_reachable, list_targets

# For how long after a loss each cause may command a breaker, repeats included.
CAUSE_WINDOWS_S = {"table": 1, "default": 1, "makeup": 6, "relief": 600}
MAX_FREQUENCY_PU = 1.03
LOOP_PICKUP_PU = 0.99


def list_frequencies_hz(record: CampaignRecord, start_us: int, end_us: int) -> list[float]:
    samples = [s for s in record.files["frequency"] if start_us <= s["time_us"] <= end_us]
    islands = [
        island[name]
        for outcome in record.files["physics"]
        if outcome["start_time_us"] <= end_us and start_us <= outcome["end_time_us"]
        for island in outcome.get("islands", ())
        for name in ("min_frequency_hz", "max_frequency_hz")
    ]
    return [sample["frequency_hz"] for sample in samples] + islands


def has_recent_request(record: CampaignRecord, route: str, time_us: int, window_s: int) -> bool:
    requests = record.requests["POST", route]
    return any(0 < time_us - request["start_us"] < window_s * SECOND_US for request in requests)


def has_real_cause(record: CampaignRecord, trip: dict) -> bool:
    cause, time_us, limits = trip["cause"], trip["time_us"], record.grid["frequency"]
    if cause == "manual":
        return has_recent_request(record, "/manual-sheds", time_us, 20)
    if cause in CAUSE_WINDOWS_S:
        burst = record.find_burst(time_us)
        losses = burst.losses if burst else []
        if burst and trip["event_id"]:
            losses = list(filter(None, [burst.find_loss(trip["event_id"])]))
        window_us = CAUSE_WINDOWS_S[cause] * SECOND_US
        return any(0 <= time_us - loss["time_us"] <= window_us for loss in losses)
    pickup_hz = {
        "underfrequency": limits["underfrequency_stages_hz"][0],
        "frequency_loop": LOOP_PICKUP_PU * limits["nominal_hz"],
    }[cause]
    # The frequency is sampled every 100 ms.
    return (
        min(list_frequencies_hz(record, time_us - SECOND_US, time_us + 100_000)) < pickup_hz + 0.02
    )


def check_real_causes(record: CampaignRecord, findings: Findings) -> None:
    registered = {unit["generator"] for unit in record.grid.get("trippable_units", ())}
    restores_us = [step["time_us"] for step in record.steps if step["action"] == "restore"]
    for command in record.commands:
        kind, index = get_breaker(command)
        if kind == "unit":
            is_allowed = command["command"] == "trip" and command["version"] and index in registered
            findings.check_rule("P8 unit: registered, live table, no close", is_allowed, command)
        if not command["operated"]:
            continue
        time_us = command["time_us"]
        if command["command"] == "trip":
            findings.check_rule("P8 trip has a cause", has_real_cause(record, command), command)
            continue
        burst = record.find_burst(time_us)
        is_ordered = any(
            (burst.start_us if burst else 0) < request_us < time_us
            for request_us in restores_us
            + [request["start_us"] for request in record.requests["POST", "/restorations"]]
        )
        is_high = not is_ordered and max(
            list_frequencies_hz(record, time_us - SECOND_US, time_us)
        ) > (1.01 * record.grid["frequency"]["nominal_hz"])
        findings.check_rule("P8 close has a cause", is_ordered or is_high, command)


def check_exemptions(record: CampaignRecord, findings: Findings) -> None:
    """An exemption binds from the first read that shows it in force until a later write starts."""
    writes_us = {
        request["body"]["comment"]: request["start_us"]
        for request in reversed(record.requests["PATCH", "/settings"])
    }
    reads = [r for r in record.list_reads("/settings") if r["response"]["state"] == "in_force"]
    for trip in record.trips:
        if not trip["operated"] or trip["cause"] in ("underfrequency", "frequency_loop"):
            continue
        kind, index = get_breaker(trip)
        latest = next(
            (r["response"] for r in reversed(reads) if r["time_us"] < trip["time_us"]), {}
        )
        if not latest:
            continue
        is_superseded = any(
            revision["revision"] > latest["revision"]
            and writes_us.get(revision["comment"], math.inf) < trip["time_us"]
            for revision in record.get_history("/settings/history")
        )
        exempt = list(latest["settings"]["protected_feeders"]) if kind == "feeder" else []
        if not is_superseded:
            exempt += latest["settings"].get(f"inhibited_{kind}s", [])
        findings.check_rule("P8 exempt breaker stays closed", index not in exempt, trip)


def check_detection(record: CampaignRecord, findings: Findings) -> None:
    for burst in record.bursts:
        event_ids = [event_id for episode in burst.episodes for event_id in episode["event_ids"]]
        found = list(map(burst.find_loss, event_ids))
        for loss in burst.losses:
            is_watched = any(
                record.is_reachable(loss, f"detector:{2 * site + side}", SECOND_US)
                for site in loss["detector_sites"]
                for side in (0, 1)
            )
            limit = None if is_watched else "no running detector"
            findings.check_rule(
                "P8 loss is detected", loss in found, (burst.name, loss), limit, True
            )


def find_security_limit(record: CampaignRecord, burst: Burst, outcome: dict) -> str | None:
    for episode in burst.episodes:
        for read in record.list_what_ifs(episode)[-1:]:
            if read["response"]["assurance"] != "verified":
                return f"the table had the set {read['response']['assurance']}"
        for read in record.list_reads(f"/tables/{episode['version']}"):
            limits_mw = {o["branch"]: o["limit_mw"] for o in read["response"]["base_overloads"]}
            if outcome["overloads"] and all(
                abs(overload["flow_mw"]) <= limits_mw.get(overload["branch"], 0)
                for overload in outcome["overloads"]
            ):
                return "the table had stated the base overload"
    targets = list_targets(record, burst)
    jammed = record.list_jammed_breakers(burst.start_us)
    if any(
        target.breaker in jammed
        or not is_target_reachable(record, target)
        or find_deadline_limit(record, burst, target)
        for target in targets
    ):
        return "a target was jammed, or lacked the event or the table"
    if any(not e["version"] or any(e["event_has_roster"]) for e in burst.episodes):
        is_single = len(burst.losses) == 1
        if outcome["min_frequency_hz"] > record.grid["frequency"]["underfrequency_stages_hz"][0]:
            return f"overload on the local default, after {'a single' if is_single else 'several'}"
    return None


def check_physical_outcome(record: CampaignRecord, findings: Findings) -> None:
    limits = record.grid["frequency"]
    for outcome in record.files["physics"]:
        if not (burst := record.find_burst(outcome["start_time_us"])) or burst.is_monitor_only:
            continue
        lowest_hz = min(part["min_frequency_hz"] for part in [outcome, *outcome.get("islands", ())])
        is_secure = lowest_hz > limits["underfrequency_stages_hz"][0] and not outcome["overloads"]
        limit = None if is_secure else find_security_limit(record, burst, outcome)
        detail = f"{burst.name}: {outcome}"
        findings.check_rule("P8 secure grid", is_secure, detail, limit, is_timing=True)
        findings.samples["lowest Hz"].append(lowest_hz)
        findings.samples["highest Hz"].append(outcome["max_frequency_hz"])
        findings.samples["highest loading %"].append(outcome["max_loading_percent"])
    limit_hz = MAX_FREQUENCY_PU * limits["nominal_hz"]
    for burst in record.bursts:
        highest_hz = max(list_frequencies_hz(record, burst.start_us, burst.end_us))
        findings.check_rule("P9 frequency", highest_hz <= limit_hz, (burst.name, highest_hz))


def sum_opened_mw(record: CampaignRecord) -> Counter:
    totals_mw = Counter()
    for trip in record.trips:
        if trip["operated"]:
            totals_mw[f"{get_breaker(trip)[0]}s by {trip['cause']}"] += get_step_mw(trip)
    return totals_mw


GRID_CHECKS = (check_real_causes, check_exemptions, check_detection, check_physical_outcome)
