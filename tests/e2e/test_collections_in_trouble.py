"""Collections after a salvage, and past a quota."""

import os

import pytest
import redis

from resp import is_error, log_in
from tools.local_cluster import wait_until

pytestmark = pytest.mark.release_only


def succeeds(command, *args):
    try:
        command(*args)
    except redis.ResponseError:
        return False
    return True


def test_a_salvaged_hash_counts_the_fields_that_it_has_left(start_cluster):
    cluster = start_cluster("--hosts", 2, "--compression", "none")
    fields = {f"field-{number:04}": os.urandom(100) for number in range(5000)}
    cluster.create("acme").hset("hash", mapping=fields)
    cluster.run("db", "purge", "acme", "--wait")
    cluster.kill("host")
    for file in cluster.dir.glob("host-*/files/*"):
        file.write_bytes(file.read_bytes().replace(fields["field-2500"], bytes(100)))
    cluster.up()
    cluster.run("db", "verify", "acme", check=False)
    cluster.run("db", "salvage", "acme", "--yes")
    client = cluster.redis("acme")
    assert client.hlen("hash") == sum(map(bool, client.hmget("hash", list(fields))))
    assert 4000 < len(client.hgetall("hash")) < 5000


def test_a_stream_can_be_drained_past_the_quota(cluster):
    client = cluster.create("acme", "--max-bytes", "1MiB")
    client.xgroup_create("jobs", "workers", mkstream=True)
    for _ in range(40):
        succeeds(client.xadd, "jobs", {"job": os.urandom(100_000)})
    cluster.run("db", "purge", "acme", "--wait")
    wait_until(lambda: not succeeds(client.xadd, "jobs", {"job": "one more"}))
    assert client.xreadgroup("workers", "first", {"jobs": ">"}, count=1)


def test_a_script_may_remove_a_short_member_that_a_long_one_follows(cluster):
    client = cluster.create("acme")
    members = [b"%02d" % number + b"m" * (300 if number % 2 else 1) for number in range(60)]
    client.zadd("ranks", dict.fromkeys(members, 0))
    cluster.run("db", "purge", "acme", "--wait")
    cluster.run("db", "set", "acme", "--max-bytes", "1")
    assert not succeeds(client.set, "another", "value")
    for member in members:
        assert client.eval("return redis.call('ZREM', 'ranks', ARGV[1])", 0, member) == 1


def test_past_the_quota_a_refused_write_does_not_take_its_pipelines_scripts_with_it(cluster):
    cluster.create("acme", "--max-bytes", "1MiB")
    client = log_in(cluster, "acme")
    client("RPUSH", "jobs", "first", "second")
    client("SET", "large", os.urandom(4 << 20))
    wait_until(lambda: is_error(client("SET", os.urandom(9), 1), "ERR the database's files"))
    for command in ("lpop", "llen"):
        script = ["EVAL", f"return redis.call('{command}', 'jobs')", 0]
        refused, reply = client.pipeline([["SET", "new", "x" * 999], script])
        assert refused[0] == "-" and reply[0] != "-", reply
