"""Prints a hosts.toml for `ras-sim host` that gives the field hosts about equal loads.

Each controller has a host, the next one has no node, and the rest have the field nodes. A host has
whole zones or a part of one, so that a partition of hosts can cut off a zone.
"""

import argparse
import json
import math
import secrets
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

# The processor time of a site's two detectors and its relays, in substations with their feeders.
SITE_WEIGHT = 4


def divide_zone(substations: list[int], weights: Counter[int], count: int) -> list[list[int]]:
    total = sum(weights[substation] for substation in substations)
    parts: list[list[int]] = [[] for _ in range(count)]
    earlier = 0
    for substation in substations:
        parts[earlier * count // total].append(substation)
        earlier += weights[substation]
    return parts


def divide_grid(grid: dict[str, Any], max_weight: int) -> list[list[int]]:
    """Return each field host's substations."""
    weights = Counter(range(len(grid["substations"])))
    for substation in grid["detector_sites"]:
        weights[substation] += SITE_WEIGHT
    zones: dict[int, list[int]] = defaultdict(list)
    for index, substation in enumerate(grid["substations"]):
        zones[substation["zone"]].append(index)

    def get_weight(substations: list[int]) -> int:
        return sum(weights[substation] for substation in substations)

    divided: list[list[int]] = []
    shared: list[list[int]] = []
    for zone in sorted(zones.values(), key=get_weight, reverse=True):
        if get_weight(zone) > max_weight:
            divided += divide_zone(zone, weights, math.ceil(get_weight(zone) / max_weight))
        elif host := next((h for h in shared if get_weight(h + zone) <= max_weight), None):
            host += zone
        else:
            shared.append(zone)
    return divided + shared


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grid", type=Path, help="from ras-grid, with the scenario's options")
    parser.add_argument(
        "addresses", nargs="*", help="IPv4; with too few, it says how many it needs"
    )
    parser.add_argument("--controllers", type=int, default=5)
    parser.add_argument(
        "--max-weight",
        type=int,
        default=400,
        help=f"substations on a host, plus {SITE_WEIGHT} for each site; the default suits 8 cores",
    )
    arguments = parser.parse_args()
    grid = json.loads(arguments.grid.read_text())
    hosts = [f"controllers = [{index}]" for index in range(arguments.controllers)]
    hosts.append("# Forwards breaker positions.")
    for part in divide_grid(grid, arguments.max_weight):
        zones = sorted({grid["substations"][index]["zone"] for index in part})
        hosts.append(f"# Zones {zones}\nsubstations = {part}")
    if len(arguments.addresses) < len(hosts):
        parser.error(f"this grid needs {len(hosts)} addresses")
    print(f'format = 1\nsecret = "{secrets.token_hex(16)}"')
    for index, (address, nodes) in enumerate(zip(arguments.addresses, hosts, strict=False)):
        print(f'\n[[host]]\nname = "node{index}"\naddress = "{address}:7500"\n{nodes}')


if __name__ == "__main__":
    main()
