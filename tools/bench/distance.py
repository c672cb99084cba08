"""Puts a delay between the hosts of a cluster on loopback. It needs neither root nor netem."""

import collections
import contextlib
import multiprocessing
import os
import select
import socket
import time
from collections.abc import Iterator
from pathlib import Path

from .cluster import Cluster
from .harness import Setting


def carry(ends: list[socket.socket], delay_s: float) -> None:
    """Until either end hangs up."""
    on_the_way: collections.deque[tuple[float, socket.socket, bytes]] = collections.deque()
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while True:
        wait_s = max(on_the_way[0][0] - time.monotonic(), 0) if on_the_way else None
        for end in select.select(ends, [], [], wait_s)[0]:
            due = time.monotonic() + delay_s
            if not (data := end.recv(1 << 18)):
                return
            on_the_way.append((due, ends[ends[0] is end], data))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            _, to, data = on_the_way.popleft()
            to.sendall(data)


def relay(listener: socket.socket, delay_s: float) -> None:
    """With a process for each connection."""
    with contextlib.suppress(OSError):
        Path("/proc/self/timerslack_ns").write_text("1")
    while True:
        with listener.accept()[0] as near:
            if os.fork() == 0:
                port = listener.getsockname()[1]
                listener.close()
                with contextlib.suppress(OSError):
                    carry([near, socket.create_connection(("127.0.0.1", port))], delay_s)
                os._exit(0)


@contextlib.contextmanager
def apart(setting: Setting, cluster: Cluster, round_trip_s: float) -> Iterator[dict[str, str]]:
    """Gives the variables with which to start the hosts again."""
    ports = [int(host["peer"].rpartition(":")[2]) for host in cluster.nodes("host")]
    with contextlib.ExitStack() as undo:
        for port in ports:
            with socket.create_server(("127.0.0.2", port)) as listener:
                process = multiprocessing.get_context("fork").Process(
                    target=relay, args=(listener, round_trip_s / 2))
                process.start()
            undo.callback(process.join)
            undo.callback(process.kill)
        yield {"LD_PRELOAD": str(setting.tools / "libdetour.so"),
               "NEAP_BENCH_DETOUR": "," + "".join(f"{port}," for port in ports)}
