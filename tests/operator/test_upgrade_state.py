"""A new deployment's format level. tests/upgrade/test_rolling_upgrade.py has the other states."""


def test_new_deployment_has_no_upgrade_to_hold_or_finish(cluster):
    upgrade = cluster.read_api("/upgrade")
    assert (upgrade["state"], upgrade["outdated_nodes"]) == ("finished", [])
    assert cluster.read_api("/status")["format_level"] == upgrade["supported_format_level"]
    assert "not possible" in cluster.check_rasctl("upgrade", "status", "--wait", "0")
    assert "--yes" in cluster.check_rasctl("upgrade", "finish", status=2)
    assert "cannot be lowered" in cluster.check_rasctl("upgrade", "hold", status=1)
    response = cluster.send_request("POST", "/upgrade/finish", {"ignore_silent_nodes": "yes"})
    assert response.status == 400 and "ignore_silent_nodes" in response.text
