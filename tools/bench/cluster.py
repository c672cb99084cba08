"""A cluster of real processes on loopback, for the length of a benchmark."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .harness import BenchmarkError, Setting

SETTLING_LIMIT_S = 300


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
        done = subprocess.run([self.program, *map(str, arguments)], env=environment,
                              capture_output=True, text=True)
        if done.returncode != 0:
            raise BenchmarkError(done.stderr[-1000:])
        return done.stdout

    def json(self, *arguments: object) -> Any:
        return json.loads(self.neap(*arguments, "--json"))

    def nodes(self, *which: str) -> list[dict[str, Any]]:
        """Those with these roles or names; all if none is given."""
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if not which or {node["role"], node["name"]} & {*which}]

    def addresses(self) -> list[str]:
        return [host["client"] for host in self.nodes("host")]

    def cpu_seconds(self, *which: str) -> float:
        return sum(cpu_seconds(node["pid"]) for node in self.nodes(*which))

    def send_signal(self, number: signal.Signals, *which: str) -> list[int]:
        pids = [node["pid"] for node in self.nodes(*which) if not has_exited(node["pid"])]
        for pid in pids:
            os.kill(pid, number)
        return pids

    def kill(self, *which: str, number: signal.Signals = signal.SIGKILL) -> None:
        pids = self.send_signal(number, *which)
        while not all(map(has_exited, pids)):
            time.sleep(0.01)

    def restart(self) -> None:
        """Starts the nodes that are down."""
        self.neap("up", "--dir", self.folder, "--detach")

    def rewritten_bytes(self) -> int:
        """The input of the rewrites that the workers have finished, without merges."""
        workers = self.json("pool", "show")["workers"]
        return sum(worker["rewrite_input_bytes"] for worker in workers)

    def metric(self, name: str) -> float:
        """The sum over the hosts."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        pages = (opener.open(f"http://{host['http']}/metrics").read().decode()
                 for host in self.nodes("host"))
        return sum(float(page.split(f"\nneap_host_{name} ")[1].split()[0]) for page in pages)

    def wait_until_settled(self) -> None:
        """Until every database has all of its replicas in sync, and the primary that it wants."""
        deadline = time.monotonic() + SETTLING_LIMIT_S
        while any(one["state"] != "serving" for one in self.json("db", "list")):
            if time.monotonic() > deadline:
                raise BenchmarkError("the databases did not settle")
            time.sleep(0.1)


@contextlib.contextmanager
def running_cluster(setting: Setting, *up_flags: object) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="neap-bench-", dir=setting.folder) as folder:
        cluster = Cluster(setting, Path(folder) / "cluster")
        cluster.neap("up", "--dir", cluster.folder, "--port", setting.port, "--detach", *up_flags)
        try:
            yield cluster
        finally:
            cluster.neap("down", "--dir", cluster.folder)
