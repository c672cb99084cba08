"""A host with over 30 GB of files and a thirtieth as much memory, while all are rewritten.

The host has 8 cores, and its workers share them. It needs 50 GB of disk, and a quarter of an hour.
"""

import statistics
from concurrent.futures import ThreadPoolExecutor, wait

from .cluster import Cluster
from .cold import restart_in
from .cores import CORES, cores, neap, started_on
from .harness import Figures, Setting, progress
from .load import Dataset, Ingredient, Load, load_on
from .memory_group import memory_group

VALUE_BYTES = 62e9  # They compress to half.
MEMORY_BYTES = 1 << 30
TENANTS = 24
INTERVAL_S = 160
WINDOWS = 16  # In each interval.
RATE = 5000
FIELDS = 20


def through_an_interval(cluster: Cluster, load: Load, mix: list[Ingredient],
                        interval_s: int) -> Figures:
    bytes_before = cluster.rewritten_bytes()
    outcomes, late = [], 0.0
    with ThreadPoolExecutor(1) as thread:
        for _ in range(WINDOWS):
            load.take("connect")  # In case the last window broke a connection.
            load.begin("run", mix=mix, seconds=interval_s / WINDOWS, rate=RATE)
            ending = thread.submit(load.end, "run", may_fail=True)
            while wait([ending], timeout=0.5).not_done:
                late = max(late, cluster.metric("late_databases"))
            outcomes.append(ending.result())
    figures = {"rewritten (GB)": (cluster.rewritten_bytes() - bytes_before) / 1e9,
               "late databases, at most": late,
               "failed requests": sum(outcome["failed"] for outcome in outcomes)}
    for kind in ("reads", "writes"):
        tails = [outcome[kind]["p99_ms"] for outcome in outcomes]
        figures |= {f"p99 of {kind}, median window (ms)": statistics.median(tails),
                    f"p99 of {kind}, worst window (ms)": max(tails)}
    progress("an interval: " + ", ".join(f"{figure:.3g}" for figure in figures.values()))
    return figures


def full_host(setting: Setting) -> Figures:
    """A skewed mix on 30 GB in a host with 1 GiB of memory, through two intervals of rewrites."""
    size = VALUE_BYTES * setting.scale
    interval_s = max(round(INTERVAL_S * setting.scale), 10)
    strings = Dataset("string", round(0.15 * size / 1000), 1000)
    hashes = Dataset("hash", round(0.05 * size / 1000 / FIELDS), 1000, members=FIELDS)
    pages = Dataset("page", round(0.8 * size / 16_000), 16_000)
    fill = [Ingredient("MSET", strings, 100), Ingredient("HSET", hashes, FIELDS),
            Ingredient("MSET", pages, 4)]
    mix = [Ingredient("GET", strings, 1, 55), Ingredient("GET absent", strings, 1, 5),
           Ingredient("HGETALL", hashes, 1, 10), Ingredient("GET", pages, 1, 10),
           Ingredient("SET", strings, 1, 14), Ingredient("HSET", hashes, 1, 5),
           Ingredient("SET", pages, 1, 1)]
    with memory_group(MEMORY_BYTES) as group, \
            neap(setting, CORES, TENANTS, "--hosts", 2,
                 "--interval", f"{interval_s}s") as cluster:
        restart_in(group, cluster)
        with started_on(cores(CORES, CORES)), \
                load_on(setting, cluster, "--mixes", "--tenants", TENANTS, "--connections", 96,
                        "--threads", CORES) as load:
            for ingredient in fill:
                seconds = load.take("sweep", mix=[ingredient])["seconds"]
                progress(f"filled each {ingredient.dataset.name} in {seconds:.0f} s")
            stored_gb = sum(one["bytes"] for one in cluster.json("db", "list")) / 1e9
            progress(f"{stored_gb:.1f} GB of files")
            figures = {"files (GB)": stored_gb}
            for which in ("first", "second"):
                figures |= {f"{which} interval: {name}": figure for name, figure in
                            through_an_interval(cluster, load, mix, interval_s).items()}
            progress("reading everything back")
            load.take("connect")
            load.take("sweep", mix=[Ingredient("MGET", strings, 100), Ingredient("HGETALL", hashes),
                                    Ingredient("MGET", pages, 4)])
    return figures
