"""Tenants' latency beside background work on a full-size slice, at default settings and over TLS.

A run is one pair of windows under the same traffic: one with the work in it, and one without. Runs
take turns at which comes first. Each percentile is of every request in its window.
"""

import contextlib
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from ..local_cluster import wait_until
from .cluster import Cluster, given_cluster, running_cluster
from .control import Control
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import PASSWORD, Load, Outcome, load_on, tenant_names

# A host of 5 TB rewrites this much a second, for an interval of a week: 660 MB in 85 s.
HOST_BYTES_PER_S = 660e6 / 85
VALUE_BYTES_PER_STORED_BYTE = 1.88
NEIGHBOURS = 24
NEIGHBOURS_RATE = 10_000  # Requests a second, half of them writes.
SUBJECT_RATE = 1_000
WARM_UP_S = 5


@dataclass
class Scene:
    """A cluster with one large database, the subject."""

    setting: Setting
    cluster: Cluster
    subject: str
    load: Load  # The subject's.

    def show(self) -> Outcome:
        shown: Outcome = self.cluster.json("db", "show", self.subject)
        return shown

    def stored_bytes(self) -> int:
        return int(self.show()["families"][0]["bytes"])

    def largest_file(self, host: str) -> Path:
        files = Path(self.cluster.node(host)["dir"], "files").iterdir()
        return max(files, key=lambda path: path.stat().st_size)


class Work:
    """What a window is to hold."""

    hosts = 3
    slices = 1
    subject_is_served = True

    def __init__(self, scene: Scene) -> None:
        self.scene = scene

    def neap(self, *arguments: object) -> None:
        self.scene.cluster.neap(*arguments)

    def plan(self, lead_s: float) -> None:
        """Before the neighbours exist. The window will begin in no more than `lead_s`."""

    def prepare(self) -> None:
        """Just before the window."""

    def do(self) -> None:
        raise NotImplementedError

    def check(self) -> None:
        """Just after the window."""


class Purge(Work):
    """Latency beside `db purge` of a full-size slice, a tenth of it changed."""

    def do(self) -> None:
        self.neap("db", "purge", self.scene.subject, "--wait")


class Twice(Purge):
    """The same with two slices, which is the rate of a catch-up."""

    slices = 2


class Periodic(Work):
    """Latency beside that slice's weekly rewrite, brought on by setting the clocks ahead."""

    def plan(self, lead_s: float) -> None:
        # The clocks move while the hosts run. A jump across a restart would count as an outage.
        cluster = self.scene.cluster
        clock = cluster.dir / "clock"
        clock.write_bytes(bytes(8))
        cluster.down()
        cluster.variables = {"LD_PRELOAD": str(self.scene.setting.tools / "liblater.so"),
                             "NEAP_BENCH_CLOCK": str(clock)}
        cluster.up()
        cluster.wait_until_settled()
        self.start = time.time() + lead_s
        later_s = round(self.scene.show()["families"][0]["next_rewrite"] - self.start - 1)
        with clock.open("r+b") as file:
            file.write(later_s.to_bytes(8, sys.byteorder, signed=True))

    def prepare(self) -> None:
        self.old = list(map(self.scene.largest_file, self.scene.cluster.names("host")))
        # Any change makes the primary look at the time again.
        self.neap("db", "set", self.scene.subject, "--max-bytes", "1TiB")
        if time.time() > self.start:
            raise BenchmarkError("the rewrite came due before its window")
        time.sleep(self.start - time.time())

    def do(self) -> None:
        pass

    def check(self) -> None:
        if any(map(Path.exists, self.old)):
            raise BenchmarkError("the old files were still there at the end of the window")


class Move(Work):
    """Latency beside a move of that database to a fourth host."""

    hosts = 4
    subject_is_served = False  # Its connections are closed at the handover.

    def prepare(self) -> None:
        self.target, = set(self.scene.cluster.names("host")) - set(self.scene.show()["replicas"])

    def do(self) -> None:
        self.neap("db", "move", self.scene.subject, "--to", self.target)


class Repair(Work):
    """Latency while a backup finds that it has lost the file, and fetches it."""

    def prepare(self) -> None:
        self.lost = self.scene.largest_file(self.scene.show()["replicas"][-1])
        self.lost.rename(self.scene.cluster.dir / "lost")

    def do(self) -> None:
        with contextlib.suppress(BenchmarkError):  # It reports the loss.
            self.neap("db", "verify", self.scene.subject)
        wait_until(self.lost.exists, 600)


class Clone(Work):
    """Latency beside a clone of that database."""

    def do(self) -> None:
        self.neap("db", "clone", self.scene.subject, f"{self.scene.subject}-copy")


class Backup(Work):
    """Latency beside a backup of it, to memory, so that the hosts' disk does not take the copy."""

    def do(self) -> None:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            self.neap("db", "backup", self.scene.subject, "--to", Path(folder) / "backup")


class Drop(Work):
    """Latency while it is dropped."""

    subject_is_served = False

    def do(self) -> None:
        self.neap("db", "drop", self.scene.subject, "--yes")


class Scrub(Work):
    """Latency while every copy of it is read and checked."""

    def do(self) -> None:
        self.neap("db", "verify", self.scene.subject)


class DiskOnly(Work):
    """The control: latency while as many bytes are only written and freed, beside Neap."""

    def plan(self, lead_s: float) -> None:
        self.control = Control(self.scene.cluster.dir, self.hosts, self.scene.stored_bytes())

    def do(self) -> None:
        self.control.rewrite(self.scene.setting.window_s)


@contextlib.contextmanager
def staged(setting: Setting, kind: type[Work]) -> Iterator[Scene]:
    number = setting.seed * 100 + NEIGHBOURS
    size = round(kind.slices * HOST_BYTES_PER_S * setting.window_s * VALUE_BYTES_PER_STORED_BYTE)
    with (given_cluster(setting) if setting.cluster else
          running_cluster(setting, "--tls", "--hosts", kind.hosts)) as cluster:
        subject, = tenant_names(1, number)
        cluster.neap("db", "create", subject, "--password", PASSWORD)
        with load_on(setting, cluster, "--first-tenant", number, "--tenants", 1, "--size", size,
                     "--value-bytes", 1000, "--connections", 8) as load:
            progress("filling")
            load.take("fill")
            cluster.neap("db", "purge", subject, "--wait")
            load.take("change", every=10)
            yield Scene(setting, cluster, subject, load)


def window(seconds: float, loads: dict[Load, int], work: Callable[[], None]) -> list[Outcome]:
    for load, rate in loads.items():
        load.begin("run", seconds=seconds, rate=rate)
    start = time.monotonic()
    work()
    took_s = time.monotonic() - start
    return [load.end("run") | {"took_s": took_s} for load in loads]


def compare(whose: str, busy: Outcome, calm: Outcome) -> Figures:
    figures: Figures = {}
    for label, key in [("p99", "p99_ms"), ("p99.9", "p999_ms")]:
        figures |= {f"{whose} {label}, over that with none": busy[key] / calm[key],
                    f"{whose} {label} with none (ms)": calm[key]}
    return figures


def measure(setting: Setting, kind: type[Work]) -> Figures:
    busy_first = setting.seed % 2 == 0
    with staged(setting, kind) as scene:
        cluster, work = scene.cluster, kind(scene)
        stored_mb = scene.stored_bytes() / 1e6
        work.plan(lead_s=20 + WARM_UP_S + (0 if busy_first else setting.window_s))
        first = setting.seed * 100
        cluster.neap("db", "create", *tenant_names(NEIGHBOURS, first), "--password", PASSWORD)
        cluster.wait_until_settled()
        with load_on(setting, cluster, "--first-tenant", first, "--tenants", NEIGHBOURS,
                     "--size", "32MiB", "--connections", 96, "--threads", 2) as neighbours:
            loads = {neighbours: NEIGHBOURS_RATE}
            if work.subject_is_served:
                loads[scene.load] = SUBJECT_RATE
            neighbours.take("fill")
            scene.load.take("touch")
            window(WARM_UP_S, loads, lambda: None)
            outcomes = {}
            for busy in [busy_first, not busy_first]:
                progress("with the work" if busy else "with none")
                if busy:
                    work.prepare()
                outcomes[busy] = window(setting.window_s, loads, work.do if busy else lambda: None)
                if busy:
                    work.check()
            progress("reading everything back")
            for load in loads:
                load.take("read_back")

    busy_neighbours, *busy_subject = outcomes[True]
    calm_neighbours, *calm_subject = outcomes[False]
    figures: Figures = {}
    for whose, key in [("write", "writes"), ("read", "reads"),
                       ("the quiet half's write", "quiet_writes"),
                       ("the quiet half's read", "quiet_reads")]:
        figures |= compare(whose, busy_neighbours[key], calm_neighbours[key])
    for one, other in zip(busy_subject, calm_subject):
        figures |= compare("its own write", one["writes"], other["writes"])
        figures |= compare("its own read", one["reads"], other["reads"])
    figures["stored (MB)"] = stored_mb
    if kind is not Periodic:
        figures["the work took (s)"] = busy_neighbours["took_s"]
    return figures


def idle_purge(setting: Setting) -> Figures:
    """`db purge` of that slice, on hosts with no requests to pace for."""
    with staged(setting, Purge) as scene:
        time.sleep(WARM_UP_S)
        start, cpu_before_s = time.monotonic(), scene.cluster.cpu_seconds("host", "worker")
        Purge(scene).do()
        figures = {"the purge took (s)": time.monotonic() - start,
                   "hosts' and workers' CPU (s)":
                       scene.cluster.cpu_seconds("host", "worker") - cpu_before_s}
        scene.load.take("read_back")
    return figures


def case(kind: type[Work]) -> Case:
    def run(setting: Setting) -> Figures:
        if setting.cluster and kind not in [Purge, Twice, Clone, Backup, Drop, Scrub]:
            raise BenchmarkError("this case needs a cluster of its own")
        return measure(setting, kind)

    run.__doc__ = kind.__doc__
    return run


LATENCY_CASES = {"beside-periodic": case(Periodic), "beside-purge": case(Purge),
                 "beside-twice": case(Twice), "beside-move": case(Move),
                 "beside-repair": case(Repair), "beside-clone": case(Clone),
                 "beside-backup": case(Backup), "beside-drop": case(Drop),
                 "beside-scrub": case(Scrub), "beside-control": case(DiskOnly)}
