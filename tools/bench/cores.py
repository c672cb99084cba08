"""What a host gets out of 8 cores: against Kvrocks and Valkey, and against itself on one.

These cases need 32 cores. Each server has its own, and the clients have the rest.
"""

import contextlib
import os
import re
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster import Cluster, cpu_seconds, running_cluster
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import PASSWORD, Load, load_on, running_load, tenant_names
from .peers import KVROCKS, VALKEY, Peer, Running, running_kvrocks, running_valkey

ALLOWED = sorted(os.sched_getaffinity(0))
CORES = 8
TENANTS = 64
DATA_MIB = 256
SECONDS = 2
QUIET_RATE = 2000


def cores(first: int, count: int) -> list[int]:
    if len(ALLOWED) < 4 * CORES:
        raise BenchmarkError(f"this case needs {4 * CORES} cores")
    return ALLOWED[first:first + count]


@contextlib.contextmanager
def started_on(chosen: list[int]) -> Iterator[None]:
    """The programs that are started meanwhile run on these cores."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, chosen)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def give_each_its_own(pids: list[int], count: int) -> None:
    """Deals the processes onto three machines of `count` cores."""
    for number, pid in enumerate(pids):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores(number % 3 * CORES, count))


def fleet(tenants: int, client_cores: list[int]) -> list[object]:
    return ["--connections", 256, "--threads", len(client_cores), "--value-bytes", 200,
            "--tenants", tenants, "--size", f"{DATA_MIB}MiB"]


def for_each_tenant(cluster: Cluster, tenants: int, verb: str, *flags: str) -> None:
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda name: cluster.neap("db", verb, name, *flags),
                         tenant_names(tenants)))


@contextlib.contextmanager
def neap(setting: Setting, count: int, tenants: int, *flags: object,
         spread: bool = False) -> Iterator[Cluster]:
    """Hosts that were started on `count` cores. One leads every database, unless `spread`."""
    with started_on(cores(0, count)), running_cluster(setting, *flags) as cluster, \
            started_on(ALLOWED):
        cluster.neap("db", "create", *tenant_names(tenants), "--password", PASSWORD)
        if not spread:
            for_each_tenant(cluster, tenants, "move", "--to", "host-0")
        yield cluster


def rates(load: Load, write_share: float, cpu_s: Callable[[], float] | None = None) -> Figures:
    """Operations a second, and for each second of the server's `cpu_s` if that is given."""
    load.take("run", seconds=1, write_share=write_share, pipeline=16)
    figures: Figures = {}
    for pipeline in [1, 16]:
        before_s = cpu_s() if cpu_s else 0
        outcome = load.take("run", seconds=SECONDS, write_share=write_share, pipeline=pipeline)
        figures[f"pipeline {pipeline}"] = rate = outcome["operations_per_s"]
        if cpu_s:
            figures[f"pipeline {pipeline}, a CPU-second"] = \
                rate * outcome["seconds"] / (cpu_s() - before_s)
    return figures


def labelled(label: str, figures: Figures) -> Figures:
    return {f"{label}, {name}": figure for name, figure in figures.items()}


def compared(label: str, ours: Figures, theirs: Figures) -> Figures:
    return labelled(label, theirs) | labelled(f"Neap over {label}",
                                              {name: ours[name] / theirs[name] for name in theirs})


def neap_gets(setting: Setting, count: int, tenants: int, cache_mib: int = 2 * DATA_MIB,
              write_shares: tuple[float, ...] = ()) -> Figures:
    """All three hosts are on the same cores."""
    clients = cores(CORES, 3 * CORES)
    with neap(setting, count, tenants, "--cache", f"{cache_mib}MiB") as cluster, \
            started_on(clients), load_on(setting, cluster, *fleet(tenants, clients)) as load:
        load.take("fill")
        for_each_tenant(cluster, tenants, "purge", "--wait")
        load.take("read_back")
        figures = rates(load, 0, lambda: cluster.cpu_seconds("host"))
        for share in write_shares:
            figures |= labelled(f"{share:.0%} SETs", rates(load, share))
        return figures


def peer_gets(setting: Setting, server: Running) -> Figures:
    clients = cores(CORES, 3 * CORES)
    with started_on(cores(0, CORES)), server as peer, started_on(clients), \
            running_load(setting, [peer.address], *fleet(TENANTS, clients)) as load:
        load.take("fill")
        peer.compact()
        load.take("read_back")
        return rates(load, 0, lambda: cpu_seconds(peer.pid))


def kvrocks_gets(setting: Setting, cache_mib: int) -> Figures:
    return peer_gets(setting, running_kvrocks(setting, 0, {
        "workers": CORES, "rocksdb.block_cache_size": cache_mib,
        "rocksdb.write_options.sync": "no"}))


def gets(setting: Setting) -> Figures:
    """GETs a second from files on 8 cores, against one core, Kvrocks and Valkey."""
    ours = neap_gets(setting, CORES, TENANTS)
    figures = labelled("Neap", ours) | compared("one core", ours, neap_gets(setting, 1, TENANTS))
    if KVROCKS:
        figures |= compared("Kvrocks", ours, kvrocks_gets(setting, 2 * DATA_MIB))
    if VALKEY:
        tries = [peer_gets(setting, running_valkey(setting, 0, {"io-threads": threads}))
                 for threads in [CORES // 2, CORES]]
        best = {name: max(one[name] for one in tries) for name in ours}
        figures |= compared("Valkey", ours, best)
    return figures


def cold_gets(setting: Setting) -> Figures:
    """The same with a tenth of the data in the cache, against Kvrocks."""
    ours = neap_gets(setting, CORES, TENANTS, DATA_MIB // 10)
    theirs = compared("Kvrocks", ours, kvrocks_gets(setting, DATA_MIB // 10)) if KVROCKS else {}
    return labelled("Neap", ours) | theirs


def hot_database(setting: Setting) -> Figures:
    """One database on 8 cores, with more and more SETs. NEAP_CORES=1 turns the desks off."""
    return neap_gets(setting, CORES, 1, write_shares=(0.05, 0.5, 1))


def neap_sets(setting: Setting, count: int, *flags: object, spread: bool = True) -> Figures:
    clients = cores(3 * CORES, CORES)
    with neap(setting, count, TENANTS, *flags, spread=spread) as cluster:
        give_each_its_own([host["pid"] for host in cluster.nodes("host")], count)
        with started_on(clients), load_on(setting, cluster, *fleet(TENANTS, clients)) as load:
            figures = rates(load, 1)
            load.take("read_back")
            return figures


def peer_sets(setting: Setting, master: Peer, *flags: object) -> Figures:
    clients = cores(3 * CORES, CORES)
    give_each_its_own([master.pid, *master.replica_pids], CORES)
    with started_on(clients), running_load(setting, [master.address], *fleet(TENANTS, clients),
                                           "--wait", 2, *flags) as load:
        return rates(load, 1)


def sets(setting: Setting) -> Figures:
    """SETs a second synced on three hosts of 8 cores, against one core, Kvrocks and Valkey."""
    ours = neap_sets(setting, CORES)
    one_leader = neap_sets(setting, CORES, spread=False)
    figures = labelled("Neap", ours) | labelled("Neap, all led by one host", one_leader)
    figures |= compared("one core", ours, neap_sets(setting, 1))
    figures |= labelled("four hosts on each machine",
                        neap_sets(setting, CORES, "--hosts", 12, "--zones", 3))
    if KVROCKS:
        with running_kvrocks(setting, 2, {"workers": 128}) as master, master.trickle():
            figures |= compared("Kvrocks", ours, peer_sets(setting, master))
    if VALKEY:
        flags = {"io-threads": CORES // 2, "appendonly": "yes", "appendfsync": "always"}
        with running_valkey(setting, 2, flags) as master:
            figures |= compared("Valkey", ours, peer_sets(setting, master, "--wait-synced"))
    return figures


def quiet(setting: Setting) -> Figures:
    """Latency, CPU and memory of a host of 8 cores that has 2,000 requests a second, or none."""
    def cpu_ms_per_s(cluster: Cluster, before_s: float, began: float) -> float:
        return 1000 * (cluster.cpu_seconds("host-0") - before_s) / (time.monotonic() - began)

    clients = cores(3 * CORES, 2)
    with neap(setting, CORES, TENANTS) as cluster:
        give_each_its_own([host["pid"] for host in cluster.nodes("host")], CORES)
        with started_on(clients), load_on(setting, cluster, *fleet(TENANTS, clients)) as load:
            progress("at 2,000 a second")
            load.take("run", seconds=SECONDS, rate=QUIET_RATE)
            start = cluster.cpu_seconds("host-0"), time.monotonic()
            outcome = load.take("run", seconds=5 * SECONDS, rate=QUIET_RATE)
            working = cpu_ms_per_s(cluster, *start)
            start = cluster.cpu_seconds("host-0"), time.monotonic()
            time.sleep(SECONDS)
            idle = cpu_ms_per_s(cluster, *start)
            status = Path(f"/proc/{cluster.node('host-0')['pid']}/status").read_text()
    return {"p99 of writes (ms)": outcome["writes"]["p99_ms"],
            "p99 of reads (ms)": outcome["reads"]["p99_ms"],
            "CPU (ms a second)": working, "CPU, idle (ms a second)": idle,
            "memory (MiB)": int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) / 1024}


CORE_CASES: dict[str, Case] = {"cores-get": gets, "cores-cold": cold_gets, "cores-set": sets,
                               "cores-hot": hot_database, "cores-quiet": quiet}
