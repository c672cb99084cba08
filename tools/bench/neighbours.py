"""What one tenant's floods cost a quiet one, and what a writer meets that is too fast."""

import contextlib
import random
import re
import socket
import threading
import time
from collections.abc import Callable, Iterator

from .cluster import Cluster, running_cluster
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import PASSWORD, load_on, tenant_names

MIB = 2**20
WINDOW_S = 3
KEYS = 200_000
QUOTA = 2000  # Operations a second.
QUIET, GREEDY = tenant_names(2)

Word = bytes | str | int
Commands = list[list[Word]]
Script = Callable[[random.Random], Commands]  # One round trip's commands.


class Client:
    """It looks only at whether replies are errors, so it can keep up with any of them."""

    END = b"+PONG\r\n"

    def __init__(self, cluster: Cluster) -> None:
        machine, _, port = cluster.node("host-0")["client"].rpartition(":")
        self.socket = socket.create_connection((machine, int(port)))
        self.errors = 0
        self.run([["AUTH", GREEDY, PASSWORD]])

    def run(self, commands: Commands) -> None:
        parts = []
        ping: Commands = [["PING"]]
        for command in commands + ping:
            words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
            parts.append(b"*%d\r\n" % len(words))
            parts += [part for word in words for part in (b"$%d\r\n" % len(word), word, b"\r\n")]
        self.socket.sendall(b"".join(parts))
        tail = b""
        while not tail.endswith(self.END):
            if not (more := self.socket.recv(MIB)):
                raise BenchmarkError("the host closed a connection")
            self.errors += more.startswith((b"-TRYAGAIN", b"-OOM", b"-ERR"))
            tail = tail[-len(self.END):] + more[-len(self.END):]


@contextlib.contextmanager
def flooding(cluster: Cluster, script: Script, connections: int) -> Iterator[list[int]]:
    """Yields the number of commands that each connection has had done so far."""
    stop = threading.Event()
    done = [0] * connections

    def pour(number: int) -> None:
        client, generator = Client(cluster), random.Random()
        with client.socket:
            while not stop.is_set():
                commands, errors = script(generator), client.errors
                client.run(commands)
                if client.errors == errors:
                    done[number] += len(commands)
                else:
                    time.sleep(0.01)

    threads = [threading.Thread(target=pour, args=[number]) for number in range(connections)]
    for thread in threads:
        thread.start()
    try:
        yield done
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def turns(cluster: Cluster) -> dict[float, float]:
    """How many turns of the primary's loop took no longer than each bound, in milliseconds."""
    buckets = re.findall(r'loop_turn_duration_seconds_bucket{le="(.*)"} (\S+)',
                         cluster.get("host-0"))
    return {1000 * float(bound): float(count) for bound, count in buckets}


def beside(setting: Setting, floods: dict[str, tuple[Script, int]], *settings: object) -> Figures:
    figures: Figures = {}
    with running_cluster(setting) as cluster:
        cluster.neap("db", "create", QUIET, GREEDY, "--password", PASSWORD)
        for name in (QUIET, GREEDY):
            cluster.neap("db", "move", name, "--to", "host-0")
        generator = random.Random(setting.seed)
        client = Client(cluster)
        for first in range(0, KEYS, 1000):
            client.run([["SET", f"key:{key:09}", generator.randbytes(25).hex()]
                        for key in range(first, first + 1000)])
        client.run([["SET", "large", generator.randbytes(15_000_000)],
                    ["SET", "medium", generator.randbytes(MIB)]])
        cluster.neap("db", "purge", GREEDY, "--wait")
        if settings:
            cluster.neap("db", "set", GREEDY, *settings)

        with load_on(setting, cluster, "--tenants", 1, "--size", "8MiB",
                     "--connections", 8) as quiet:
            quiet.take("fill")
            alone = quiet.take("run", seconds=2 * WINDOW_S, rate=1000)
            figures |= {f"alone: p99 of {kind} (ms)": alone[kind]["p99_ms"]
                        for kind in ("writes", "reads")}
            for name, (script, connections) in floods.items():
                progress(name)
                with flooding(cluster, script, connections) as done:
                    quiet.take("run", seconds=0.5, rate=1000)
                    before, done_before = turns(cluster), sum(done)
                    outcome = quiet.take("run", seconds=WINDOW_S, rate=1000)
                    figures[f"{name}: done a second"] = (sum(done) - done_before) / WINDOW_S
                    counts = {bound: now - before[bound] for bound, now in turns(cluster).items()}
                for kind in ("writes", "reads"):
                    figures[f"{name}: p99 of {kind}, over alone"] = (
                        outcome[kind]["p99_ms"] / alone[kind]["p99_ms"])
                if counts:  # An older version doesn't tell.
                    figures[f"{name}: longest turn, at most (ms)"] = min(
                        bound for bound, count in counts.items() if count == max(counts.values()))
    return figures


def small_sets(generator: random.Random) -> Commands:
    return [["SET", f"key:{generator.randrange(KEYS):09}", "v" * 50] for _ in range(64)]


def range_deletes(generator: random.Random) -> Commands:
    starts = (f"gone:{generator.getrandbits(60)}" for _ in range(256))
    return [["DELRANGE", start, start + "~"] for start in starts]


def neighbours(setting: Setting) -> Figures:
    """A quiet tenant's p99 beside each kind of flood, and the longest turn of the loop."""
    value = random.Random(setting.seed).randbytes(16 * MIB)
    return beside(setting, {
        "KEYS": (lambda _: [["KEYS", "*"]], 8),
        "long RANGEs": (lambda _: [["RANGE", "key:", "key;"]], 8),
        "small SETs": (small_sets, 32),
        "DELRANGEs": (range_deletes, 8),
        "GETs of 15 MB": (lambda _: [["GET", "large"]], 8),
        "APPENDs to 15 MB": (lambda _: [["APPEND", "large", "v"]], 1),
        "SETs of 16 MiB": (lambda _: [["SET", "largest", value]], 4),
    })


def quota(setting: Setting) -> Figures:
    """The same, beside loops of small commands on a large value, all under one --max-ops."""
    return beside(setting, {
        "small SETs": (lambda generator: small_sets(generator)[:1], 4),
        "EXPIREs of 1 MiB": (lambda _: [["EXPIRE", "medium", 1000]], 4),
        "SETRANGEs of 1 MiB": (lambda _: [["SETRANGE", "medium", 5, "v"]], 4),
        "APPENDs to 15 MB": (lambda _: [["APPEND", "large", "v"]], 4),
    }, "--max-ops", QUOTA)


def fast_writer(setting: Setting) -> Figures:
    """Loads that outrun the flushes and a slow pool: their speed, and the errors that they meet."""
    figures: Figures = {}
    for name, value_bytes, connections in [("1 KB", 1000, 256), ("1 MiB", MIB, 128),
                                           ("16 MiB", 16 * MIB, 32)]:
        progress(name)
        with running_cluster(setting, "--memory", "256MiB", "--worker-rate", "100MiB") as cluster:
            cluster.neap("db", "create", QUIET, "--password", PASSWORD)
            with load_on(setting, cluster, "--tenants", 1, "--size", "1536MiB", "--threads", 4,
                         "--value-bytes", value_bytes, "--connections", connections) as load:
                began = time.monotonic()
                load.take("fill")
                figures[f"{name}: MiB a second"] = 1536 / (time.monotonic() - began)
                figures[f"{name}: refusals"] = (cluster.metric("refused_batches_total")
                                                + cluster.metric("limit_refusals_total"))
                load.take("read_back")
    return figures


NEIGHBOUR_CASES: dict[str, Case] = {"neighbours": neighbours, "quota": quota,
                                    "fast-writer": fast_writer}
