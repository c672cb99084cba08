"""The main job: a skewed fleet under load, on three copies, while all of it is rewritten.

Later versions are compared with journal/baseline.md, so the workload must stay as it is.
"""

import contextlib
from collections.abc import Iterator

from .cluster import Cluster, running_cluster
from .harness import BenchmarkError, Figures, Setting, progress
from .load import PASSWORD, Load, Outcome, load_on, tenant_names

TENANTS = 200
INTERVAL_S = 20
RATE = 10_000  # Requests a second, half of them writes, while latency is measured.
FLAT_OUT_S = 8


def latencies(outcome: Outcome, when: str) -> Figures:
    return {
        f"write p50, {when} (ms)": outcome["writes"]["p50_ms"],
        f"write p99, {when} (ms)": outcome["writes"]["p99_ms"],
        f"quiet tenants' write p99, {when} (ms)": outcome["quiet_writes"]["p99_ms"],
        f"read p99, {when} (ms)": outcome["reads"]["p99_ms"],
    }


def p99_ratios(busy: Outcome, calm: Outcome, when: str) -> Figures:
    return {f"{whose}write p99, {when} over paused": busy[kind]["p99_ms"] / calm[kind]["p99_ms"]
            for whose, kind in [("", "writes"), ("quiet tenants' ", "quiet_writes")]}


@contextlib.contextmanager
def warm_fleet(setting: Setting) -> Iterator[tuple[Cluster, Load]]:
    """Ends by reading everything back."""
    with running_cluster(setting, "--hosts", 3, "--workers", 2, "--interval", f"{INTERVAL_S}s",
                         "--slice-size", "4MiB") as cluster:
        cluster.neap("db", "create", *tenant_names(TENANTS), "--families", "a,b,c",
                     "--password", PASSWORD)
        with load_on(setting, cluster, "--tenants", TENANTS, "--families", 3, "--size", "512MiB",
                     "--value-bytes", 200, "--connections", 700, "--threads", 4) as load:
            progress("filling")
            load.take("fill")
            progress("warming up, for an interval")
            load.take("run", seconds=INTERVAL_S, rate=RATE)
            yield cluster, load
            progress("reading everything back")
            load.take("read_back")


def measure_paused(cluster: Cluster, load: Load) -> Outcome:
    progress("with rewrites paused")
    cluster.neap("pool", "pause")
    load.take("run", seconds=INTERVAL_S / 4, rate=RATE)  # Lets flushes and merges catch up.
    return load.take("run", seconds=INTERVAL_S, rate=RATE)


def main_job(setting: Setting) -> Figures:
    """200 skewed tenants under load, with rewrites running and with them paused."""
    with warm_fleet(setting) as (cluster, load):
        progress("with rewrites running")
        bytes_before, cpu_before_s = cluster.rewritten_bytes(), cluster.cpu_seconds("worker")
        busy = load.take("run", seconds=INTERVAL_S, rate=RATE)
        rewritten_mb = (cluster.rewritten_bytes() - bytes_before) / 1e6
        worker_cpu_s = cluster.cpu_seconds("worker") - cpu_before_s
        if not rewritten_mb:
            raise BenchmarkError("nothing was rewritten")
        busy_flat_out = load.take("run", seconds=FLAT_OUT_S)

        calm = measure_paused(cluster, load)
        calm_flat_out = load.take("run", seconds=FLAT_OUT_S)
        cluster.neap("pool", "resume")

    return {
        "operations a second, rewrites running": busy_flat_out["operations_per_s"],
        "operations a second, rewrites paused": calm_flat_out["operations_per_s"],
        **latencies(busy, "rewrites running"),
        **latencies(calm, "rewrites paused"),
        **p99_ratios(busy, calm, "running"),
        "rewritten in an interval (MB)": rewritten_mb,
        # The workers' merges are charged to the rewrites too.
        "rewritten per worker CPU-second (MB)": rewritten_mb / worker_cpu_s,
    }


def steady(setting: Setting) -> Figures:
    """The same fleet's p99, with no flat-out phase to leave a backlog in what follows."""
    with warm_fleet(setting) as (cluster, load):
        busy = load.take("run", seconds=INTERVAL_S, rate=RATE)
        calm = measure_paused(cluster, load)

    return {
        **latencies(busy, "rewrites running"),
        **latencies(calm, "rewrites paused"),
        **p99_ratios(busy, calm, "running"),
    }


def after_restart(setting: Setting, pool: str, when: str) -> Figures:
    """Kills the fleet once every slice is overdue. `pool` is "resume" or "pause"."""
    with warm_fleet(setting) as (cluster, load):
        calm = measure_paused(cluster, load)
        progress(when)
        cluster.kill("host", "worker")
        cluster.neap("pool", pool)
        cluster.up()
        load.take("touch")
        busy = load.take("run", seconds=INTERVAL_S / 2, rate=RATE)
        rewritten_mb = cluster.rewritten_bytes() / 1e6

    return {
        **latencies(busy, when),
        f"write p99 of the first second, {when} (ms)": busy["writes"]["p99_ms_each_second"][0],
        **latencies(calm, "rewrites paused"),
        **p99_ratios(busy, calm, when),
        "rewritten in half an interval (MB)": rewritten_mb,
    }


def catch_up(setting: Setting) -> Figures:
    """The same fleet, killed and restarted with every slice overdue."""
    return after_restart(setting, "resume", "catching up")


def restart(setting: Setting) -> Figures:
    """The control for catch-up: the same restart, with rewrites still paused."""
    return after_restart(setting, "pause", "restarted")
