"""The checker passes a stored record of real processes, and finds each fault planted in it.

record.json.xz is read_files() of `record_campaign.py small_grid.toml DIR --seed 4 --rounds no_fault
killed_leader no_quorum manual_shed_across_failover lost_plane monitor_only paused_leader`.
"""

import json
import lzma
from collections import Counter
from pathlib import Path

import pytest
from campaign_record import CampaignRecord
from check_campaign import check_record
from planted_faults import PLANTED_FAULTS, find_missed_rules


@pytest.fixture(scope="module")
def files():
    return json.loads(lzma.decompress((Path(__file__).parent / "record.json.xz").read_bytes()))


def test_stored_record_has_no_failure(files):
    assert not check_record(CampaignRecord(files)).count_failures()


@pytest.mark.parametrize(
    ("plant", "rules"), PLANTED_FAULTS, ids=[plant.__name__ for plant, _ in PLANTED_FAULTS]
)
def test_planted_fault_is_found(files, plant, rules):
    assert find_missed_rules(files, plant, rules, Counter()) == set()
