"""A copy of a host's folder is started while the original is frozen, or after it has died."""

import base64
import contextlib
import re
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
    """The original has a database's only replica, and is frozen. Its address is as if a name, which
    now leads to the copy's machine."""

    def __init__(self, cluster, undo, folder, port):
        self.cluster, self.undo, self.log = cluster, undo, folder / "log"
        self.original, node = cluster.create("acme"), cluster.node("host-0")
        self.original.set("key", "old")
        cluster.pause("host-0")
        undo.callback(cluster.resume, "host-0")
        shutil.copytree(node["dir"], folder / "copy")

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

    def start_the_copy(self, *flags):
        """Returns it once it has taken a write, or else with the word that it waits for."""
        self.log.write_text("")
        process = self.serve("host", *self.flags, *flags)
        wait_until(lambda: self.word() or answer(self.copy, "SET", "key", "new"))
        return process, self.word()

    def word(self):
        return re.findall(r"--stopped-at ([\d.:]+/\d+)\D", self.log.read_text())[:1]

    def read_from_the_original_after_the_copy_has_started(self):
        """Returns what the original answers with etcd down, and what the copy did before."""
        self.cluster.kill("etcd-0")  # So the original hears of no new address.
        etcd = self.serve("etcd")
        self.start_the_copy()
        copys = answer(self.copy, "GET", "key")
        etcd.kill()
        self.cluster.resume("host-0")
        return answer(self.original, "GET", "key"), copys


@pytest.fixture
def twins(start_cluster, tmp_path, port):
    cluster = start_cluster("--hosts", 1, "--replicas", 1, "--workers", 0)
    with contextlib.ExitStack() as undo:
        yield Twins(cluster, undo, tmp_path, port)


@pytest.mark.release_only
def test_a_copy_at_the_same_address_leaves_no_stale_only_replica(twins):
    assert twins.read_from_the_original_after_the_copy_has_started() == (None, None)
    twins.serve("etcd")
    wait_until(lambda: answer(twins.original, "GET", "key") == b"old")


@pytest.mark.release_only
def test_a_copy_goes_on_once_the_kernel_shows_that_the_original_has_died(twins):
    _, word = twins.start_the_copy()
    assert word
    twins.cluster.kill("host-0")
    wait_until(lambda: answer(twins.copy, "GET", "key") == b"old")


@pytest.mark.release_only
def test_a_frozen_original_gives_way_to_a_copy_that_was_told_it_had_stopped(twins):
    waiting, word = twins.start_the_copy()
    waiting.kill()
    waiting.wait()
    assert not twins.start_the_copy("--stopped-at", *word)[1]
    twins.cluster.resume("host-0")
    assert answer(twins.original, "GET", "key") != b"old"


@pytest.mark.release_only
def test_a_clone_of_the_whole_machine_leaves_no_stale_only_replica(twins):
    # Like a clone, the copy then finds nothing to show that it is not the original.
    stored.etcd(twins.cluster, "deleterange", key=b"neap/tenures/host-0")
    assert twins.read_from_the_original_after_the_copy_has_started() == (None, b"new")
