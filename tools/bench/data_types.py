"""Commands on collections, sent by redis-benchmark to Neap and to Kvrocks."""

import csv
import subprocess
from collections.abc import Callable

from .cluster import cpu_seconds, running_cluster
from .harness import Figures, Setting, progress
from .load import PASSWORD
from .peers import KVROCKS, running_kvrocks

MEMBERS = 1_000_000
BATCH = 1000
VALUE = "v" * 50
LIMITER = ("local n = redis.call('INCR', KEYS[1]) "
           "if n == 1 then redis.call('EXPIRE', KEYS[1], 60) end return n")

# Each has the number of requests, and the command. A random number replaces __rand_int__.
REQUESTS: dict[str, tuple[int, list[str]]] = {
    "HGET": (200_000, ["HGET", "hash", "__rand_int__"]),
    "HGETALL of 20": (200_000, ["HGETALL", "small"]),
    "ZRANGEBYSCORE of 100": (50_000, ["ZRANGEBYSCORE", "zset", "__rand_int__", "+inf", "LIMIT",
                                      "0", "100"]),
    "LRANGE of 100": (50_000, ["LRANGE", "list", "0", "99"]),
    "ZRANK": (200, ["ZRANK", "zset", "__rand_int__"]),
    "HSET": (50_000, ["HSET", "hash", "__rand_int__", VALUE]),
    "SADD": (50_000, ["SADD", "set", "__rand_int__"]),
    "ZADD": (50_000, ["ZADD", "zset", "__rand_int__", "__rand_int__"]),
    "LPUSH": (50_000, ["LPUSH", "list", VALUE]),
    "RPOP": (50_000, ["RPOP", "list"]),
    "a rate limiter": (50_000, ["EVAL", LIMITER, "1", "rate:__rand_int__"]),
}


def filling(first: int) -> str:
    members = [f"{number:012}" for number in range(first, first + BATCH)]
    return (f"ZADD zset {' '.join(f'{member} {member}' for member in members)}\n"
            f"HSET hash {' '.join(f'{member} {VALUE}' for member in members)}\n"
            f"RPUSH list {' '.join(VALUE for _ in members)}\n")


def measure(server: str, flags: list[str], server_cpu_s: Callable[[], float]) -> Figures:
    def run(program: str, *words: object, lines: str = "") -> str:
        return subprocess.run([program, *flags, *map(str, words)], input=lines, text=True,
                              check=True, capture_output=True).stdout

    progress(f"filling {server}")
    run("redis-cli", lines="".join(filling(first) for first in range(0, MEMBERS, BATCH)))
    run("redis-cli", "HSET", "small", *(word for field in range(20) for word in (field, VALUE)))
    assert run("redis-cli", "ZRANK", "zset", f"{MEMBERS - 1:012}") == f"{MEMBERS - 1}\n"
    figures = {}
    for name, (requests, command) in REQUESTS.items():
        before_s = server_cpu_s()
        # It exits at the first error.
        table = run("redis-benchmark", "--csv", "-n", requests, "-r", MEMBERS,
                    "-c", 1 if name == "ZRANK" else 64, *command)
        row = next(csv.DictReader(table.splitlines()))
        figures[f"{name}, {server} (a second)"] = float(row["rps"])
        figures[f"{name}, {server} (us of CPU)"] = 1e6 * (server_cpu_s() - before_s) / requests
    return figures


def collections(setting: Setting) -> Figures:
    """Hashes, sets, lists and sorted sets of a million, and a script, against Kvrocks."""
    with running_cluster(setting) as cluster:
        cluster.neap("db", "create", "acme", "--password", PASSWORD)
        cluster.neap("db", "move", "acme", "--to", "host-0")
        host, _, port = cluster.node("host-0")["client"].rpartition(":")
        figures = measure("Neap", ["-h", host, "-p", port, "-a", f"acme:{PASSWORD}"],
                          lambda: cluster.cpu_seconds("host-0"))
    if KVROCKS:
        # redis-benchmark can't follow each write with WAIT, so Kvrocks syncs only its own copy.
        with running_kvrocks(setting, 2, {"workers": 64}) as master:
            figures |= measure("Kvrocks", ["-p", str(master.port)],
                               lambda: cpu_seconds(master.pid))
    return figures
