"""A GOOSE encoder and decoder for the equipment's side, sharing no code with the product."""

import hashlib
import hmac
import ipaddress
import socket
import struct

from network_namespace import EQUIPMENT_INTERFACE

ETHER_TYPE = 0x88B8
EQUIPMENT_MAC = "02:00:00:00:00:01"
POSITION_CLOSED, POSITION_OPEN = b"\x06\x80", b"\x06\x40"
QUALITY_GOOD, QUALITY_TEST = b"\x03\x00\x00", b"\x03\x00\x10"


def encode_element(tag, content):
    size = len(content)
    return bytes([tag]) + (bytes([size]) if size < 128 else b"\x82" + size.to_bytes(2)) + content


def encode_integer(tag, value):
    return encode_element(tag, value.to_bytes(value.bit_length() // 8 + 1))


def encode_time(tag, seconds):
    return encode_element(tag, int(seconds * 2**24).to_bytes(7) + b"\x0a")


def encode_float(value):
    return encode_element(0x87, b"\x08" + struct.pack(">f", value))


def decode_elements(data):
    """Returns the (tag, content) of each element."""
    elements = []
    while data:
        start, size = 2, data[1]
        if size >= 128:
            start += size - 128
            size = int.from_bytes(data[2:start])
        elements.append((data[0], data[start : start + size]))
        data = data[start + size :]
    return elements


def encode_pdu(block, state_number, seconds, members, is_simulated=False):
    """block is a subscription of station_lan.toml; members are the encoded top-level entries."""
    fields = [
        encode_element(0x80, block["reference"].encode()),
        encode_integer(0x81, 2000),
        encode_element(0x82, block["data_set"].encode()),
        encode_time(0x84, seconds),
        encode_integer(0x85, state_number),
        encode_integer(0x86, 0),
        encode_integer(0x87, int(is_simulated)),
        encode_integer(0x88, block["revision"]),
        encode_integer(0x8A, len(members)),
        encode_element(0xAB, b"".join(members)),
    ]
    return encode_element(0x61, b"".join(fields))


def decode_pdu(pdu):
    """Returns the gocbRef of a goosePdu, and the contents of its members."""
    fields = dict(decode_elements(decode_elements(pdu)[0][1]))
    return fields[0x80].decode(), [content for _, content in decode_elements(fields[0xAB])]


class EthernetWire:
    """Sends with a VLAN tag if vlan_id is given."""

    def __init__(self, namespace, vlan_id):
        self.tag = b"" if vlan_id is None else struct.pack(">HH", 0x8100, 0x8000 | vlan_id)
        self.socket = namespace.create_socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.socket.bind((EQUIPMENT_INTERFACE, ETHER_TYPE))

    def send_pdu(self, _config, app_id, pdu):
        header = struct.pack(">HHHI", ETHER_TYPE, app_id, len(pdu) + 8, 0)
        addresses = bytes.fromhex("010ccd010001" + EQUIPMENT_MAC.replace(":", ""))
        self.socket.send(addresses + self.tag + header + pdu)

    def receive_pdu(self):
        """Returns the APPID and the PDU."""
        frame = self.socket.recv(2048)
        app_id, length = struct.unpack_from(">HH", frame, 14)
        return app_id, frame[22 : 14 + length]


class RoutableWire:
    """Sends version 1 of the session header, and signs and checks each datagram."""

    def __init__(self, namespace, address, key):
        self.key = key
        self.socket = namespace.create_socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(address)
        if ipaddress.ip_address(address[0]).is_multicast:
            loopback = socket.inet_aton("127.0.0.1")
            membership = socket.inet_aton(address[0]) + loopback
            self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
            self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, loopback)

    def compute_trailer(self, content):
        return encode_element(0x85, hmac.digest(self.key, content, hashlib.sha256)[:16])

    def send_pdu(self, config, app_id, pdu):
        payload = struct.pack(">BBHH", 0x81, 0, app_id, len(pdu)) + pdu
        header = struct.pack(">IIHIHBBI", len(payload) + 40, 0, 1, 0, 0, 0, 2, 1)
        content = bytes.fromhex("0140a1188016") + header + len(payload).to_bytes(4) + payload
        host, port = config["udp"]["listen"].split(":")
        (host,) = config["udp"].get("groups", [host])
        self.socket.sendto(content + self.compute_trailer(content), (host, int(port)))

    def receive_pdu(self):
        datagram = self.socket.recv(2048)
        assert datagram[-18:] == self.compute_trailer(datagram[:-18])
        return int.from_bytes(datagram[33:35]), datagram[37:-18]
