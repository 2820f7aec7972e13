"""The shipped daemons against equipment that speaks GOOSE, with tshark as the judge."""

import itertools
import time

import pytest
from cluster_support import wait_until
from field_equipment import FEEDER_COUNT, MEMBERS_PER_COMMAND, FieldEquipment
from field_site import EQUIPMENT_ADDRESSES, VLAN_ID, FieldSite
from goose_wire import EQUIPMENT_MAC, QUALITY_TEST, EthernetWire, encode_float, encode_pdu
from network_namespace import DAEMON_INTERFACE
from packet_capture import PacketCapture

COMMANDS = 'goose.gocbRef == "S1RAS0/LLN0$GO$Command"'
TESTS = 'goose.gocbRef == "S1RAS0/LLN0$GO$Test"'
BREAKER_OPENING_S = 0.05


class TimedBreakers(FieldEquipment):
    """A command is withdrawn once its breaker has opened, so it is repeated only until then."""

    def operate_breaker(self, feeder, command):
        if command[0] != b"\x00" and not self.trips:
            time.sleep(BREAKER_OPENING_S)
        super().operate_breaker(feeder, command)


def start_capture(namespace, link, path):
    if link in EQUIPMENT_ADDRESSES:
        return PacketCapture(
            namespace, "lo", f"dst host {EQUIPMENT_ADDRESSES[link][0]} and udp", path
        )
    return PacketCapture(namespace, DAEMON_INTERFACE, f"not ether src {EQUIPMENT_MAC}", path)


@pytest.mark.parametrize("link", ["ethernet", "vlan", "routable", "multicast"])
def test_a_relay_trip_opens_breakers_and_tshark_decodes_the_commands(namespace, tmp_path, link):
    site = FieldSite(namespace, tmp_path, link)
    capture = start_capture(namespace, link, tmp_path / "goose.pcapng")
    with site.run_with_equipment(TimedBreakers) as equipment:
        equipment.trip_interconnector()
        equipment.wait_for_trips(equipment.tripped_at)
        fields = ["stNum", "sqNum", "boolean", "integer", "unsigned", "numDatSetEntries", "confRev"]
        state, sequence, booleans, integers, unsigneds, entry_count, revision = (
            capture.wait_for_fields(
                f"{COMMANDS} and goose.boolean == 1", *(f"goose.{field}" for field in fields)
            )
        )
        capture.wait_for_fields(
            f"{COMMANDS} and goose.stNum > 2 and not goose.boolean == 1", "goose.stNum"
        )

    equipment.check_shed_deadline(list(equipment.trips), equipment.tripped_at)
    tripped = [feeder for feeder in range(FEEDER_COUNT) if booleans[2 * feeder] == "1"]
    assert tripped == sorted(equipment.trips) and len(tripped) < FEEDER_COUNT
    assert (state, sequence, revision) == (["2"], ["0"], ["1"])
    assert entry_count == [str(FEEDER_COUNT * MEMBERS_PER_COMMAND)]
    for feeder in tripped:
        contingency, cause = integers[2 * feeder :][:2]
        event_sequence, version = unsigneds[2 * feeder :][:2]
        assert f"{contingency}-{event_sequence}" in site.list_reported_events()
        assert cause == "0" and int(version) > 0
    # Each later state only withdraws commands, and the last has none.
    states = capture.read_fields(f"{COMMANDS} and goose.stNum >= 2", "goose.boolean")
    asserted = [{index for index, value in enumerate(row) if value == "1"} for (row,) in states]
    assert all(later <= earlier for earlier, later in itertools.pairwise(asserted))
    assert not asserted[-1]
    repeats = capture.read_fields(f"{COMMANDS} and goose.stNum == 2", "goose.sqNum")
    assert [int(row[0][0]) for row in repeats] == list(range(len(repeats))) and len(repeats) > 1

    framing = {
        "ethernet": "eth.dst == 01:0c:cd:01:00:00 and goose.appid == 0x8000 and not vlan",
        "vlan": f"vlan.id == {VLAN_ID} and vlan.priority == 4 and goose.appid == 0x8000",
        "routable": "rgoose.appid == 0x8000 and rgoose.version == 2 and rgoose.key_id == 1",
        "multicast": "rgoose.appid == 0x8000 and ip.ttl == 32 and ip.dsfield.dscp == 46",
    }
    assert capture.read_fields(f"{COMMANDS} and not ({framing[link]})", "frame.number") == []
    assert capture.wait_for_fields(TESTS, "goose.simulation") == [["1"]]
    assert capture.list_faulty_packets() == []


def test_simulated_test_quality_and_reconfigured_trips_open_nothing(namespace, tmp_path):
    site = FieldSite(namespace, tmp_path, "ethernet")
    with site.run_with_equipment() as equipment:
        equipment.send_false_trip(quality=QUALITY_TEST)
        equipment.send_false_trip(is_simulated=True)
        equipment.send_false_trip(revision=2)
        wait_until(
            lambda: any(
                record.get("station_simulated") and record.get("station_wrong_configuration")
                for record in site.read_log("detector-0", "counters")
            )
        )
        assert equipment.trips == {}
        equipment.trip_interconnector()
        equipment.wait_for_trips(equipment.tripped_at)

    # With the equipment stopped, each time-to-live expires.
    wait_until(
        lambda: any(
            record["alarm"] == "station_lan_failure" and record["active"]
            for record in site.read_log("substation-1", "alarm")
        )
    )


def test_the_capture_reports_a_malformed_frame(namespace, tmp_path):
    capture = PacketCapture(
        namespace, DAEMON_INTERFACE, f"ether src {EQUIPMENT_MAC}", tmp_path / "goose.pcapng"
    )
    block = {"reference": "Block", "data_set": "Set", "revision": 1}
    EthernetWire(namespace, None).send_pdu(None, 1, encode_pdu(block, 1, 0, [encode_float(1)])[:-3])
    wait_until(capture.list_faulty_packets)
