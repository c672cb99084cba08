"""What it costs to have every request confirmed, with hosts side by side and 1 ms apart.

One host leads every database, on 8 cores. Its followers have 3 each, and the clients 14. Set
NEAP_READS_BY_LEASE=true to compare. These cases need 32 cores.
"""

import contextlib
import os
from collections.abc import Iterator
from functools import partial

from .cluster import Cluster, running_cluster
from .cores import CORES, cores, for_each_tenant, labelled, started_on
from .distance import apart
from .harness import Case, Figures, Setting
from .load import PASSWORD, Load, load_on, running_load, tenant_names

TENANTS = 64
SECONDS = 2


@contextlib.contextmanager
def fleet(setting: Setting, round_trip_s: float, replicas: int) -> Iterator[Cluster]:
    with contextlib.ExitStack() as stack:
        with started_on(cores(0, CORES)):
            cluster = stack.enter_context(running_cluster(setting, "--replicas", replicas))
        cluster.neap("db", "create", *tenant_names(TENANTS + 2), "--password", PASSWORD)
        for_each_tenant(cluster, TENANTS + 2, "move", "--to", "host-0")
        if round_trip_s:
            with started_on(cores(14, 4)):
                cluster.variables = stack.enter_context(apart(setting, cluster, round_trip_s))
            cluster.down()
            with started_on(cores(0, CORES)):
                cluster.up()
            cluster.variables = {}
        cluster.wait_until_settled()
        for name, first in [("host-1", 8), ("host-2", 11), ("etcd-0", 14)]:
            for thread in os.listdir(f"/proc/{cluster.node(name)['pid']}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores(first, 3))
        with started_on(cores(18, 14)):
            yield cluster


def measure(cluster: Cluster, load: Load, write_share: float, pipeline: int = 1) -> Figures:
    load.take("run", seconds=0.5, write_share=write_share, pipeline=pipeline)
    before_s = cluster.cpu_seconds("host", "etcd")
    outcome = load.take("run", seconds=SECONDS, write_share=write_share, pipeline=pipeline)
    cpu_s = cluster.cpu_seconds("host", "etcd") - before_s
    times = outcome["writes" if write_share == 1 else "reads"]
    return {"a second": outcome["operations_per_s"],
            "p50 (ms)": times["p50_ms"], "p99 (ms)": times["p99_ms"],
            "CPU (us each)": 1e6 * cpu_s / outcome["operations_per_s"] / outcome["seconds"]}


def confirming(round_trip_s: float, replicas: int, setting: Setting) -> Figures:
    one = ["--connections", 1, "--size", "1MiB", "--value-bytes", 200, "--tenants", 1]
    many = ["--connections", 256, "--threads", 14, "--value-bytes", 200, "--size", "32MiB"]
    figures: Figures = {}
    with fleet(setting, round_trip_s, replicas) as cluster:
        def take(label: str, load: Load, write_share: float, pipeline: int = 1) -> None:
            figures.update(labelled(label, measure(cluster, load, write_share, pipeline)))

        with load_on(setting, cluster, *one, "--first-tenant", TENANTS) as load:
            load.take("fill")
            take("one GET", load, 0)
            take("one SET", load, 1)
        with load_on(setting, cluster, *many, "--tenants", TENANTS) as load:
            load.take("fill")
            take("GETs", load, 0)
            take("GETs, pipeline 16", load, 0, 16)
            take("SETs", load, 1)
        other = [cluster.node("host-1")["client"]]
        with running_load(setting, other, "--password", PASSWORD, *one,
                          "--first-tenant", TENANTS + 1) as load:
            load.take("fill")
            take("one forwarded SET", load, 1)
    return figures


def case(round_trip_s: float, replicas: int, what: str) -> Case:
    made = partial(confirming, round_trip_s, replicas)
    made.__doc__ = f"Rate, latency and CPU of GETs and SETs, {what}."
    return made


CONFIRMING_CASES: dict[str, Case] = {
    "confirm-near": case(0, 3, "with the hosts on loopback"),
    "confirm-far": case(0.001, 3, "with a round trip of 1 ms between hosts"),
    "confirm-pair": case(0, 2, "with two replicas, on loopback"),
}
