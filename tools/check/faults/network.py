"""Where the nodes run: on loopback, or each in a network namespace that can be cut off."""

import ctypes
import os
import subprocess
from collections.abc import Callable

from .line import BadLine

CLONE_NEWNET = 0x40000000


class Loopback:
    """Needs no privilege, and can cut no link."""

    def add(self, node: str) -> str:
        """Returns the address of the node's machine."""
        return "127.0.0.1"

    def prefix(self, node: str) -> list[str]:
        """What to put before a command to run it on the node's machine."""
        return []


class Namespaces(Loopback):
    """Moves this process into a namespace of its own, with a bridge that leads nowhere else.

    The namespaces have no names, so they end with this process, however it ends.
    """

    SUBNET = "198.18.0"  # Set aside for testing, by RFC 2544.

    def __init__(self) -> None:
        self.home = os.open("/proc/self/ns/net", os.O_RDONLY)
        call_libc("unshare", CLONE_NEWNET)
        self.keepers: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        self.cuts: list[tuple[str, str]] = []
        feed(["ip", "-batch", "-"], "link set lo up",
             # Left alone, it would take the address of one of its ports, which come and go.
             "link add hub address 02:00:00:00:00:01 up type bridge",
             f"address add {self.SUBNET}.254/24 dev hub")

    def close(self) -> None:
        """Moves this process back."""
        for keeper in self.keepers.values():
            keeper.communicate()
        call_libc("setns", self.home, CLONE_NEWNET)
        os.close(self.home)

    def add(self, node: str) -> str:
        keeper = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert keeper.stdout is not None
        keeper.stdout.readline()
        self.keepers[node] = keeper
        address = self.addresses[node] = f"{self.SUBNET}.{len(self.keepers)}"
        feed(["ip", "-batch", "-"], f"link add {node} type veth peer name eth0 netns {keeper.pid}",
             f"link set {node} master hub up")
        feed([*self.prefix(node), "ip", "-batch", "-"], "link set lo up", "link set eth0 up",
             f"address add {address}/24 dev eth0")
        return address

    def prefix(self, node: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.keepers[node].pid}/ns/net"]

    def cut(self, links: list[tuple[str, str]]) -> None:
        """Drops the packets from the first node of each pair to the second. Cuts may overlap."""
        self.cuts += links
        self.filter(links)

    def heal(self, links: list[tuple[str, str]]) -> None:
        for link in links:
            self.cuts.remove(link)
        self.filter(links)

    def impair(self, node: str, delay_s: float, loss: float) -> Callable[[], None]:
        """Puts a bad line between the node and the bridge, and returns what takes it out."""
        near, far, side = (f"{node}-{part}" for part in ("near", "far", "side"))
        line = BadLine(near, far, delay_s, loss)
        feed(["ip", "-batch", "-"], f"link add {side} up type bridge",
             f"link set {near} master {side} up", f"link set {far} master hub up")
        line.start()
        feed(["ip", "-batch", "-"], f"link set {node} master {side}")

        def mend() -> None:
            feed(["ip", "-batch", "-"], f"link set {node} master hub")
            line.close()
            feed(["ip", "-batch", "-"], f"link delete {side}")

        return mend

    def filter(self, changed: list[tuple[str, str]]) -> None:
        # On arrival, so that the sender's kernel learns nothing.
        for node in {receiver for _, receiver in changed}:
            feed([*self.prefix(node), "nft", "--file", "-"], "flush ruleset", "add table ip faults",
                 "add chain ip faults input { type filter hook input priority 0; }",
                 *(f"add rule ip faults input ip saddr {self.addresses[sender]} drop"
                   for sender, receiver in self.cuts if receiver == node))


def call_libc(function: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def feed(command: list[str], *lines: str) -> None:
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)
