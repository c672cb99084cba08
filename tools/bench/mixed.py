"""The rate that a mixed fleet sustains with p99 under 10 ms, while all of it is rewritten.

Three hosts, their workers and etcd share 22 cores and one disk. The clients have 10 more cores.
Later versions are compared with journal/wide-mixed-cold.md, so the workload must stay as it is.
"""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass

from .cluster import Cluster
from .cores import cores, neap, started_on
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import Dataset, Ingredient, Load, Outcome, load_on

SERVER_CORES, CLIENT_CORES = 22, 10
TENANTS = 60
CONNECTIONS = 1000
INTERVAL_S = 20
SLOW_MS = 10
MISSES_ALLOWED = 0.01

FIRST_RATE, LEAST_RATE = 8000, 1000
PROBE_S = 2
KIB = 1024

CACHE = Dataset("cache", 200_000, 8, 4 * KIB, ttl_s=3600)
PAGES = Dataset("page", 1000, 16 * KIB, 256 * KIB)
SESSIONS = Dataset("session", 30_000, 8, 200, members=8)
FEEDS = Dataset("feed", 5000, 50, 300, trim_to=80)
BOARDS = Dataset("board", 1000, 16, members=200)
SERIES = Dataset("series", 5000, 8, 32, trim_to=1000)
EVENTS = Dataset("event", 5000, 50, 500, trim_to=400)
TALLIES = Dataset("tally", 20_000, members=20)
QUEUES = Dataset("queue", 1000, 100, 2 * KIB)
# Most are written once, and expire within the interval.
UPLOADS = Dataset("upload", 1_000_000, 16 * KIB, 256 * KIB, ttl_s=10, uniform=True)


@dataclass(frozen=True)
class Workload:
    fill: list[Ingredient]
    mix: list[Ingredient]  # The weights are percentages.
    read_back: list[Ingredient]


MOSTLY_READS = Workload(
    [Ingredient("SET", CACHE), Ingredient("SET", PAGES), Ingredient("HSET", SESSIONS, 8),
     Ingredient("LPUSH", FEEDS, 80), Ingredient("ZADD rising", BOARDS, 200)],
    [Ingredient("GET", CACHE, 1, 45), Ingredient("GET absent", CACHE, 1, 5),
     Ingredient("MGET", CACHE, 10, 5), Ingredient("GET", PAGES, 1, 0.9),
     Ingredient("HGETALL", SESSIONS, 1, 10), Ingredient("HGET", SESSIONS, 1, 8),
     Ingredient("LRANGE", FEEDS, 20, 8), Ingredient("ZREVRANGE", BOARDS, 10, 8),
     Ingredient("SET", CACHE, 1, 4), Ingredient("SET", PAGES, 1, 0.1),
     Ingredient("HSET", SESSIONS, 1, 2), Ingredient("LPUSH", FEEDS, 1, 2),
     Ingredient("ZADD rising", BOARDS, 1, 2)],
    [Ingredient("MGET", CACHE, 10), Ingredient("GET", PAGES), Ingredient("HGETALL", SESSIONS),
     Ingredient("LRANGE", FEEDS, 100), Ingredient("ZRANGE", BOARDS, 200)])
MOSTLY_WRITES = Workload(
    [Ingredient("ZADD rising", SERIES, 200), Ingredient("XADD", EVENTS, 20),
     Ingredient("LPUSH", QUEUES, 20)],
    [Ingredient("ZADD rising", SERIES, 1, 25), Ingredient("XADD", EVENTS, 1, 20),
     Ingredient("HINCRBY", TALLIES, 1, 24), Ingredient("LPUSH/RPOP", QUEUES, 1, 15),
     Ingredient("SET", UPLOADS, 1, 1), Ingredient("ZREVRANGE", SERIES, 50, 8),
     Ingredient("XREVRANGE", EVENTS, 20, 7)],
    [Ingredient("ZRANGE", SERIES, 1250), Ingredient("XRANGE", EVENTS, 500),
     Ingredient("HINCRBY", TALLIES), Ingredient("LRANGE", QUEUES, 21)])


@dataclass(frozen=True)
class Window:
    rate: float
    outcome: Outcome
    whole: bool  # It lasted as long as it was meant to.
    late: bool  # A purge was.
    cpu_us: float  # For each request, of all nodes.
    rewritten_mb: float

    @property
    def sustained(self) -> bool:
        return self.whole and self.outcome["p99_ms"] < SLOW_MS and not self.late


def offer(cluster: Cluster, load: Load, mix: list[Ingredient], rate: float,
          seconds: float) -> Window:
    """Stops as soon as more requests have missed than the whole window allows."""
    load.take("connect")  # In case the last window broke a connection.
    cpu_before_s, bytes_before = cluster.cpu_seconds(), cluster.rewritten_bytes()
    allowed = round(rate * seconds * MISSES_ALLOWED)
    load.begin("run", mix=mix, seconds=seconds, rate=rate, slow_ms=SLOW_MS, misses_allowed=allowed)
    late = False
    with ThreadPoolExecutor(1) as thread:
        ending = thread.submit(load.end, "run", may_fail=True)
        while wait([ending], timeout=1).not_done:
            late |= cluster.metric("late_databases") > 0
    outcome = ending.result()
    sent = outcome["reads"]["count"] + outcome["writes"]["count"] + outcome["failed"]
    window = Window(rate, outcome, not outcome["gave_up"], late,
                    1e6 * (cluster.cpu_seconds() - cpu_before_s) / sent,
                    (cluster.rewritten_bytes() - bytes_before) / 1e6)
    progress(f"{rate:,.0f} a second for {outcome['seconds']:.1f} s: p50 {outcome['p50_ms']:.2f} ms,"
             f" p99 {outcome['p99_ms']:.1f}, {outcome['failed']} failed"
             + (", and a purge is late" if late else ""))
    return window


def highest_sustained(setting: Setting, cluster: Cluster, load: Load,
                      mix: list[Ingredient]) -> Window:
    """Climbs by short probes until two in a row miss, then descends until a whole interval holds.

    The descent starts from a whole interval that missed, so that unlucky probes do not decide it.
    """
    warm = time.monotonic() + INTERVAL_S * setting.scale
    rate, best, misses = float(FIRST_RATE), float(FIRST_RATE), 0
    while misses < 2:
        if offer(cluster, load, mix, rate, PROBE_S * setting.scale).sustained:
            best, misses = rate, 0
        else:
            misses += 1
        rate *= 1.5
    # Rewrites reach their full pace only an interval after the first writes.
    while (left_s := warm - time.monotonic()) > 0:
        offer(cluster, load, mix, best / 2, max(left_s, 1))
    rate, seconds = best * 1.35, INTERVAL_S * setting.scale
    held: Window | None = None
    missed = False
    while rate >= LEAST_RATE:
        wait_for_purges(cluster)
        window = offer(cluster, load, mix, rate, seconds)
        if window.sustained:
            held = window
            rate *= 1.35
        else:
            missed = True
            rate *= 0.9 if window.outcome["seconds"] > seconds / 4 else 0.8
        if held and missed and (window.sustained or rate <= held.rate):
            return held
    raise BenchmarkError(f"not even {LEAST_RATE:,} requests a second were sustained")


def wait_for_purges(cluster: Cluster) -> None:
    """One that an overload made late should not fail the next, lower rate."""
    deadline = time.monotonic() + INTERVAL_S
    while cluster.metric("late_databases") > 0 and time.monotonic() < deadline:
        time.sleep(0.5)


@contextlib.contextmanager
def filled_fleet(workload: Workload, setting: Setting) -> Iterator[tuple[Cluster, Load]]:
    """Ends by reading everything back."""
    clients = cores(SERVER_CORES, CLIENT_CORES)
    with neap(setting, SERVER_CORES, TENANTS, "--interval", f"{INTERVAL_S}s",
              spread=True) as cluster, started_on(clients), \
            load_on(setting, cluster, "--mixes", "--tenants", TENANTS, "--connections", CONNECTIONS,
                    "--threads", CLIENT_CORES) as load:
        load.take("sweep", mix=workload.fill)
        yield cluster, load
        load.take("connect")
        load.take("sweep", mix=workload.read_back)


def sustain(workload: Workload, setting: Setting) -> Figures:
    with filled_fleet(workload, setting) as (cluster, load):
        window = highest_sustained(setting, cluster, load, workload.mix)
        if not window.rewritten_mb and setting.scale >= 1:
            raise BenchmarkError("nothing was rewritten")
    return {"sustained, a second": window.rate,
            "p50 (ms)": window.outcome["p50_ms"],
            "p99 (ms)": window.outcome["p99_ms"],
            "p99 of reads (ms)": window.outcome["reads"]["p99_ms"],
            "p99 of writes (ms)": window.outcome["writes"]["p99_ms"],
            "failed requests": window.outcome["failed"],
            "CPU for each request, all nodes (us)": window.cpu_us,
            "rewritten in the interval (MB)": window.rewritten_mb}


def mostly_reads(setting: Setting) -> Figures:
    """The rate sustained with p99 under 10 ms: caches, sessions, feeds and leaderboards."""
    return sustain(MOSTLY_READS, setting)


def mostly_writes(setting: Setting) -> Figures:
    """The same for series, streams, counters, queues, and large values that expire."""
    return sustain(MOSTLY_WRITES, setting)


MIXED_CASES: dict[str, Case] = {"mixed-reads": mostly_reads, "mixed-writes": mostly_writes}
