"""A cluster set up as on real machines, by `neap init`, whose processes this run owns."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

from .network import Loopback
from .record import Broken

HOSTS = [f"host-{i}" for i in range(5)]
WORKERS = [f"worker-{i}" for i in range(2)]
ETCD = [f"etcd-{i}" for i in range(3)]
NODES = HOSTS + WORKERS + ETCD
RESTLESS = HOSTS[::2]  # Their connections keep moving between threads, however light the load.

PASSWORD = "fault-run"
# So little memory that flushes pile up runs, and the pool has merges to do.
SMALL = ("--memory", "2MiB", "--cache", "1MiB")
CRASH = re.compile(r".*(Sanitizer|runtime error:|neap: bug at|terminate called).*")
# Nothing outlives the thread that started it, even if the run is killed.
MORTAL = ["setpriv", "--pdeathsig", "KILL"]


class CommandFailed(Exception):
    """Under faults, any command may."""


class Cluster:
    def __init__(self, build: Path, folder: Path, network: Loopback, port: int,
                 earlier_build: Path | None = None, sizes: tuple[str, ...] = SMALL) -> None:
        self.program = str(build / "neap")
        self.earlier_program = str((earlier_build or build) / "neap")
        # These start on the earlier program, unless told otherwise.
        self.outdated: set[str] = {*HOSTS, *WORKERS} if earlier_build else set()
        self.folder = folder
        self.network = network
        self.file = folder / "setup" / "cluster.json"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.machines = {node: network.add(node) for node in NODES}
        (folder / "logs").mkdir()
        self.library = folder / "ailing_disk.so"
        subprocess.run(["clang-19", "-shared", "-fPIC", "-o", self.library,
                        *Path(__file__).parent.glob("*.c")], check=True)
        subprocess.run([self.earlier_program, "init", "--dir", str(self.file.parent),
                        "--port", str(port),
                        "--hosts", ",".join(f"{self.machines[host]}@{host}" for host in HOSTS),
                        "--workers", ",".join(self.machines[node] for node in WORKERS),
                        "--etcd", ",".join(self.machines[node] for node in ETCD),
                        "--data", str(folder / "data"), *sizes, "--no-client-tls"],
                       stdout=subprocess.DEVNULL, check=True)
        nodes = json.loads(self.file.read_text())["nodes"]
        self.clients: list[str] = [node["client"] for node in nodes if node["role"] == "host"]
        self.monitors: dict[str, str] = {node["name"]: node["http"] for node in nodes
                                         if node["role"] == "host"}

    def data(self, node: str) -> Path:
        return self.folder / "data" / node

    def second_folder(self, node: str) -> Path | None:
        """It lies in the first, so that a disk that is emptied or rolled back takes both."""
        return self.data(node) / "second" if node in HOSTS[-2:] else None

    def log(self, node: str) -> Path:
        return self.folder / "logs" / f"{node}.log"

    def ailment(self, node: str) -> Path:
        """See ailing_disk.c."""
        return self.folder / f"{node}.ailment"

    def stick(self, node: str) -> Path:
        """See stuck_desk.c."""
        return self.folder / f"{node}.stick"

    def environment(self, node: str) -> dict[str, str]:
        restless = {"NEAP_RESTLESS": "true", "NEAP_CORES": "2"} if node in RESTLESS else {}
        return os.environ | restless | {
            "NEAP_STICK": str(self.stick(node)),
            "NEAP_DUMPABLE": "true",  # To look at its open files.
            "NEAP_AILMENT": str(self.ailment(node)),
            "LD_PRELOAD": f"{self.library} {os.environ.get('LD_PRELOAD', '')}",
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}

    def start(self, node: str, program: str | None = None) -> None:
        self.reap(node)
        program = program or (self.earlier_program if node in self.outdated else self.program)
        config = self.file.parent / "machines" / self.machines[node] / f"{node}.toml"
        second = self.second_folder(node)
        folders = ["--dir", str(self.data(node)), str(second)] if second else []
        with self.log(node).open("ab") as log:
            self.processes[node] = subprocess.Popen(
                [*self.network.prefix(node), *MORTAL, program, "serve", node.split("-")[0],
                 "--config", str(config), *folders],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.environment(node),
                start_new_session=True)  # Or a paused node gets SIGHUP when its shell exits.

    def running(self, node: str) -> bool:
        return node in self.processes and self.processes[node].poll() is None

    def ready(self, host: str) -> bool:
        connection = http.client.HTTPConnection(self.monitors[host], timeout=0.2)
        try:
            connection.request("GET", "/ready")
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()

    def send(self, node: str, number: signal.Signals) -> None:
        self.processes[node].send_signal(number)

    def reap(self, node: str) -> None:
        """Kills the node, if it still runs, and waits until it has gone."""
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()

    def copy_disk(self, node: str, image: Path) -> None:
        """Of one moment. The node is paused so briefly that it usually keeps its primaries."""
        self.send(node, signal.SIGSTOP)
        os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.copytree(self.data(node), image)
        self.send(node, signal.SIGCONT)

    def check_alive(self, nodes: list[str]) -> None:
        for node in nodes:
            if (code := self.processes[node].poll()) is not None:
                raise Broken(f"{node} ended by itself, with code {code}: see {self.log(node)}")

    def check_logs(self) -> None:
        for node in NODES:
            if crash := CRASH.search(self.log(node).read_text(errors="replace")):
                raise Broken(f"{node} crashed: {crash[0]}")

    def run(self, *words: object, kill_after: float = 150) -> subprocess.CompletedProcess[str]:
        command = [self.program, *map(str, words), "--cluster", str(self.file)]
        try:
            done = subprocess.run([*MORTAL, *command], stdin=subprocess.DEVNULL,
                                  capture_output=True, text=True, timeout=kill_after)
        except subprocess.TimeoutExpired:
            raise CommandFailed(f"killed after {kill_after:.3f} s") from None
        if done.returncode not in (0, 1) or CRASH.search(done.stderr):
            raise Broken(f"`{' '.join(command)}` ended with {done.returncode}: {done.stderr}")
        return done

    def neap(self, *words: object, kill_after: float = 150) -> Any:
        """Runs an operator's command, and returns its JSON."""
        done = self.run(*words, "--json", kill_after=kill_after)
        if done.returncode != 0:
            raise CommandFailed(done.stderr.strip().rpartition("\n")[2])
        return json.loads(done.stdout)

    def unsettled(self) -> list[str]:
        """The databases that lack a primary or a copy, or are on the move."""
        return [f"{one['name']} is {one['state']}" for one in self.neap("db", "list")
                if one["state"] != "serving"]

    def unlinked_files(self, node: str) -> list[Path]:
        """The links to files that the node has removed, but still has open."""
        try:
            links = Path(f"/proc/{self.processes[node].pid}/fd").iterdir()
            return [link for link in links if link.resolve().name.endswith(" (deleted)")]
        except (KeyError, OSError):
            return []
