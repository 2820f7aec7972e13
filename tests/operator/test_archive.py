"""Records beyond the history's limits are in the archive."""

import json
from pathlib import Path

from cluster_support import wait_until

SETTINGS_REVISION_LIMIT = 256


def list_archived_comments(directory):
    paths = sorted(directory.glob("*.jsonl"))
    lines = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    return [line["record"]["comment"] for line in lines if line["kind"] == "settings"]


def test_settings_beyond_the_limit_reach_the_archive_despite_a_failed_write(cluster):
    nodes = Path(cluster.description["deployment_directory"]) / "nodes"
    directories = [nodes / f"controller-{i}/data/archive" for i in range(len(cluster.urls))]
    directories[0].touch()
    for revision in range(SETTINGS_REVISION_LIMIT + 2):
        body = {"expected_revision": revision, "target_revision": revision}
        body["comment"] = f"change {revision + 1}"
        cluster.send_request("POST", "/settings/rollback", body).check_success()
    assert cluster.read_api("/settings/history?limit=1000")["items"][-1]["revision"] == 3
    wait_until(lambda: "of the archive failed" in cluster.send_request("GET", "/alarms").text)

    cluster.run_step("kill", "nodes=controller:0")
    directories[0].unlink()
    cluster.run_step("restart", "nodes=down")
    expected = [["", "change 1", "change 2"]] * len(directories)
    wait_until(lambda: list(map(list_archived_comments, directories)) == expected)
