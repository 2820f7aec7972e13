"""Captures with dumpcap and decodes with tshark."""

import subprocess

from cluster_support import wait_until

# Values of Wireshark's expert information; `tshark -G values` lists them.
WARNING_SEVERITY = 0x600000
TCP_SEQUENCE_GROUP = 0x2000000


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
        """Judges each finding by itself, so that a TCP retransmission or reset in a packet does not
        hide a finding about its payload."""
        fields = ("_ws.expert.severity", "_ws.expert.group", "_ws.expert.message")
        return [
            messages
            for severities, groups, messages in self.read_fields("_ws.expert", *fields)
            if any(
                int(severity) >= WARNING_SEVERITY and int(group) != TCP_SEQUENCE_GROUP
                for severity, group in zip(severities, groups, strict=True)
            )
        ] + self.read_fields("_ws.malformed", "_ws.expert.message")
