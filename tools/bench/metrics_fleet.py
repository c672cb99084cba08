"""A fleet that stores metrics: what the commands say of its pool, beside what happens.

One large tenant and thirty small ones write series-major keys with a time to live. Two workers are
capped at twice the load that `status` reports. A host is killed, and the large tenant is moved.
metrics_sizes.py tries the pools that `status` advises for the same fleet.
"""

import contextlib
import csv
import json
import statistics
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

from .cluster import Cluster, running_cluster
from .harness import Case, Figures, Setting, progress
from .metrics_load import PASSWORD, MetricsTenant

LARGE = "large"
SMALL = [f"small-{number}" for number in range(30)]
WORKERS = 2
HEADROOM = 2
POOL_TOPICS = ("pool", "jobs", "late")
LOOKS = 20  # In each interval.


@dataclass(frozen=True)
class Shape:
    interval_s: int = 360
    slice_bytes: int = 1 << 30
    bytes_an_interval: int = 1_600_000_000  # That the large tenant writes.
    retention: float = 4  # In intervals.
    intervals: int = 5  # After one to warm up.
    tls: bool = False

    def live_bytes(self, name: str) -> int:
        return int(self.retention * self.bytes_an_interval) // (1 if name == LARGE else 1600)

    @property
    def allowed_lateness_s(self) -> float:
        return 0.05 * self.interval_s + 5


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


@dataclass
class Rewrite:
    db: str
    deadline: float
    asked: float
    finished: float


@dataclass
class Fleet:
    shape: Shape
    cluster: Cluster
    tenants: list[MetricsTenant]
    threads: ThreadPoolExecutor
    tasks: list[Future[None]]

    def looks(self, intervals: int) -> Iterator[Look]:
        """One now, and then LOOKS in each interval."""
        began = time.time()
        for step in range(LOOKS * intervals + 1):
            time.sleep(max(0, began + step * self.shape.interval_s / LOOKS - time.time()))
            for done in filter(Future.done, self.tasks):
                done.result()
            yield Look(time.time(), self.cluster.json("status")["pool"],
                       self.cluster.json("pool", "show")["workers"])

    def cap_the_pool(self, bytes_per_s: float) -> None:
        self.cluster.neap("pool", "set", "--worker-rate", f"{int(bytes_per_s / WORKERS) + 1}B")

    def rewrites(self) -> list[Rewrite]:
        events = self.cluster.dir / "events.csv"
        self.cluster.neap("rewrites", "--events", events)
        with events.open() as file:
            return [Rewrite(row["db"], float(row["purged_through"]) + self.shape.interval_s,
                            float(row["asked"]), float(row["finished"]))
                    for row in csv.DictReader(file)]

    def simulate(self, capacity: float, *flags: object, **fields: object) -> Any:
        """The same fleet in `neap simulate`, for twelve intervals."""
        shape = self.shape
        sizes = {name: shape.live_bytes(name) for name in [LARGE, *SMALL]}
        scenario = self.cluster.dir / "scenario.json"
        scenario.write_text(json.dumps({
            "interval_s": shape.interval_s, "intervals": 12, "slice_bytes": shape.slice_bytes,
            "pool": {"workers": WORKERS,
                     "headroom": capacity * shape.interval_s / sum(sizes.values())},
            "families": [{"db": name, "cf": "default", "bytes": size, "age": 0,
                          "ttl_s": shape.retention * shape.interval_s}
                         for name, size in sizes.items()], **fields}))
        return self.cluster.json("simulate", scenario, *flags)

    def simulated_load(self, capacity: float = 1e9) -> float:
        outcome = self.simulate(capacity)
        work = sum(outcome["demand"]) + outcome["merge_bytes"] + outcome["burst_bytes"]
        return float(work / (len(outcome["lateness"]) * self.shape.interval_s))


@contextlib.contextmanager
def running_fleet(shape: Shape, setting: Setting) -> Iterator[Fleet]:
    """Its tenants are at their steady sizes, and keep writing and checking."""
    with (running_cluster(setting, "--workers", WORKERS, "--interval", f"{shape.interval_s}s",
                          "--slice-size", f"{shape.slice_bytes >> 10}KiB",
                          *["--tls"] * shape.tls) as cluster,
          ThreadPoolExecutor(max_workers=64) as threads):
        cluster.neap("db", "create", LARGE, *SMALL, "--password", PASSWORD)
        tenants = [MetricsTenant(name, cluster.addresses(), shape.live_bytes(name),
                                 shape.retention * shape.interval_s, setting.seed,
                                 str(cluster.authority) if shape.tls else None)
                   for name in [LARGE, *SMALL]]
        progress("filling")
        list(threads.map(MetricsTenant.fill, tenants))
        stop = threading.Event()
        tasks = [threads.submit(tenant.run, stop) for tenant in tenants]
        try:
            yield Fleet(shape, cluster, tenants, threads, tasks)
        finally:
            stop.set()
        for task in tasks:
            task.result()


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


def watch(fleet: Fleet) -> tuple[list[Look], list[float]]:
    """Returns the looks since it warmed up, and the longest waits that `forecast` foretold."""
    looks, foretold = [], []
    expected = fleet.simulated_load()  # A new fleet has yet to show its merges.
    for step, seen in enumerate(fleet.looks(fleet.shape.intervals + 1)):
        looks.append(seen)
        interval, part = divmod(step, LOOKS)
        load = seen.pool["load_bytes_per_s"]
        if part == 0 or interval == 0:
            fleet.cap_the_pool(HEADROOM * (load if interval > 0 else max(load, expected)))
        if part == 0 and interval > 0:
            progress(f"interval {interval}: the load is said to be {load / 1e6:.2f} MB/s")
            foretold.append(fleet.cluster.json("forecast")["longest_wait_s"] or 0)
        if part == LOOKS // 2:
            fleet.tasks.append(fleet.threads.submit(disturb, fleet.cluster, interval))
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


def deadline_figures(fleet: Fleet, since: float) -> Figures:
    rewrites = [one for one in fleet.rewrites() if one.asked >= since]
    figures: Figures = {"lateness, stated (s)": fleet.shape.allowed_lateness_s}
    for whose, names in [("the large tenant", [LARGE]), ("the small ones", SMALL)]:
        own = [one for one in rewrites if one.db in names]
        figures[f"lateness, {whose} (s)"] = max([0, *(one.finished - one.deadline for one in own)])
        figures[f"longest from ask to finish, {whose} (s)"] = max(
            [0, *(one.finished - one.asked for one in own)])
    return figures


def doctors_findings(cluster: Cluster) -> list[dict[str, Any]]:
    """Those about the pool. `doctor` fails if it has found a problem."""
    done = subprocess.run([cluster.program, "doctor", "--json"], env=cluster.environment,
                          capture_output=True, text=True)
    return [one for one in json.loads(done.stdout)["findings"] if one["topic"] in POOL_TOPICS]


def metrics_fleet(shape: Shape, setting: Setting) -> Figures:
    with running_fleet(shape, setting) as fleet:
        looks, foretold = watch(fleet)
        findings = doctors_findings(fleet.cluster)
        for finding in findings:
            progress(f"doctor: {finding['what']} {finding['remedy']}")
        return {
            **load_figures(looks),
            "the pool's load, simulated (MB/s)":
                fleet.simulated_load(looks[-1].pool["capacity_bytes_per_s"]) / 1e6,
            **deadline_figures(fleet, looks[0].time),
            "longest wait, forecast (s)": max(foretold),
            "doctor's findings": len(findings),
            "longest that a batch took (s)": max(one.longest_delay_s for one in fleet.tenants),
            "answers checked": sum(one.checked for one in fleet.tenants),
        }


def case(shape: Shape, about: str) -> Case:
    run = partial(metrics_fleet, shape)
    run.__doc__ = about
    return run


SMALLER = Shape(interval_s=40, slice_bytes=64 << 20, bytes_an_interval=100_000_000)

METRICS_FLEET_CASES: dict[str, Case] = {
    "metrics-fleet": case(Shape(), "What is said of the pool, and what is so. 40 minutes, 30 GB."),
    "metrics-fleet-20m": case(Shape(interval_s=1200, intervals=4), "Four intervals of 20 minutes."),
    "metrics-fleet-small": case(SMALLER, "A sixteenth of the size, in four minutes."),
    "metrics-fleet-1": case(Shape(retention=1), "Full size, keeping one interval."),
    "metrics-fleet-0.15": case(Shape(retention=0.15), "Full size, keeping 0.15 of one."),
}
