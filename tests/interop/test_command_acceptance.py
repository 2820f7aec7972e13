"""The shipped daemons against equipment that drops some or all of their commands."""

import hashlib
import hmac

import field_site
from cluster_support import wait_until
from field_equipment import FieldEquipment, encode_boolean
from goose_wire import RoutableWire, encode_element


class FullLengthWire(RoutableWire):
    """Uses the untruncated HMAC-SHA256 in both directions."""

    def compute_trailer(self, content):
        return encode_element(0x85, hmac.digest(self.key, content, hashlib.sha256))

    def receive_pdu(self):
        datagram = self.socket.recv(2048)
        if datagram[-34:] != self.compute_trailer(datagram[:-34]):
            return None, None
        return int.from_bytes(datagram[33:35]), datagram[37:-34]


class SupervisingEquipment(FieldEquipment):
    """Each bay publishes whether its subscription to the commands is active."""

    is_subscribed = False

    def handle_command(self, app_id, pdu):
        if pdu is not None and self.is_subscribed:
            super().handle_command(app_id, pdu)

    def send_state(self, config, block, members, is_simulated=False):
        statuses = [encode_boolean(self.is_subscribed) for _ in block.get("command_statuses", [])]
        super().send_state(config, block, members + statuses, is_simulated)


class SupervisedSite(field_site.FieldSite):
    def edit_station_lan(self, node):
        path = self.nodes / node / "station_lan.toml"
        points = '\npoints = [\n  { kind = "feeder"'
        path.write_text(
            path.read_text().replace(
                f"member_count = 3{points}", f"member_count = 4\ncommand_statuses = [3]{points}"
            )
        )
        return super().edit_station_lan(node)


def test_bays_with_32_byte_tags_are_alarmed_until_they_subscribe_and_then_trip(
    namespace, tmp_path, monkeypatch
):
    monkeypatch.setattr(field_site, "RoutableWire", FullLengthWire)
    site = SupervisedSite(namespace, tmp_path, "routable")

    def list_alarm_changes():
        lines = site.read_log("substation-1", "alarm")
        return [line["active"] for line in lines if line["alarm"] == "station_lan_failure"]

    with site.run_with_equipment(SupervisingEquipment) as equipment:
        wait_until(lambda: list_alarm_changes()[-1:] == [True])
        equipment.is_subscribed = True
        wait_until(lambda: list_alarm_changes()[-1:] == [False])
        equipment.trip_interconnector()
        equipment.wait_for_trips(equipment.tripped_at)
