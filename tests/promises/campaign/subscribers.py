"""Clients that stay connected to one controller: its event stream, and an IEC 104 master."""

import http.client
import json
import select
import socket
import struct
import time

from client_log import get_time_us
from recording_client import RecordingClient, open_connection, select_members

STREAM_PRIORITY = 5
STREAM_TIMEOUT_S = 3
RECONNECT_DELAY_S = 0.2
START_TRANSFER = bytes([0x68, 4, 0x07, 0, 0, 0])
TEST_FRAME = bytes([0x68, 4, 0x43, 0, 0, 0])
TEST_CONFIRMATION = bytes([0x68, 4, 0x83, 0, 0, 0])
COMMON_ADDRESS = 1
GENERAL_INTERROGATION = bytes([0x68, 14, 0, 0, 0, 0, 100, 1, 6, 0, COMMON_ADDRESS, 0, 0, 0, 0, 20])
SINGLE_POINT_SIZES = {1: 1, 30: 8}  # M_SP_NA_1 and M_SP_TB_1
CAUSE_INTERROGATED = 20
FIRST_UNIT_ADDRESS = 500_000
FIRST_FEEDER_ADDRESS = 1_000_000


def record_stream_events(client: RecordingClient, controller: int, reply, cursor: dict) -> None:
    fields = {}
    while line := reply.readline():
        name, _, value = line.decode().rstrip("\n").partition(": ")
        fields[name] = value
        if name != "data" or not line.endswith(b"\n"):
            continue
        time_us, data = get_time_us(), json.loads(value)
        if fields["event"] == "status":
            data = select_members(data, "time_us", "is_armed", "active_table")
        elif fields["event"] == "alarm":
            data = [select_members(alarm, "name", "subject", "is_active") for alarm in data]
        client.log.write_record(
            "stream",
            time_us=time_us,
            controller=controller,
            id=fields["id"],
            event=fields["event"],
            data=data,
        )
        cursor["Last-Event-ID"] = fields["id"]


def record_stream(client: RecordingClient, controller: int) -> None:
    client.raise_priority(STREAM_PRIORITY)
    cursor = {}
    while True:
        connection = open_connection(client.cluster, controller, STREAM_TIMEOUT_S)
        headers = {"Authorization": f"Bearer {client.cluster['token']}"} | cursor
        try:
            connection.request("GET", "/api/v1/stream", headers=headers)
            if (reply := connection.getresponse()).status == 200:
                record_stream_events(client, controller, reply, cursor)
        except (OSError, http.client.HTTPException):
            pass  # The controller is down or paused, which the steps record.
        connection.close()
        time.sleep(RECONNECT_DELAY_S)


def parse_breaker_points(asdu: bytes) -> list[list[int]]:
    """Returns [address, SIQ] of each unit and feeder. An interrogation's points that are off and
    of good quality are left out."""
    if (size := SINGLE_POINT_SIZES.get(asdu[0])) is None:
        return []
    is_sequence, count, cause = asdu[1] >> 7, asdu[1] & 0x7F, asdu[2] & 0x3F
    points, offset, address = [], 6, 0
    for index in range(count):
        if index == 0 or not is_sequence:
            address = int.from_bytes(asdu[offset : offset + 3], "little")
            offset += 3
        else:
            address += 1
        if address >= FIRST_UNIT_ADDRESS and (asdu[offset] or cause != CAUSE_INTERROGATED):
            points.append([address, asdu[offset]])
        offset += size
    return points


def receive_bytes(connection: socket.socket, count: int) -> bytes:
    content = b""
    while len(content) < count:
        if not (part := connection.recv(count - len(content))):
            raise ConnectionError("the server closed the connection")
        content += part
    return content


def record_iec104_session(client: RecordingClient, controller: int, connection) -> None:
    """Records the changes, and once a second that the server still answers."""
    connection.sendall(START_TRANSFER)
    tested_s, received_count = time.monotonic(), 0
    while True:
        if time.monotonic() > tested_s + 1:
            tested_s = time.monotonic()
            connection.sendall(TEST_FRAME)
        if not select.select([connection], [], [], 0.2)[0]:
            continue
        frame = receive_bytes(connection, receive_bytes(connection, 2)[1])
        if frame[0] == 0x0B:  # STARTDT con
            client.log.write_record("iec104", controller=controller, event="connected")
            connection.sendall(GENERAL_INTERROGATION)
        elif frame[0] == TEST_FRAME[2]:
            connection.sendall(TEST_CONFIRMATION)
        elif frame[0] == TEST_CONFIRMATION[2]:
            client.log.write_record("iec104", controller=controller, event="alive")
        elif frame[0] & 1 == 0:
            received_count += 1
            connection.sendall(struct.pack("<BBHH", 0x68, 4, 1, received_count % 32768 * 2))
            asdu = frame[4:]
            if asdu[0] == 100 and asdu[2] & 0x3F == 10:  # The end of the interrogation.
                client.log.write_record("iec104", controller=controller, event="interrogated")
            if points := parse_breaker_points(asdu):
                client.log.write_record(
                    "iec104", controller=controller, event="points", points=points
                )


def record_iec104(client: RecordingClient, controller: int, port: int) -> None:
    while True:
        try:
            with socket.create_connection(("127.0.0.1", port), timeout=20) as connection:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                record_iec104_session(client, controller, connection)
        except OSError:
            time.sleep(RECONNECT_DELAY_S)
