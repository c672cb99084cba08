"""An hour in the life of one large tenant, through a failover, a move and a backup.

With 30 GB it needs 110 GB of disk, and 20 GB more in $TMPDIR for the backup. It leaves hour.json in
the data's folder, which `python3 -m tools.bench.hour hour.json hour.svg` draws.
"""

import json
import random
import statistics
import sys
import tempfile
import threading
import time
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from ..local_cluster import is_running
from .cluster import Cluster
from .growth import memory_mib, require
from .harness import BenchmarkError, Figures, Setting, progress
from .large_tenants import COMPRESSION, POP, QUEUED, TENANT, Command, Wire, job, one_tenant
from .load import Outcome, load_on
from .usage import file_sizes

DATA_BYTES = 30_000_000_000
LENGTH_S = 3600
STEP_S = 20
CACHE = ["--cache", "1GiB"]  # The default one would take much of the hour to fill.
TRAFFIC = {"rate": 10_000, "write_share": 0.7, "delete_share": 0.1}

TURN_S = 0.1
JOBS_PER_TURN = 100
POINTS_PER_TURN = 100
POINT_LIFE_S = 120
PATIENCE_S = 60

Sample = dict[str, Any]


class Churner:
    """Works a queue, and writes points that expire. Whatever fails is sent again."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.wire: Wire | None = None
        self.pops_ms: list[float] = []
        self.jobs = self.points = 0
        self.stop = threading.Event()

    def ask(self, commands: list[Command]) -> tuple[list[bytes], bool]:
        """Also says whether they may have been done twice."""
        deadline, again = time.monotonic() + PATIENCE_S, False
        while time.monotonic() < deadline:
            try:
                self.wire = self.wire or Wire(self.cluster)
                self.wire.send(commands)
                replies = [self.wire.receive() for _ in commands]
                if all(reply and not reply.startswith(b"-") for reply in replies):
                    return replies, again
            except (OSError, ValueError, BenchmarkError):
                pass
            self.wire, again = None, True
            time.sleep(TURN_S)
        raise BenchmarkError(f"{commands[0][:2]} failed for {PATIENCE_S} s")

    def work_queue(self) -> None:
        start = time.monotonic()
        (head,), _ = self.ask([POP])
        self.pops_ms.append((time.monotonic() - start) * 1000)
        require(head == job(self.jobs) + b" payload", f"the queue's head is {head!r}")
        numbers = range(self.jobs, self.jobs + JOBS_PER_TURN)
        replies, again = self.ask([(b"SET", job(n + QUEUED), b"payload") for n in numbers]
                                  + [(b"DEL", job(n)) for n in numbers])
        require({*replies} <= {b"+OK", b":1", b":0" if again else b":1"}, "a job is missing")
        self.jobs += JOBS_PER_TURN

    @staticmethod
    def point(number: int) -> tuple[bytes, bytes]:
        half = b"=" + random.Random(number).randbytes(499)  # It must not look like an error.
        return b"point:%012d" % number, half * COMPRESSION

    def read_point(self, number: int) -> bytes:
        return self.ask([(b"GET", self.point(number)[0])])[0][0]

    def run(self) -> None:
        self.ask([(b"SET", job(number), b"payload") for number in range(QUEUED)])
        written: deque[tuple[int, float, float]] = deque()  # When it was sent, and answered.
        while not self.stop.wait(TURN_S):
            self.work_queue()
            sent = time.time()
            replies, _ = self.ask([(b"SET", *self.point(self.points + n), b"EX",
                                    b"%d" % POINT_LIFE_S) for n in range(POINTS_PER_TURN)])
            require({*replies} == {b"+OK"}, "a point was not taken")
            written.append((self.points, sent, time.time()))
            self.points += POINTS_PER_TURN
            number, sent, _ = random.choice(written)
            right = self.read_point(number) == self.point(number)[1]
            require(right or time.time() >= sent + POINT_LIFE_S, f"point {number} is lost")
            while written[0][2] + POINT_LIFE_S + 1 < time.time():
                number = written.popleft()[0]
                require(self.read_point(number) == b"$-1", f"point {number} outlived its time")


def fail_over(cluster: Cluster) -> None:
    cluster.kill(cluster.json("db", "show", TENANT)["primary"])
    time.sleep(STEP_S)
    cluster.up()
    cluster.wait_until_settled()


def move(cluster: Cluster) -> None:
    cluster.up("--hosts", 4, *CACHE)
    cluster.neap("db", "move", TENANT, "--to", "host-3")


def back_up(cluster: Cluster) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster.neap("db", "backup", TENANT, "--to", Path(folder) / "backup")


EVENTS = [(0.25, "failover", fail_over), (0.45, "move", move), (0.7, "backup", back_up)]


def take_sample(cluster: Cluster, outcome: Outcome, pops_ms: list[float]) -> Sample:
    hosts = cluster.nodes("host")
    running = [host["pid"] for host in hosts if is_running(host["pid"])]
    folders = [Path(host["dir"]) for host in hosts]
    etcd, = cluster.nodes("etcd")
    through = cluster.json("db", "show", TENANT)["purged_through"]
    return {"operations": outcome["operations_per_s"], "failed": outcome["failed"],
            "write_p50_ms": outcome["writes"]["p50_ms"], "read_p50_ms": outcome["reads"]["p50_ms"],
            "write_p99_ms": outcome["writes"]["p99_ms"], "read_p99_ms": outcome["reads"]["p99_ms"],
            "pop_p50_ms": statistics.median(pops_ms or [0]), "purged_through": through,
            "time": time.time(),
            "files_gb": max(sum(file_sizes(each, "files/*")) for each in folders) / 1e9,
            "folder_gb": max(sum(file_sizes(each)) for each in folders) / 1e9,
            "memory_mib": max(memory_mib(pid, "VmRSS") for pid in running),
            "etcd_kb": sum(file_sizes(Path(etcd["dir"]), "member/snap/db")) / 1e3}


def hour(setting: Setting) -> Figures:
    """An hour of skewed overwrites, deletes, expiries and a queue on 30 GB. Only if named."""
    size = int(DATA_BYTES * setting.window_s / Setting.window_s)
    samples: list[Sample] = []
    with one_tenant(setting, "--interval", f"{LENGTH_S // 3}s", *CACHE) as cluster, \
            load_on(setting, cluster, "--tenants", 1, "--size", size, "--value-bytes", 1000,
                    "--connections", 16, "--threads", 2) as load, ThreadPoolExecutor() as threads:
        progress(f"filling {size / 1e9:.1f} GB")
        load.take("fill")
        churner, events, start = Churner(cluster), deque(EVENTS), time.monotonic()
        tasks: dict[str, Future[None]] = {"": threads.submit(churner.run)}
        try:
            while (elapsed := time.monotonic() - start) < LENGTH_S:
                load.begin("run", seconds=STEP_S, **TRAFFIC)
                if events and elapsed >= events[0][0] * LENGTH_S:
                    _, name, event = events.popleft()
                    tasks[name] = threads.submit(event, cluster)
                outcome = load.end("run", may_fail=True)
                pops_ms, churner.pops_ms = churner.pops_ms, []
                samples.append({"at_s": elapsed, "event": "".join(tasks)}
                               | take_sample(cluster, outcome, pops_ms))
                progress(json.dumps(samples[-1] | {"first_failed": outcome["first_failed"]}))
                (setting.folder / "hour.json").write_text(json.dumps(samples))
                for name in [name for name, task in tasks.items() if task.done()]:
                    tasks.pop(name).result()
        finally:
            churner.stop.set()
        for task in tasks.values():
            task.result()
        progress("reading back")
        load.take("read_back")
    third = len(samples) // 3
    figures = {f"{name}, median of the {which} third": statistics.median(s[name] for s in part)
               for name in ["write_p99_ms", "read_p99_ms", "pop_p50_ms", "files_gb", "memory_mib",
                            "etcd_kb"]
               for which, part in [("first", samples[:third]), ("last", samples[-third:])]}
    return figures | {"jobs": churner.jobs, "points": churner.points} | {
        f"requests that failed during {event or 'no event'}":
            sum(sample["failed"] for sample in samples if sample["event"] == event)
        for event in dict.fromkeys(sample["event"] for sample in samples)}


def draw(samples: list[Sample], file: Path) -> None:
    from matplotlib import pyplot  # type: ignore[import]

    panels = {"requests a second": {"operations": "answered"},
              "ms": {"write_p99_ms": "write p99", "read_p99_ms": "read p99",
                     "pop_p50_ms": "the queue's median pop"},
              "a host's disk, GB": {"folder_gb": "with the log", "files_gb": "runs"},
              "a host's memory, MiB": {"memory_mib": "the largest"},
              "etcd's file, KB": {"etcd_kb": "size"}}
    pyplot.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False,
                            "axes.spines.right": False})
    figure, plots = pyplot.subplots(len(panels), sharex=True, figsize=(9, 9), layout="tight")
    minutes = [sample["at_s"] / 60 for sample in samples]
    for plot, (unit, lines) in zip(plots, panels.items()):
        for name, label in lines.items():
            plot.plot(minutes, [sample[name] for sample in samples], label=label, linewidth=1.2)
        plot.set(ylabel=unit, yscale="log" if unit == "ms" else "linear")
        low, high = plot.get_ylim()
        plot.set_ylim((low, 8 * high) if unit == "ms" else (0, 1.15 * high))
        if len(lines) > 1:
            plot.legend(frameon=False, ncols=3, loc="upper right" if unit == "ms" else "best")
        for _, event, _ in EVENTS:
            during = [at for at, sample in zip(minutes, samples) if event in sample["event"]]
            plot.axvspan(during[0], during[-1] + STEP_S / 60, color="grey", alpha=0.2, linewidth=0)
            if plot is plots[0]:
                plot.annotate(event, (during[0], 1.02), xycoords=("data", "axes fraction"))
    plots[-1].set(xlabel="minutes", xlim=(0, minutes[-1]))
    figure.savefig(file, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    draw(json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2]))
