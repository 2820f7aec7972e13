"""The shipped daemons while their station LAN interface changes."""

from cluster_support import wait_until
from field_site import FieldSite
from network_namespace import DAEMON_INTERFACE
from test_plumbing import read_output, start_town


def test_a_recreated_interface_is_used_again(namespace, tmp_path):
    start_town(FieldSite(namespace, tmp_path, "ethernet"))
    read_output(namespace, "ip", "link", "delete", DAEMON_INTERFACE)
    read_output(namespace, "ip", "link", "add", "name", DAEMON_INTERFACE, "type", "veth")
    show_link = ["ip", "-details", "link", "show", DAEMON_INTERFACE]
    wait_until(lambda: "promiscuity 1" in read_output(namespace, *show_link))
