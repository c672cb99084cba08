"""Open bugs that fit no other file. The README describes each."""

import os
from pathlib import Path

import pytest
import redis

from tools.local_cluster import wait_until

pytestmark = pytest.mark.release_only


def succeeds(command, *args):
    try:
        command(*args)
    except redis.ResponseError:
        return False
    return True


@pytest.mark.xfail(reason="bug 1.13: a salvage does not count a collection again", strict=False)
def test_a_salvaged_hash_counts_the_fields_that_it_has_left(start_cluster):
    cluster = start_cluster("--hosts", 1, "--replicas", 1, "--compression", "none")
    fields = {f"field-{number:04}": os.urandom(100) for number in range(5000)}
    cluster.create("acme").hset("hash", mapping=fields)
    cluster.run("db", "purge", "acme", "--wait")
    cluster.kill("host-0")
    for file in Path(cluster.node("host-0")["dir"], "files").iterdir():
        file.write_bytes(file.read_bytes().replace(fields["field-2500"], bytes(100)))
    cluster.up()
    cluster.run("db", "verify", "acme", check=False)
    cluster.run("db", "salvage", "acme", "--yes")
    client = cluster.redis("acme")
    assert client.hlen("hash") == sum(map(bool, client.hmget("hash", list(fields))))


@pytest.mark.xfail(reason="bug 5.7: reading as a group counts as growth", strict=False)
def test_a_stream_can_be_drained_past_the_quota(cluster):
    client = cluster.create("acme", "--max-bytes", "1MiB")
    client.xgroup_create("jobs", "workers", mkstream=True)
    for _ in range(40):
        succeeds(client.xadd, "jobs", {"job": os.urandom(100_000)})
    cluster.run("db", "purge", "acme", "--wait")
    wait_until(lambda: not succeeds(client.xadd, "jobs", {"job": "one more"}))
    assert client.xreadgroup("workers", "first", {"jobs": ">"}, count=1)


@pytest.mark.xfail(reason="bug 8.2: a move waits for a dead host to be replaced", strict=False)
def test_a_drain_ends_though_a_moving_database_lists_a_dead_host(start_cluster):
    cluster = start_cluster("--hosts", 6)
    for name in ("a", "b"):
        cluster.create(name).set("key", "value")
    cluster.run("host", "drain", "host-4")
    cluster.kill("host-0")
    cluster.run("host", "undrain", "host-4")
    cluster.kill("host-5")
    cluster.run("host", "remove", "host-5", "--yes", "--timeout", "20s")
    cluster.run("host", "drain", "host-3", "--timeout", "20s")
