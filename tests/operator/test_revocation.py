"""A users file that reaches one controller revokes credentials on all of them."""

import json
import re
import shutil
from pathlib import Path

import pytest
from cluster_support import wait_until

CONTROLLERS = range(5)


@pytest.fixture(scope="module")
def authority(cluster, tmp_path_factory):
    """A copy of the deployment that no controller reads."""
    directory = tmp_path_factory.mktemp("authority") / "deployment"
    return shutil.copytree(cluster.description["deployment_directory"], directory)


def get_users_path(deployment, controller):
    return Path(deployment, f"nodes/controller-{controller}/users.toml")


def install_users(cluster, text, controllers):
    for controller in controllers:
        get_users_path(cluster.description["deployment_directory"], controller).write_text(text)


def change_user(cluster, authority, controllers, *arguments):
    """Copies the changed file to the given controllers, and returns the new token, if any."""
    result = cluster.check_rasctl("user", *arguments, "--json", "--deployment", authority)
    install_users(cluster, get_users_path(authority, 0).read_text(), controllers)
    return json.loads(result).get("token")


def get_role(cluster, token, controller):
    """Returns "none" for a refused token, and None while the API is down or has no lease."""
    try:
        response = cluster.send_request("GET", "/session", token=token, controller=controller)
    except OSError:
        return None
    if response.status == 503:
        return None
    return "none" if response.status == 401 else response.json["role"]


def wait_for_role(cluster, token, role, controllers=CONTROLLERS):
    wait_until(lambda: all(get_role(cluster, token, index) == role for index in controllers), 10)


@pytest.mark.parametrize(
    ("change", "expected_role"),
    [(["remove", "a"], "none"), (["reset", "b"], "none"), (["set-role", "c", "viewer"], "viewer")],
)
def test_file_on_one_controller_revokes_on_all(cluster, authority, change, expected_role):
    token = change_user(cluster, authority, CONTROLLERS, "add", change[1], "engineer")
    wait_for_role(cluster, token, "engineer")
    change_user(cluster, authority, [3], *change)
    wait_for_role(cluster, token, expected_role)
    wait_for_role(cluster, cluster.description["token"], "engineer")


def test_revocation_survives_an_old_file_and_a_restart_without_peers(cluster, authority):
    token = change_user(cluster, authority, CONTROLLERS, "add", "d", "operator")
    old_text = get_users_path(authority, 0).read_text()
    change_user(cluster, authority, [0], "remove", "d")
    wait_for_role(cluster, token, "none")
    install_users(cluster, old_text, CONTROLLERS)
    version = cluster.read_api("/status")["active_table"]["version"]
    wait_until(lambda: cluster.read_api("/status")["active_table"]["version"] > version + 1)
    cluster.run_step("partition", "nodes=controller:4")
    try:
        cluster.run_step("restart", "nodes=controller:4")
        assert wait_until(lambda: get_role(cluster, token, 4)) == "none"
        assert get_role(cluster, cluster.description["token"], 4) == "engineer"
    finally:
        cluster.run_step("heal")
        cluster.check_rasctl("status", "--wait-healthy", 60)


def test_controller_that_was_down_commits_no_write_of_a_removed_user(cluster, authority):
    token = change_user(cluster, authority, CONTROLLERS, "add", "e", "operator")
    cluster.run_step("kill", "nodes=controller:4")
    change_user(cluster, authority, [0], "remove", "e")
    try:
        wait_for_role(cluster, token, "none", range(4))
    finally:
        cluster.run_step("restart", "nodes=controller:4")
    wait_until(lambda: get_role(cluster, token, 4))
    cluster.send_request("POST", "/manual-sheds", {"load_mw": 5}, token=token, controller=4)
    wait_for_role(cluster, token, "none")
    cluster.check_rasctl("status", "--wait-healthy", 60)
    assert cluster.list_operations() == []


def test_isolated_controller_refuses_a_removed_user(cluster, authority):
    token = change_user(cluster, authority, CONTROLLERS, "add", "j", "viewer")
    cluster.run_step("partition", "nodes=controller:4")
    try:
        change_user(cluster, authority, [0], "remove", "j")
        wait_for_role(cluster, token, "none", range(4))
        wait_until(
            lambda: cluster.send_request("GET", "/session", token=token, controller=4).status == 503
        )
        assert get_role(cluster, cluster.description["token"], 4) == "engineer"
    finally:
        cluster.run_step("heal")
    wait_for_role(cluster, token, "none")
    cluster.check_rasctl("status", "--wait-healthy", 60)


def test_partly_copied_file_revokes_nothing_elsewhere(cluster, authority):
    token = change_user(cluster, authority, CONTROLLERS, "add", "f", "operator")
    change_user(cluster, authority, [], "add", "g", "viewer")
    text = get_users_path(authority, 0).read_text()
    install_users(cluster, text[: text.index('[[user]]\nname = "f"')], [0])
    version = cluster.read_api("/status")["active_table"]["version"]
    wait_until(lambda: cluster.read_api("/status")["active_table"]["version"] > version + 1)
    assert get_role(cluster, token, 1) == "operator"
    install_users(cluster, text, [0])
    assert get_role(cluster, token, 0) == "operator"


def test_deployment_from_a_backup_can_add_a_user(cluster, authority, tmp_path):
    backup = shutil.copytree(authority, tmp_path / "backup")
    token = change_user(cluster, authority, CONTROLLERS, "add", "h", "viewer")
    change_user(cluster, authority, [0], "remove", "h")
    wait_for_role(cluster, token, "none")
    token = change_user(cluster, backup, CONTROLLERS, "add", "i", "viewer")
    assert {get_role(cluster, token, index) for index in CONTROLLERS} == {"viewer"}


def test_file_of_another_deployment_revokes_and_reinstates_nobody(cluster, authority, tmp_path):
    def find_status_with_leader():
        status = cluster.read_api("/status")
        return None if status["leader"] is None else status

    leader = wait_until(find_status_with_leader)["leader"]
    followers = [index for index in CONTROLLERS if index != leader]

    def wait_for_two_tables():
        def read_version():
            return cluster.read_api("/status", followers[0])["active_table"]["version"]

        version = read_version()
        wait_until(lambda: read_version() > version + 1)

    removed_token = change_user(cluster, authority, CONTROLLERS, "add", "k", "viewer")
    old_text = get_users_path(authority, 0).read_text()
    change_user(cluster, authority, CONTROLLERS, "remove", "k")
    other = shutil.copytree(authority, tmp_path / "other")
    path = other / "authority/users.toml"
    path.write_text(re.sub("session_key.*", f'session_key = "{"0" * 64}"', path.read_text()))
    other_token = change_user(cluster, other, [leader], "reset", "admin")
    wait_for_two_tables()
    wait_for_role(cluster, cluster.description["token"], "engineer", followers)
    cluster.check_rasctl("settings", "set", "gain_scale=1", "--controller", followers[0])

    install_users(cluster, old_text, [leader])
    wait_for_role(cluster, cluster.description["token"], "engineer")
    wait_for_role(cluster, other_token, "none")
    wait_for_role(cluster, removed_token, "none")
