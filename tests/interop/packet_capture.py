"""Captures with dumpcap and decodes with tshark."""

import subprocess

from cluster_support import wait_until


class PacketCapture:
    def __init__(self, namespace, interface, capture_filter, path):
        self.path = path
        command = ["dumpcap", "-q", "-i", interface, "-f", capture_filter, "-B", "32", "-w", path]
        namespace.start_process(command, stderr=subprocess.DEVNULL)
        wait_until(lambda: path.exists() and path.stat().st_size > 0)

    def read_fields(self, display_filter, *fields):
        """Returns, for each matching packet so far, each field's list of values."""
        options = [option for field in fields for option in ("-e", field)]
        command = ["tshark", "-n", "-r", self.path, "-Y", display_filter, "-T", "fields", *options]
        result = subprocess.run(command, capture_output=True, text=True, env={"TZ": "UTC"})
        # dumpcap may be in the middle of writing a packet.
        assert result.returncode == 0 or "cut short" in result.stderr, result.stderr
        rows = (line.split("\t") for line in result.stdout.splitlines())
        return [[cell.split(",") for cell in row] for row in rows]

    def wait_for_fields(self, display_filter, *fields):
        """Returns the fields of the first matching packet."""
        wait_until(lambda: self.read_fields(display_filter, *fields))
        return self.read_fields(display_filter, *fields)[0]

    def list_faulty_packets(self):
        # The kernel's retransmissions, and its reports of them, say nothing about the payload.
        retransmission = "tcp.analysis.flags or tcp.options.sack.dsack"
        faulty = f'_ws.malformed or (_ws.expert.severity >= "Warning" and not ({retransmission}))'
        return self.read_fields(f"({faulty}) and not tcp.flags.reset == 1", "_ws.expert.message")
