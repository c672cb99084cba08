"""An operator whose link to etcd is narrow."""

import contextlib
import json
import socket
import threading
import time

import pytest

from harness import neap, split_address

BYTES_PER_S = 64_000


def pump(source, sink, bytes_per_s, queue):
    with contextlib.suppress(OSError):
        while burst := source.recv(65536):
            with queue:
                for at in range(0, len(burst), 1000):
                    sink.sendall(piece := burst[at:at + 1000])
                    time.sleep(len(piece) / bytes_per_s)
        sink.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def narrow_link(address):
    """Yields the address of a proxy whose replies flow slowly, but steadily, through one queue."""
    queue = threading.Lock()

    def accept():
        with contextlib.suppress(OSError):
            while near := sockets.enter_context(listener.accept()[0]):
                far = sockets.enter_context(socket.create_connection(split_address(address)))
                for way in (near, far, 1e12, threading.Lock()), (far, near, BYTES_PER_S, queue):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    with contextlib.ExitStack() as sockets, socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.release_only
@pytest.mark.parametrize("members", [1, 3])
def test_a_purge_is_confirmed_though_the_catalog_takes_seconds_to_read(start_cluster, members):
    cluster = start_cluster("--etcd-members", members)
    cluster.run("db", "create", *(f"tenant-{number}" for number in range(1200)))
    far = cluster.dir / "far.json"
    with contextlib.ExitStack() as links:
        etcd = ["https://" + links.enter_context(narrow_link(cluster.node(name)["client"]))
                for name in cluster.names("etcd")]
        settings = json.loads(cluster.file.read_text()) | {"etcd": etcd}
        far.write_text(json.dumps(settings))
        purge = neap("db", "purge", "tenant-0", "--wait", "--json", "--cluster", far)
    assert json.loads(purge.stdout)["done"]
