"""Three of Harbor's hosts: TLS, 14 times more files than memory, and a 10 TB host's rewrites.

On one machine it needs root, 70 GB of disk and a quarter of an hour. With --cluster it uses three
running hosts, which should each have a machine and be limited to 1 GiB, page cache included.
"""

import contextlib
import math
import time
from collections.abc import Iterator

from .cluster import Cluster, given_cluster, running_cluster
from .harness import BenchmarkError, Figures, Setting, progress
from .load import PASSWORD, Dataset, Ingredient, Load, Outcome, load_on, tenant_names
from .memory_group import leave_sizes_to_its_group, memory_group

HOSTS = 3
MEMORY_BYTES = 1 << 30
VALUE_BYTES = 28e9  # They compress to a little over half.
FILE_BYTES = 14 * MEMORY_BYTES
REWRITTEN_BYTES_PER_S = 17e6  # 10 TB in a week.
TENANTS = 60
FIELDS, SERIES, POINTS = 20, 5000, 200
RATES = [1000, 2000, 4000, 7000, 10_000, 14_000, 20_000, 28_000, 42_000]  # For each host.
WINDOW_S = 30
READ_MS, WRITE_MS = 2, 6
OVERLOADED_MS = 1000


@contextlib.contextmanager
def limited_hosts(setting: Setting) -> Iterator[Cluster]:
    with contextlib.ExitStack() as stack:
        groups = [stack.enter_context(memory_group(MEMORY_BYTES)) for _ in range(HOSTS)]
        cluster = stack.enter_context(running_cluster(setting, "--tls", "--hosts", HOSTS))
        for host, group in zip(cluster.names("host"), groups):
            cluster.kill(host)
            leave_sizes_to_its_group(cluster, host)
            with group.entered():
                cluster.up()
        yield cluster


def sweep(load: Load, mix: list[Ingredient]) -> int:
    """Returns how many requests failed, as a flat-out sweep's may. No answer may be wrong."""
    failed = 0
    for ingredient in mix:
        load.take("connect")
        load.begin("sweep", mix=[ingredient])
        outcome = load.end("sweep", may_fail=True)
        progress(f"{ingredient.command} of each {ingredient.dataset.name}: {outcome['seconds']:.0f}"
                 f" s; {outcome['failed']} failed {outcome['first_failed']}")
        failed += outcome["failed"]
    return failed


def offer(load: Load, mix: list[Ingredient], rate: int, seconds: float) -> Outcome:
    """It gives up once a tenth of the window's requests have failed or taken a second."""
    load.take("connect")  # In case the last window broke a connection.
    load.begin("run", mix=mix, seconds=seconds, rate=HOSTS * rate, slow_ms=OVERLOADED_MS,
               misses_allowed=round(HOSTS * rate * seconds / 10))
    outcome = load.end("run", may_fail=True)
    latencies = (f"{kind} p50 {outcome[kind]['p50_ms']:.2f} ms, p99 {outcome[kind]['p99_ms']:.1f}"
                 for kind in ("reads", "writes"))
    progress(f"{rate:,} a second for each host, for {outcome['seconds']:.0f} s: "
             f"{'; '.join(latencies)}; {outcome['failed']} failed {outcome['first_failed']}")
    return outcome


def climb(load: Load, mix: list[Ingredient], seconds: float) -> Figures:
    """The rates above one that it gave up have no figures."""
    outcomes: dict[int, Outcome] = {}
    for rate in RATES:
        outcome = offer(load, mix, rate, seconds)
        if outcome["gave_up"]:
            break
        outcomes[rate] = outcome

    def highest(read_ms: float, write_ms: float) -> int:
        return max((rate for rate, one in outcomes.items() if not one["failed"]
                    and one["reads"]["p99_ms"] <= read_ms and one["writes"]["p99_ms"] <= write_ms),
                   default=0)

    return {f"for each host, with p99 of {READ_MS} ms to read and {WRITE_MS} to write (a second)":
            highest(READ_MS, WRITE_MS),
            "for each host, with p99 under a second (a second)":
            highest(OVERLOADED_MS, OVERLOADED_MS)} | {
        f"at {rate:,}: {share} of {kind} (ms)":
            outcomes[rate][kind][f"{share}_ms"] if rate in outcomes else math.nan
        for rate in RATES for kind in ("reads", "writes") for share in ("p50", "p99")}


def harbor(setting: Setting) -> Figures:
    """The rate for each host with p99 of 2 ms to read and 6 to write, from disk, while purging."""
    size = VALUE_BYTES * setting.scale
    strings = Dataset("string", round(0.3 * size / 1000), 1000)
    pages = Dataset("page", round(0.6 * size / 16_000), 16_000)
    hashes = Dataset("hash", round(0.1 * size / 500 / FIELDS), 500, members=FIELDS)
    series = Dataset("series", round(SERIES * setting.scale), 32, trim_to=POINTS)
    fill = [Ingredient("HSET", hashes, FIELDS), Ingredient("ZADD rising", series, POINTS),
            Ingredient("MSET", strings, 100), Ingredient("MSET", pages, 4)]
    mix = [Ingredient("GET", strings, 1, 50), Ingredient("GET absent", strings, 1, 5),
           Ingredient("GET", pages, 1, 2), Ingredient("HGET", hashes, 1, 10),
           Ingredient("HGETALL", hashes, 1, 4), Ingredient("ZREVRANGE", series, 10, 4),
           Ingredient("SET", strings, 1, 14.8), Ingredient("SET", pages, 1, 0.2),
           Ingredient("HSET", hashes, 1, 5), Ingredient("ZADD rising", series, 1, 5)]
    read_back = [Ingredient("HGETALL", hashes), Ingredient("ZRANGE", series, 2 * POINTS),
                 Ingredient("MGET", strings, 100), Ingredient("MGET", pages, 4)]
    interval_s = max(round(FILE_BYTES * setting.scale / REWRITTEN_BYTES_PER_S), 10)
    seconds = max(WINDOW_S * setting.scale, 1)

    with given_cluster(setting) if setting.cluster else limited_hosts(setting) as cluster:
        if len(cluster.names("host")) != HOSTS:
            raise BenchmarkError(f"the cluster must have {HOSTS} hosts")
        cluster.neap("db", "create", *tenant_names(TENANTS), "--password", PASSWORD,
                     "--interval", f"{interval_s}s")
        with load_on(setting, cluster, "--mixes", "--tenants", TENANTS, "--connections", 240,
                     "--threads", 6) as load:
            failed = sweep(load, fill)
            progress("warming up")
            offer(load, mix, RATES[0], 2 * seconds)
            stored = sum(one["bytes"] or 0 for one in cluster.json("db", "list"))
            began = time.time()
            figures = climb(load, mix, seconds)
            rewrites = cluster.json("rewrites", "--since", began)
            figures |= {"files over memory": stored / MEMORY_BYTES,
                        "rewritten (MB/s)": rewrites["bytes"] / 1e6 / (time.time() - began),
                        "the latest rewrite (intervals)": rewrites["worst_lateness_s"] / interval_s}
            progress("reading everything back")
            figures["failed in filling"] = failed
            figures["failed in reading back"] = sweep(load, read_back)
    return figures
