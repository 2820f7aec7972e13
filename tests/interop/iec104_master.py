"""An IEC 60870-5-104 master that builds and parses every frame with scapy."""

import socket

from field_site import COMMON_ADDRESS, IEC104_ADDRESS
from scapy.contrib.scada import iec104

SEQUENCE_MODULUS = 32768
ACKNOWLEDGEMENT_WINDOW = 8


class Master:
    def __init__(self, namespace, source_host=IEC104_ADDRESS[0]):
        self.socket = namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM)
        self.socket.settimeout(30)
        self.socket.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
        self.socket.bind((source_host, 0))
        self.socket.connect(IEC104_ADDRESS)
        self.stream = self.socket.makefile("rb")
        self.sent_count = 0
        self.received_count = 0

    def start_transfer(self):
        self.socket.sendall(bytes(iec104.IEC104_U_Message(startdt_act=1)))
        assert iec104.iec104_decode(self.read_frame()).startdt_con == 1
        return self

    def read_frame(self):
        """Returns no bytes if the server has closed the connection."""
        prefix = self.stream.read(2)
        return prefix + self.stream.read(prefix[1]) if prefix else b""

    def send_request(self, information_object):
        frame = iec104.IEC104_I_Message_SingleIOA(
            tx_seq_num=self.sent_count % SEQUENCE_MODULUS,
            rx_seq_num=self.received_count % SEQUENCE_MODULUS,
            cot=iec104.IEC104_COT_ACT,
            common_asdu_address=COMMON_ADDRESS,
            io=[information_object],
        )
        self.socket.sendall(bytes(frame))
        self.sent_count += 1

    def send_acknowledgement(self, count):
        self.socket.sendall(bytes(iec104.IEC104_S_Message(rx_seq_num=count % SEQUENCE_MODULUS)))

    def read_until(self, is_last):
        """Returns the I-frames up to the first that satisfies is_last, checking their numbers."""
        frames = []
        while not (frames and is_last(frames[-1])):
            content = self.read_frame()
            assert content, "the server closed the connection"
            frame = iec104.iec104_decode(content)
            if isinstance(frame, iec104.IEC104_I_Message):
                assert frame.tx_seq_num == self.received_count % SEQUENCE_MODULUS
                self.received_count += 1
                frames.append(frame)
                if self.received_count % ACKNOWLEDGEMENT_WINDOW == 0:
                    self.send_acknowledgement(self.received_count)
        return frames

    def interrogate_station(self):
        """Returns the information objects by address."""
        self.send_request(iec104.IEC104_IO_C_IC_NA_1_IOA(qoi=20))
        frames = self.read_until(lambda frame: frame.cot == iec104.IEC104_COT_ACTTERM)
        return {
            point.information_object_address: point
            for frame in frames
            if frame.cot == iec104.IEC104_COT_INROGEN
            for point in frame.io
        }
