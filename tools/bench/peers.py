"""Kvrocks and RocksDB, at their best settings. Each takes part only if it is installed:

    micromamba create -y -p /tmp/kvrocks -c conda-forge kvrocks=2.14.0
    micromamba create -y -p /tmp/rocksdb -c conda-forge rocksdb=11.8.1
    NEAP_KVROCKS=/tmp/kvrocks NEAP_ROCKSDB=/tmp/rocksdb make bench
"""

import contextlib
import os
import socket
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from ..local_cluster import wait_until
from .harness import Setting

KVROCKS = os.environ.get("NEAP_KVROCKS")
ROCKSDB = os.environ.get("NEAP_ROCKSDB")

COMPACTION_S = 120
TRICKLE_GAP_S = 0.002

# Neap's durability and compression.
KVROCKS_FLAGS = {"rocksdb.write_options.sync": "yes", "rocksdb.compression": "lz4",
                 "rocksdb.compression_start_level": 0, "rocksdb.block_cache_type": "hcc",
                 "replication-group-sync": "yes"}


def built(setting: Setting, program: str) -> Path:
    """Builds one of the programs that only benchmarks need."""
    if ROCKSDB:
        subprocess.run(["cmake", f"-DNEAP_ROCKSDB={os.path.abspath(ROCKSDB)}", setting.build],
                       check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["cmake", "--build", setting.build, "--target", program],
                   check=True, stdout=subprocess.DEVNULL)
    return setting.build / program


@dataclass(frozen=True)
class Kvrocks:
    port: int
    pid: int

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.port}"

    def call(self, *command: str) -> str:
        return subprocess.run(["redis-cli", "-p", str(self.port), *command], capture_output=True,
                              text=True, check=False).stdout

    def compact(self) -> None:
        self.call("COMPACT")
        wait_until(lambda: "is_compacting:no" in self.call("INFO", "rocksdb"), COMPACTION_S)

    @contextlib.contextmanager
    def trickle(self) -> Iterator[None]:
        """Keeps writing, because now and then a WAIT sits until the next write."""
        stop = threading.Event()

        def write() -> None:
            with socket.create_connection(("127.0.0.1", self.port)) as connection:
                while not stop.wait(TRICKLE_GAP_S):
                    connection.sendall(b"SET trickle 1\r\n")
                    connection.recv(64)

        threading.Thread(target=write, daemon=True).start()
        try:
            yield
        finally:
            stop.set()


@contextlib.contextmanager
def kvrocks_process(setting: Setting, port: int, flags: dict[str, object]) -> Iterator[Kvrocks]:
    with tempfile.TemporaryDirectory(prefix="kvrocks-", dir=setting.folder) as folder:
        config = Path(folder) / "kvrocks.conf"
        lines = KVROCKS_FLAGS | {"bind": "127.0.0.1", "port": port, "dir": folder} | flags
        config.write_text("".join(f"{name} {value}\n" for name, value in lines.items()))
        with subprocess.Popen([f"{KVROCKS}/bin/kvrocks", "-c", config],
                              stdout=subprocess.DEVNULL) as process:
            try:
                server = Kvrocks(port, process.pid)
                wait_until(lambda: "PONG" in server.call("PING"))
                yield server
            finally:
                process.kill()


@contextlib.contextmanager
def running_kvrocks(setting: Setting, replicas: int, flags: dict[str, object]) -> Iterator[Kvrocks]:
    """Yields the master, once its replicas follow it."""
    with contextlib.ExitStack() as servers:
        master = servers.enter_context(kvrocks_process(setting, setting.port, flags))
        for number in range(1, replicas + 1):
            servers.enter_context(kvrocks_process(setting, setting.port + number,
                                                  {"slaveof": f"127.0.0.1 {master.port}"}))
        wait_until(lambda: f"connected_slaves:{replicas}" in master.call("INFO", "replication"))
        yield master
