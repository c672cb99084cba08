"""A cluster from `neap up`, on the trial's own loopback."""
import contextlib
import json
import os
import signal
import subprocess
from typing import Any


class Local:
    def __init__(self, program: str, folder: str) -> None:
        self.program, self.folder = program, folder

    def neap(self, *words: Any) -> str:
        return subprocess.run(
            [self.program, *map(str, words)],
            env=os.environ | {"NEAP_CLUSTER": self.folder + "/cluster.json"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=True,
        ).stdout

    def nodes(self) -> dict[str, Any]:
        with open(self.folder + "/cluster.json") as file:
            return {node["name"]: node for node in json.load(file)["nodes"]}

    def kill(self, *names: str) -> None:
        pids = [self.nodes()[name]["pid"] for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:  # This is the first process of its namespace, so they are its children.
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)
