"""The safe import limit and the permission for large relief, on a running cluster."""

from cluster_support import wait_until


def wait_for_limit(cluster, is_expected=lambda zones: True):
    def find_searched_limit():
        zones = cluster.read_api("/zones")
        has_result = zones["import_limit"]["constraint"] != "pending"
        return zones if has_result and is_expected(zones) else None

    return wait_until(find_searched_limit)


def test_limit_names_its_constraint_and_follows_the_settings(cluster):
    zones = wait_for_limit(cluster)
    assert zones["import_limit"]["is_secure"] and 0 < zones["import_limit"]["age_s"] < 120
    assert zones["safe_import_limit_mw"] >= zones["import_mw"]
    assert "Age of the limit" in cluster.check_rasctl("zones")

    preview = cluster.check_rasctl("settings", "set", "modes.0=disarmed", "--preview")
    assert "Then limited by" in preview and "contingency 0" in preview
    cluster.check_rasctl("settings", "set", "modes.0=disarmed", "allows_large_relief.1=yes")
    assert cluster.read_api("/settings")["settings"]["allows_large_relief"][:2] == [False, True]
    zones = wait_for_limit(cluster, lambda zones: zones["import_limit"]["contingency"] == 0)
    assert zones["safe_import_limit_mw"] < zones["import_mw"] / 2

    cluster.check_rasctl("settings", "set", "modes.0=armed", "allows_large_relief.1=no")
    wait_for_limit(cluster, lambda zones: zones["safe_import_limit_mw"] >= zones["import_mw"])
