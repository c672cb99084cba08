"""An operator whose link to etcd is narrow."""

import contextlib
import json
import socket
import threading
import time

from harness import neap, split_address

BYTES_PER_S = 16_000


def pump(source, sink, bytes_per_s):
    with contextlib.suppress(OSError):
        while piece := source.recv(4096):
            sink.sendall(piece)
            time.sleep(len(piece) / bytes_per_s)
        sink.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def narrow_link(address):
    """Yields the address of a proxy whose replies flow slowly, but steadily."""
    def accept():
        with contextlib.suppress(OSError):
            while near := sockets.enter_context(listener.accept()[0]):
                far = sockets.enter_context(socket.create_connection(split_address(address)))
                for way in (near, far, 1e12), (far, near, BYTES_PER_S):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    with contextlib.ExitStack() as sockets, socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_a_purge_is_confirmed_though_the_catalog_takes_seconds_to_read(cluster):
    cluster.run("db", "create", *(f"tenant-{number}" for number in range(300)))
    far = cluster.dir / "far.json"
    with narrow_link(cluster.node("etcd-0")["client"]) as address:
        settings = json.loads(cluster.file.read_text()) | {"etcd": [f"https://{address}"]}
        far.write_text(json.dumps(settings))
        purge = neap("db", "purge", "tenant-0", "--wait", "--json", "--cluster", far)
    assert json.loads(purge.stdout)["done"]
