"""A mock EMS: an IEC 60870-5-104 server whose frames are built by scapy."""

import contextlib
import select
import socket
import threading

from scapy.contrib.scada import iec104

COMMON_ADDRESS = 7
SCAN_PERIOD_S = 0.2
MAX_OBJECT_COUNT = 20
SEQUENCE_MODULUS = 32768


class Connection:
    def __init__(self, stream):
        self.stream = stream
        self.is_started = False
        self.sent_count = self.received_count = 0
        self.sent_values = {}

    def send_objects(self, objects, cause):
        for start in range(0, len(objects), MAX_OBJECT_COUNT):
            frame = iec104.IEC104_I_Message_SingleIOA(
                tx_seq_num=self.sent_count % SEQUENCE_MODULUS,
                rx_seq_num=self.received_count % SEQUENCE_MODULUS,
                cot=cause,
                common_asdu_address=COMMON_ADDRESS,
                io=objects[start : start + MAX_OBJECT_COUNT],
            )
            self.stream.sendall(bytes(frame))
            self.sent_count += 1

    def send_changes(self, values, cause=iec104.IEC104_COT_SPONT):
        """values has a float or a bool for each address."""
        measurements, positions = [], []
        for address, value in values.items() - self.sent_values.items():
            keys = {"information_object_address": address}
            if isinstance(value, bool):
                positions.append(iec104.IEC104_IO_M_DP_NA_1_IOA(dpi_value=1 + value, **keys))
            else:
                measurements.append(iec104.IEC104_IO_M_ME_NC_1_IOA(scaled_value=value, **keys))
        self.sent_values = values
        self.send_objects(measurements, cause)
        self.send_objects(positions, cause)

    def handle_frame(self, values):
        prefix = self.stream.recv(2, socket.MSG_WAITALL)
        if not prefix:
            raise ConnectionResetError
        frame = iec104.iec104_decode(prefix + self.stream.recv(prefix[1], socket.MSG_WAITALL))
        if isinstance(frame, iec104.IEC104_U_Message):
            self.is_started |= frame.startdt_act == 1
            reply = iec104.IEC104_U_Message(
                startdt_con=frame.startdt_act, testfr_con=frame.testfr_act
            )
            self.stream.sendall(bytes(reply))
        elif isinstance(frame, iec104.IEC104_I_Message):
            self.received_count += 1
            request = [iec104.IEC104_IO_C_IC_NA_1_IOA(qoi=20)]
            self.send_objects(request, iec104.IEC104_COT_ACTCON)
            self.sent_values = {}
            self.send_changes(values, iec104.IEC104_COT_INROGEN)
            self.send_objects(request, iec104.IEC104_COT_ACTTERM)


class EmsServer:
    """A context manager. read_values returns the argument of Connection.send_changes."""

    def __init__(self, namespace, port, read_values):
        self.read_values = read_values
        self.listener = namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM)
        self.listener.bind(("127.0.0.1", port))
        self.listener.listen()
        self.connections = {}
        self.stop = threading.Event()
        self.thread = threading.Thread(target=self.run_loop)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self.stop.set()
        self.thread.join()
        for stream in [self.listener, *self.connections]:
            stream.close()

    def run_loop(self):
        while not self.stop.wait(SCAN_PERIOD_S):
            values = self.read_values()
            for stream in select.select([self.listener], [], [], 0)[0]:
                accepted = stream.accept()[0]
                self.connections[accepted] = Connection(accepted)
            for stream, connection in list(self.connections.items()):
                with contextlib.suppress(ConnectionError):
                    while select.select([stream], [], [], 0)[0]:
                        connection.handle_frame(values)
                    if connection.is_started:
                        connection.send_changes(values)
                    continue
                self.connections.pop(stream).stream.close()
