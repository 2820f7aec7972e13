"""ras-controller's IEC 60870-5-104 server against scapy, with tshark as the judge."""

import os
import resource
import socket
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from cluster_support import wait_until
from field_equipment import FEEDER_COUNT, FEEDER_MW, IMPORT_MW
from field_site import IEC104_ADDRESS, STANDBY_HOST, FieldSite
from iec104_master import SEQUENCE_MODULUS, Master
from packet_capture import PacketCapture
from scapy.contrib.scada import iec104

ARMED_MW, IMPORT, IMPORT_LIMIT, IS_ARMED, NODE_SILENT = 1, 2, 3, 100, 1007
IMPORT_CONSTRAINT, CAPACITY_CONSTRAINT = 5, 1
FIRST_EVENT, FIRST_UNPROTECTED, FIRST_FEEDER = 200_000, 300_000, 1_000_000


@pytest.fixture
def site(namespace, tmp_path):
    return FieldSite(namespace, tmp_path, "ethernet")


@pytest.fixture
def equipment(site):
    with site.run_with_equipment() as running:
        yield running


def read_time_tag(point):
    fields = (point.month, point.day_of_month, point.hours, point.minutes)
    return datetime(2000 + point.year, *fields, tzinfo=UTC).timestamp() + point.sec_milli / 1000


def is_protected(point):
    return not point.spi_value and not point.iv


def wait_for_events(master, addresses):
    """Returns the time of each address's change to on."""
    times = {}

    def record_events(frame):
        for point in frame.io:
            if frame.type_id == iec104.IEC104_IO_ID_M_SP_TB_1 and point.spi_value:
                times[point.information_object_address] = read_time_tag(point)
        return times.keys() >= set(addresses)

    master.read_until(record_events)
    return times


def test_two_masters_read_the_arming_and_the_time_tagged_trips(namespace, site, equipment):
    capture = PacketCapture(
        namespace, "lo", f"tcp port {IEC104_ADDRESS[1]}", site.directory / "104.pcapng"
    )
    masters = [Master(namespace).start_transfer() for _ in range(2)]
    wait_until(lambda: masters[0].interrogate_station()[IS_ARMED].spi_value)
    # The first table can precede the heartbeat that reports the relays as ready.
    wait_until(lambda: is_protected(masters[0].interrogate_station()[FIRST_UNPROTECTED]), 3)

    def is_limited_by_capacity():
        point = masters[0].interrogate_station()[IMPORT_CONSTRAINT]
        return point.scaled_value == CAPACITY_CONSTRAINT

    # Until the first search has finished, the limit is the measured import.
    wait_until(is_limited_by_capacity)
    points = masters[1].interrogate_station()
    assert points[IMPORT].scaled_value == pytest.approx(IMPORT_MW, rel=0.01)
    assert points[IMPORT_LIMIT].scaled_value >= IMPORT_MW and not points[IMPORT_LIMIT].iv
    assert [points[FIRST_FEEDER + feeder].spi_value for feeder in range(FEEDER_COUNT)] == [
        0
    ] * FEEDER_COUNT

    equipment.trip_interconnector()
    equipment.wait_for_trips(equipment.tripped_at)
    equipment.check_shed_deadline(list(equipment.trips), equipment.tripped_at)
    feeder_addresses = [FIRST_FEEDER + feeder for feeder in sorted(equipment.trips)]
    times, other_times = (
        wait_for_events(master, [FIRST_EVENT, *feeder_addresses]) for master in masters
    )
    feeders = list(equipment.trips)
    equipment.check_shed_deadline(feeders, equipment.tripped_at)
    assert points[ARMED_MW].scaled_value == pytest.approx(FEEDER_MW * len(feeders), rel=0.01)
    # The event has the time of the relays' message, which this process can be delayed in sending.
    assert equipment.tripped_at - 0.002 <= times[FIRST_EVENT] <= equipment.trip_published_at + 0.002
    for address in feeder_addresses:
        assert (
            times[FIRST_EVENT] <= times[address] == other_times[address] <= times[FIRST_EVENT] + 0.4
        )

    site.processes["substation-0"].kill()
    wait_for_events(masters[0], [NODE_SILENT])

    detected = datetime.fromtimestamp(times[FIRST_EVENT], UTC).isoformat(" ", "milliseconds")
    capture.wait_for_fields(
        f"iec60870_asdu.typeid == 30 and iec60870_asdu.ioa == {FIRST_EVENT} "
        f'and iec60870_asdu.cp56time == "{detected.removesuffix("+00:00")}"',
        "frame.number",
    )
    floats = capture.read_fields("iec60870_asdu.typeid == 13", "iec60870_asdu.float")[-1][0]
    expected = [points[address].scaled_value for address in (ARMED_MW, IMPORT, IMPORT_LIMIT)]
    assert list(map(float, floats[:3])) == pytest.approx(expected, rel=1e-4)
    assert capture.list_faulty_packets() == []


def test_a_switchover_closes_the_previous_link_of_the_group(namespace, site, equipment):
    previous = Master(namespace).start_transfer()
    assert IS_ARMED in Master(namespace, STANDBY_HOST).start_transfer().interrogate_station()
    wait_until(lambda: site.read_log("controller-0", "iec104_closed"), 10)
    assert "taken over" in site.read_log("controller-0", "iec104_closed")[0]["reason"]
    previous.socket.close()


def test_commands_are_refused_past_the_wrap_of_both_sequence_numbers(namespace, equipment):
    master = Master(namespace).start_transfer()
    command = iec104.IEC104_IO_C_SC_NA_1_IOA(information_object_address=FIRST_FEEDER, scs=1)
    while master.sent_count < SEQUENCE_MODULUS + 100:
        master.send_request(command)
        reply = master.read_until(lambda frame: frame.type_id == iec104.IEC104_IO_ID_C_SC_NA_1)[-1]
        assert (reply.cot, reply.ack) == (iec104.IEC104_COT_UNKNOWN_TYPE_CODE, 1)
        assert reply.rx_seq_num == master.sent_count % SEQUENCE_MODULUS
    assert master.interrogate_station()[FIRST_FEEDER].spi_value == 0
    assert equipment.trips == {}


def test_a_faulty_or_unlisted_master_is_disconnected_and_another_is_not(namespace, site, equipment):
    healthy, faulty = (Master(namespace).start_transfer() for _ in range(2))
    faulty.send_acknowledgement(100)
    while faulty.read_frame():
        pass
    assert Master(namespace, "127.0.0.9").read_frame() == b""
    assert IS_ARMED in healthy.interrogate_station()
    wait_until(lambda: site.read_log("controller-0", "iec104_refused"))
    reasons = [record["reason"] for record in site.read_log("controller-0", "iec104_closed")]
    assert reasons == ["acknowledgement outside the window"]


def test_controller_runs_while_its_address_is_in_use(namespace, site):
    with namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM) as occupant:
        occupant.bind(IEC104_ADDRESS)
        occupant.listen()
        with site.run_with_equipment():
            assert len(site.read_log("controller-0", "iec104_listen_failed")) == 1
            occupant.close()

            def is_listening():
                with namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM) as probe:
                    return probe.connect_ex(IEC104_ADDRESS) == 0

            wait_until(is_listening)
            assert IS_ARMED in Master(namespace).start_transfer().interrogate_station()


def read_cpu_time_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_server_backs_off_without_descriptors_and_then_accepts(namespace, site, equipment):
    Master(namespace).start_transfer()
    pid = site.processes["controller-0"].pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    queued_master = Master(namespace)
    start_s = read_cpu_time_s(pid)
    measurement_s = 1.5
    time.sleep(measurement_s)
    cpu_time_s = read_cpu_time_s(pid) - start_s
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    # A loop that retries at once takes a whole core.
    assert cpu_time_s < measurement_s / 2
    assert IS_ARMED in queued_master.start_transfer().interrogate_station()
