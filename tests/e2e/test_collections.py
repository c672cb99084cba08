"""Seeded random commands of every type get the same replies from Neap as from redis-server.

NEAP_SEED picks other commands, and NEAP_ROUNDS says how many pipelines each test sends.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from collection_commands import Commands
from resp import OK, Connection, is_error, log_in
from test_stalls import loop_seconds
from tools.local_cluster import wait_until

SEED = int(os.environ.get("NEAP_SEED", 0))
ROUNDS = int(os.environ.get("NEAP_ROUNDS", 250))

# Redis promises no order in these replies.
UNORDERED = {"HGETALL", "HKEYS", "HVALS", "HRANDFIELD", "HSCAN", "SMEMBERS", "SUNION", "SINTER",
             "SDIFF", "SRANDMEMBER", "SPOP", "SSCAN", "ZRANDMEMBER", "ZSCAN"}
READ_ALL = {b"hash": ["HGETALL"], b"set": ["SMEMBERS"], b"list": ["LRANGE", 0, -1],
            b"zset": ["ZRANGE", 0, -1, "WITHSCORES"], b"string": ["GET"],
            b"stream": ["XRANGE", "-", "+"]}


def canonical(command, reply):
    kind, items = reply
    if command[0] == "XPENDING" and len(command) > 3 and kind == "*":
        return [entry[:2] + entry[3:] for _, entry in items]  # Not how long each has been idle.
    if command[:2] == ["XINFO", "STREAM"] and kind != "-":
        return kind, items[:2] + items[6:]  # Not the size of Redis's radix tree.
    if command[:2] == ["XINFO", "GROUPS"] and kind == "*":
        return [fields[:8] for _, fields in items]  # Redis miscounts the rest: see check_lags.
    if command[0] not in UNORDERED or not isinstance(items, list) or not items:
        return reply
    if command[0].endswith("SCAN"):
        cursor, (_, items) = items
        kind = cursor
    paired = command[0] in ("HGETALL", "HSCAN", "ZSCAN") or (
        "RAND" in command[0] and str(command[-1]).startswith("WITH"))
    if paired and items and items[0][0] != "*":
        items = list(zip(items[::2], items[1::2], strict=True))
    return kind, sorted(items)


def check(ours, theirs, commands):
    replies = list(zip(commands, ours.pipeline(commands), theirs.pipeline(commands)))
    if commands[0] == ["MULTI"] and replies[-1][1][0] == replies[-1][2][0] == "*":
        replies[-1:] = zip(commands[1:-1], replies[-1][1][1], replies[-1][2][1], strict=True)
    for command, got, wanted in replies:
        assert canonical(command, got) == canonical(command, wanted), str(command)[:500]


def check_lags(ours, theirs, key):
    """After a trim, Redis 7.0 gives a wrong lag and entries-read. So they are held to the entries
    that it has."""
    def fields(reply):
        words = [word for _, word in reply[1]]
        return dict(zip(words[::2], words[1::2], strict=True))

    def parsed(text):
        return tuple(map(int, text.split(b"-")))

    stream = fields(theirs("XINFO", "STREAM", key))
    ids = [parsed(entry[0][1]) for _, entry in theirs("XRANGE", key, "-", "+")[1]]
    for group in map(fields, ours("XINFO", "GROUPS", key)[1]):
        last = parsed(group[b"last-delivered-id"])
        assert int(group[b"lag"]) == sum(each > last for each in ids)
        whole = ids and ids[0] <= last > parsed(stream[b"max-deleted-entry-id"])
        if whole and group[b"entries-read"]:
            assert int(group[b"entries-read"]) + int(group[b"lag"]) == int(stream[b"entries-added"])


def check_everything(ours, theirs):
    check(ours, theirs, [["SELECT", 0]])
    keys = sorted(theirs("KEYS", "*")[1])
    assert ours("KEYS", "*")[1] == keys
    for _, key in keys:
        kind = theirs("TYPE", key)[1]
        assert ("$", key) in ours("SCAN", 0, "TYPE", kind, "COUNT", 1000)[1][1][1]
        assert bool(ours("RANGE", key, key + b"\0")[1]) == (kind == b"string")
        name, *rest = READ_ALL[kind]
        check(ours, theirs, [[name, key, *rest], ["PEXPIRETIME", key]])
        if kind == b"stream":
            check_lags(ours, theirs, key)


def connect(cluster, name, host, redis_server, protocol):
    pair = log_in(cluster, name, host), Connection(redis_server)
    for connection in pair:
        connection("HELLO", protocol)
    # So that it notices sooner when a blocked command's time is up.
    pair[1]("CONFIG", "SET", "hz", 500)
    return pair


@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("members, width", [(4, 4), (400, 150)])
def test_replies_match(shared_cluster, redis_server, protocol, members, width):
    name = f"collections-{protocol}-{members}"
    shared_cluster.create(name, "--families", "a,b,c")
    pairs = [connect(shared_cluster, name, host, redis_server, protocol)
             for host in shared_cluster.names("host")]
    commands = Commands(1000 * SEED + protocol + members, members, width)
    for _ in range(ROUNDS):
        check(*commands.pick(pairs), commands.pipeline())
    check_everything(*pairs[0])


def test_replies_match_across_rewrites_and_restarts(start_cluster, redis_server):
    cluster = start_cluster("--interval", "2s", "--slice-size", "64KiB")
    cluster.create("acme", "--families", "a,b,c")
    commands = Commands(seed=1, members=1000, width=300)
    for victims in (cluster.names("host"), []):
        pair = connect(cluster, "acme", "host-1", redis_server, 2)
        wait_until(lambda: pair[0]("DBSIZE")[0] == ":")
        check_everything(*pair)
        started = time.time()
        for _ in range(60):
            check(*pair, commands.pipeline())
        wait_until(lambda: (cluster.json("db", "show", "acme")["purged_through"] or 0) > started)
        check_everything(*pair)
        cluster.restart(*victims)


def test_members_count_toward_a_quota_only_while_their_key_holds_them(cluster):
    cluster.create("acme", "--max-bytes", "2MiB")
    client = log_in(cluster, "acme")

    def add(key):
        return client("HSET", key, *(os.urandom(500) for _ in range(200)))

    wait_until(lambda: is_error(add("large"), "ERR the database's files hold"))
    assert client("FLUSHDB") == OK
    wait_until(lambda: add("next") == (":", 100))


def test_a_salvage_finishes_beside_a_busy_queue(shared_cluster):
    jobs = [b"%0900d" % number for number in range(10_000)]
    shared_cluster.create("busy").rpush("jobs", *jobs)
    stop = threading.Event()

    def work():
        with shared_cluster.redis("busy") as client:
            while not stop.is_set():
                client.pipeline().rpush("jobs", *jobs[:20]).lpop("jobs", 20).execute()

    with ThreadPoolExecutor() as threads:
        workers = [threads.submit(work) for _ in range(3)]
        try:
            for _ in range(10):
                assert shared_cluster.neap("db", "salvage", "busy").endswith("gave up none.\n")
        finally:
            stop.set()
    for worker in workers:
        worker.result()
    assert len(shared_cluster.redis("busy").lrange("jobs", 0, -1)) == len(jobs)


def test_a_group_can_be_set_to_either_end(shared_cluster, redis_server):
    shared_cluster.create("ends")
    pair = connect(shared_cluster, "ends", shared_cluster.names("host")[0], redis_server, 2)
    read = ["XREADGROUP", "GROUP", "g", "c", "STREAMS", "s", ">"]
    check(*pair, [["XADD", "s", "1-1", "f", "v"], ["XGROUP", "CREATE", "s", "g", "-"],
                  ["XGROUP", "CREATE", "s", "g", "$"], ["XGROUP", "SETID", "s", "g", "-"], read,
                  ["XGROUP", "SETID", "s", "g", "+"], ["XADD", "s", "2-1", "f", "v"], read])


@pytest.mark.release_only
def test_a_union_of_any_size_is_answered_or_refused_for_good(cluster):
    cluster.create("union")
    primary = cluster.json("db", "show", "union")["primary"]
    client, pid = log_in(cluster, "union", primary), cluster.node(primary)["pid"]
    for first in range(0, 1_400_000, 20_000):
        client("SADD", f"set-{first % 40_000}", *range(first, first + 20_000))
    before = loop_seconds(pid)
    kind, answer = client("SUNIONSTORE", "all", "set-0", "set-20000")
    if kind == "-" and answer.startswith(b"TRYAGAIN"):
        assert loop_seconds(pid) - before < 3.5, "it had the processor for all of its time"
    else:
        assert answer == 1_400_000 or answer.startswith(
            (b"ERR it is too much work", b"ERR it needs more than", b"ERR outcome unknown",
             b"ERR too many members for one command"))
