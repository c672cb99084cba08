"""A cluster of real processes on loopback, for the length of a benchmark."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .harness import Setting


def cpu_seconds(pid: int) -> float:
    """The user and system time of all the process's threads."""
    return time.clock_gettime((~pid << 3) | 2)  # What clock_getcpuclockid gives on Linux.


def has_exited(pid: int) -> bool:
    """True once every thread has gone, and with them the process's ports and locks."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return (fields[0], fields[17]) == ("Z", "1")


class Cluster:
    def __init__(self, setting: Setting, folder: Path) -> None:
        self.program = setting.build / "neap"
        self.folder = folder

    def neap(self, *arguments: object) -> str:
        """Runs a command of the neap program, and returns what it prints."""
        environment = os.environ | {"NEAP_CLUSTER": str(self.folder / "cluster.json")}
        return subprocess.run([self.program, *map(str, arguments)], env=environment,
                              stdout=subprocess.PIPE, text=True, check=True).stdout

    def nodes(self, role: str) -> list[dict[str, Any]]:
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == role]

    def addresses(self) -> list[str]:
        return [host["client"] for host in self.nodes("host")]

    def cpu_seconds(self, role: str) -> float:
        return sum(cpu_seconds(node["pid"]) for node in self.nodes(role))

    def kill(self, *roles: str) -> None:
        pids = [node["pid"] for role in roles for node in self.nodes(role)]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        while not all(map(has_exited, pids)):
            time.sleep(0.01)

    def restart(self) -> None:
        """Starts the nodes that are down."""
        self.neap("up", "--dir", self.folder, "--detach")

    def rewritten_bytes(self) -> int:
        """The input of the rewrites that the workers have finished, without merges."""
        workers = json.loads(self.neap("pool", "show", "--json"))["workers"]
        return sum(worker["rewrite_input_bytes"] for worker in workers)


@contextlib.contextmanager
def running_cluster(setting: Setting, *up_flags: object) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="neap-bench-", dir=setting.folder) as folder:
        cluster = Cluster(setting, Path(folder) / "cluster")
        cluster.neap("up", "--dir", cluster.folder, "--port", setting.port, "--detach", *up_flags)
        try:
            yield cluster
        finally:
            cluster.neap("down", "--dir", cluster.folder)
