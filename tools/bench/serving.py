"""SET and GET against Kvrocks, and a quiet tenant beside a greedy one."""

from collections.abc import Callable

from .cluster import cpu_seconds, running_cluster
from .harness import Figures, Setting
from .load import PASSWORD, Load, Outcome, load_on, running_load, tenant_names
from .peers import KVROCKS, running_kvrocks

SECONDS = 3
CLIENTS = ["--connections", 64, "--threads", 4, "--value-bytes", 200]
SET_RATE = 5_000  # For latency: well within what Kvrocks can do.
DATA_MIB = 256


def against_kvrocks(ours: Figures, theirs: Figures) -> Figures:
    figures: Figures = {}
    for name in ours:
        figures |= {name: ours[name], f"{name}: Kvrocks": theirs[name],
                    f"{name}: x Kvrocks": ours[name] / theirs[name]}
    return figures


def measure_sets(load: Load) -> Figures:
    load.take("run", seconds=1, write_share=1)
    steady = load.take("run", seconds=SECONDS, write_share=1, rate=SET_RATE)
    plain = load.take("run", seconds=SECONDS, write_share=1)
    pipelined = load.take("run", seconds=SECONDS, write_share=1, pipeline=16)
    load.take("read_back")
    return {"SETs a second": plain["operations_per_s"],
            "p99 flat out (ms)": plain["writes"]["p99_ms"],
            f"p99 at {SET_RATE:,} a second (ms)": steady["writes"]["p99_ms"],
            "SETs a second, pipeline 16": pipelined["operations_per_s"]}


def kvrocks_sets(setting: Setting, fleet: list[object]) -> Figures:
    with running_kvrocks(setting, 2, {"workers": 128}) as master, master.trickle(), \
            running_load(setting, [master.address], *fleet, "--wait", 2) as load:
        return measure_sets(load)


def neap_sets(setting: Setting, tenants: int, fleet: list[object]) -> Figures:
    with running_cluster(setting) as cluster:
        cluster.neap("db", "create", *tenant_names(tenants), "--password", PASSWORD)
        with load_on(setting, cluster, *fleet) as load:
            return measure_sets(load)


def sets(setting: Setting) -> Figures:
    """SET synced on three copies, over 64 connections, against Kvrocks with WAIT 2."""
    def fleet(tenants: int) -> list[object]:
        return [*CLIENTS, "--tenants", tenants, "--size", "32MiB"]

    # Kvrocks keeps every tenant's keys in one database.
    theirs = kvrocks_sets(setting, fleet(1)) if KVROCKS else None
    figures: Figures = {}
    for tenants, label in [(1, "one database"), (24, "24 databases")]:
        ours = neap_sets(setting, tenants, fleet(tenants))
        compared = against_kvrocks(ours, theirs) if theirs else ours
        figures |= {f"{label}, {name}": figure for name, figure in compared.items()}
    return figures


def measure_gets(load: Load, server_cpu_s: Callable[[], float]) -> Figures:
    load.take("read_back")
    figures: Figures = {}
    for pipeline in [1, 16]:
        before_s = server_cpu_s()
        outcome = load.take("run", seconds=SECONDS, write_share=0, pipeline=pipeline)
        figures[f"pipeline {pipeline}"] = outcome["reads"]["count"] / (server_cpu_s() - before_s)
    return figures


def gets_with_cache(setting: Setting, cache_mib: int) -> Figures:
    fleet = [*CLIENTS, "--tenants", 1, "--size", f"{DATA_MIB}MiB"]
    with running_cluster(setting, "--cache", f"{cache_mib}MiB") as cluster:
        cluster.neap("db", "create", *tenant_names(1), "--password", PASSWORD)
        with load_on(setting, cluster, *fleet) as load:
            load.take("fill")
            cluster.neap("db", "purge", *tenant_names(1), "--wait")
            ours = measure_gets(load, lambda: cluster.cpu_seconds("host"))
    if not KVROCKS:
        return ours
    flags = {"workers": 1, "rocksdb.block_cache_size": cache_mib,
             "rocksdb.write_options.sync": "no"}
    with running_kvrocks(setting, 0, flags) as server, \
            running_load(setting, [server.address], *fleet) as load:
        load.take("fill")
        server.compact()
        return against_kvrocks(ours, measure_gets(load, lambda: cpu_seconds(server.pid)))


def gets(setting: Setting) -> Figures:
    """GETs per server CPU-second, from files, against Kvrocks with the same cache."""
    caches = {"all cached": 2 * DATA_MIB, "a tenth cached": DATA_MIB // 10}
    return {f"GETs a CPU-second, {label}, {name}": figure for label, cache_mib in caches.items()
            for name, figure in gets_with_cache(setting, cache_mib).items()}


def flood(setting: Setting) -> Figures:
    """A quiet tenant's p99, alone and beside one that floods the same three hosts."""
    def measure(load: Load) -> Outcome:
        return load.take("run", seconds=2 * SECONDS, rate=1000)

    with running_cluster(setting) as cluster:
        cluster.neap("db", "create", *tenant_names(2), "--password", PASSWORD)
        for name in tenant_names(2):
            cluster.neap("db", "move", name, "--to", "host-0")
        with load_on(setting, cluster, "--tenants", 1, "--size", "8MiB",
                     "--connections", 8) as quiet, \
                load_on(setting, cluster, *CLIENTS, "--tenants", 1, "--first-tenant", 1,
                        "--size", "64MiB") as greedy:
            quiet.take("fill")
            greedy.take("fill")
            greedy_alone = greedy.take("run", seconds=1, pipeline=64)
            quiet.take("run", seconds=1, rate=1000)
            alone = measure(quiet)
            greedy.begin("run", seconds=2 * SECONDS, pipeline=64)
            beside = measure(quiet)
            greedy_beside = greedy.end("run")
            quiet.begin("run", seconds=SECONDS, rate=10)
            greedy_beside_trickle = greedy.take("run", seconds=SECONDS, pipeline=64)
            quiet.end("run")

    figures = {"the flood's operations a second, alone": greedy_alone["operations_per_s"],
               "the flood's operations a second, beside": greedy_beside["operations_per_s"],
               "the flood's operations a second, beside 10 a second":
                   greedy_beside_trickle["operations_per_s"]}
    for kind in ["writes", "reads"]:
        figures |= {f"p99 of {kind}, alone (ms)": alone[kind]["p99_ms"],
                    f"p99 of {kind}, beside (ms)": beside[kind]["p99_ms"],
                    f"p99 of {kind}, beside over alone":
                        beside[kind]["p99_ms"] / alone[kind]["p99_ms"]}
    return figures
