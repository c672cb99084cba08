"""Seeded random commands get the same replies from Neap as from redis-server."""

import random
import re
import time
from datetime import datetime

import pytest

from resp import OK, Connection, log_in
from tools.local_cluster import wait_until

FAMILIES = 3
INT_MAX = 2**63 - 1
NUMBERS = [0, 1, -1, 2, 7, -3, 100, INT_MAX, INT_MAX - 1, -INT_MAX, -INT_MAX - 1, INT_MAX + 1,
           "", "x", "01", "+1", "-0", " 1", "1 ", "1.0"]
FLOATS = ["0.1", "-2.5", "1e3", "1e-20", "-1e-20", "5.", ".5", "0x10", "1e4000", "1e5000", "inf",
          "-inf", "nan", "1e", "3.0e+2", "1\0"]
WORDS = ["NX", "xx", "GET", "KEEPTTL", "PERSIST", "GT", "lt", "EX", "LIMIT", "junk"]
TIMED = {"TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"}


class Commands:
    """Draws commands whose replies don't depend on the moment that they run."""

    def __init__(self, seed, keys, value_bytes):
        self.random = random.Random(seed)
        self.keys = [b"", b"\xff\r\n\0"] + [b"key:%d" % i for i in range(keys)]
        self.value_bytes = value_bytes

    def key(self):
        return self.random.choice(self.keys)

    def value(self):
        if self.random.random() < 0.4:
            return self.random.choice(NUMBERS + FLOATS)
        return self.random.randbytes(self.random.randrange(self.value_bytes))

    def time(self, per_second, absolute):
        """Long past, far in the future, out of range or not a number."""
        if self.random.random() < 0.2:
            return self.random.choice([0, -1, "x", -INT_MAX - 1, INT_MAX + 1] +
                                      ([1] if absolute else [INT_MAX, INT_MAX // 1000 * 999 + 1]))
        seconds = 1000 * self.random.randrange(1, 10**6) + (2 * 10**9 if absolute else 0)
        return seconds * per_second

    def expiry_option(self):
        name = self.random.choice(["EX", "PX", "EXAT", "pxat"])
        return [name, self.time(1 if name[0] == "E" else 1000, len(name) == 4)]

    def options(self, most):
        pick = self.random.choice
        return [word for _ in range(self.random.randint(0, most))
                for word in pick([self.expiry_option(), [pick(WORDS[:-3] + WORDS[-2:])]])]

    def data(self):
        pick, key, value = self.random.choice, self.key, self.value
        some = range(self.random.randint(1, 4))
        expire = pick(["EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT"])
        command = pick([
            lambda: ["SET", key(), value()],
            lambda: ["SET", key(), value(), *self.options(3)],
            lambda: ["SETEX", key(), self.time(1, False), value()],
            lambda: ["PSETEX", key(), self.time(1000, False), value()],
            lambda: [pick(["SETNX", "GETSET", "APPEND"]), key(), value()],
            lambda: ["GETEX", key(), *self.options(2)],
            lambda: [pick(["GET", "GETDEL", "STRLEN", "TYPE", "INCR", "DECR", "PERSIST"]), key()],
            lambda: [pick(sorted(TIMED)), key()],
            lambda: [pick(["MGET", "EXISTS", "DEL", "UNLINK"]), *(key() for _ in some)],
            lambda: [pick(["MSET", "MSETNX"]), *(w for _ in some for w in (key(), value()))],
            lambda: ["GETRANGE", key(), pick(NUMBERS), pick(NUMBERS)],
            lambda: ["SETRANGE", key(), pick([0, 1, 9, 300, -1, "x", 2**24 + 1]), value()],
            lambda: [pick(["INCRBY", "DECRBY"]), key(), pick(NUMBERS)],
            lambda: ["INCRBYFLOAT", key(), pick(NUMBERS + FLOATS)],
            lambda: [expire, key(), self.time(1000 if expire[0] == "P" else 1, "AT" in expire),
                     *self.random.choices(WORDS, k=pick([0, 0, 1, 1, 2]))],
            lambda: pick([["SELECT", pick([0, 1, 2, 0, 1, 2, 3, -1, "x", 2**31])], ["DBSIZE"],
                          ["PING"], ["ECHO", value()], ["NOSUCH", key(), "a"], ["SCAN", "x"]]),
        ])()
        if self.random.random() < 0.03:
            command = pick([command[:-1] or command, command + ["extra"]])
        # Redis goes on counting a key that was born expired, until something looks at it.
        return [command, ["EXISTS", command[1]]] if command[0] == "SET" else [command]

    def pipeline(self):
        commands = []
        for _ in range(self.random.choice([1, 1, 5, 30])):
            chance = self.random.random()
            if chance < 0.06:
                inside = [c for _ in range(self.random.randrange(6)) for c in self.data()]
                commands += [["MULTI"], *inside, [self.random.choice(["EXEC"] * 5 + ["DISCARD"])]]
            elif chance < 0.1:
                commands.append(self.random.choice(
                    [["WATCH", self.key(), self.key()]] * 4 + [["UNWATCH"], ["EXEC"], ["DISCARD"]]))
            else:
                commands += self.data()
        return commands


def alike(ours, theirs, timed):
    """Equal, but for what the two clocks may differ by in replies that can hold a time."""
    if timed and ours[0] == theirs[0] == ":" and min(ours[1], theirs[1]) > 500:
        return abs(ours[1] - theirs[1]) <= (60_000 if theirs[1] > 500_000 else 60)
    return ours == theirs


class Pair:
    """One client of Neap and one of Redis, which are sent the same."""

    def __init__(self, ours, theirs, protocol):
        self.ours, self.theirs = ours, theirs
        for connection in (ours, theirs):
            assert connection("HELLO", protocol)[0] == {2: "*", 3: "%"}[protocol]

    def check(self, commands):
        queued = []
        for command, ours, theirs in zip(commands, self.ours.pipeline(commands),
                                         self.theirs.pipeline(commands)):
            replies = [(command, ours, theirs)]
            if command == ["MULTI"]:
                queued = []
            elif theirs == ("+", b"QUEUED"):
                queued.append(command)
            elif command == ["EXEC"] and ours[0] == theirs[0] == "*" and ours[1] and theirs[1]:
                replies = zip(queued, ours[1], theirs[1], strict=True)
            for sent, got, wanted in replies:
                assert alike(got, wanted, sent[0] in TIMED), (sent, got, wanted)

    def their_keys(self, start=b"", end=b"\xff\xff"):
        return sorted(key for _, key in self.theirs("KEYS", "*")[1] if start <= key < end)

    def check_range(self, start, end, limit):
        keys = self.their_keys(start, end)[:limit]
        values = self.theirs.pipeline([["GET", key] for key in keys])
        wanted = [item for key, value in zip(keys, values) for item in (("$", key), value)]
        assert self.ours("RANGE", start, end, "LIMIT", limit) == ("*", wanted)

    def delete_range(self, start, end):
        self.theirs.pipeline([["DEL", key] for key in self.their_keys(start, end)])
        assert self.ours("DELRANGE", start, end) == OK

    def check_scan(self, pattern):
        cursor, found = b"0", []
        while True:
            (_, cursor), (_, page) = self.ours("SCAN", cursor, "MATCH", pattern, "COUNT", 50)[1]
            found += page
            if cursor == b"0":
                break
        assert found == sorted(self.theirs("KEYS", pattern)[1])

    def check_everything(self):
        for family in range(FAMILIES):
            self.check([["SELECT", family], ["DBSIZE"]])
            self.check_range(b"", b"\xff\xff", 10**6)
            self.check([["PEXPIRETIME", key] for key in self.their_keys()])
            self.check_scan("*")


def play(pairs, commands, rounds):
    for _ in range(rounds):
        pair = commands.random.choice(pairs)
        pair.check(commands.pipeline())
        start, end = commands.key(), commands.key()
        chance = commands.random.random()
        if chance < 0.02:
            pair.check_range(start, end, commands.random.choice([1, 20, 10**6]))
        elif chance < 0.03:
            pair.check_scan(commands.random.choice(["key:1*", "*[2-4]", "k?y:[^1]*5", "\\key:2"]))
        elif chance < 0.034:
            # Neap may take a range's deletion for a write to a watched key that was absent.
            for each in pairs:
                each.check([["UNWATCH"]])
            if chance < 0.0305:
                pair.check([["FLUSHDB"]])
            else:
                pair.delete_range(start, min(end, start + b"9"))


@pytest.mark.parametrize("seed, protocol", [(1, 2), (2, 3), (3, 2), (4, 3)])
def test_replies_match_through_every_host(shared_cluster, redis_server, seed, protocol):
    name = f"like-redis-{seed}"
    shared_cluster.create(name, "--families", "a,b,c")
    pairs = [Pair(log_in(shared_cluster, name, host), Connection(redis_server), protocol)
             for host in shared_cluster.names("host")]
    play(pairs, Commands(seed, keys=6, value_bytes=12), rounds=1500)
    pairs[0].check_everything()


def wait_out_probation(cluster):
    """Its end changes the primary, and then a WATCH of an absent key aborts, as the manual says."""
    ends = [datetime.fromisoformat(at).timestamp() + int(seconds) for host in cluster.names("host")
            for at, seconds in re.findall(r'"time":"(.*?)".* lead for (\d+) s', cluster.log(host))]
    time.sleep(max(0, max(ends, default=0) + 1 - time.time()))
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")


def test_replies_match_across_flushes_rewrites_splits_and_restarts(start_cluster, redis_server):
    cluster = start_cluster("--interval", "2s", "--slice-size", "64KiB")
    cluster.create("acme", "--families", "a,b,c")
    commands = Commands(seed=5, keys=1500, value_bytes=3000)
    hosts = cluster.names("host")
    most_slices = 0
    for victims in (hosts, hosts[:1], cluster.names(), []):
        pairs = [Pair(log_in(cluster, "acme", host), Connection(redis_server), 2) for host in hosts]
        for pair in pairs:
            wait_until(lambda: pair.ours("DBSIZE")[0] == ":")
        pairs[0].check_everything()
        started = time.time()
        play(pairs, commands, rounds=500)
        wait_until(lambda: (cluster.json("db", "show", "acme")["purged_through"] or 0) > started)
        play(pairs, commands, rounds=200)
        families = cluster.json("db", "show", "acme")["families"]
        most_slices = max(most_slices, *(family["slices"] for family in families))
        pairs[1].check_everything()
        cluster.restart(*victims)
        wait_out_probation(cluster)
    assert most_slices > 2


def test_keys_expire_while_the_database_is_idle(shared_cluster):
    client = shared_cluster.create("idle")
    client.set("brief", "v", px=200)
    client.set("lasting", "v", px=1_000_000)
    time.sleep(1.2)
    assert client.pttl("lasting") <= 999_000
    assert client.get("brief") is None
    assert client.dbsize() == 1
