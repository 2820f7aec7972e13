#!/usr/bin/python3
"""Checks the records of `ras-sim run` against each promise, independently of the audit.

Exit status: 0 with no violation, 1 with any, 2 if a record file cannot be read.
"""

import argparse
import sys
from collections import defaultdict
from pathlib import Path

from promise_checks import find_violations
from run_records import read_files


def print_violations(violations, example_count):
    details = defaultdict(list)
    for violation in violations:
        details[violation.promise, violation.rule].append(violation.detail)
    for (promise, rule), examples in sorted(details.items()):
        print(f"  {promise} {rule}: {len(examples)}")
        for example in examples[:example_count]:
            print(f"      {example}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="output directories of runs")
    parser.add_argument("--examples", type=int, default=2, help="violations shown for each rule")
    parser.add_argument(
        "--ignore-late", action="store_true", help="skip results that are only late"
    )
    arguments = parser.parse_args()
    exit_status = 0
    for directory in arguments.directories:
        try:
            files = read_files(directory)
        except (OSError, ValueError) as error:
            print(f"{directory}: cannot read the records: {error}", file=sys.stderr)
            exit_status = 2
            continue
        violations = [
            v for v in find_violations(files) if not (v.is_late and arguments.ignore_late)
        ]
        print(f"{directory}: {len(files['detections'])} events, {len(violations)} violations")
        print_violations(violations, arguments.examples)
        exit_status = max(exit_status, int(bool(violations)))
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
