"""Corners that random commands don't reach get the same replies from Neap as from redis-server."""

import random
import socket

import pytest

from resp import Connection, encode, log_in
from tools.local_cluster import wait_until


@pytest.fixture
def servers(shared_cluster, redis_server, request):
    """For each of the two, a way to open a connection."""
    name = request.node.name.removeprefix("test_").replace("_", "-")[:40].rstrip("-")
    shared_cluster.create(name)
    return lambda: log_in(shared_cluster, name, "host-1"), lambda: Connection(redis_server)


def check(servers, commands):
    ours, theirs = (connect().pipeline(commands) for connect in servers)
    for command, got, wanted in zip(commands, ours, theirs, strict=True):
        assert got == wanted, command


def test_ranges_by_member_when_scores_differ(servers):
    chance = random.Random(1)
    commands = []
    for size, rising in [(9, False), (100, False), (9, True), (700, True)]:
        key, names = f"z{size}{rising}", [f"m{n:04}" for n in range(size)]
        for n, name in enumerate(names):
            commands.append(["ZADD", key, n // 3 if rising else chance.randrange(4), name])
        for _ in range(100):
            bounds = ["-", "+"] + [side + chance.choice(names) for side in "[(" * 3]
            low, high = chance.choices(bounds, k=2)
            commands += [["ZRANGEBYLEX", key, low, high], ["ZREVRANGEBYLEX", key, high, low],
                         ["ZLEXCOUNT", key, low, high]]
        if rising:
            commands += [["ZREMRANGEBYLEX", key, "[" + names[5], "(" + names[-2]],
                         ["ZRANGE", key, 0, -1]]
    check(servers, commands)


def test_removal_by_member_takes_nothing_outside_its_range(servers):
    chance, client = random.Random(2), servers[0]()
    names = [b"m%04d" % n for n in range(500)]
    client.pipeline([["ZADD", "z", chance.random(), name] for name in names])
    client("ZREMRANGEBYLEX", "z", "[m0010", "+")
    assert {name for _, name in client("ZRANGE", "z", 0, -1)[1]} >= set(names[:10])


def test_malformed_subcommands_doom_a_block(servers):
    for words in ["XGROUP DESTROY s", "XINFO GROUPS", "SCRIPT LOAD", "OBJECT ENCODING",
                  "PUBSUB NUMPAT x", "CLIENT SETNAME", "CONFIG GET", "XGROUP DESTROY s g"]:
        check(servers, [["MULTI"], ["INCR", "n"], words.split(), ["EXEC"], ["GET", "n"]])
    for connect in servers:
        replies = connect().pipeline([["MULTI"], ["INCR", "n"], ["XINFO", "NOTHING"], ["EXEC"]])
        assert replies[-1][1].startswith(b"EXECABORT")


def test_a_small_limit_still_trims_a_stream(servers):
    adding = ["XADD", "log", "MAXLEN", "~", 10, "LIMIT", 50, "*", "text", "x" * 500]
    for connect in servers:
        assert 10 <= connect().pipeline([adding] * 400 + [["XLEN", "log"]])[-1][1] <= 60


def test_a_client_that_only_stops_sending_is_answered(servers):
    def answered(client):
        client.socket.sendall(encode("SET", "k", "v") + encode("GETDEL", "k"))
        client.socket.shutdown(socket.SHUT_WR)
        return [client.read(), client.read()] == [("+", b"OK"), ("$", b"v")]

    for connect in servers:
        # A host that has just stood still, as on a busy machine, refuses such a client's writes.
        wait_until(lambda: answered(connect()))


def test_so_is_one_whose_own_command_took_long(servers):
    def answered(client):
        commands = [["EVAL_RO", "while true do end", 0], ["PING"], ["SET", "k", "v"]]
        client.socket.sendall(b"".join(encode(*command) for command in commands))
        client.socket.shutdown(socket.SHUT_WR)
        return [client.read() for _ in commands][-1] == ("+", b"OK")

    wait_until(lambda: answered(servers[0]()))


def test_or_whose_own_transaction_failed_late(servers):
    def answered(client):
        commands = [["MULTI"], ["EVAL", "while true do end", 0], ["EXEC"], ["SET", "k", "v"]]
        client.socket.sendall(b"".join(encode(*command) for command in commands))
        client.socket.shutdown(socket.SHUT_WR)
        return [client.read() for _ in commands][-1] == ("+", b"OK")

    wait_until(lambda: answered(servers[0]()))


def test_a_blocked_client_that_has_gone_takes_no_job(servers):
    for connect in servers:
        worker, client = connect(), connect()
        worker.socket.sendall(encode("PING") + encode("BLPOP", "jobs", 0))
        assert worker.read() == ("+", b"PONG")
        worker.socket.sendall(encode("SET", "result", "x" * 70_000))
        worker.close()
        wait_until(lambda: b"connected_clients:1\r" in client("INFO", "clients")[1])
        assert client.pipeline([["RPUSH", "jobs", "job"], ["LLEN", "jobs"]])[1] == (":", 1)


def test_sort_by_equal_texts(servers):
    check(servers, [["RPUSH", "l", "b", "e", "a", "d", "c"], ["MSET", "we", "x", "wd", "x"],
                    *(["SORT", "l", "BY", "w*", "ALPHA", order] for order in ("ASC", "DESC"))])


def test_less_used_parts_of_lua(servers):
    check(servers, [["EVAL", script, 0] for script in (
        *(f"math.randomseed({seed}) "
          "return {math.random(1000), math.random(-5, 5), tostring(math.random())}"
          for seed in (0, 7, -1, 2**31 - 1)),
        "local n = 0 table.foreach({a = 1, b = 2}, function(_, v) n = n + v end) return n",
        "return table.foreachi({5, 6, 7}, function(i, v) if v == 6 then return i end end)",
        "return cjson.new().encode(cjson.new().decode('[1,null]'))",
        *(f"return (pcall(cjson.decode, '{text}'))" for text in (".5", "-.5", "+1", "\\v1", "0x1")),
        "return redis.acl_check_cmd('get', 'key')",
        "return (pcall(redis.acl_check_cmd, 'nothing'))")])


def test_encodings_of_sets(servers):
    sets = {"numbers": [1, -2], "mixed": [1, "01"], "full": range(512), "over": range(513)}
    check(servers, [command for key, members in sets.items()
                    for command in (["SADD", key, *members], ["OBJECT", "ENCODING", key])])
