"""What the archive costs, and how fast it restores, against a SeaweedFS on this machine."""

import os
import re
import shutil
import statistics
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..local_cluster import wait_until
from ..seaweedfs import ACCESS, running_seaweedfs
from .cluster import Cluster, running_cluster
from .harness import BenchmarkError, Figures, Setting, progress
from .load import PASSWORD, Load, load_on, tenant_names

TENANTS = 8
DATA_MIB = 1024
WRITE_RATE = 5_000
DOWNLOADS_AT_ONCE = 16
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Archive:
    def __init__(self, cluster: Cluster, endpoint: str, prefix: str) -> None:
        self.cluster, self.endpoint, self.prefix = cluster, endpoint, prefix
        cluster.variables |= ACCESS

    def turn_on(self, every_s: int) -> None:
        """Returns once it has caught up."""
        self.cluster.neap("archive", "set", "--to", f"s3://bucket/{self.prefix}", "--endpoint",
                          self.endpoint, "--key-file", self.cluster.dir / "archive.key",
                          "--every", f"{every_s}s")
        wait_until(lambda: all(row["newest"] and row["behind_s"] == 0 for row in
                               self.cluster.json("archive", "show")["databases"]), 600, every=0.5)

    def get(self, path: str) -> bytes:
        with DIRECT.open(f"{self.endpoint}/bucket{path}") as reply:
            return bytes(reply.read())

    def download_s(self, copies: int = 0) -> float:
        """It also writes and syncs so many copies of each object, on the hosts' disk."""
        def download(key: str) -> None:
            contents = self.get("/" + key)
            for _ in range(copies):
                with tempfile.NamedTemporaryFile(dir=folder, delete=False) as copy:
                    copy.write(contents)
                    copy.flush()
                    os.fsync(copy.fileno())

        listing = self.get(f"?list-type=2&prefix={self.prefix}/").decode()
        if "<IsTruncated>false" not in listing:
            raise BenchmarkError("the archive has more objects than one page lists")
        with tempfile.TemporaryDirectory(dir=self.cluster.dir) as folder, \
                ThreadPoolExecutor(DOWNLOADS_AT_ONCE) as pool:
            began = time.monotonic()
            list(pool.map(download, re.findall("<Key>(.*?)<", listing)))
            return time.monotonic() - began


def restoring(setting: Setting, endpoint: str) -> Figures:
    mib = round(DATA_MIB * setting.scale)
    with running_cluster(setting) as cluster:
        cluster.neap("db", "create", *tenant_names(1), "--password", PASSWORD)
        with load_on(setting, cluster, "--tenants", 1, "--size", f"{mib}MiB") as load:
            load.take("fill")
            cluster.neap("db", "purge", *tenant_names(1), "--wait")
            archive = Archive(cluster, endpoint, "restoring")
            archive.turn_on(1)
            requests = cluster.metric("archive_requests_total")
            time.sleep(10)
            requests = cluster.metric("archive_requests_total") - requests
            megabytes = cluster.metric("archived_bytes_total") / 1e6
            download_s, saving_s = archive.download_s(), archive.download_s(copies=3)

            load.take("disconnect")
            cluster.neap("db", "drop", *tenant_names(1), "--yes")
            began = time.monotonic()
            cluster.neap("db", "restore", *tenant_names(1), "--from-archive", *tenant_names(1))
            restore_s = time.monotonic() - began
            load.take("read_back")
    return {"requests in 10 idle seconds": requests,
            "restore to three copies (MB/s)": megabytes / restore_s,
            "plain download (MB/s)": megabytes / download_s,
            "restore, over download": download_s / restore_s,
            "restore, over a download to three copies": saving_s / restore_s}


def write_p99(load: Load, seconds: float) -> float:
    outcome = load.take("run", seconds=seconds, write_share=1, rate=WRITE_RATE)
    return float(outcome["writes"]["p99_ms"])


def made_bytes(cluster: Cluster) -> float:
    """The log, and every file. In an interval those include all of the data once."""
    return sum(map(cluster.metric, [
        "logged_bytes_total", "flushed_bytes_total", 'job_output_bytes_total{kind="merge"}',
        'job_output_bytes_total{kind="rewrite"}']))


def archiving(setting: Setting, endpoint: str) -> Figures:
    interval_s = max(10, round(40 * setting.scale))
    every_s, mib = interval_s // 8, round(DATA_MIB / 8 * setting.scale)
    with running_cluster(setting, "--interval", f"{interval_s}s") as cluster:
        cluster.neap("db", "create", *tenant_names(TENANTS), "--password", PASSWORD)
        archive = Archive(cluster, endpoint, "archiving")
        ratios, uploaded, made, behind_s = [], 0.0, 0.0, 0.0
        with load_on(setting, cluster, "--tenants", TENANTS, "--size", f"{mib}MiB") as load:
            load.take("fill")
            for _ in range(3):
                off = write_p99(load, interval_s)
                archive.turn_on(every_s)
                uploaded -= cluster.metric("archived_bytes_total")
                made -= made_bytes(cluster)
                ratios.append(write_p99(load, interval_s) / off)
                uploaded += cluster.metric("archived_bytes_total")
                made += made_bytes(cluster)
                progress(f"write p99 of {off:.2f} ms, and {ratios[-1]:.2f} times that if archived")

                load.begin("run", seconds=3 * every_s, write_share=1, rate=WRITE_RATE)
                for _ in range(10):
                    time.sleep(every_s / 5)
                    rows = cluster.json("archive", "show")["databases"]
                    behind_s = max(behind_s, time.time() - min(row["newest"] for row in rows))
                load.end("run")
                cluster.neap("archive", "set", "--off")
            load.take("read_back")
    return {"write p99, on over off": statistics.median(ratios),
            "uploaded, over log and files": uploaded / made,
            "lost with the site, over --every": behind_s / every_s}


def archive(setting: Setting) -> Figures:
    """The archive's cost to writers, its uploads, its lag, and a restore beside a download."""
    if not shutil.which("weed"):
        raise BenchmarkError("SeaweedFS is not installed: see packaging/install-servers")
    with tempfile.TemporaryDirectory(prefix="neap-bench-", dir=setting.folder) as folder, \
            running_seaweedfs(Path(folder), setting.port + 90, public=True) as endpoint:
        return restoring(setting, endpoint) | archiving(setting, endpoint)
