"""No request holds a host's loop for long, or takes memory that is on nobody's account."""

import contextlib
import os
import random
import threading
from pathlib import Path

import pytest

from resp import OK, encode, is_error, log_in
from tools.local_cluster import wait_until

# Of the loop's own processor time, which a busy machine does not add to.
LONGEST_WAIT_S = 0.4


def alike(number):
    """Of 64 bytes, Lua hashes only every third from the end."""
    return b"x" * 57 + b"x%02dx%02dx" % divmod(number, 100)


# Each spends seconds within one of Lua's instructions, or one call into its library.
STUCK = {
    "numerals": ["local s, t = ('0'):rep(4e6), {} for i = 1, 7000 do t[i] = s end "
                 "return math.max(unpack(t))"],
    "rehash": ["""local size, t = 2^17, {}
                  for i = 0, size do
                    local high = 0x3ff00000 + i
                    local low = (i % 16384 * (2 * size - 1) - high) % 2^32
                    t[struct.unpack('<d', struct.pack('<I4I4', low, high))] = true
                  end"""],
    "compiling": ["local a " + ("if a" + " or a" * 60_000 + " then end ") * 3],
    "arguments": ["return 1", *map(alike, range(5000)), *[alike(0)] * 245_000],
    "comparing": ["local s = ('\\0'):rep(1e6) while true do " + "if s < s then end " * 600 + "end"],
    "formatting": ["local f, t = ('%99.99f'):rep(7000), {} for i = 1, 7000 do t[i] = 1e308 end "
                   "while true do f:format(unpack(t)) end"],
    "repeating": ["return (''):rep(9e8)"],
    "shifting": ["table.insert({}, -6e7, 1)"],
    "arithmetic": ["local s, n = ('0'):rep(8e6) while true do " + "n = -s " * 600 + "end"],
}


@pytest.fixture(scope="module")
def neighbours(shared_cluster):
    """Both have host-0 as their primary."""
    for name in ("greedy", "quiet"):
        shared_cluster.create(name)
        shared_cluster.run("db", "move", name, "--to", "host-0")
    return shared_cluster


def loop_seconds(pid):
    fields = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def holding_nobody_up(cluster, longest_s=LONGEST_WAIT_S):
    """The host may work only so long between two answers to a neighbour that is waiting."""
    pid, neighbour = cluster.node("host-0")["pid"], log_in(cluster, "quiet")
    waits, leaving = [], threading.Event()

    def ask():
        while not leaving.wait(0.002) or not waits:
            before = loop_seconds(pid)
            neighbour("PING")
            waits.append(loop_seconds(pid) - before)

    thread = threading.Thread(target=ask)
    thread.start()
    try:
        yield
    finally:
        leaving.set()
        thread.join()
    assert max(waits) < longest_s


def run_stuck(client, name):
    script, *arguments = STUCK[name]
    return client("EVAL", script, 0, *arguments)


@pytest.mark.release_only
@pytest.mark.parametrize("name", STUCK)
def test_a_script_that_is_stuck_inside_lua_holds_nobody_up(neighbours, name):
    with holding_nobody_up(neighbours):
        run_stuck(log_in(neighbours, "greedy"), name)


@pytest.mark.parametrize("name", ["numerals", "comparing", "arithmetic", "formatting"])
def test_it_is_stopped_and_the_next_script_runs(neighbours, name):
    client = log_in(neighbours, "greedy")
    reply = run_stuck(client, name)
    # On a crowded machine a request's time may be up before the script has had its second.
    assert b"was stopped" in reply[1] or is_error(reply, "TRYAGAIN it took"), reply
    wait_until(lambda: client("EVAL", "return redis.call('SET', 'k', 1)", 0) == OK)


def test_one_that_is_interrupted_goes_on_where_it_was(neighbours):
    client = log_in(neighbours, "greedy")
    script = """local t = {} for i = 1, 40 do t[i] = ('0'):rep(5e4) .. i .. '.5' end
                for i = 41, 200 do t[i] = t[i - 40] end return tostring(math.max(unpack(t)))"""
    for _ in range(10):
        reply = wait_until(lambda: (got := client("EVAL_RO", script, 0))[0] != "-" and got)
        assert reply == ("$", b"40.5")


@pytest.mark.release_only
def test_closing_thousands_of_subscriptions_holds_nobody_up(neighbours):
    def subscriber(number):
        client = log_in(neighbours, "greedy")
        client.socket.sendall(encode("SUBSCRIBE", *(f"{n}:{number}" for n in range(16384))))
        return client.read()[0] == "*" and [client.read() for _ in range(16383)] and client

    crowd = [wait_until(lambda n=n: subscriber(n)) for n in range(16)]
    asker = log_in(neighbours, "greedy")
    with holding_nobody_up(neighbours, longest_s=0.2):
        for client in crowd:
            client.close()
        wait_until(lambda: b"connected_clients:1\r" in asker("INFO", "clients")[1])
        wait_until(lambda: asker("PUBLISH", "9999:9", "hello") == (":", 0))


@pytest.mark.release_only
@pytest.mark.parametrize("count, last", [(2_600_000, ["PING"]), (1_040_000, ["RANGE", "a", "b"])])
def test_a_transaction_of_very_many_keys_holds_nobody_up(neighbours, count, last):
    keys = [number.to_bytes(3, "big") for number in random.Random(1).sample(range(2**24), count)]
    client = log_in(neighbours, "greedy")
    client("MULTI")
    for first in range(0, count, 130_000):
        words = (word for key in keys[first:first + 130_000] for word in (key, b""))
        assert client("MSET", *words) == ("+", b"QUEUED")
    client(*last)
    with holding_nobody_up(neighbours):
        client("EXEC")
        client("FLUSHALL")


@pytest.mark.release_only
def test_a_reply_of_empty_strings_or_nulls_keeps_to_the_limit(neighbours):
    client = log_in(neighbours, "greedy")
    wait_until(lambda: client("SADD", "empty", "")[0] == ":")
    wait_until(lambda: client("RPUSH", "list", *range(3800))[0] == ":")
    for command in (["SRANDMEMBER", "empty", -12_000_000],
                    ["SORT_RO", "list", *["GET", "none"] * 3800]):
        client.socket.sendall(encode(*command))
        first = client.stream.readline()
        assert first.startswith((b"-ERR reply is too large", b"-TRYAGAIN", b"-OOM")), first
