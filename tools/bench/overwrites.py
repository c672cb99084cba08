"""One large tenant that is overwritten flat out, on three copies, against Kvrocks."""

import contextlib
import os
import statistics
import tempfile
import time
from pathlib import Path

from .cluster import running_cluster
from .harness import Case, Figures, Setting, progress
from .large_tenants import COMPRESSION, MIB, one_tenant
from .load import PASSWORD, Load, load_on, running_load, tenant_names
from .peers import KVROCKS, kept_kvrocks
from .usage import device_bytes, file_sizes, written_bytes

DATA_BYTES = 20_000_000_000
SECONDS = 170
VALUE_BYTES = 1000
KEY_BYTES = 16
COPIES = 3

# Without zstd in its log it is a seventh faster, and writes three quarters more under skew.
KVROCKS_FLAGS: dict[str, object] = {
    "workers": 64, "rocksdb.max_background_jobs": 8, "rocksdb.max_subcompactions": 4,
    "rocksdb.wal_ttl_seconds": 10, "rocksdb.wal_size_limit_mb": 2048,
    "rocksdb.wal_compression": "zstd"}


def scale(setting: Setting) -> float:
    return setting.window_s / Setting.window_s


def fleet(setting: Setting) -> list[object]:
    return ["--tenants", 1, "--size", int(DATA_BYTES * scale(setting)), "--value-bytes",
            VALUE_BYTES, "--connections", 64, "--threads", 4]


def overwrite(setting: Setting, load: Load, pids: list[int], folder: Path,
              runs: str) -> Figures:
    """Bytes are of one copy, in `folder`. The live data is the values, once they are compressed."""
    live = DATA_BYTES * scale(setting) / COMPRESSION
    figures: Figures = {}
    for keys in ["uniform", "skewed"]:
        progress(f"overwriting, {keys}")
        seconds = int(SECONDS * scale(setting) / (1 if keys == "uniform" else 3))
        before = written_bytes(pids), device_bytes(setting.folder)
        load.begin("run", seconds=seconds, write_share=1, pipeline=16, uniform=keys == "uniform")
        spaces, end = [], time.monotonic() + seconds
        while time.monotonic() < end:
            time.sleep(1)
            spaces.append((sum(file_sizes(folder, runs)), sum(file_sizes(folder))))
        outcome = load.end("run", may_fail=True)
        writes = outcome["writes"]
        sent = writes["count"] * (KEY_BYTES + VALUE_BYTES)
        counts = (writes["count_each_second"] + [0] * seconds)[:seconds]
        progress(f"each second: {counts}")
        figures |= {f"{keys}: {name}": figure for name, figure in {
            "MB/s": sent / 1e6 / outcome["seconds"],
            "the worst second, over the median": min(counts) / max(statistics.median(counts), 1),
            "the slowest write (ms)": writes["max_ms"],
            "writes refused": outcome["failed"],
            "written for each byte sent": (written_bytes(pids) - before[0]) / COPIES / sent,
            "the same, at the device": (device_bytes(setting.folder) - before[1]) / COPIES / sent,
            "files over live data, at most": max(part for part, _ in spaces) / live,
            "the same, with the log": max(whole for _, whole in spaces) / live}.items()}
    progress("reading back")
    load.take("read_back")
    return figures


def neap_overwrites(setting: Setting) -> Figures:
    with one_tenant(setting) as cluster, load_on(setting, cluster, *fleet(setting)) as load:
        progress("filling")
        load.take("fill")
        return overwrite(setting, load, [node["pid"] for node in cluster.nodes()],
                         Path(cluster.nodes("host")[0]["dir"]), "files/*")


def kvrocks_overwrites(setting: Setting) -> Figures:
    """It syncs each SET of a pipeline by itself, so it is filled with syncing off."""
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=setting.folder)))
        unsynced = KVROCKS_FLAGS | {"rocksdb.write_options.sync": "no"}
        with kept_kvrocks(setting, COPIES - 1, unsynced, folder) as master, master.trickle():
            load = stack.enter_context(
                running_load(setting, [master.address], *fleet(setting), "--wait", COPIES - 1))
            progress("filling Kvrocks")
            load.take("fill")
            load.take("disconnect")
            master.settle()
        os.sync()
        with kept_kvrocks(setting, COPIES - 1, KVROCKS_FLAGS, folder) as master, master.trickle():
            load.take("touch")
            figures = overwrite(setting, load, [master.pid, *master.replica_pids],
                                folder / str(master.port), "db/*.sst")
    return figures


def overwrites(setting: Setting) -> Figures:
    """20 GB overwritten flat out, at random and with skew: speed, bytes written and space."""
    ours = neap_overwrites(setting)
    theirs = kvrocks_overwrites(setting) if KVROCKS else {}
    return ours | {f"{name}: Kvrocks": figure for name, figure in theirs.items()}


def fast_writer(setting: Setting) -> Figures:
    """Writers that outrun the hosts or the pool, and should meet no error."""
    ways: dict[str, tuple[list[object], int, int, int]] = {
        "ten tenants, pipeline 256": ([], 10, VALUE_BYTES, 256),
        "values of 16 MiB": ([], 1, 16 * MIB, 1),
        "a pool of 20 MB/s": (["--worker-rate", "10MB"], 1, VALUE_BYTES, 64)}
    figures: Figures = {}
    for way, (flags, tenants, value_bytes, pipeline) in ways.items():
        with running_cluster(setting, "--tls", *flags) as cluster:
            cluster.neap("db", "create", *tenant_names(tenants), "--password", PASSWORD)
            cluster.wait_until_settled()
            with load_on(setting, cluster, "--tenants", tenants, "--size", "4GB", "--value-bytes",
                         value_bytes, "--connections", 16, "--threads", 4) as load:
                progress(way)
                load.begin("run", seconds=setting.window_s, write_share=1, pipeline=pipeline,
                           uniform=True)
                outcome = load.end("run", may_fail=True)
                progress(outcome["first_failed"] or "no error")
                load.take("read_back")
        figures |= {f"{way}: MB/s": outcome["operations_per_s"] * value_bytes / 1e6,
                    f"{way}: the slowest write (ms)": outcome["writes"]["max_ms"],
                    f"{way}: errors": outcome["failed"]}
    return figures


OVERWRITE_CASES: dict[str, Case] = {"overwrites": overwrites, "fast-writer": fast_writer}
