"""A fleet that stores metrics: what the commands say of its pool, beside what happens.

One large tenant and thirty small ones write series-major keys with a time to live. Two workers are
capped at twice the load that `status` reports. A host is killed, and the large tenant is moved.
"""

import csv
import json
import statistics
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from .cluster import Cluster, running_cluster
from .harness import Case, Figures, Setting, progress
from .metrics_load import PASSWORD, MetricsTenant

LARGE = "large"
SMALL = [f"small-{number}" for number in range(30)]
WORKERS = 2
POOL_TOPICS = ("pool", "jobs", "late")
LOOKS = 20  # In each interval.


@dataclass(frozen=True)
class Shape:
    interval_s: int = 360
    slice_bytes: int = 1 << 30
    bytes_an_interval: int = 1_600_000_000  # That the large tenant writes.
    retention: float = 4  # In intervals.
    intervals: int = 5  # After one to warm up.
    headroom: float = 2


@dataclass
class Look:
    time: float
    pool: dict[str, Any]  # From `status`.
    workers: list[dict[str, Any]]

    @property
    def counted_bytes(self) -> int:
        return sum(one["rewrite_input_bytes"] + one["merge_input_bytes"] for one in self.workers)

    @property
    def lopsided(self) -> bool:
        return (any(one["queued"] for one in self.workers)
                and not all(one["running"] for one in self.workers))


def look(cluster: Cluster) -> Look:
    return Look(time.time(), cluster.json("status")["pool"],
                cluster.json("pool", "show")["workers"])


def disturb(cluster: Cluster, interval: int) -> None:
    shown = cluster.json("db", "show", LARGE)
    if interval == 2:
        progress(f"killing {shown['primary']}")
        cluster.kill(shown["primary"])
        cluster.up()
    elif interval == 4:
        progress("moving the large tenant")
        heir = next(host for host in shown["in_sync"] if host != shown["primary"])
        cluster.neap("db", "move", LARGE, "--to", heir)


def watch(cluster: Cluster, shape: Shape, clients: list[Future[None]],
          threads: ThreadPoolExecutor) -> tuple[list[Look], list[float]]:
    """Returns the looks since it warmed up, and the longest waits that `forecast` foretold."""
    looks, foretold, began = [], [], time.time()
    for step in range(LOOKS * (shape.intervals + 1) + 1):
        time.sleep(max(0, began + step * shape.interval_s / LOOKS - time.time()))
        for done in filter(Future.done, clients):
            done.result()
        looks.append(look(cluster))
        interval, part = divmod(step, LOOKS)
        if part == 0 or interval == 0:
            rate = shape.headroom * looks[-1].pool["load_bytes_per_s"] / WORKERS
            cluster.neap("pool", "set", "--worker-rate", f"{int(rate) // 1024 + 1}KiB")
        if part == 0 and interval > 0:
            progress(f"interval {interval}: the load is said to be {rate / 1e6:.2f} MB/s")
            foretold.append(cluster.json("forecast")["longest_wait_s"] or 0)
        if part == LOOKS // 2:
            clients.append(threads.submit(disturb, cluster, interval))
    return looks[LOOKS:], foretold


def load_figures(looks: list[Look]) -> Figures:
    """Each look's statement is set against what the workers counted in the interval before it."""
    stated, counted, capacity = [], [], []
    for before, now in zip(looks, looks[LOOKS:]):
        stated.append(now.pool["load_bytes_per_s"])
        counted.append((now.counted_bytes - before.counted_bytes) / (now.time - before.time))
        capacity.append(now.pool["capacity_bytes_per_s"])
    errors = [abs(said / true - 1) for said, true in zip(stated, counted)]
    return {
        "how full the pool is, stated (%)": 100 * sum(stated) / sum(capacity),
        "how full the pool is, measured (%)": 100 * sum(counted) / sum(capacity),
        "the pool's load, stated (MB/s)": statistics.mean(stated) / 1e6,
        "the pool's load, measured (MB/s)": statistics.mean(counted) / 1e6,
        "error of the stated load, median (%)": 100 * statistics.median(errors),
        "error of the stated load, worst (%)": 100 * max(errors),
        "looks with a queue beside an idle worker (%)":
            100 * statistics.mean(one.lopsided for one in looks),
    }


def deadline_figures(cluster: Cluster, shape: Shape, since: float) -> Figures:
    events = cluster.dir / "events.csv"
    cluster.neap("rewrites", "--events", events)
    with events.open() as file:
        rows = [row for row in csv.DictReader(file) if float(row["asked"]) >= since]
    figures: Figures = {"lateness, stated (s)": 0.05 * shape.interval_s + 5}
    for whose, names in [("the large tenant", [LARGE]), ("the small ones", SMALL)]:
        own = [(float(row["purged_through"]), float(row["asked"]), float(row["finished"]))
               for row in rows if row["db"] in names]
        figures[f"lateness, {whose} (s)"] = max(
            [0, *(finished - purged - shape.interval_s for purged, _, finished in own)])
        figures[f"longest from ask to finish, {whose} (s)"] = max(
            [0, *(finished - asked for _, asked, finished in own)])
    return figures


def doctors_findings(cluster: Cluster) -> list[dict[str, Any]]:
    """Those about the pool. `doctor` fails if it has found a problem."""
    done = subprocess.run([cluster.program, "doctor", "--json"], env=cluster.environment,
                          capture_output=True, text=True)
    return [one for one in json.loads(done.stdout)["findings"] if one["topic"] in POOL_TOPICS]


def metrics_fleet(shape: Shape, setting: Setting) -> Figures:
    retention_s = shape.retention * shape.interval_s
    large_bytes = int(shape.retention * shape.bytes_an_interval)
    with (running_cluster(setting, "--workers", WORKERS, "--interval", f"{shape.interval_s}s",
                          "--slice-size", f"{shape.slice_bytes >> 10}KiB") as cluster,
          ThreadPoolExecutor(max_workers=64) as threads):
        cluster.neap("db", "create", LARGE, *SMALL, "--password", PASSWORD)
        tenants = [MetricsTenant(name, cluster.addresses(),
                                 large_bytes if name == LARGE else large_bytes // 1600,
                                 retention_s, setting.seed) for name in [LARGE, *SMALL]]
        progress("filling")
        list(threads.map(MetricsTenant.fill, tenants))
        stop = threading.Event()
        clients = [threads.submit(tenant.run, stop) for tenant in tenants]
        try:
            looks, foretold = watch(cluster, shape, clients, threads)
            findings = doctors_findings(cluster)
        finally:
            stop.set()
        for client in clients:
            client.result()
        for finding in findings:
            progress(f"doctor: {finding['what']} {finding['remedy']}")
        return {
            **load_figures(looks),
            **deadline_figures(cluster, shape, looks[0].time),
            "longest wait, forecast (s)": max(foretold),
            "doctor's findings": len(findings),
            "longest that a batch took (s)": max(one.longest_delay_s for one in tenants),
            "answers checked": sum(one.checked for one in tenants),
        }


def case(shape: Shape, about: str) -> Case:
    run = partial(metrics_fleet, shape)
    run.__doc__ = about
    return run


SMALLER = Shape(interval_s=40, slice_bytes=64 << 20, bytes_an_interval=100_000_000)

METRICS_FLEET_CASES: dict[str, Case] = {
    "metrics-fleet": case(Shape(), "What is said of the pool, and what is so. 40 minutes, 30 GB."),
    "metrics-fleet-20m": case(Shape(interval_s=1200, intervals=2), "At an interval of 20 minutes."),
    "metrics-fleet-small": case(SMALLER, "A sixteenth of the size, in four minutes."),
    "metrics-fleet-1": case(replace(SMALLER, retention=1), "That, keeping one interval."),
    "metrics-fleet-0.15": case(replace(SMALLER, retention=0.15), "That, keeping 0.15 of one."),
}
