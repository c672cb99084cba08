"""A copy of a host's folder is started while the original is frozen, or after it has died."""

import base64
import contextlib
import shutil
import subprocess

import pytest
import redis

import stored
from harness import NEAP, PASSWORD
from tools.local_cluster import wait_until


def answer(client, *command):
    with contextlib.suppress(redis.RedisError):
        return client.execute_command(*command)


class Twins:
    """The original leads a database of two replicas, and is frozen. The copy lacks its last write.
    Its address is as if a name, which now leads to the copy's machine."""

    def __init__(self, cluster, undo, folder, port):
        self.cluster, self.undo, self.log = cluster, undo, folder / "log"
        self.original, node = cluster.create("acme"), cluster.node("host-0")
        cluster.run("db", "move", "acme", "--to", "host-0")
        self.original.set("key", "older")
        cluster.pause("host-0")
        undo.callback(cluster.resume, "host-0")
        shutil.copytree(node["dir"], folder / "copy")
        cluster.resume("host-0")
        wait_until(lambda: answer(self.original, "SET", "key", "old"))
        cluster.pause("host-0")

        peer, key = node["peer"].replace("127.0.0.1", "127.0.0.2"), b"neap/start/host-0"
        start = base64.b64decode(stored.etcd(cluster, "range", key=key)["kvs"][0]["value"])
        stored.etcd(cluster, "put", key=key,
                    value=start.replace(node["peer"].encode(), peer.encode()))
        self.flags = ["--dir", folder / "copy", "--peer", peer, "--client", f"127.0.0.1:{port}",
                      "--http", f"127.0.0.1:{port + 1}"]
        self.copy = redis.Redis(port=port, username="acme", password=PASSWORD, socket_timeout=10)

    def serve(self, role, *flags):
        config = self.cluster.dir / "config" / f"{role}-0.toml"
        log = self.undo.enter_context(self.log.open("a"))
        process = self.undo.enter_context(subprocess.Popen(
            [NEAP, "serve", role, "--config", config, *flags], stdout=log, stderr=log))
        self.undo.callback(process.kill)
        return process

    def start_the_copy(self):
        """Returns the first value that it reads, once it has also taken a write."""
        self.serve("host", *self.flags)
        first = wait_until(lambda: answer(self.copy, "GET", "key"))
        wait_until(lambda: answer(self.copy, "SET", "key", "new"))
        return first


@pytest.fixture
def twins(start_cluster, tmp_path, port):
    cluster = start_cluster("--hosts", 2, "--workers", 0)
    with contextlib.ExitStack() as undo:
        yield Twins(cluster, undo, tmp_path, port)


@pytest.mark.release_only
def test_an_original_that_has_not_heard_of_its_copy_reads_nothing_stale(twins):
    twins.cluster.kill("etcd-0")  # So the original hears of no new address.
    etcd = twins.serve("etcd")
    assert twins.start_the_copy() == b"old"
    etcd.kill()
    twins.cluster.resume("host-0")
    assert answer(twins.original, "GET", "key") in (None, b"new")


@pytest.mark.release_only
def test_a_copy_catches_up_once_the_original_has_died(twins):
    twins.cluster.kill("host-0")
    assert twins.start_the_copy() == b"old"


@pytest.mark.release_only
def test_a_frozen_original_gives_way_to_a_copy(twins):
    assert twins.start_the_copy() == b"old"
    twins.cluster.resume("host-0")
    assert answer(twins.original, "GET", "key") in (None, b"new")
    wait_until(lambda: "has been started again" in twins.cluster.log("host-0"))
