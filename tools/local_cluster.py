"""A cluster that `neap up` made on this machine, as tests and benchmarks handle it."""

import abc
import json
import os
import signal
import ssl
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
Node = dict[str, Any]  # As in cluster.json.


def wait_until(condition: Callable[[], T], timeout: float = 60, every: float = 0.05) -> T:
    """Returns the condition's first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition.__qualname__} is still false after {timeout} s")
        time.sleep(every)
    return value


def is_running(pid: int) -> bool:
    """True until every thread has gone, and with them the process's ports and locks."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return (fields[0], fields[17]) != ("Z", "1")


class LocalCluster(abc.ABC):
    """A method's `which` are names of nodes, or roles."""

    def __init__(self, folder: Path) -> None:
        self.dir = folder

    @abc.abstractmethod
    def neap(self, *arguments: object) -> str:
        """Runs a command of the neap program on this cluster, and returns what it prints."""

    @property
    def file(self) -> Path:
        return self.dir / "cluster.json"

    @property
    def environment(self) -> dict[str, str]:
        """Nodes are dumpable, or only root could look at their open files."""
        return {"NEAP_DUMPABLE": "true"} | os.environ | {"NEAP_CLUSTER": str(self.file)}

    @property
    def tls(self) -> bool:
        return bool(json.loads(self.file.read_text()).get("client_tls"))

    @property
    def authority(self) -> str:
        return str(self.dir / "credentials" / "ca.pem")

    def json(self, *arguments: object) -> Any:
        return json.loads(self.neap(*arguments, "--json"))

    def up(self, *flags: object) -> None:
        """Starts whichever nodes aren't running, and returns once they serve."""
        self.neap("up", "--dir", self.dir, "--detach", *flags)

    def down(self) -> None:
        self.neap("down", "--dir", self.dir)

    def nodes(self, *which: str) -> list[Node]:
        """All of them, if none is chosen."""
        nodes = json.loads(self.file.read_text())["nodes"]
        return [node for node in nodes if not which or {node["role"], node["name"]} & {*which}]

    def names(self, *which: str) -> list[str]:
        return [node["name"] for node in self.nodes(*which)]

    def node(self, name: str) -> Node:
        node, = self.nodes(name)
        return node

    def send_signal(self, number: signal.Signals, *which: str) -> list[int]:
        """Returns the pids that got it."""
        pids = [node["pid"] for one in which for node in self.nodes(one) if is_running(node["pid"])]
        for pid in pids:
            os.kill(pid, number)
        return pids

    def kill(self, *which: str, number: signal.Signals = signal.SIGKILL) -> None:
        """Returns once they are gone."""
        pids = self.send_signal(number, *which)
        wait_until(lambda: not any(map(is_running, pids)), every=0.01)

    @property
    def opener(self) -> urllib.request.OpenerDirector:
        """It trusts the cluster's authority, and goes through no proxy."""
        return urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.authority)))

    def get(self, name: str, path: str = "/metrics") -> str:
        url = f"{'https' if self.tls else 'http'}://{self.node(name)['http']}{path}"
        with self.opener.open(url, timeout=30) as response:
            return str(response.read().decode())
