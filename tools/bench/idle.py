"""What 1,000 idle replicas cost a host, and how soon it serves them again after kill -9."""

import os
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster, running_cluster
from .harness import Figures, Setting, progress
from .load import PASSWORD, load_on, tenant_names
from .peers import ROCKSDB, built

DATABASES = 1000
SETTLE_S = 11  # A host closes a file within 10 s of its last read.
WATCH_S = 3


@dataclass(frozen=True)
class Cost:
    """Of the average host."""
    memory_kib: float
    open_files: float
    cpu_ms_per_s: float


def idle_cost(cluster: Cluster) -> Cost:
    before_s = cluster.cpu_seconds("host")
    time.sleep(WATCH_S)
    cpu_s = cluster.cpu_seconds("host") - before_s
    hosts = [Path(f"/proc/{host['pid']}") for host in cluster.nodes("host")]
    memory_kib = sum(int(re.findall(r"RssAnon:\s*(\d+)", (host / "status").read_text())[0])
                     for host in hosts)
    files = sum(os.path.isfile(link) for host in hosts for link in (host / "fd").iterdir())
    return Cost(memory_kib / len(hosts), files / len(hosts), 1000 * cpu_s / WATCH_S / len(hosts))


def rocksdb_reopening_s(setting: Setting) -> float:
    program = built(setting, "reopen_peer")
    with tempfile.TemporaryDirectory(dir=setting.folder) as folder:
        subprocess.run([program, "crash", folder, str(DATABASES)], check=True)
        return float(subprocess.check_output([program, "reopen", folder, str(DATABASES)]))


def idle(setting: Setting) -> Figures:
    """1,000 idle replicas on each host, and a restart of all three hosts against RocksDB."""
    names = tenant_names(DATABASES)
    with running_cluster(setting) as cluster:
        empty = idle_cost(cluster)
        cluster.neap("db", "create", *names, "--families", "a,b,c", "--password", PASSWORD)
        with load_on(setting, cluster, "--tenants", DATABASES, "--families", 3, "--skew", 0,
                     "--size", "6MiB", "--value-bytes", 200, "--threads", 4) as load:
            load.take("fill")
            load.take("disconnect")
            progress("flushing, and going idle")
            with ThreadPoolExecutor(32) as threads:
                list(threads.map(lambda name: cluster.neap("db", "purge", name, "--wait"), names))
            time.sleep(SETTLE_S)
            full = idle_cost(cluster)

            progress("restarting")
            load.take("fill")  # So that every database has a log to replay, too.
            load.take("disconnect")
            cluster.kill("host")
            started = time.monotonic()
            cluster.up()
            load.take("touch")
            serving_s = time.monotonic() - started
            load.take("read_back")
            load.take("disconnect")
            time.sleep(1)
            round_s = load.take("touch")["seconds"]

    figures = {
        "memory for a replica (KiB)": (full.memory_kib - empty.memory_kib) / DATABASES,
        "a host's open files, with no replicas": empty.open_files,
        "a host's open files": full.open_files,
        "a host's CPU, with no replicas (ms a second)": empty.cpu_ms_per_s,
        "a host's CPU (ms a second)": full.cpu_ms_per_s,
        "from start until every family has answered (s)": serving_s,
        "the clients' round again, with no restart (s)": round_s,
    }
    if not ROCKSDB:
        return figures
    theirs_s = rocksdb_reopening_s(setting)
    return figures | {"RocksDB reopening (s)": theirs_s, "times faster": theirs_s / serving_s}
