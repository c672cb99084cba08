"""A cluster of real processes on loopback, for the length of a benchmark."""

import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from ..local_cluster import LocalCluster, wait_until
from .harness import BenchmarkError, Setting

SETTLING_LIMIT_S = 300


def cpu_seconds(pid: int) -> float:
    """The user and system time of all the process's threads."""
    return time.clock_gettime((~pid << 3) | 2)  # What clock_getcpuclockid gives on Linux.


class Cluster(LocalCluster):
    def __init__(self, setting: Setting, folder: Path) -> None:
        super().__init__(folder)
        self.program = setting.build / "neap"
        self.variables: dict[str, str] = {}  # For the commands, and any nodes that they start.

    def neap(self, *arguments: object) -> str:
        done = subprocess.run([self.program, *map(str, arguments)],
                              env=self.environment | self.variables, capture_output=True, text=True)
        if done.returncode != 0:
            raise BenchmarkError(done.stderr[-1000:])
        return done.stdout

    def addresses(self) -> list[str]:
        return [host["client"] for host in self.json("host", "list")]

    def cpu_seconds(self, *which: str) -> float:
        return sum(cpu_seconds(node["pid"]) for node in self.nodes(*which))

    def rewritten_bytes(self) -> int:
        """The input of the rewrites that the workers have finished, without merges."""
        workers = self.json("pool", "show")["workers"]
        return sum(worker["rewrite_input_bytes"] for worker in workers)

    def metric(self, name: str) -> float:
        """The sum over the hosts."""
        pages = map(self.get, self.names("host"))
        return sum(float(page.split(f"\nneap_host_{name} ")[1].split()[0]) for page in pages)

    def wait_until_settled(self) -> None:
        """Until every database has all of its replicas in sync, and the primary that it wants."""
        wait_until(lambda: all(one["state"] == "serving" for one in self.json("db", "list")),
                   SETTLING_LIMIT_S, every=0.1)


@contextlib.contextmanager
def running_cluster(setting: Setting, *up_flags: object) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="neap-bench-", dir=setting.folder) as folder:
        cluster = Cluster(setting, Path(folder) / "cluster")
        cluster.up("--port", setting.port, *up_flags)
        try:
            yield cluster
        finally:
            cluster.down()


@contextlib.contextmanager
def given_cluster(setting: Setting) -> Iterator[Cluster]:
    """It must have no databases, and is left with none."""
    assert setting.cluster
    cluster = Cluster(setting, setting.cluster)
    if cluster.json("db", "list"):
        raise BenchmarkError(f"the cluster of {setting.cluster} must have no databases")
    try:
        yield cluster
    finally:
        for database in cluster.json("db", "list"):
            if database["name"].startswith("tenant-"):
                cluster.neap("db", "drop", database["name"], "--yes")
