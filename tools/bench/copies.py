"""How fast a database is copied or rewritten while tenants are active, and what they feel of it.

Neighbours' latency is taken in half seconds, for just as long as the work lasts. The calm half
seconds come before and after it. The plain copy runs on the same disk, beside the same tenants.
"""

import contextlib
import os
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..local_cluster import wait_until
from .full_size import NEIGHBOURS, NEIGHBOURS_RATE, Clone, Move, Purge, Work, staged
from .harness import Case, Figures, Setting, progress
from .load import PASSWORD, Load, Outcome, load_on, tenant_names

STEP_S = 0.5
CALM_S = 4
LARGE_FILE_BYTES = 2**24


class LostHost(Work):
    """Repair: a follower's host is lost and removed, and a fourth host takes its place."""

    hosts = 4

    def whole(self) -> bool:
        return bool(self.scene.show()["state"] == "serving")

    def prepare(self) -> None:
        self.lost = self.scene.show()["replicas"][-1]
        self.scene.cluster.kill(self.lost)
        wait_until(lambda: not self.whole())
        time.sleep(CALM_S)

    def do(self) -> None:
        self.neap("host", "remove", self.lost, "--yes")
        wait_until(self.whole, 600, every=0.25)


class Backup(Work):
    """A backup of the database, to memory, so that the hosts' disk does not take the copy."""

    def prepare(self) -> None:
        self.memory = tempfile.TemporaryDirectory(dir="/dev/shm")
        self.folder = Path(self.memory.name) / "backup"

    def do(self) -> None:
        self.neap("db", "backup", self.scene.subject, "--to", self.folder)

    def check(self) -> None:
        self.memory.cleanup()


class Restore(Backup):
    """A restore of that backup."""

    def prepare(self) -> None:
        super().prepare()
        super().do()

    def do(self) -> None:
        self.neap("db", "restore", f"{self.scene.subject}-copy", "--from", self.folder)


class Import(Backup):
    """An import of the database's export."""

    def prepare(self) -> None:
        super().prepare()
        self.file = Path(self.memory.name) / "dump.rdb"
        self.neap("db", "export", self.scene.subject, "--to", self.file)

    def do(self) -> None:
        self.neap("db", "import", f"{self.scene.subject}-copy", "--from", self.file)


def copy_plainly(source: Path, target: Path) -> None:
    """Copies the large files, but for any that a rewrite takes away meanwhile."""
    target.mkdir()
    for path in source.iterdir():
        with contextlib.suppress(FileNotFoundError):
            if path.suffix == ".part" or path.stat().st_size <= LARGE_FILE_BYTES:
                continue
            with path.open("rb") as original, (target / path.name).open("wb") as copy:
                os.posix_fadvise(original.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                shutil.copyfileobj(original, copy, 2**20)
                copy.flush()
                os.fsync(copy.fileno())


def beside(load: Load, work: Callable[[], object]) -> tuple[float, list[Outcome]]:
    """How long the work took, and what the neighbours met meanwhile."""
    def timed() -> float:
        start = time.monotonic()
        work()
        return time.monotonic() - start

    with ThreadPoolExecutor() as threads:
        running = threads.submit(timed)
        steps: list[Outcome] = []
        while not (steps and running.done()):
            steps.append(load.take("run", seconds=STEP_S, rate=NEIGHBOURS_RATE))
        return running.result(), steps


def p99_ms(steps: list[Outcome], kind: str) -> float:
    return statistics.geometric_mean(step[kind]["p99_ms"] for step in steps)


def measure(setting: Setting, kind: type[Work]) -> Figures:
    with staged(setting, kind) as scene:
        cluster, work, first = scene.cluster, kind(scene), setting.seed * 100
        if kind is not Purge:  # A replica whose copying takes long has many files.
            cluster.neap("db", "set", scene.subject, "--slice-size", "128MiB")
            cluster.neap("db", "purge", scene.subject, "--wait")
        work.prepare()
        cluster.neap("db", "create", *tenant_names(NEIGHBOURS, first), "--password", PASSWORD)
        stored_mb = scene.stored_bytes() / 1e6
        with load_on(setting, cluster, "--first-tenant", first, "--tenants", NEIGHBOURS,
                     "--size", "32MiB", "--connections", 96, "--threads", 2) as neighbours:
            neighbours.take("fill")
            beside(neighbours, lambda: time.sleep(CALM_S))
            progress("timing")
            _, calm = beside(neighbours, lambda: time.sleep(CALM_S))
            took_s, busy = beside(neighbours, work.do)
            calm += beside(neighbours, lambda: time.sleep(CALM_S))[1]
            work.check()
            folder = scene.largest_file(scene.show()["replicas"][0]).parent
            copies = cluster.dir / "plain-copies"
            plain_s, plain = beside(neighbours, lambda: copy_plainly(folder, copies))
            plain_mb = sum(path.stat().st_size for path in copies.iterdir()) / 1e6
            neighbours.take("read_back")
        if work.subject_is_served:
            scene.load.take("read_back")
        for database in cluster.json("db", "list"):
            if database["name"].startswith(scene.subject):
                cluster.neap("db", "verify", database["name"])

    figures = {"MB a second": stored_mb / took_s,
               "a plain copy's MB a second": plain_mb / plain_s,
               "speed, over the plain copy's": stored_mb / took_s / (plain_mb / plain_s)}
    for name in ("writes", "reads"):
        figures |= {f"p99 of {name}, over calm": p99_ms(busy, name) / p99_ms(calm, name),
                    f"p99 of {name} when calm (ms)": p99_ms(calm, name)}
    figures["p99 of writes beside the plain copy, over calm"] = (
        p99_ms(plain, "writes") / p99_ms(calm, "writes"))
    return figures


def case(kind: type[Work], what: str) -> Case:
    def run(setting: Setting) -> Figures:
        return measure(setting, kind)

    run.__doc__ = f"The speed of {what} on busy hosts, and neighbours' latency while it lasts."
    return run


COPY_CASES = {"pace-repair": case(LostHost, "a lost replica's repair"),
              "pace-move": case(Move, "a move"), "pace-clone": case(Clone, "a clone"),
              "pace-backup": case(Backup, "a backup"), "pace-restore": case(Restore, "a restore"),
              "pace-import": case(Import, "an import"), "pace-purge": case(Purge, "a purge")}
