"""Passes connections from one address to another, as a container's published port does."""

import contextlib
import socket
import threading

from harness import split_address


def pump(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(2**16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def join(caller, inside):
    with contextlib.suppress(OSError), caller, socket.create_connection(inside) as callee:
        for end in (caller, callee):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        back = threading.Thread(target=pump, args=(callee, caller), daemon=True)
        back.start()
        pump(caller, callee)
        back.join()


@contextlib.contextmanager
def forwarding(outside, inside):
    def accept():
        with contextlib.suppress(OSError):
            while True:
                ends = (server.accept()[0], split_address(inside))
                threading.Thread(target=join, args=ends, daemon=True).start()

    with socket.create_server(split_address(outside)) as server:
        accepting = threading.Thread(target=accept, daemon=True)
        accepting.start()
        try:
            yield
        finally:
            server.shutdown(socket.SHUT_RDWR)
            accepting.join()
