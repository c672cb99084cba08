"""A network cable that delays and loses packets. It needs no netem, which some kernels lack."""

import collections
import fcntl
import os
import random
import select
import struct
import threading
import time

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x0002, 0x1000
LARGEST_FRAME = 1 << 16


def open_tap(name: str) -> int:
    """The device lasts until the descriptor is closed."""
    tap = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
    return tap


class BadLine:
    """Joins two new devices. What enters the near one is delayed, or lost."""

    def __init__(self, near: str, far: str, delay_s: float, loss: float) -> None:
        self.near, self.far = open_tap(near), open_tap(far)
        self.delay_s = delay_s
        self.loss = loss
        self.closing = threading.Event()
        self.thread = threading.Thread(target=self.carry, daemon=True)

    def start(self) -> None:
        """Once both devices are up."""
        self.thread.start()

    def close(self) -> None:
        self.closing.set()
        self.thread.join()
        os.close(self.near)
        os.close(self.far)

    def carry(self) -> None:
        on_the_way: collections.deque[tuple[float, bytes]] = collections.deque()
        while not self.closing.is_set():
            wait = max(on_the_way[0][0] - time.monotonic(), 0) if on_the_way else 0.05
            for tap in select.select([self.near, self.far], [], [], wait)[0]:
                frame = os.read(tap, LARGEST_FRAME)
                if tap == self.far:
                    os.write(self.near, frame)
                elif random.random() >= self.loss:
                    on_the_way.append((time.monotonic() + self.delay_s, frame))
            while on_the_way and on_the_way[0][0] <= time.monotonic():
                os.write(self.far, on_the_way.popleft()[1])
