"""Notes each second what one machine is doing: a line of JSON, of totals since it began.

    python3 -m tools.drill.timing.sampler CONFIGS LOGS
"""

import contextlib
import json
import os
import sys
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from tools.drill.fleet.machine import SILENCE, read_metrics, read_pids

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
DISK_THREADS = ("commit", "read", "bulk", "names", "removals", "iou-")
KERNEL_THREAD = 0x200000
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRICS = {f"neap_host_{name}": name for name in (
    "replicas", "waiting_replicas", "degraded_databases", "late_databases", "purge_age_ratio",
    "catch_up_bytes", "commands_total", "logged_bytes_total", "elections_total", "handovers_total",
    "evictions_total", "etcd_dials_total", "peer_dials_total", "finished_jobs_total",
    "refused_jobs_total", "job_input_bytes_total", "fsync_duration_seconds_sum",
    "fsync_duration_seconds_count")} | {"grpc_server_msg_received_total": "etcd_requests",
                                        "etcd_server_leader_changes_seen_total": "etcd_leaders"}


def read_stat(folder: str) -> tuple[str, list[str]]:
    """A task's name, and its fields from the state on."""
    with open(f"{folder}/stat") as file:
        head, _, rest = file.read().rpartition(")")
    return head.partition("(")[2], rest.split()


class Processors:
    """Seconds of processor time by what they were spent on. Those of tasks that end still count."""

    def __init__(self) -> None:
        self.totals: dict[str, float] = defaultdict(float)
        self.last: dict[tuple[str, str], float] = {}

    def add(self, task: str, part: str, use: str, seconds: float) -> None:
        self.totals[use] += max(seconds - self.last.get((task, part), 0), 0)
        self.last[task, part] = seconds

    def add_task(self, folder: str, fields: list[str], user: str, system: str) -> None:
        self.add(folder, "user", user, int(fields[11]) * TICK_S)
        self.add(folder, "system", system, int(fields[12]) * TICK_S)

    def add_process(self, folder: str, node: str) -> None:
        name, fields = read_stat(folder)
        if int(fields[6]) & KERNEL_THREAD:
            self.add_task(folder, fields, "kernel", "kernel")
        elif name == "etcd":
            self.add_task(folder, fields, "compute", "sending")
        elif folder == f"/proc/{os.getpid()}":
            self.add_task(folder, fields, "sampler", "sampler")
        elif node or name in ("neap", "neap-fleet"):
            for thread in os.scandir(f"{folder}/task"):
                name, fields = read_stat(thread.path)
                disk = name.startswith(DISK_THREADS)
                self.add_task(thread.path, fields, "compute", "disk" if disk else "sending")
            if node.startswith("host"):
                running, queued, _ = Path(folder, "schedstat").read_text().split()
                self.add(folder, "running", f"running.{node}", int(running) / 1e9)
                self.add(folder, "queued", f"queued.{node}", int(queued) / 1e9)
        else:
            self.add_task(folder, fields, "others", "others")

    def read(self, pids: dict[str, int]) -> dict[str, float]:
        nodes = {str(pid): name for name, pid in pids.items()}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError, IndexError):
                self.add_process(f"/proc/{pid}", nodes.get(pid, ""))
        return self.totals


def read_machine() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    totals = {state: int(count) * TICK_S for state, count in zip(STATES, ticks)}
    disks = [words for words in map(str.split, Path("/proc/diskstats").read_text().splitlines())
             if Path("/sys/block", words[2], "device").exists()]
    totals["disk_written"] = sum(int(disk[9]) * 512 for disk in disks)
    totals["disk_busy"] = max((int(disk[12]) / 1000 for disk in disks), default=0)
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    tcp = dict(zip(names, counts))
    totals |= {"accepted": int(tcp["PassiveOpens"]), "resent": int(tcp["RetransSegs"])}
    return totals


def ask(config: Path) -> dict[str, float]:
    try:
        return read_metrics(config, METRICS) | {"time": time.time()}
    except SILENCE:
        return {}


def sample(configs: Path, logs: Path) -> None:
    """A node that is slow to answer keeps its last figures, and holds up no others."""
    nodes = [file for file in configs.glob("*.toml") if not file.stem.startswith("worker")]
    asking: dict[Path, Future[dict[str, float]]] = {}
    latest: dict[str, dict[str, float]] = {}
    processors = Processors()
    with ThreadPoolExecutor(max(len(nodes), 1)) as threads:
        while True:
            for node in nodes:
                if node not in asking:
                    asking[node] = threads.submit(ask, node)
            now = time.time()
            totals = read_machine() | processors.read(read_pids(logs))
            time.sleep(0.2)
            for node in [node for node, answer in asking.items() if answer.done()]:
                latest[node.stem] = asking.pop(node).result()
            print(json.dumps({"time": now, "sampler": os.getpid(), "nodes": latest,
                              "totals": {key: round(value, 2) for key, value in totals.items()}}),
                  flush=True)
            time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    sample(Path(sys.argv[1]), Path(sys.argv[2]))
