"""What the slowest 1% of requests waited for, in the main job and in the mixes."""

import time

from . import main_job, mixed
from .cluster import Cluster
from .harness import Case, Figures, Setting
from .load import Load
from .tracer.blame import blame, holds_in
from .tracer.record import recording

SECONDS = 10
LEAST_PERCENT = 1
MOSTLY_WRITES_RATE, MOSTLY_READS_RATE = 25_000, 100_000


def largest_first(percentages: dict[str, float]) -> list[tuple[str, float]]:
    return sorted((each for each in percentages.items() if each[1] >= LEAST_PERCENT),
                  key=lambda each: -each[1])


def trace(cluster: Cluster, load: Load, **run: object) -> Figures:
    with recording([node["pid"] for node in cluster.nodes("host")], [load.pid]) as recorded:
        outcome = load.take("run", list_slowest=True, **run)
    suspended_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.monotonic_ns()
    found = blame(holds_in(recorded), [(1000 * start - suspended_ns, 1000 * end - suspended_ns)
                                       for start, end in outcome["slowest"]])
    figures = {"p50 (ms)": outcome["p50_ms"], "p99 (ms)": outcome["p99_ms"]}
    for cause, percent in largest_first(found.causes):
        figures[f"{cause}, {found.held_ms[cause]:.0f} ms in all (% of slow)"] = percent
    for place, percent in largest_first(found.places):
        figures[f"long turn in {place} (% of slow)"] = percent
    return figures


def traced_main_job(setting: Setting) -> Figures:
    """What the main job's slowest requests waited for. It needs root, bpftrace and perf."""
    with main_job.warm_fleet(setting) as (cluster, load):
        return trace(cluster, load, seconds=SECONDS, rate=main_job.RATE)


def traced_mix(workload: mixed.Workload, rate: int, setting: Setting) -> Figures:
    with mixed.filled_fleet(workload, setting) as (cluster, load):
        load.take("run", mix=workload.mix, seconds=mixed.INTERVAL_S, rate=rate)
        return trace(cluster, load, mix=workload.mix, seconds=SECONDS, rate=rate)


def traced_writes(setting: Setting) -> Figures:
    """The same for mixed-writes, at 25,000 requests a second."""
    return traced_mix(mixed.MOSTLY_WRITES, MOSTLY_WRITES_RATE, setting)


def traced_reads(setting: Setting) -> Figures:
    """The same for mixed-reads, at 100,000."""
    return traced_mix(mixed.MOSTLY_READS, MOSTLY_READS_RATE, setting)


TRACED_CASES: dict[str, Case] = {"trace-main-job": traced_main_job, "trace-writes": traced_writes,
                                 "trace-reads": traced_reads}
