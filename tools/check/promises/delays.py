"""A line that holds packets back. Each node has a TUN device, and what it routes there comes out
of the receiver's device a while later."""
import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import socket
import struct
import time

from .wire import ADDRESS, NODES

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000  # As in linux/if_tun.h.


def device_of(node: str) -> str:
    return "late-" + node


class DelayLine:
    def __init__(self) -> None:
        self.seconds = {(sender, receiver): multiprocessing.RawValue("d")
                        for sender in NODES for receiver in NODES}
        self.delivered = multiprocessing.RawValue("q")
        self.devices = {node: os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for node in NODES}
        for node, device in self.devices.items():
            fcntl.ioctl(device, TUNSETIFF,
                        struct.pack("16sH22x", device_of(node).encode(), IFF_TUN | IFF_NO_PI))

    def run(self) -> None:
        """For ever, in a process of its own."""
        senders = {device: node for node, device in self.devices.items()}
        receivers = {socket.inet_aton(ADDRESS[node]): node for node in NODES}
        held: dict[tuple[str, str], collections.deque[tuple[float, bytes]]] = (
            collections.defaultdict(collections.deque))
        while True:
            due = min((packets[0][0] for packets in held.values() if packets), default=None)
            wait_s = None if due is None else max(0, due - time.monotonic())
            for device in select.select(senders, [], [], wait_s)[0]:
                with contextlib.suppress(BlockingIOError):
                    for _ in range(64):
                        packet = os.read(device, 65536)
                        if receiver := receivers.get(packet[16:20]):
                            link = senders[device], receiver
                            held[link].append((time.monotonic() + self.seconds[link].value, packet))
            for (_, receiver), packets in held.items():
                while packets and packets[0][0] <= time.monotonic():
                    os.write(self.devices[receiver], packets.popleft()[1])
                    self.delivered.value += 1
