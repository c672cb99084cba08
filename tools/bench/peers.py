"""Kvrocks, Valkey and RocksDB, at their best settings. Each takes part only if it is installed:

    micromamba create -y -p /tmp/kvrocks -c conda-forge kvrocks=2.14.0
    micromamba create -y -p /tmp/rocksdb -c conda-forge rocksdb=11.8.1
    micromamba create -y -p /tmp/valkey -c conda-forge valkey-server=9.1.0
    NEAP_KVROCKS=/tmp/kvrocks NEAP_VALKEY=/tmp/valkey NEAP_ROCKSDB=/tmp/rocksdb make bench
"""

import contextlib
import functools
import os
import socket
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from ..local_cluster import wait_until
from .harness import BenchmarkError, Setting

KVROCKS = os.environ.get("NEAP_KVROCKS")
VALKEY = os.environ.get("NEAP_VALKEY")
ROCKSDB = os.environ.get("NEAP_ROCKSDB")

COMPACTION_S = 120
TRICKLE_GAP_S = 0.002

# Neap's durability and compression.
KVROCKS_FLAGS = {"rocksdb.write_options.sync": "yes", "rocksdb.compression": "lz4",
                 "rocksdb.compression_start_level": 0, "rocksdb.block_cache_type": "hcc",
                 "replication-group-sync": "yes"}
# Nothing is written but what a case asks for.
VALKEY_FLAGS = {"save": '""', "auto-aof-rewrite-percentage": 0, "repl-diskless-sync-delay": 0}


def built(setting: Setting, program: str) -> Path:
    """Builds one of the programs that only benchmarks need."""
    if ROCKSDB:
        subprocess.run(["cmake", f"-DNEAP_ROCKSDB={os.path.abspath(ROCKSDB)}", setting.tools],
                       check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["cmake", "--build", setting.tools, "--target", program],
                   check=True, stdout=subprocess.DEVNULL)
    return setting.tools / program


@dataclass(frozen=True)
class Peer:
    port: int
    pid: int
    has_files: bool
    replica_pids: tuple[int, ...] = ()

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.port}"

    def call(self, *command: str) -> str:
        return subprocess.run(["redis-cli", "-p", str(self.port), *command], capture_output=True,
                              text=True, check=False).stdout

    def compact(self) -> None:
        if self.has_files:
            self.call("COMPACT")
            wait_until(lambda: "is_compacting:no" in self.call("INFO", "rocksdb"), COMPACTION_S)

    def settle(self) -> None:
        wait_until(lambda: "num_running_compactions:0" in self.call("INFO", "rocksdb"),
                   COMPACTION_S)

    @contextlib.contextmanager
    def trickle(self) -> Iterator[None]:
        """Keeps writing, because now and then a WAIT sits until the next write."""
        stop = threading.Event()

        def write() -> None:
            with socket.create_connection(("127.0.0.1", self.port)) as connection:
                while not stop.wait(TRICKLE_GAP_S):
                    connection.sendall(b"SET trickle 1\r\n")
                    connection.recv(64)

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        try:
            yield
        finally:
            stop.set()
            writer.join()


def tunings(peers: Sequence[Peer], name: str, values: Sequence[int]) -> list[Callable[[], None]]:
    """Each gives one of the values to that setting of all the peers, while they run."""
    def give(value: int) -> None:
        for peer in peers:
            if "OK" not in (reply := peer.call("CONFIG", "SET", name, str(value))):
                raise BenchmarkError(f"{name} can't be {value}: {reply}")

    return [functools.partial(give, value) for value in values]


Flags = Mapping[str, object]
Running = contextlib.AbstractContextManager[Peer]


@contextlib.contextmanager
def peer_process(setting: Setting, command: list[str], port: int, flags: Flags,
                 has_files: bool) -> Iterator[Peer]:
    """`command` is given the path of a file of settings."""
    with tempfile.TemporaryDirectory(prefix="peer-", dir=setting.folder) as folder:
        config = Path(folder) / "peer.conf"
        lines = {"bind": "127.0.0.1", "port": port, "dir": folder, **flags}
        config.write_text("".join(f"{name} {value}\n" for name, value in lines.items()))
        with subprocess.Popen([*command, str(config)], stdout=subprocess.DEVNULL) as process:
            try:
                server = Peer(port, process.pid, has_files)
                wait_until(lambda: "PONG" in server.call("PING"))
                yield server
            finally:
                process.kill()


@contextlib.contextmanager
def replicated(start: Callable[[int, Flags], Running], port: int, replicas: int,
               flags: Flags) -> Iterator[Peer]:
    """Yields the master, once its replicas follow it."""
    with contextlib.ExitStack() as servers:
        master = servers.enter_context(start(port, flags))
        pids = [servers.enter_context(start(port + number, {"slaveof": f"127.0.0.1 {port}"})).pid
                for number in range(1, replicas + 1)]

        def followed() -> bool:
            info = master.call("INFO", "replication")
            return f"connected_slaves:{replicas}" in info and "bgsave" not in info

        wait_until(followed)
        yield replace(master, replica_pids=tuple(pids))


def running_kvrocks(setting: Setting, replicas: int, flags: Flags) -> Running:
    """The flags are the master's."""
    def start(port: int, own: Flags) -> Running:
        return peer_process(setting, [f"{KVROCKS}/bin/kvrocks", "-c"], port,
                            {**KVROCKS_FLAGS, **own}, has_files=True)

    return replicated(start, setting.port, replicas, flags)


def kept_kvrocks(setting: Setting, replicas: int, flags: Flags, folder: Path) -> Running:
    """The flags are the replicas' too. Each keeps its data in `folder`, under its port."""
    def start(port: int, own: Flags) -> Running:
        return peer_process(setting, [f"{KVROCKS}/bin/kvrocks", "-c"], port,
                            {**KVROCKS_FLAGS, **flags, **own, "dir": folder / str(port)},
                            has_files=True)

    return replicated(start, setting.port, replicas, {})


def running_valkey(setting: Setting, replicas: int, flags: Flags) -> Running:
    """The flags are the replicas' too."""
    def start(port: int, own: Flags) -> Running:
        return peer_process(setting, [f"{VALKEY}/bin/valkey-server"], port,
                            {**VALKEY_FLAGS, **flags, **own}, has_files=False)

    return replicated(start, setting.port, replicas, {})
