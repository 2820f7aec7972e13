"""A key rotation on a running cluster, with an event in the middle of each step."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
from pathlib import Path

import pytest
from cluster_support import REPOSITORY


def reload_keys(cluster, nodes):
    for node in nodes:
        os.kill(cluster.description["pids"][node], signal.SIGHUP)


def test_every_target_trips_while_half_the_nodes_are_a_step_behind(cluster):
    nodes = sorted(cluster.description["pids"])
    # Both detectors of a site reload together, so that neither can cover for the other.
    detectors = [node for node in nodes if node.startswith("detector")]
    half = detectors + [node for node in nodes if node not in detectors][::2]
    first_tls_context = cluster.tls_context
    for step in ("accept", "send", "retire"):
        cluster.manage_deployment("keys", step)
        cluster.load_ca_file()
        reload_keys(cluster, half)
        assert "have not loaded" in cluster.manage_deployment("keys", "retire", status=1)

        event = cluster.trip_largest()
        operations = cluster.list_operations(event_id=event["event_id"])
        assert sorted(r["feeder"] for r in operations) == event["episode"]["entry_feeders"]
        assert event["version"] != 0 and {r["version"] for r in operations} == {event["version"]}
        cluster.restore_grid()

        reload_keys(cluster, set(nodes) - set(half))
        status = json.loads(cluster.manage_deployment("keys", "status", "--wait", 30, "--json"))

    assert status["expected_epochs"] == [2]
    cluster.check_rasctl("status", "--wait-healthy", 30)
    for controller in range(len(cluster.urls)):
        drop_counts = cluster.read_api("/status", controller)["drop_counts"]
        assert drop_counts["unknown_key"] == drop_counts["bad_authenticator"] == 0
    cluster.tls_context = first_tls_context
    with pytest.raises(ssl.SSLCertVerificationError):
        cluster.read_api("/status")
    cluster.load_ca_file()


def test_an_interrupted_step_can_be_repeated_and_its_copy_keeps_a_sites_edits(cluster, tmp_path):
    deployment = Path(cluster.description["deployment_directory"])
    directory = deployment / "nodes/substation-3"
    host = shutil.copytree(directory, tmp_path / "host")
    (host / "station_lan.toml").write_text("edited")
    section = (REPOSITORY / "docs/operations.md").read_text().split("## Rotate the keys")[1]
    sources = re.search(r"^rsync .* (\$DEPLOYMENT\S+)", section, re.MULTILINE)[1]
    variables = {"DEPLOYMENT": str(deployment), "ROLE": "substation", "N": "3"}
    tls_files = {
        path: path.read_text() for path in (deployment / "nodes/controller-0").glob("*[ey].pem")
    }
    for step in ("accept", "send", "retire"):
        previous_secrets = (directory / "secrets.toml").read_text()
        cluster.manage_deployment("keys", step)
        (directory / "secrets.toml").write_text(previous_secrets)
        cluster.manage_deployment("keys", step)
        subprocess.run(
            ["bash", "-c", f"cp -rf {sources} {host}"], env=os.environ | variables, check=True
        )
        assert (host / "secrets.toml").read_text() != previous_secrets
        assert all((host / path.name).exists() for path in directory.glob("public_keys_*"))
        reload_keys(cluster, cluster.description["pids"])
        cluster.manage_deployment("keys", "status", "--wait", 30)
        if step == "send":
            # A controller that has not been given its new certificate blocks the retirement.
            new_files = {path: path.read_text() for path in tls_files}
            for path, text in tls_files.items():
                path.write_text(text)
            assert "1 nodes have not" in cluster.manage_deployment("keys", "retire", status=1)
            for path, text in new_files.items():
                path.write_text(text)
    cluster.load_ca_file()
    assert (host / "station_lan.toml").read_text() == "edited"
