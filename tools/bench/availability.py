"""How long tenants wait when a host fails, a database moves or the hosts restart in turn.

A pause runs from when a request was due until it, or a later one on its connection, succeeded.
Every tenant has a connection of its own, and the longest pause of any is reported.
"""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from .cluster import Cluster, running_cluster
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import PASSWORD, Load, running_load, tenant_names

PEAK = {"pipeline": 4}  # Each connection sends more as soon as it is answered.
STEADY = {"rate": 10_000}


@contextlib.contextmanager
def loaded_fleet(setting: Setting, tenants: int, hosts: int,
                 direct: bool) -> Iterator[tuple[Cluster, Load]]:
    """Tenants go straight to their primaries, or else to any host but host-0, which forwards."""
    with running_cluster(setting, "--hosts", hosts) as cluster:
        cluster.neap("db", "create", *tenant_names(tenants), "--password", PASSWORD)
        targets = [*cluster.addresses(), "--sentinel"] if direct else cluster.addresses()[1:]
        with running_load(setting, targets, "--password", PASSWORD, "--tenants", tenants,
                          "--size", "256MiB", "--connections", tenants + 64,
                          "--threads", 4) as load:
            progress("filling")
            load.take("fill")
            yield cluster, load
            progress("reading everything back")
            load.take("read_back")


def failover(tenants: int, fault: signal.Signals) -> Case:
    def run(setting: Setting) -> Figures:
        with loaded_fleet(setting, tenants, hosts=3, direct=False) as (cluster, load):
            progress("at peak load")
            busy = load.take("run", seconds=10, **PEAK)
            deposed = cluster.metric("elections_total") + cluster.metric("evictions_total")
            progress(f"{fault.name} to host-0")
            load.begin("run", seconds=8, **PEAK)
            time.sleep(2)
            cluster.send_signal(fault, "host-0")
            hurt = load.end("run", may_fail=True)
            cluster.kill("host-0")
        return {"operations a second, before": busy["operations_per_s"],
                "longest write pause, before (ms)": busy["longest_write_pause_ms"],
                "elections and evictions, before": deposed,
                "longest read pause (ms)": hurt["longest_read_pause_ms"],
                "longest write pause (ms)": hurt["longest_write_pause_ms"]}

    run.__doc__ = f"{fault.name} to a host with {tenants:,} replicas, at peak load."
    return run


def pauses_during(load: Load, operation: Callable[[], None]) -> Figures:
    calm = load.take("run", seconds=5, **STEADY)
    outcomes = []
    with ThreadPoolExecutor() as background:
        load.begin("run", seconds=2, **STEADY)
        operating = background.submit(operation)
        while not operating.done():
            outcomes.append(load.end("run", may_fail=True))
            load.begin("run", seconds=2, **STEADY)
        outcomes.append(load.end("run", may_fail=True))
        operating.result()
    return {"longest write pause, before (ms)": calm["longest_write_pause_ms"],
            "longest write pause (ms)": max(one["longest_write_pause_ms"] for one in outcomes),
            "failed requests": sum(one["failed"] for one in outcomes)}


def move(setting: Setting) -> Figures:
    """The busiest of 200 tenants moves to each of 5 hosts in turn, under load."""
    with loaded_fleet(setting, 200, hosts=5, direct=True) as (cluster, load):
        def tour() -> None:
            for host in cluster.nodes("host"):
                cluster.neap("db", "move", "tenant-0", "--to", host["name"])

        figures = pauses_during(load, tour)
    if figures["failed requests"]:
        raise BenchmarkError(f"{figures['failed requests']} requests failed")
    return figures


def rolling_restart(tenants: int) -> Case:
    def run(setting: Setting) -> Figures:
        with loaded_fleet(setting, tenants, hosts=3, direct=True) as (cluster, load):
            def restart_each() -> None:
                for host in cluster.nodes("host"):
                    progress(f"restarting {host['name']}")
                    cluster.kill(host["name"], number=signal.SIGTERM)
                    cluster.up()
                    cluster.wait_until_settled()

            return pauses_during(load, restart_each)

    run.__doc__ = f"SIGTERM and a restart for each of 3 hosts with {tenants:,} replicas."
    return run


AVAILABILITY_CASES = {
    **{f"{name}-{tenants}": failover(tenants, fault) for tenants in (300, 1000, 3000)
       for name, fault in (("kill", signal.SIGKILL), ("freeze", signal.SIGSTOP))},
    "move": move,
    "restart-300": rolling_restart(300),
    "restart-3000": rolling_restart(3000),
}
