"""One tenant on many primaries: how its writes scale, what a split costs it, and what 200
partitions cost."""

import contextlib
import os
import time
from collections.abc import Iterator

from .cluster import Cluster, running_cluster
from .cores import ALLOWED, labelled, started_on
from .harness import Case, Figures, Setting, progress
from .load import PASSWORD, Load, running_load, tenant_names

TENANT, = tenant_names(1)
PRIMARIES = 8
SECONDS = 3
# The clients have a quarter of the cores.
HOST_CORES, CLIENT_CORES = ALLOWED[:-(len(ALLOWED) // 4) or None], ALLOWED[-(len(ALLOWED) // 4):]


@contextlib.contextmanager
def tenant(setting: Setting, hosts: int, partitions: int | None,
           *flags: object) -> Iterator[tuple[Cluster, Load]]:
    """Each host has one core, which is its own if there are 32. `flags` are neap-load's."""
    with started_on(HOST_CORES[:1]), running_cluster(setting, "--hosts", hosts) as cluster, \
            started_on(CLIENT_CORES):
        for number, node in enumerate(cluster.nodes()):
            own = [HOST_CORES[number % len(HOST_CORES)]]
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), own if node["role"] == "host" else ALLOWED)
        cluster.neap("db", "create", TENANT, "--password", PASSWORD,
                     *(["--partitions", partitions] if partitions else []))
        cluster.wait_until_settled()
        with running_load(setting, cluster.addresses(), "--password", PASSWORD, "--tenants", 1,
                          "--families", 1, "--value-bytes", 200, "--threads", len(CLIENT_CORES),
                          *flags) as load:
            yield cluster, load


def rates(cluster: Cluster, load: Load, **run: object) -> Figures:
    """The last figure is the rate that hosts with a core each would reach, on any machine."""
    load.take("run", seconds=1, **run)
    before = {host: cluster.cpu_seconds(host) for host in cluster.names("host")}
    outcome = load.take("run", seconds=SECONDS, **run)
    spent_s = [cluster.cpu_seconds(host) - before[host] for host in before]
    requests = outcome["operations_per_s"] * outcome["seconds"]
    return {"a second": outcome["operations_per_s"],
            "CPU of all hosts (us each)": 1e6 * sum(spent_s) / requests,
            "a CPU-second of the busiest host": requests / max(spent_s)}


def scaling(setting: Setting) -> Figures:
    """A cluster client's SETs on 8 primaries, over one: on 24 hosts, and on 8 that also follow."""
    def sets(hosts: int, partitions: int) -> Figures:
        progress(f"{partitions} on {hosts} hosts")
        with tenant(setting, hosts, partitions, "--cluster", "--connections", 32 * partitions,
                    "--size", f"{32 * partitions}MiB") as (cluster, load):
            figures = rates(cluster, load, write_share=1, pipeline=16)
            load.take("read_back")
            return figures

    one = sets(3, 1)
    figures = labelled("SETs on one primary", one)
    for hosts in (3 * PRIMARIES, PRIMARIES):
        many, label = sets(hosts, PRIMARIES), f"on {PRIMARIES} primaries and {hosts} hosts"
        figures |= labelled(label, many)
        figures |= labelled(f"{label}, over one", {name: many[name] / one[name] for name in one})
    return figures


def split(setting: Setting) -> Figures:
    """The longest wait of a plain client's writes while its database splits in four."""
    figures: Figures = {}
    for size_mib in (16, 512):
        with tenant(setting, 4, None, "--connections", 16,
                    "--size", f"{size_mib}MiB") as (cluster, load):
            load.take("fill")
            run = {"seconds": 2 * SECONDS, "rate": 5000, "uniform": True}
            before = load.take("run", **run)
            load.begin("run", **run)
            time.sleep(1)
            began = time.monotonic()
            cluster.neap("db", "set", TENANT, "--partitions", 4, "--yes")
            took_s = time.monotonic() - began
            during = load.end("run")
            load.take("read_back")
        figures |= labelled(f"{size_mib} MiB", {
            "db set (s)": took_s,
            "slowest write before (ms)": before["writes"]["max_ms"],
            "slowest write meanwhile (ms)": during["writes"]["max_ms"]})
    return figures


def many(setting: Setting) -> Figures:
    """The same data in an ordinary database, 20 partitions and 200, with a plain client."""
    figures: Figures = {}
    for partitions in (None, 20, 200):
        with tenant(setting, 6, partitions, "--connections", 32,
                    "--size", "64MiB") as (cluster, load):
            load.take("fill")
            costs = labelled("pipelines of 256", rates(cluster, load, pipeline=256))
            for verb, *flags in (["show"], ["purge", "--wait"],
                                 ["backup", "--to", str(cluster.dir / "backup")]):
                began = time.monotonic()
                cluster.neap("db", verb, TENANT, *flags)
                costs[f"db {verb} (s)"] = time.monotonic() - began
        figures |= labelled(f"{partitions} partitions" if partitions else "ordinary", costs)
    return figures


PARTITION_CASES: dict[str, Case] = {"partitions-scaling": scaling, "partitions-split": split,
                                    "partitions-many": many}
