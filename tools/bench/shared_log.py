"""What the log that a host's databases share costs: in a drop, in a purge, in bytes and at a start.

All run at default settings and over TLS.
"""

import contextlib
import os
import time
from pathlib import Path

from .cluster import Cluster, running_cluster
from .harness import Case, Figures, Setting, progress
from .load import PASSWORD, Load, load_on, tenant_names
from .usage import file_sizes, written_bytes

NEIGHBOURS = 20
UNFLUSHED_BYTES = 45_000_000  # Each.
WINDOW_S = 5
LIMIT_BYTES = 2 << 30


def hosts_wrote(cluster: Cluster) -> int:
    return written_bytes(host["pid"] for host in cluster.nodes("host"))


def log_bytes(cluster: Cluster) -> int:
    """Of one host's segments and checkpoints."""
    folder = Path(cluster.nodes("host")[0]["dir"])
    return sum(file_sizes(folder, "log/*") + file_sizes(folder, "checkpoints/*"))


def beside_unflushed(setting: Setting, *command: str) -> Figures:
    with running_cluster(setting, "--tls") as cluster:
        small, = tenant_names(1, NEIGHBOURS)
        cluster.neap("db", "create", *tenant_names(NEIGHBOURS + 1), "--password", PASSWORD)
        cluster.wait_until_settled()
        with load_on(setting, cluster, "--tenants", NEIGHBOURS, "--skew", 0, "--value-bytes", 1000,
                     "--size", NEIGHBOURS * UNFLUSHED_BYTES, "--connections", 60) as neighbours, \
                load_on(setting, cluster, "--first-tenant", NEIGHBOURS, "--tenants", 1,
                        "--size", 1000, "--value-bytes", 1000, "--connections", 1) as subject:
            progress("filling")
            neighbours.take("fill")
            subject.take("fill")
            windows = []
            for busy in [False, False, True]:  # The first is to warm up.
                held_bytes = log_bytes(cluster)
                before = hosts_wrote(cluster)
                neighbours.begin("run", seconds=WINDOW_S, rate=2000)
                time.sleep(1)
                start = time.monotonic()
                if busy:
                    cluster.neap("db", command[0], small, *command[1:])
                took_s = time.monotonic() - start
                windows.append((neighbours.end("run")["writes"], hosts_wrote(cluster) - before))
            neighbours.take("read_back")
    _, (calm, calm_bytes), (busy_writes, busy_bytes) = windows
    return {"written, beyond a window with none (MB)": (busy_bytes - calm_bytes) / 1e6,
            "neighbours' slowest write (ms)": busy_writes["max_ms"],
            "with none (ms)": calm["max_ms"], "it took (s)": took_s,
            "the log before it (MB)": held_bytes / 1e6}


def small_drop(setting: Setting) -> Figures:
    """Dropping a database of one key, beside 20 with 45 MB unflushed each."""
    return beside_unflushed(setting, "drop", "--yes")


def small_purge(setting: Setting) -> Figures:
    """Purging it instead."""
    return beside_unflushed(setting, "purge", "--wait")


def fill_log(cluster: Cluster, load: Load) -> None:
    """Kills the hosts once the log is at its limit. Folders in checkpoints' way stop rounds."""
    obstacles = [path.with_suffix(".part") for path in cluster.dir.glob("host-*/checkpoints/*")]
    for obstacle in obstacles:
        with contextlib.suppress(FileExistsError):
            obstacle.mkdir()
    while log_bytes(cluster) < LIMIT_BYTES:
        load.take("change", every=4)
    cluster.kill("host")
    for obstacle in filter(Path.is_dir, obstacles):
        obstacle.rmdir()


def overwriting(setting: Setting, value_bytes: int, size: int, passes: int) -> Figures:
    with running_cluster(setting, "--tls") as cluster:
        cluster.neap("db", "create", *tenant_names(NEIGHBOURS), "--password", PASSWORD)
        cluster.wait_until_settled()
        with load_on(setting, cluster, "--tenants", NEIGHBOURS, "--size", size, "--value-bytes",
                     value_bytes, "--connections", 60, "--threads", 2) as load:
            before, start, largest = hosts_wrote(cluster), time.monotonic(), 0
            for _ in range(passes):
                load.take("change", every=1)
                largest = max(largest, log_bytes(cluster))
            sent = passes * size
            figures = {"sent (MB/s)": sent / 1e6 / (time.monotonic() - start),
                       "written by a host, for each byte sent":
                           (hosts_wrote(cluster) - before) / 3 / sent,
                       "the largest log seen (MB)": largest / 1e6}
            fill_log(cluster, load)
            figures |= restart(cluster)
            load.take("read_back")
    return figures


def restart(cluster: Cluster) -> Figures:
    size = log_bytes(cluster)
    for path in cluster.dir.glob("host-*/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    start = time.monotonic()
    cluster.up()
    cluster.wait_until_settled()
    return {"the log at the restart (MB)": size / 1e6,
            "until all serve (s)": time.monotonic() - start}


def large_log(setting: Setting) -> Figures:
    """Bytes written for 6 GB of overwrites of 1 KB; then a cold restart with the largest log."""
    return overwriting(setting, 1000, 500_000_000, 12)


def dense_log(setting: Setting) -> Figures:
    """The same for 1.2 GB of values of 100 B."""
    return overwriting(setting, 100, 100_000_000, 12)


LOG_CASES: dict[str, Case] = {"small-drop": small_drop, "small-purge": small_purge,
                              "large-log": large_log, "dense-log": dense_log}
