"""Hash fields that expire get Valkey's replies, and move in from it and out to it."""

import random

import pytest
import redis

from harness import PASSWORD, split_address
from resp import Connection, log_in
from tools.local_cluster import wait_until

FAR = 7258118400
# Everything about a hash, in an order that both servers share.
DESCRIBE = """
    if redis.call('TYPE', KEYS[1]).ok ~= 'hash' then return redis.call('TYPE', KEYS[1]) end
    local names = redis.call('HKEYS', KEYS[1])
    table.sort(names)
    return {names, redis.call('HMGET', KEYS[1], unpack(names)),
            redis.call('HPEXPIRETIME', KEYS[1], 'FIELDS', #names, unpack(names)),
            redis.call('HLEN', KEYS[1]), #redis.call('HRANDFIELD', KEYS[1], 3),
            redis.call('PEXPIRETIME', KEYS[1])}"""
DUMP_BACK = """
    local payload = redis.call('DUMP', KEYS[1])
    return payload and redis.call('RESTORE', KEYS[2], ARGV[1], payload, 'REPLACE', 'ABSTTL')"""


def any_command(chance):
    pick = chance.choice
    key, other, a, b = pick("xyz"), pick("xyz"), pick("abcd"), pick("abcd")
    value, seconds = pick([1, 2, 3, "v" * 4000]), FAR + chance.randrange(4)
    count = pick([2] * 30 + [1, 0, -1, "x"])
    fields, pairs = ["FIELDS", count, a, b], ["fields", count, a, value, b, 5]
    odd = pick([0, -1, "x", 2**63 - 1])
    condition = pick([[], [], ["NX"], ["xx"], ["GT"], ["LT"], ["XX", "LT"], ["NX", "GT"], ["no"]])
    time = pick([[], ["EXAT", seconds], ["pxat", seconds * 1000 + 600], ["EXAT", seconds],
                 ["KEEPTTL"], ["PERSIST"], pick([["PXAT", 1], [pick(["EX", "PX"]), odd], ["EX"],
                                                 ["EXAT", 1, "PXAT", 1], ["KEEPTTL", "EX", 0]])])
    must = chance.sample(["NX", "XX", "FNX", "fxx"], pick([0, 0, 0, 1, 2]))
    return pick([
        ["HEXPIREAT", key, seconds, *condition, *fields],
        ["HPEXPIREAT", key, pick([seconds * 1000] * 4 + [1]), *condition, *fields],
        ["HSETEX", key, *must, *time, *pairs], ["HSETEX", key, *time, *must, *pairs],
        ["HGETEX", key, *time, *must[1:], *fields], ["HPERSIST", key, *fields],
        [pick(["HEXPIRETIME", "HPEXPIRETIME"]), key, *fields],
        [pick(["HSET", "HSETNX", "HINCRBY", "HINCRBYFLOAT"]), key, a, value],
        pick([["HDEL", key, a, b], ["HGETDEL", key, *fields], ["HTTL", "absent", *fields],
              [pick(["HEXPIRE", "HPEXPIRE"]), key, odd, *condition, *fields]]),
        pick([["EXPIREAT", key, seconds, *condition], ["PERSIST", key]]),
        pick([["RENAME", key, other], ["COPY", key, other, "REPLACE"], ["DEL", key], ["DEL", key],
              ["SET", key, "text", "NX"],
              ["EVAL", DUMP_BACK, 2, key, other, pick([0, seconds * 1000])]]),
    ])


@pytest.mark.parametrize("protocol", [2, 3])
def test_replies_are_valkey_s(shared_cluster, valkey_server, protocol):
    shared_cluster.create(f"fields{protocol}")
    ours, theirs = log_in(shared_cluster, f"fields{protocol}", "host-1"), Connection(valkey_server)
    for connection in (ours, theirs):
        connection("HELLO", protocol)
    chance = random.Random(protocol)
    for _ in range(60):
        some = [each for _ in range(50) for each in
                (any_command(chance), ["EVAL", DESCRIBE, 1, chance.choice("xyz")])]
        for command, got, wanted in zip(some, ours.pipeline(some), theirs.pipeline(some)):
            assert got == wanted, command


def contents(client):
    return {key: client.eval(DESCRIBE, 1, key) for key in client.keys()}


def test_in_from_a_running_valkey_and_out_again(shared_cluster, valkey_server, tmp_path):
    cluster, source = shared_cluster, redis.Redis(*split_address(valkey_server))
    writer, chance = Connection(valkey_server), random.Random(1)
    writer("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    writer.pipeline([["HSETEX", f"old{n % 3}", "EXAT", FAR + n % 50, "FIELDS", 1, n, n]
                     for n in range(900)] + [["HSET", "old0", "a", 1], ["EXPIREAT", "old1", FAR]])
    cluster.run("db", "import", "followed", "--from", f"redis://{valkey_server}", "--follow",
                "--password", PASSWORD)
    writer.pipeline([any_command(chance) for _ in range(2000)])
    writer.pipeline([["HPEXPIRE", "old0", 20, "FIELDS", 2, 0, 3],
                     ["HSETEX", "brief", "PX", 20, "FIELDS", 1, "a", 1]])
    wait_until(lambda: source.hlen("old0") == 299 and not source.exists("brief"))
    cluster.run("db", "import", "followed", "--finish")
    wanted = contents(source)
    assert contents(cluster.redis("followed")) == wanted

    export = ("db", "export", "followed", "--to", tmp_path / "dump.rdb", "--yes")
    assert "needs Redis 7.4" in cluster.neap(*export)
    assert (tmp_path / "dump.rdb").read_bytes().startswith(b"REDIS0012")
    assert "needs Valkey 9" in cluster.neap(*export, "--for-valkey")
    source.set("stale", 1)
    assert source.execute_command("DEBUG", "RELOAD", "NOSAVE")
    assert contents(source) == wanted
