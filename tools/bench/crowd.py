"""Clients that all dial one server over TLS at once, and dial again if they are kept waiting."""

import contextlib
import heapq
import multiprocessing
import random
import resource
import selectors
import socket
import ssl
import time
from collections.abc import Callable, Generator, Iterator
from typing import TypeVar

from .harness import BenchmarkError
from .load import PASSWORD

T = TypeVar("T")

PROCESSES = 10
TIMEOUT_S = 2
BACKOFF_S = 0.2
DIALS_IN_A_TURN = 50


def login_steps(link: socket.socket, context: ssl.SSLContext, host: str,
                user: str) -> Iterator[bool]:
    """Yields False whenever it needs more input, and True once it is in."""
    heard, to_say = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(heard, to_say, server_hostname=host)

    def finish(step: Callable[[], T]) -> Generator[bool, None, T]:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return step()
            link.sendall(to_say.read())
            yield False
            if not heard.write(link.recv(65536)):
                raise ConnectionResetError

    yield from finish(tls.do_handshake)
    tls.write(f"AUTH {user} {PASSWORD}\r\n".encode())
    reply = yield from finish(tls.read)
    if not reply or reply.startswith(b"-TRYAGAIN"):
        raise ConnectionResetError
    if reply != b"+OK\r\n":
        raise BenchmarkError(f"AUTH got {reply!r}")
    yield True


def part_of_crowd(address: str, authority: str, users: list[str], limit_s: float) -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    host, _, port = address.rpartition(":")
    context = ssl.create_default_context(cafile=authority)
    selector, began = selectors.DefaultSelector(), time.monotonic()
    waiting = sorted((0.0, user) for user in users)
    trying: dict[socket.socket, tuple[float, str]] = {}  # The oldest first.
    admitted = []

    def dial(user: str) -> None:
        link = socket.socket()
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.setblocking(False)
        link.connect_ex((host, int(port)))
        trying[link] = now, user
        steps = login_steps(link, context, host, user)
        selector.register(link, selectors.EVENT_WRITE, (link, steps))

    def give_up(link: socket.socket) -> None:
        heapq.heappush(waiting, (now + random.uniform(0, BACKOFF_S), trying.pop(link)[1]))
        selector.unregister(link)
        link.close()

    while (waiting or trying) and (now := time.monotonic() - began) < limit_s:
        while trying and now - trying[oldest := next(iter(trying))][0] > TIMEOUT_S:
            give_up(oldest)
        for _turn in range(DIALS_IN_A_TURN):
            if waiting and waiting[0][0] <= now:
                dial(heapq.heappop(waiting)[1])
        for key, _events in selector.select(0.005):
            link, steps = key.data
            try:
                is_in = next(steps)
            except OSError:
                give_up(link)
                continue
            if is_in:
                del trying[link]
                selector.unregister(link)
                admitted.append(link)
            else:
                selector.modify(link, selectors.EVENT_READ, key.data)
    return len(admitted)


def storm(address: str, authority: str, users: list[str], limit_s: float = 60) -> float:
    """A client logs in as each of the users. Returns the seconds until the last is in."""
    with multiprocessing.get_context("fork").Pool(PROCESSES) as pool:
        began = time.monotonic()
        parts = [(address, authority, users[i::PROCESSES], limit_s) for i in range(PROCESSES)]
        admitted = sum(pool.starmap(part_of_crowd, parts, chunksize=1))
        if admitted < len(users):
            raise BenchmarkError(f"only {admitted} of {len(users)} clients got in")
        return time.monotonic() - began
