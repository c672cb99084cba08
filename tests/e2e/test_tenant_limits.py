"""Tenants can't reach each other's data, and one that breaks a limit harms nobody else."""

import itertools
import os
import re
import resource
import select
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import PASSWORD
from resp import OK, Connection, encode, is_error, log_in
from tenants import fill, holds, serves
from tools.local_cluster import wait_until

KIB = 1024
MIB = 1024 * KIB
# Of one tenant, on a host that is otherwise idle. See docs/tenants.md.
MOST_REQUESTS_BYTES = 128 * MIB


def memory_bytes(cluster, host):
    status = Path(f"/proc/{cluster.node(host)['pid']}/status").read_text()
    return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) * KIB


def forwarding_host(cluster, database):
    primary = wait_until(lambda: cluster.json("db", "show", database)["primary"])
    return min(set(cluster.names("host")) - {primary})


def test_a_tenant_sees_and_changes_only_its_own(shared_cluster):
    shared_cluster.create("victim").mset({"secret:1": "a", "secret:2": "b"})
    shared_cluster.run("db", "create", "snoop", "--password", "mine")
    cursor = log_in(shared_cluster, "victim")("SCAN", 0, "COUNT", 1)[1][0][1]

    snoop = Connection(shared_cluster.node("host-0")["client"])
    assert is_error(snoop("GET", "secret:1"), "NOAUTH")
    assert snoop("AUTH", "victim", "mine") == snoop("AUTH", "nobody", "mine")
    assert snoop("AUTH", "snoop", "mine") == OK
    replies = snoop.pipeline([
        ["AUTH", "victim", "mine"], ["GET", "secret:1"], ["KEYS", "*"], ["SCAN", cursor],
        ["RANGE", "", "z"], ["SELECT", 1], ["INFO", "everything"], ["CONFIG", "GET", "*"],
        ["CLIENT", "LIST"], ["SENTINEL", "MASTERS"], ["FLUSHDB"], ["FLUSHALL"]])
    assert not re.search("victim|secret", repr(replies))
    assert snoop("SENTINEL", "MASTER", "victim") == snoop("SENTINEL", "MASTER", "nobody")
    assert shared_cluster.redis("victim").dbsize() == 2


@pytest.mark.release_only
def test_the_largest_key_value_request_and_reply_work_when_forwarded(shared_cluster):
    shared_cluster.create("large")
    client = log_in(shared_cluster, "large", forwarding_host(shared_cluster, "large"))
    key, value = b"k" * 64 * KIB, b"v" * 16 * MIB
    assert client("MSET", key, value, "b", value, "c", value) == OK
    assert client("MGET", key, "b", "c") == ("*", [("$", value)] * 3)
    assert client("MSET", *range(2**18 - 2)) == OK
    assert client("EXISTS", *range(2**18 - 2)) == (":", 2**17 - 1)

    for command, error in [
        (["SET", key + b"k", "v"], "ERR key is too long"),
        (["SET", "d", value + b"v"], "ERR value is too large"),
        (["APPEND", "b", "v"], "ERR string exceeds"),
        (["MSET", *["d", value] * 4], "ERR request is too large"),
        (["DEL", *range(2**18)], "ERR too many arguments"),
        (["MGET", *["b"] * 5], "ERR reply is too large"),
    ]:
        assert is_error(client(*command), error)
    replies = client.pipeline([["MULTI"], *[["SET", "d", value]] * 4, ["EXEC"]])
    assert is_error(replies[-2], "ERR transaction is too large")
    assert is_error(replies[-1], "EXECABORT")
    assert client("DBSIZE") == (":", 3 + 2**17 - 1)


@pytest.mark.parametrize("logged_in, request_bytes", [
    (False, b"*1000\r\n"),
    (False, b"*2\r\n$4\r\nAUTH\r\n$100000\r\n"),
    (True, b"*1\r\n" * 100_000),
    (True, b"*1\r\n$99999999999\r\n"),
    (True, b"a" * MIB),
], ids=["guest's count", "guest's length", "nesting", "length", "endless line"])
def test_garbage_gets_an_error_and_is_disconnected(shared_cluster, logged_in, request_bytes):
    if "garbage" not in [db["name"] for db in shared_cluster.json("db", "list")]:
        shared_cluster.create("garbage")
    client = Connection(shared_cluster.node("host-0")["client"])
    if logged_in:
        assert client("AUTH", "garbage", PASSWORD) == OK
    client.socket.sendall(request_bytes)
    assert is_error(client.read(), "ERR Protocol error")
    with pytest.raises(ConnectionError):
        client.read()


def test_a_client_that_only_stops_sending_gets_all_its_replies(shared_cluster):
    shared_cluster.create("half").set("k", b"v" * MIB)
    client = log_in(shared_cluster, "half")
    client.socket.sendall(encode("GET", "k") * 100)
    client.socket.shutdown(1)
    assert all(client.read() == ("$", b"v" * MIB) for _ in range(100))


def test_the_large_reads_of_a_client_that_has_gone_are_dropped(cluster):
    cluster.create("gone").set("k", b"v" * 4 * MIB)
    client = log_in(cluster, "gone")
    client.socket.sendall(encode("GET", "k") * 3000)
    client.read()
    client.close()
    wait_until(lambda: "\nneap_host_connections 0\n" in cluster.get("host-0"))
    batches = re.search(r'request_duration_seconds_count{kind="read"} (\d+)', cluster.get("host-0"))
    assert int(batches[1]) < 300


def test_a_client_that_reads_slowly_and_steadily_loses_no_reply(shared_cluster):
    shared_cluster.create("slow").set("k", b"v" * MIB)
    client = log_in(shared_cluster, "slow")
    client.socket.sendall(encode("GET", "k") * 100)
    left = 100 * len(b"$1048576\r\n\r\n") + 100 * MIB
    for _ in range(130):  # At 50 KB a second, for longer than a stuck client is waited for.
        left -= len(client.stream.read(5000))
        time.sleep(0.1)
    assert len(client.stream.read(left)) == left


@pytest.mark.release_only
@pytest.mark.parametrize("forwarded", [False, True])
def test_clients_that_never_read_or_finish_hold_bounded_memory(cluster, forwarded):
    cluster.create("greedy").set("k", b"v" * 4 * MIB)
    cluster.create("quiet")
    host = (forwarding_host(cluster, "greedy") if forwarded
            else cluster.json("db", "show", "greedy")["primary"])
    before = memory_bytes(cluster, host)

    # 3.2 GB of requests, and 4 TB of replies.
    hoarders = [log_in(cluster, "greedy", host) for _ in range(400)]
    for hoarder in hoarders[:200]:
        hoarder.socket.sendall(encode("GET", "k") * 5000)
    unfinished = encode("SET", "k", b"v" * 16 * MIB)[:-10]
    for hoarder in hoarders[200:]:
        hoarder.socket.sendall(unfinished)

    quiet = cluster.redis("quiet", host)
    assert quiet.set("k", b"q" * 8 * MIB) and quiet.get("k") == b"q" * 8 * MIB
    assert memory_bytes(cluster, host) - before < 512 * MIB

    # Those that never read are closed after a while, and whichever requests come just then get
    # their room. So any may be kept, but only as many as fit, and all the rest must be refused.
    senders = {hoarder.socket.fileno(): hoarder for hoarder in hoarders[200:]}
    answers = select.poll()
    for descriptor in senders:
        answers.register(descriptor, select.POLLIN)
    wait_until(lambda: len(senders) - len(answers.poll(0)) <= MOST_REQUESTS_BYTES // (16 * MIB))
    assert all(is_error(senders[descriptor].read(), "OOM") for descriptor, _ in answers.poll(0))


@pytest.mark.release_only
@pytest.mark.parametrize("primary", ["host-0", "host-1"])
def test_ten_thousand_connections(cluster, primary):
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster.create("crowd")
    cluster.run("db", "move", "crowd", "--to", primary)
    before = memory_bytes(cluster, "host-0")
    clients = [log_in(cluster, "crowd") for _ in range(10_000)]
    cluster.pause("host-2")  # So that all of the writes are in flight at once.
    for client in clients:
        client.socket.sendall(encode("INCR", "n"))
    cluster.resume("host-2")
    assert sorted(client.read()[1] for client in clients) == list(range(1, 10_001))
    assert memory_bytes(cluster, "host-0") - before < 10_000 * 16 * KIB
    for client in clients:
        client.close()


def test_a_dropped_database_answers_no_more(shared_cluster):
    shared_cluster.create("brief").set("k", "old")
    client = log_in(shared_cluster, "brief")
    shared_cluster.run("db", "drop", "brief", "--yes")
    shared_cluster.run("db", "create", "brief", "--password", "new owner")
    shared_cluster.redis("brief", password="new owner").set("k", "new")
    wait_until(lambda: is_error(client("GET", "k"), "ERR"))
    assert is_error(client("AUTH", "brief", PASSWORD), "WRONGPASS")


def test_a_watch_does_not_carry_over_to_a_new_database_of_the_same_name(shared_cluster):
    shared_cluster.create("reborn", "--families", "a,b,c")
    client = log_in(shared_cluster, "reborn")
    assert client.pipeline([["SELECT", 2], ["WATCH", "k"]]) == [OK, OK]
    shared_cluster.run("db", "drop", "reborn", "--yes")
    shared_cluster.run("db", "create", "reborn", "--password", "new owner")
    assert client("AUTH", "reborn", "new owner") == OK
    assert is_error(client("SET", "k", "v"), "ERR DB index is out of range")
    assert client("SELECT", 0) == OK
    transaction = [["MULTI"], ["SET", "k", "v"], ["EXEC"]]
    assert client.pipeline(transaction)[-1] == ("*", None)
    assert client.pipeline(transaction)[-1] == ("*", [OK])


@pytest.mark.release_only
def test_the_costliest_commands_do_not_get_the_host_deposed(cluster):
    cluster.create("heavy").mset({i: i for i in range(100_000)})
    primary = cluster.json("db", "show", "heavy")["primary"]
    client = log_in(cluster, "heavy", primary)
    for costly, times in [
        (["INCRBYFLOAT", "f", "1e4000"], 2000),
        (["SCAN", 0, "MATCH", "?" * 255, "TYPE", "hash"], 10_000),
        (["CONFIG", "GET", *["?" * 128] * 64], 300),
        (["KEYS", "*x"], 100),
    ]:
        client.pipeline([["MULTI"], *[costly] * times, ["EXEC"]])
    assert client("SET", "k", "v") == OK
    assert cluster.json("db", "show", "heavy")["epoch"] == 1


def test_a_limit_on_bytes_refuses_only_growth_and_only_its_tenant(shared_cluster):
    shared_cluster.create("full", "--max-bytes", "256KiB")
    neighbour = shared_cluster.create("roomy")
    client = log_in(shared_cluster, "full", forwarding_host(shared_cluster, "full"))
    keys = (f"key-{i}" for i in itertools.count())
    wait_until(lambda: client("SET", next(keys), os.urandom(16 * KIB)) != OK)
    assert "its limit is 262144" in repr(client("SET", "refused", "value"))
    assert client("EXISTS", "refused", "key-0") == (":", 1)
    assert client("DEL", "key-0") == (":", 1)
    assert holds(neighbour, fill(neighbour, 100, size=16 * KIB))

    assert client("FLUSHDB") == OK
    shared_cluster.run("db", "purge", "full", "--wait")
    assert client("SET", "accepted", "value") == OK


def test_a_limit_on_operations_holds_across_hosts_until_it_is_raised(shared_cluster):
    rate = 20
    shared_cluster.create("rationed", "--max-ops", rate)
    clients = [log_in(shared_cluster, "rationed", host) for host in shared_cluster.names("host")]
    began = time.monotonic()
    with ThreadPoolExecutor() as threads:
        replies = sum(threads.map(lambda client: [client("INCR", "n") for _ in range(30)], clients),
                      [])
    done = sum(not is_error(reply, "TRYAGAIN") for reply in replies)
    # A slow machine only makes this easier. A tenant may save up a second, and borrow one command.
    assert 0 < done <= rate * (time.monotonic() - began + 1) + 1

    # One large transaction is done, but runs up a debt, and what follows is refused at once.
    client = shared_cluster.redis("rationed")
    transaction = client.pipeline()
    for _ in range(1000 * rate):
        transaction.get("n")
    assert set(transaction.execute()) == {b"%d" % done}
    assert is_error(clients[0]("INCR", "n"), "TRYAGAIN")
    assert "limit of 20 operations" in repr(clients[1]("INCR", "n"))
    assert shared_cluster.create("unrationed").incr("n") == 1

    shared_cluster.run("db", "set", "rationed", "--max-ops", 1_000_000)
    wait_until(lambda: serves(client))
    assert client.incr("n") == done + 1
