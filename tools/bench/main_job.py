"""The main job: a skewed fleet under load, on three copies, while all of it is rewritten.

Later versions are compared with journal/baseline.md, so the workload must stay as it is.
"""

from .cluster import running_cluster
from .harness import BenchmarkError, Figures, Setting, progress
from .load import Outcome, running_load, tenant_names

TENANTS = 200
PASSWORD = "benchmark"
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


def main_job(setting: Setting) -> Figures:
    """200 skewed tenants under load, with rewrites running and with them paused."""
    with running_cluster(setting, "--hosts", 3, "--workers", 2, "--interval", f"{INTERVAL_S}s",
                         "--slice-size", "4MiB") as cluster:
        cluster.neap("db", "create", *tenant_names(TENANTS), "--families", "a,b,c",
                     "--password", PASSWORD)
        with running_load(setting, cluster.addresses(), "--password", PASSWORD, "--sentinel",
                          "--tenants", TENANTS, "--families", 3, "--size", "512MiB",
                          "--value-bytes", 200, "--connections", 700, "--threads", 4) as load:
            progress("filling")
            load.take("fill")
            progress("warming up, for an interval")
            load.take("run", seconds=INTERVAL_S, rate=RATE)

            progress("with rewrites running")
            bytes_before, cpu_before_s = cluster.rewritten_bytes(), cluster.cpu_seconds("worker")
            busy = load.take("run", seconds=INTERVAL_S, rate=RATE)
            rewritten_mb = (cluster.rewritten_bytes() - bytes_before) / 1e6
            worker_cpu_s = cluster.cpu_seconds("worker") - cpu_before_s
            if not rewritten_mb:
                raise BenchmarkError("nothing was rewritten")
            busy_flat_out = load.take("run", seconds=FLAT_OUT_S)

            progress("with rewrites paused")
            cluster.neap("pool", "pause")
            load.take("run", seconds=INTERVAL_S / 4, rate=RATE)  # Lets flushes and merges catch up.
            calm = load.take("run", seconds=INTERVAL_S, rate=RATE)
            calm_flat_out = load.take("run", seconds=FLAT_OUT_S)
            cluster.neap("pool", "resume")

            progress("reading everything back")
            load.take("read_back")

    def p99_ratio(writes: str) -> float:
        return float(busy[writes]["p99_ms"] / calm[writes]["p99_ms"])

    return {
        "operations a second, rewrites running": busy_flat_out["operations_per_s"],
        "operations a second, rewrites paused": calm_flat_out["operations_per_s"],
        **latencies(busy, "rewrites running"),
        **latencies(calm, "rewrites paused"),
        "write p99, running over paused": p99_ratio("writes"),
        "quiet tenants' write p99, running over paused": p99_ratio("quiet_writes"),
        "rewritten in an interval (MB)": rewritten_mb,
        # The workers' merges are charged to the rewrites too.
        "rewritten per worker CPU-second (MB)": rewritten_mb / worker_cpu_s,
    }
