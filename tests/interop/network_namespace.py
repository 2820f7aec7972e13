"""A private network namespace with a veth pair, in a user namespace so that it needs no root."""

import signal
import socket
import subprocess
import sys
from pathlib import Path

DAEMON_INTERFACE = "station0"
EQUIPMENT_INTERFACE = "equipment0"
DAEMON_PROGRAMS = {"ras-controller", "ras-detector", "ras-substation"}

_SETUP = f"""
ip link set lo up
ip link add name {DAEMON_INTERFACE} type veth peer name {EQUIPMENT_INTERFACE}
ip link set dev {DAEMON_INTERFACE} up
ip link set dev {EQUIPMENT_INTERFACE} up
echo ready
exec cat
"""

_SEND_SOCKET = """
import socket, sys
created = socket.socket(*map(int, sys.argv[1:]))
socket.send_fds(socket.socket(fileno=0), [b"."], [created.fileno()])
"""


class NamespaceRefusedError(Exception):
    """The host does not allow user or network namespaces."""


class NamespaceProcess(subprocess.Popen):
    is_stop_requested = False

    def send_signal(self, number: int) -> None:
        assert not self.has_exited_unnoticed(), f"{self.args} has exited: {self.returncode}"
        self.is_stop_requested |= number in (signal.SIGKILL, signal.SIGTERM)
        super().send_signal(number)

    def has_exited_unnoticed(self) -> bool:
        """Whether it is a daemon that has ended by itself, and no test has read its status."""
        is_daemon = any(Path(argument).name in DAEMON_PROGRAMS for argument in self.args)
        if not is_daemon or self.returncode is not None or self.poll() is None:
            return False
        return not (self.is_stop_requested and self.returncode in (0, -signal.SIGKILL))


class NetworkNamespace:
    """A context manager. On exit it stops every process that it started, and fails if a daemon
    has exited unnoticed."""

    def __enter__(self):
        self.holder = subprocess.Popen(
            ["unshare", "--map-root-user", "--net", "sh", "-ec", _SETUP],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.processes = []
        if (line := self.holder.stdout.readline()) != "ready\n":
            self.holder.communicate()
            raise NamespaceRefusedError(line.strip())
        return self

    def __exit__(self, *_):
        exits = [(p.args, p.returncode) for p in self.processes if p.has_exited_unnoticed()]
        for process in self.processes:
            subprocess.Popen.send_signal(process, signal.SIGKILL)
            process.wait()
        self.holder.communicate()
        assert not exits, f"daemons have exited: {exits}"

    def start_process(self, command, **options):
        prefix = ["nsenter", f"--target={self.holder.pid}", "--user", "--net"]
        process = NamespaceProcess([*prefix, "--preserve-credentials", *command], **options)
        self.processes.append(process)
        return process

    def create_socket(self, family, kind):
        """Returns a socket that belongs to the namespace, for use in this process."""
        local, remote = socket.socketpair()
        with local, remote:
            command = [sys.executable, "-c", _SEND_SOCKET, str(int(family)), str(int(kind))]
            assert self.start_process(command, stdin=remote).wait() == 0
            _, descriptors, _, _ = socket.recv_fds(local, 1, 1)
        return socket.socket(fileno=descriptors[0])
