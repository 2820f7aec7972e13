#!/usr/bin/python3
"""Checks the record of record_campaign.py against the promises in docs/guarantees.md.

Exit status: 0 with no failure, 1 with a wrong result, 2 if the record is unreadable, and 3 if
every failure is one that a slow host can cause.
"""

import argparse
import sys
from pathlib import Path

from campaign_record import CampaignRecord, read_files
from display_checks import DISPLAY_CHECKS
from findings import Findings
from grid_checks import GRID_CHECKS, sum_opened_mw
from history_checks import HISTORY_CHECKS
from incident_checks import INCIDENT_CHECKS
from shed_checks import SHED_CHECKS

MAX_DETAIL_LENGTH = 600


def check_record(record: CampaignRecord) -> Findings:
    findings = Findings()
    for check in SHED_CHECKS + GRID_CHECKS + HISTORY_CHECKS + DISPLAY_CHECKS + INCIDENT_CHECKS:
        check(record, findings)
    return findings


def print_totals(record: CampaignRecord, findings: Findings) -> None:
    requests = record.clients["request"]
    print(
        f"{len(record.clients['round'])} rounds, {len(record.files['detections'])} losses, "
        f"{sum(map(len, record.openings.values()))} openings, {len(requests)} requests, "
        f"{sum(bool(request['body']) for request in requests)} writes, "
        f"{len(record.clients['rasctl'])} runs of rasctl, "
        f"{len(record.clients['stream'])} stream events; {record.describe_stalls(0, 2**63)}"
    )
    print(
        "MW:", ", ".join(f"{name} {mw:.0f}" for name, mw in sorted(sum_opened_mw(record).items()))
    )
    for name, samples in sorted(findings.samples.items()):
        values = sorted(samples)
        ranks = (0, len(values) // 2, len(values) * 99 // 100, -1)
        figures = " / ".join(f"{values[rank]:.2f}" for rank in ranks)
        print(f"{name}: {len(values)} samples, min / median / p99 / max {figures}")


def print_rules(findings: Findings, example_count: int) -> None:
    for rule, result in sorted(findings.rules.items()):
        counts = {"WRONG": len(result.wrong), "LATE": len(result.late)} | result.limits
        failures = "".join(f"; {count} {name}" for name, count in counts.items() if count)
        print(f"{rule}: {result.checked_count} checked{failures}")
        details = result.wrong + result.late
        for detail in details[:: -(-len(details) // example_count) or 1]:
            print(f"    {detail[:MAX_DETAIL_LENGTH]}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--examples", type=int, default=3, help="failures shown for each rule")
    arguments = parser.parse_args()
    try:
        record = CampaignRecord(read_files(arguments.directory))
    except (OSError, ValueError) as error:
        print(f"{arguments.directory}: {error}", file=sys.stderr)
        return 2
    findings = check_record(record)
    print_totals(record, findings)
    print_rules(findings, max(1, arguments.examples))
    if any(result.wrong for result in findings.rules.values()):
        return 1
    return 3 if findings.count_failures() else 0


if __name__ == "__main__":
    sys.exit(main())
