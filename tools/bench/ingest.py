"""One tenant that writes flat out to one copy: synced in Neap, and unsynced in Kvrocks."""

import contextlib
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .cluster import cpu_seconds, running_cluster
from .harness import Case, Figures, Setting, progress
from .large_tenants import TENANT
from .load import PASSWORD, Load, Outcome, load_on, running_load
from .peers import KVROCKS, kept_kvrocks
from .usage import file_sizes

# Of the values, by the size of one.
DATA_BYTES = {1000: 2_000_000_000, 100: 800_000_000}
SECONDS = 60
KEY_BYTES = 16
CONNECTIONS = 64
SERIES = 256
BATCH_BYTES = 32_000

KVROCKS_FLAGS: dict[str, object] = {
    "workers": 8, "rocksdb.write_options.sync": "no", "rocksdb.max_background_jobs": 8,
    "rocksdb.max_subcompactions": 4, "rocksdb.wal_ttl_seconds": 0, "rocksdb.wal_size_limit_mb": 0}


@dataclass(frozen=True)
class Server:
    load: Load
    pids: list[int]
    file_bytes: Callable[[], int]  # With those that are half written, or wait to be freed.
    compact: Callable[[], int]  # Returns the size of the live data.

    def cpu_seconds(self) -> float:
        return sum(map(cpu_seconds, self.pids))


Start = Callable[[Setting, list[object]], contextlib.AbstractContextManager[Server]]


@contextlib.contextmanager
def neap(setting: Setting, flags: list[object]) -> Iterator[Server]:
    with running_cluster(setting, "--hosts", 2) as cluster:
        def compact() -> int:
            cluster.neap("db", "purge", TENANT, "--wait")
            return int(cluster.json("db", "show", TENANT)["bytes"])

        cluster.neap("db", "create", TENANT, "--password", PASSWORD)
        cluster.wait_until_settled()
        host = cluster.node("host-0")
        with load_on(setting, cluster, *flags) as load:
            yield Server(load, [node["pid"] for node in [host, *cluster.nodes("worker")]],
                         lambda: sum(file_sizes(Path(host["dir"]), "files/*")), compact)


@contextlib.contextmanager
def kvrocks(setting: Setting, flags: list[object]) -> Iterator[Server]:
    with (tempfile.TemporaryDirectory(dir=setting.folder) as folder,
          kept_kvrocks(setting, 0, KVROCKS_FLAGS, Path(folder)) as peer,
          running_load(setting, [peer.address], *flags) as load):
        def file_bytes() -> int:
            return sum(file_sizes(Path(folder), "*/db/*.sst"))

        def compact() -> int:
            peer.compact()
            return file_bytes()

        yield Server(load, [peer.pid], file_bytes, compact)


def speed(name: str, outcome: Outcome, value_bytes: int, cpu_s: float) -> Figures:
    writes = outcome["writes"]
    sent = writes["count"] * (KEY_BYTES + value_bytes)
    seconds = max(int(outcome["seconds"]), 1)
    counts = (writes["count_each_second"] + [0] * seconds)[:seconds]
    progress(f"{name}, MB each second: {[n * (KEY_BYTES + value_bytes) // 10**6 for n in counts]}")
    return {f"{name}: MB/s": sent / 1e6 / outcome["seconds"],
            f"{name}: the worst second, over the median":
                min(counts) / max(statistics.median(counts), 1),
            f"{name}: CPU for each GB (s)": cpu_s / sent * 1e9}


def fill(name: str, server: Server, value_bytes: int) -> Figures:
    before_s = server.cpu_seconds()
    return speed(name, server.load.take("fill"), value_bytes, server.cpu_seconds() - before_s)


def overwrite(setting: Setting, server: Server, value_bytes: int) -> Figures:
    seconds = max(round(SECONDS * setting.scale), 1)
    before_s = server.cpu_seconds()
    server.load.begin("run", seconds=seconds, write_share=1, uniform=True,
                      pipeline=BATCH_BYTES // value_bytes)
    file_bytes, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.2)
        file_bytes.append(server.file_bytes())
    outcome = server.load.end("run")
    cpu_s = server.cpu_seconds() - before_s
    live = server.compact()
    sizes = [size / live for size in file_bytes]
    progress(f"files over live data: {[round(size, 2) for size in sizes[::5]]}")
    return speed("overwrites", outcome, value_bytes, cpu_s) | {
        "overwrites: files over live data, at most": max(sizes),
        "overwrites: the same, in the second half": max(sizes[len(sizes) // 2:])}


def measure(setting: Setting, start: Start, value_bytes: int) -> Figures:
    flags: list[object] = ["--tenants", 1, "--size", int(DATA_BYTES[value_bytes] * setting.scale),
                           "--value-bytes", value_bytes, "--threads", 4]
    with start(setting, [*flags, "--connections", CONNECTIONS, "--interleave"]) as server:
        figures = fill("in order", server, value_bytes) | overwrite(setting, server, value_bytes)
        server.load.take("read_back")
    with start(setting, [*flags, "--connections", SERIES]) as server:
        figures |= fill("series", server, value_bytes)
        server.load.take("read_back")
    return figures


def ingest(setting: Setting, value_bytes: int) -> Figures:
    progress("Neap")
    ours = measure(setting, neap, value_bytes)
    if not KVROCKS:
        return ours
    progress("Kvrocks")
    theirs = measure(setting, kvrocks, value_bytes)
    return (ours | {f"{name}: Kvrocks": figure for name, figure in theirs.items()}
            | {f"{name}, over Kvrocks": ours[name] / theirs[name]
               for name in ours if name.endswith("MB/s")})


def ingest_1kb(setting: Setting) -> Figures:
    """Values of 1 KB written flat out, in order, over others, and to many series."""
    return ingest(setting, 1000)


def ingest_100b(setting: Setting) -> Figures:
    """The same with values of 100 B."""
    return ingest(setting, 100)


INGEST_CASES: dict[str, Case] = {"ingest-1kb": ingest_1kb, "ingest-100b": ingest_100b}
