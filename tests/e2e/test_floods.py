"""Whatever one tenant sends, the nodes keep to their memory and its neighbour is served.

NEAP_FLOOD_SEED picks other floods, and NEAP_FLOOD_SECONDS says how long each lasts.
"""

import os
import random
import re
import resource
import time
from pathlib import Path

import pytest

from floods import KIB, MIB, NOISE, Flood, Neighbour, invent, learn_commands, pour, stock
from harness import PASSWORD
from resp import OK, encode, is_error, log_in
from test_stalls import STUCK
from tools.local_cluster import wait_until

SEED = int(os.environ.get("NEAP_FLOOD_SEED", 1))
SECONDS = float(os.environ.get("NEAP_FLOOD_SECONDS", 0.4))

MEMORY = CACHE = 64 * MIB
# As docs/deploying.md has them.
MOST_BYTES = {"host": 2.5 * MEMORY + CACHE + 512 * MIB, "worker": 512 * MIB}


class Bench:
    """A cluster where "greedy" and "quiet" have the same primary."""

    def __init__(self, cluster):
        self.cluster = cluster
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        for name in ("greedy", "quiet"):
            cluster.create(name)
            cluster.run("db", "move", name, "--to", "host-0")
        self.epochs = self.read_epochs()

    def read_epochs(self):
        return [self.cluster.json("db", "show", name)["epoch"] for name in ("greedy", "quiet")]

    def peak_bytes(self, node):
        status = Path(f"/proc/{node['pid']}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) * KIB

    def withstand(self, flood, host, seconds):
        stock(self.cluster, "greedy")
        with Neighbour(self.cluster, "quiet") as neighbour:
            errors = pour(flood, self.cluster.node(host)[flood.port], "greedy", seconds)
        nodes = self.cluster.nodes("host", "worker")
        print(f"{flood.title} at {host}: neighbour waited {neighbour.longest_s:.2f} s; peaks",
              [self.peak_bytes(node) // MIB for node in nodes], sorted(errors)[:3])
        assert not neighbour.troubles, flood.title
        for node in nodes:
            assert self.peak_bytes(node) <= MOST_BYTES[node["role"]], (flood.title, node["name"])
        return errors


@pytest.fixture
def bench(start_cluster):
    made = Bench(start_cluster("--memory", MEMORY, "--cache", CACHE))
    yield made
    assert made.read_epochs() == made.epochs


@pytest.mark.long
@pytest.mark.release_only
def test_floods_of_every_command(bench):
    rng = random.Random(SEED)
    commands = learn_commands(bench.cluster, "greedy", rng)
    for command in rng.sample(commands, len(commands)):
        bench.withstand(invent(command, rng), rng.choice(["host-0", "host-1"]), SECONDS)


@pytest.mark.long
@pytest.mark.sanitized_in_ci
def test_floods_bring_no_wrong_reply_and_no_memory_error(start_cluster):
    """This one runs under the sanitizers, so it judges neither time nor size."""
    cluster = Bench(start_cluster("--memory", MEMORY, "--cache", CACHE)).cluster
    rng = random.Random(SEED)
    commands = rng.sample(learn_commands(cluster, "greedy", rng), 16)
    reads = [Flood("large reads", encode("GET", "large:1"), 300, reads=True, repeats=True),
             Flood("unread ones", encode("GET", "large:1") * 100, 300, reads=False, repeats=True)]
    for number, flood in enumerate([*reads, *reads[::-1], *(invent(one, rng) for one in commands)]):
        host = f"host-{number % 2}"
        stock(cluster, "greedy")
        with Neighbour(cluster, "quiet") as neighbour, Neighbour(cluster, "greedy") as own:
            pour(flood, cluster.node(host)["client"], "greedy", 2 * SECONDS)
        assert not neighbour.wrong_reads, flood.title
        if flood in reads:  # Another may have deleted what its own tenant wrote.
            assert not own.wrong_reads, flood.title

    value = NOISE[:15 * MIB]
    wait_until(lambda: log_in(cluster, "greedy")("SET", "large:1", value) == OK)
    for host in cluster.names("host"):
        wait_until(lambda: log_in(cluster, "greedy", host)("GET", "large:1") == ("$", value))


def transaction(*commands):
    return b"".join(encode(*command) for command in [["MULTI"], *commands, ["EXEC"]])


@pytest.mark.long
@pytest.mark.release_only
def test_the_floods_that_once_stopped_a_host(bench):
    for flood in [
        Flood("suspended transactions", transaction(
            ["SETRANGE", "far", 16 * MIB - 1, "v"], ["MGET", *(f"small:{n}" for n in range(999))]),
            300, reads=True, repeats=True),
        Flood("appends", b"".join(encode("APPEND", f"large:{n}", "v") for n in range(6)), 300,
              reads=True, repeats=True),
        Flood("listings", encode("KEYS", "*"), 300, reads=True, repeats=True),
        Flood("unread pipelines", encode("GET", "large:1") * 1000, 2000, reads=False, repeats=True),
    ]:
        for host in ("host-0", "host-1"):
            bench.withstand(flood, host, 4 * SECONDS)


@pytest.mark.release_only
def test_forwarded_floods_on_large_values_that_are_not_cached(bench):
    """A read that outlived its command would be on nobody's account (16.175)."""
    stock(bench.cluster, "greedy")
    bench.cluster.run("db", "purge", "greedy", "--wait")
    client = log_in(bench.cluster, "greedy")
    for command in 3 * [["GET", "large:1"], ["RANGE", "large:1", "large:2"]]:
        for other in 2 * [0, 2, 3, 4, 5]:
            wait_until(lambda: client("STRLEN", f"large:{other}") == (":", 15 * MIB))
        flood = Flood(command[0], encode(*command), 2000, reads=True, repeats=False)
        bench.withstand(flood, "host-1", SECONDS)


@pytest.mark.release_only
def test_floods_on_large_collections_and_of_scripts(bench):
    members = [b"%d" % n + NOISE[:100] for n in range(50_000)]
    client = log_in(bench.cluster, "greedy")
    for command in (["SADD", "set", *members], ["RPUSH", "list", *members],
                    ["ZADD", "zset", *(word for member in members for word in (1, member))]):
        wait_until(lambda: client(*command)[0] == ":")
    for command in (["ZUNIONSTORE", "sum", 2, "set", "zset"], ["SORT", "list", "ALPHA"],
                    ["SRANDMEMBER", "set", -10**9], ["COPY", "zset", "copy", "REPLACE"],
                    ["EVAL", "while true do end", 0],
                    ["EVAL", "local t = {} while true do t[#t + 1] = {} end", 0]):
        flood = Flood(command[0], encode(*command), 300, reads=True, repeats=True)
        bench.withstand(flood, "host-0", 2 * SECONDS)


@pytest.mark.release_only
def test_floods_of_stuck_scripts_long_waits_and_endless_replies(bench):
    client = log_in(bench.cluster, "greedy")
    wait_until(lambda: client("RPUSH", "list", *range(3800))[0] == ":")
    wait_until(lambda: client("SADD", "set", "")[0] == ":")
    commands = [(name, ["EVAL", STUCK[name][0], 0], 100)
                for name in ("numerals", "rehash", "compiling", "comparing")] + [
        ("long literals", ["EVAL", "return #'" + "x" * 1_000_000 + "'", 0], 300),
        ("nulls", ["SORT_RO", "list", *["GET", "none"] * 3800], 100),
        ("stored sorts", ["SORT", "list", "BY", "small:*", "GET", "large:*", "STORE", "to"], 100),
        ("empty strings", ["SRANDMEMBER", "set", -10**9], 100),
        ("many keys", ["BLPOP", *(n.to_bytes(2, "big") for n in range(1900)), 0], 1500),
        ("long keys", ["BLPOP", NOISE[:60 * KIB], NOISE[1:60 * KIB], 0], 1500)]
    for number, (title, command, connections) in enumerate(commands):
        flood = Flood(title, encode(*command), connections, reads=True, repeats=True)
        bench.withstand(flood, f"host-{(number + SEED) % 2}", 3 * SECONDS)


@pytest.mark.long
@pytest.mark.release_only
def test_a_flood_of_jobs_on_large_values(start_cluster):
    """Small slices and a short interval stand in for a large tenant that catches up."""
    bench = Bench(start_cluster("--hosts", 2, "--memory", MEMORY, "--cache", CACHE,
                                "--slice-size", "32MiB", "--interval", "1h"))
    rng = random.Random(SEED)
    client = log_in(bench.cluster, "greedy")
    keys = [b"huge:%d" % number for number in range(64)]
    for key in rng.sample(keys, len(keys)):
        value = NOISE[rng.randrange(2 * MIB):]
        wait_until(lambda: client("SET", key, value) == OK)
    bench.cluster.run("db", "purge", "greedy", "--wait")
    began = time.time()
    bench.cluster.run("db", "set", "greedy", "--interval", "1s", "--yes")

    reads = b"".join(encode("GET", key) for key in rng.sample(keys, 8))
    flood = Flood("reads beside jobs", reads, 16, reads=True, repeats=True)

    def all_rewritten():
        bench.withstand(flood, "host-0", 20 * SECONDS)
        purged = bench.cluster.json("db", "show", "greedy")["purged_through"]
        return (purged or 0) > began

    wait_until(all_rewritten, timeout=300)
    assert bench.read_epochs() == bench.epochs


@pytest.mark.release_only
def test_commands_for_all_partitions_are_on_their_tenants_account(bench):
    """Each of these took over a gigabyte (30.85)."""
    bench.cluster.run("db", "create", "parted", "--partitions", 64, "--password", PASSWORD)
    client = log_in(bench.cluster, "parted")
    wait_until(lambda: client("SCAN", 0)[0] == "*")
    crowd = [log_in(bench.cluster, "parted") for _ in range(3000)]
    with Neighbour(bench.cluster, "quiet") as neighbour:
        for one in crowd:
            one.socket.sendall(encode("SCAN", 0))
        replies = [one.read() for one in crowd]
        replies.append(client("SCRIPT", "EXISTS", *[b"a" * 15 * MIB] * 2))
    for one in crowd:
        one.close()
    assert all(reply[0] == "*" or is_error(reply, "TRYAGAIN") for reply in replies)
    assert any(reply[0] == "*" for reply in replies)
    assert not neighbour.troubles
    for node in bench.cluster.nodes("host"):
        assert bench.peak_bytes(node) <= MOST_BYTES["host"]


@pytest.mark.release_only
def test_floods_at_the_http_port(bench):
    chunked = b"GET /ready HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
    for title, script in [("metrics", b"GET /metrics HTTP/1.1\r\n\r\n" * 12_000),
                          ("chunk headers", chunked + b"1;" + b"a" * 32 * MIB),
                          ("trailers", chunked + b"0\r\nName: " + b"a" * 32 * MIB)]:
        for node in ("host-0", "worker-0"):
            flood = Flood(title, script, 60, reads=True, repeats=True, port="http")
            bench.withstand(flood, node, 3 * SECONDS)


@pytest.mark.release_only
def test_a_tenant_that_hoards_is_refused_and_named(bench):
    """How soon its share is full is up to the machine. The wait from then on is timed by
    Accounts.ACrowdIsRefusedThreeSecondsAfterItsShareIsFull."""
    script = encode("MULTI") + encode("SET", "k", NOISE[:60_000])
    hoard = Flood("open transactions", script, 4000, reads=True, repeats=False, until_refused=True)
    errors = bench.withstand(hoard, "host-0", 5)
    assert {error[:30] for error in errors} == {b"-OOM this database has used up"}

    for report in (bench.cluster.json("why", "greedy"), bench.cluster.json("doctor")):
        finding, = (one for one in report["findings"] if one["topic"] == "tenant_memory")
        assert finding["names"] == ["greedy"] and "host-0" in finding["what"]
    assert "held back" not in bench.cluster.neap("why", "quiet")
