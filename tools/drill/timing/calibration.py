"""What a machine can do with no Neap in the way. The table's limits are counted from this."""

import contextlib
import os
import socket
import ssl
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

BLOCK = bytes(2**20)


def median_s(act: Callable[[], object], count: int = 100) -> float:
    def timed() -> float:
        began = time.perf_counter()
        act()
        return time.perf_counter() - began

    return statistics.median(timed() for _ in range(count))


def bytes_per_s(write: Callable[[bytes], object], finish: Callable[[], object], mib: int) -> float:
    began = time.perf_counter()
    for _ in range(mib):
        write(BLOCK)
    finish()
    return mib * len(BLOCK) / (time.perf_counter() - began)


def time_handshake(credentials: Path) -> float:
    """Processor time at each end, with certificates both ways."""
    contexts = [ssl.SSLContext(side) for side in (ssl.PROTOCOL_TLS_CLIENT, ssl.PROTOCOL_TLS_SERVER)]
    for context in contexts:
        context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
        context.load_verify_locations(credentials / "ca.pem")
        context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    count, began = 50, time.thread_time()
    for _ in range(count):
        there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
        ends = [contexts[0].wrap_bio(back, there), contexts[1].wrap_bio(there, back, True)]
        for end in 4 * ends:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
    return (time.thread_time() - began) / count / 2


def time_disk(folder: Path, mib: int) -> dict[str, float]:
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        def commit() -> None:
            os.pwrite(file.fileno(), BLOCK[:4096], 0)
            os.fdatasync(file)

        rate = bytes_per_s(file.write, lambda: os.fdatasync(file), mib)
        return {"disk_bytes_per_s": rate, "sync_s": median_s(commit)}


def acknowledge(listener: socket.socket) -> None:
    """Answers each byte that is not zero, and drops the rest."""
    with listener, listener.accept()[0] as peer:
        while received := peer.recv(len(BLOCK)):
            if received[-1]:
                peer.sendall(b"!")


def time_network(own: str, neighbour: str, port: int, mib: int) -> dict[str, float]:
    """Every machine sends to the next, so that each sends and receives at about the same time."""
    listener = socket.create_server((own if own.startswith("127.") else "", port))
    answering = threading.Thread(target=acknowledge, args=[listener], daemon=True)
    answering.start()
    for _ in range(200):
        time.sleep(0.1)
        with contextlib.suppress(ConnectionRefusedError), \
                socket.create_connection((neighbour, port), timeout=20) as line:
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

            def exchange() -> None:
                line.sendall(b"?")
                line.recv(1)

            figures = {"trip_s": median_s(exchange),
                       "network_bytes_per_s": bytes_per_s(line.sendall, exchange, mib)}
            break
    else:
        return {}
    answering.join(20)
    return figures
