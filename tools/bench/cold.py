"""Reads from one host that has at least 25 times more data than memory, beside Kvrocks and fio.

Each is filled with no limit, compacted, and started again in a memory cgroup with nothing cached.
It has 8 cores, and the clients have 24 more. They share 8 with Neap's backup, which confirms each
read and reads nothing. Every key is as likely as any other. Later versions are compared with
journal/wide-mixed-cold.md, so the workload must stay as it is.
"""

import contextlib
import json
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster, cpu_seconds
from .cores import (CORES, compared, cores, for_each_tenant, give_each_its_own, labelled, neap,
                    started_on)
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import Dataset, Ingredient, Load, load_on, running_load
from .memory_group import MemoryGroup, evict, leave_sizes_to_its_group, memory_group
from .peers import KVROCKS, kept_kvrocks, tunings
from .usage import file_sizes, read_bytes

MIB = 1 << 20
MEMORY_BYTES = 160 * MIB
LEAST_DATA_OVER_MEMORY = 25
TENANTS = 8
MEMBERS = 200
SECONDS = 3
REFUSALS_ALLOWED = 0.02
THREADS = 3 * CORES
GETS = "GET: a second"

CLIENTS = ["--mixes", "--tenants", TENANTS, "--skew", 0, "--connections", 96, "--threads", THREADS]


@dataclass(frozen=True)
class Data:
    fill: list[Ingredient]
    reads: dict[str, Ingredient]
    mget: Ingredient


def data_of(setting: Setting, value_bytes: int) -> Data:
    """Values compress to half. Each type of collection has 15% of them, and strings the rest."""
    values = 2 * LEAST_DATA_OVER_MEMORY * MEMORY_BYTES * setting.scale / value_bytes
    strings = Dataset("string", round(0.55 * values), value_bytes, uniform=True)
    hashes, series, streams = (
        Dataset(name, round(0.15 * values / MEMBERS), value_bytes, uniform=True)
        for name in ["hash", "series", "stream"])
    return Data([Ingredient("MSET", strings, 100), Ingredient("HSET", hashes, MEMBERS),
                 Ingredient("ZADD rising", series, MEMBERS), Ingredient("XADD", streams, MEMBERS)],
                {"GET": Ingredient("GET", strings), "absent key": Ingredient("GET absent", strings),
                 f"HGETALL of {MEMBERS}": Ingredient("HGETALL", hashes),
                 f"ZRANGE of {MEMBERS}": Ingredient("ZRANGE", series, MEMBERS),
                 f"XRANGE of {MEMBERS}": Ingredient("XRANGE", streams, MEMBERS)},
                Ingredient("MGET", strings, 100))


def fill(load: Load, data: Data) -> None:
    """It outruns the disk, so a few writes may be refused. Their keys then read as absent."""
    for ingredient in data.fill:
        load.begin("sweep", mix=[ingredient])
        outcome = load.end("sweep", may_fail=True)
        if outcome["failed"] > REFUSALS_ALLOWED * outcome["writes"]["count"]:
            raise BenchmarkError(f"{outcome['failed']} writes failed: {outcome['first_failed']}")
        progress(f"filled by {ingredient.command} in {outcome['seconds']:.0f} s,"
                 f" with {outcome['failed']} refused")


def stored(setting: Setting, size_bytes: int) -> Figures:
    times = size_bytes / MEMORY_BYTES
    if times < LEAST_DATA_OVER_MEMORY * setting.scale:
        raise BenchmarkError(f"the files are only {times:.1f} times the memory")
    return {"files over memory": times}


def time_reads(setting: Setting, load: Load, data: Data, pid: int,
               choices: Sequence[Callable[[], None]] = ()) -> Figures:
    seconds = SECONDS * setting.scale
    load.take("connect")
    load.take("run", mix=[data.reads["GET"]], seconds=seconds)  # Fills the memory.
    load.tune(choices, mix=[data.reads["GET"]], seconds=seconds / 3)
    figures: Figures = {}
    for name, kind in data.reads.items():
        bytes_before, cpu_before_s = read_bytes(pid), cpu_seconds(pid)
        # With a collection under way on every connection, the replies alone fill the memory.
        turns = "" if kind.command.startswith("GET") else "connections"
        outcome = load.take("run", mix=[kind], seconds=seconds, turns=turns)
        progress(f"{name}: {outcome['operations_per_s']:,.0f} a second")
        count = outcome["reads"]["count"]
        figures |= {f"{name}: a second": outcome["operations_per_s"],
                    f"{name}: bytes read": (read_bytes(pid) - bytes_before) / count,
                    f"{name}: CPU (us)": 1e6 * (cpu_seconds(pid) - cpu_before_s) / count}
    alone = load.take("run", mix=[data.mget], seconds=seconds / THREADS, turns="threads")
    return figures | {"a lone MGET of 100: p50 (ms)": alone["p50_ms"]}


def restart_in(group: MemoryGroup, cluster: Cluster) -> None:
    """Its first host comes back with nothing cached."""
    cluster.kill("host-0")
    evict(Path(cluster.node("host-0")["dir"]))
    leave_sizes_to_its_group(cluster, "host-0")
    with started_on(cores(0, CORES)), group.entered():
        cluster.up()
    give_each_its_own([host["pid"] for host in cluster.nodes("host")], CORES)
    cluster.wait_until_settled()


def time_neap(setting: Setting, data: Data) -> Figures:
    progress("Neap")
    with memory_group(MEMORY_BYTES) as group, \
            neap(setting, CORES, TENANTS, "--hosts", 2) as cluster, \
            started_on(cores(CORES, 3 * CORES)), load_on(setting, cluster, *CLIENTS) as load:
        fill(load, data)
        for_each_tenant(cluster, TENANTS, "purge", "--wait")
        figures = stored(setting, sum(one["bytes"] for one in cluster.json("db", "list")))
        restart_in(group, cluster)
        return figures | time_reads(setting, load, data, cluster.node("host-0")["pid"])


def time_kvrocks(setting: Setting, data: Data) -> Figures:
    progress("Kvrocks")
    filling = {"workers": CORES, "rocksdb.write_options.sync": "no",
               "rocksdb.max_background_jobs": CORES, "rocksdb.max_subcompactions": CORES}
    # Its cache has the largest share that Neap's gets by default.
    reading = {"workers": CORES, "rocksdb.block_cache_size": MEMORY_BYTES // 4 // MIB}
    with memory_group(MEMORY_BYTES) as group, \
            tempfile.TemporaryDirectory(prefix="peer-", dir=setting.folder) as name, \
            contextlib.ExitStack() as server:
        folder = Path(name)
        with started_on(cores(0, CORES)):
            peer = server.enter_context(kept_kvrocks(setting, 0, filling, folder))
        with started_on(cores(CORES, 3 * CORES)), \
                running_load(setting, [peer.address], *CLIENTS) as load:
            fill(load, data)
            peer.compact()
            figures = stored(setting, sum(file_sizes(folder, "**/*.sst")))
            server.close()
            evict(folder)
            with started_on(cores(0, CORES)), group.entered():
                peer = server.enter_context(kept_kvrocks(setting, 0, reading, folder))
            # With 96 workers, it runs out of memory.
            figures |= time_reads(setting, load, data, peer.pid,
                                  tunings([peer], "workers", [CORES, 24, 48]))
    return figures


def device_reads_per_s(setting: Setting) -> float:
    """Of 4 KiB, at random, 256 at once, past the page cache."""
    progress("fio")
    size_mib = max(round(LEAST_DATA_OVER_MEMORY * MEMORY_BYTES * setting.scale / MIB), 1)
    with tempfile.TemporaryDirectory(prefix="fio-", dir=setting.folder) as folder, \
            started_on(cores(0, CORES)):
        report = subprocess.run(
            ["fio", "--name=device", f"--filename={folder}/data", f"--size={size_mib}M",
             "--rw=randread", "--bs=4k", "--direct=1", "--ioengine=libaio", "--iodepth=32",
             f"--numjobs={CORES}", "--norandommap", "--group_reporting", "--time_based",
             f"--runtime={round(1000 * SECONDS * setting.scale)}ms", "--output-format=json"],
            check=True, capture_output=True, text=True).stdout
    return float(json.loads(report)["jobs"][0]["read"]["iops"])


def cold(setting: Setting, value_bytes: int) -> Figures:
    data = data_of(setting, value_bytes)
    ours = time_neap(setting, data)
    figures = labelled("Neap", ours)
    if KVROCKS:
        figures |= compared("Kvrocks", ours, time_kvrocks(setting, data))
    if shutil.which("fio"):
        figures |= compared("the device", ours, {GETS: device_reads_per_s(setting)})
    return figures


def cold_1kb(setting: Setting) -> Figures:
    """Reads of 1 KB values with 25 times more data than memory, against Kvrocks and the device."""
    return cold(setting, 1000)


def cold_100b(setting: Setting) -> Figures:
    """The same with values of 100 B."""
    return cold(setting, 100)


COLD_CASES: dict[str, Case] = {"cold-1kb": cold_1kb, "cold-100b": cold_100b}
