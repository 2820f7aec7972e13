"""The incident reports agree with the ground truth, and with each other."""

from collections import Counter

from campaign_record import CampaignRecord, get_step_mw
from display_checks import MAX_LAG_US
from fault_history import SECOND_US
from findings import Findings

POWER_TOLERANCE = 0.05
FREQUENCY_TOLERANCE_HZ = 0.05
TRACE_TAIL_US = 30 * SECOND_US


def list_incident_reports(record: CampaignRecord) -> list[list[dict]]:
    """Every controller's report of each incident."""
    return [
        [read["response"] for read in record.list_reads(f"/incidents/{item['incident_id']}")]
        for listing in record.list_reads("/incidents")
        for item in listing["response"]["items"]
    ]


def check_operation(record: CampaignRecord, findings: Findings, operation: dict) -> tuple | None:
    """Returns the breaker and the time of the true opening."""
    breaker, time_us = (operation["kind"], operation["id"]), operation["commanded_at_us"]
    openings = [o for o in record.openings.get(breaker, ()) if abs(o[0] - time_us) < SECOND_US]
    if not openings:
        findings.check_rule("Incident's opening is true", False, operation)
        return None
    opened_us, closed_us, command = openings[0]
    error_mw = abs(operation["power_mw"] - get_step_mw(command))
    is_true = error_mw <= POWER_TOLERANCE * abs(get_step_mw(command)) + 0.01
    findings.check_rule("Incident's opening is true", is_true, (operation, command))
    if operation["kind"] == "feeder":
        interval = (closed_us - MAX_LAG_US, closed_us + MAX_LAG_US)
        is_heard = record.is_connected(record.get_substation(breaker), *interval)
        findings.check_rule(
            "Incident's close is true",
            abs((operation["closed_at_us"] or 0) - closed_us) <= MAX_LAG_US,
            f"closed at {closed_us}: {operation}",
            None if is_heard else "the substation was not heard",
        )
    return breaker, opened_us


def check_incidents(record: CampaignRecord, findings: Findings) -> None:
    counts, event_ids = Counter(), []
    for reports in list_incident_reports(record):
        is_same = len(reports) == len(record.controllers) and all(
            report["operations"] == reports[0]["operations"] for report in reports
        )
        findings.check_rule("Incident is the same on every controller", is_same, len(reports))
        for report in reports[:1]:
            event_ids += report["event_ids"]
            for operation in report["operations"]:
                if operation["status"] == "opened":
                    counts[check_operation(record, findings, operation)] += 1
            if measured := report["frequency"]["measured"]:
                lowest_hz = min(
                    sample["frequency_hz"]
                    for sample in record.files["frequency"]
                    if -MAX_LAG_US
                    < sample["time_us"] - report["started_at_us"]
                    < report["ended_at_us"] - report["started_at_us"] + TRACE_TAIL_US
                )
                error_hz = measured["min_hz"] - lowest_hz
                has_gap = error_hz > 0 and any(
                    step["action"] == "power_loss" and len(step["nodes"]) > 1
                    for step in record.steps
                )
                findings.check_rule(
                    "Incident's nadir is true",
                    abs(error_hz) <= FREQUENCY_TOLERANCE_HZ,
                    f"{measured}, and {lowest_hz} Hz in the grid",
                    "no trace while every controller was down" if has_gap else None,
                )
    if not record.list_reads("/incidents"):
        return
    stored = [event["event_id"] for event in record.get_history("/events") if not event["is_test"]]
    findings.check_rule(
        "Incident has each loss once", sorted(event_ids) == sorted(stored), event_ids
    )
    for breaker, openings in record.openings.items():
        for opened_us, _, command in openings:
            node = record.get_substation(breaker)
            is_running = record.faults.is_running(node, opened_us, opened_us + SECOND_US)
            findings.check_rule(
                "Incident has each opening once",
                counts[breaker, opened_us] == 1,
                (counts[breaker, opened_us], command),
                None if is_running else "the substation died before its confirmation",
            )


INCIDENT_CHECKS = (check_incidents,)
