"""What a run with large slices adds for rewrites by patch: aimed faults, and secrets in symbols."""

import base64
import contextlib
import random
import signal
import time
from functools import partial
from pathlib import Path

import redis  # type: ignore[import]

from .cluster import HOSTS, WORKERS, Cluster
from .ledger import BATCH, Ledger, Value
from .markers import CLOCK_SLACK_S, Marker
from .nemesis import Nemesis
from .record import Record

AIM_S = 3
# No flush's file is this long, in hosts with so little memory.
JOB_BYTES = 1 << 20

TEXT_ROWS = 12_000
SECRETS = 2
# A symbol from within a secret holds a whole one of its parts.
PART_BYTES = 8
TRAILER_BYTES = 5000


def size_of(path: Path) -> int:
    try:
        return path.stat().st_size
    except OSError:
        return 0


def garbled(cluster: Cluster) -> int:
    return sum(cluster.log(worker).read_text().count("was garbled") for worker in WORKERS)


class PatchNemesis(Nemesis):
    def __init__(self, cluster: Cluster, record: Record, seed: int) -> None:
        super().__init__(cluster, record, seed)
        self.removed: str | None = None
        self.faults += [self.kill_in_mid_job, self.remove_input, self.garble_patches]

    def files(self, host: str, pattern: str) -> list[Path]:
        return sorted((self.cluster.data(host) / "files").glob(pattern), key=size_of)

    def kill_in_mid_job(self) -> None:
        """The first host that is seen to be writing a job's output, as primary or as follower."""
        end = time.time() + AIM_S
        while time.time() < end:
            for host in set(HOSTS) - self.held:
                if any(size_of(path) > JOB_BYTES for path in self.files(host, "*.part")):
                    return self.strike("host killed in mid-job", signal.SIGKILL, [host])
            self.wait(0.01)

    def remove_input(self) -> None:
        if host := self.next_victim():
            with contextlib.suppress(IndexError, OSError):
                (path := self.files(host, "*[0-9a-f]")[-1]).unlink()
                self.removed = path.name
                self.inflict("file removed", f"{host}, {path.name}", lambda: None)

    def recovered(self) -> bool:
        """Until a rewrite replaces a removed file, nobody may have noticed that it is gone."""
        return (not any(self.files(host, self.removed) for host in HOSTS if self.removed)
                and super().recovered())

    def garble_patches(self) -> None:
        worker = self.random.choice(WORKERS)
        if worker not in self.held and worker not in self.cluster.outdated:
            before, end = garbled(self.cluster), time.time() + AIM_S
            self.cluster.start(worker, f"{self.cluster.program}-garbling")
            while garbled(self.cluster) == before and time.time() < end:
                self.wait(0.05)
            self.inflict("worker garbles patches", worker, partial(self.cure, worker))

    def cure(self, worker: str) -> None:
        if worker not in self.held:
            self.cluster.start(worker)


def new_text(chance: random.Random, secret: str = "") -> bytes:
    """Only symbols can shorten it, since it repeats other values and not itself."""
    return (f'{{"id":"{chance.getrandbits(1000)}","kind":"customer-record","state":"active",'
            f'"region":"eu-west-1","plan":"enterprise-annual","owner":"accounts-payable",'
            f'"consent":"marketing-declined","retention":"seven-years","token":"{secret}"}}'
            ).encode()


class Letters(Ledger):
    """Rows of text. Each secret is in so many that it becomes symbols, and then leaves them all."""

    def load(self) -> None:
        """Before the faults, since a write with no reply could bring a secret back."""
        self.secrets = [base64.b64encode(random.randbytes(24)).decode() for _ in range(SECRETS)]
        self.holders = [list(range(number, TEXT_ROWS, SECRETS)) for number in range(SECRETS)]
        with self.connect(self.cluster.clients[0]) as client:
            for first in range(0, TEXT_ROWS, BATCH):
                self.write(client, {row: new_text(random.Random(), self.secrets[row % SECRETS])
                                    for row in range(first, first + BATCH)})
        for _ in range(2):  # The first makes a run that is large enough to be worth symbols.
            self.cluster.neap("db", "purge", self.database, "--wait")
        self.record.count("secrets learnt as symbols", sum(map(self.is_a_symbol, self.secrets)))

    def is_a_symbol(self, secret: str) -> bool:
        """Then a file's table, at its end, is the first place that has it."""
        for path in self.cluster.folder.glob("data/host-*/files/*"):
            with contextlib.suppress(OSError):
                content = path.read_bytes()
                if any(content.find(part.encode()) > max(len(content) - TRAILER_BYTES, 0)
                       for part in parts_of(secret)):
                    return True
        return False

    def work(self, chance: random.Random) -> None:
        self.record.stopping.wait(0.2)
        with contextlib.suppress(redis.RedisError), \
                self.connect(chance.choice(self.cluster.clients)) as client:
            if self.secrets:
                self.scrub(client, chance)
            self.check(client, chance.sample(range(TEXT_ROWS), BATCH))

    def scrub(self, client: redis.Connection, chance: random.Random) -> None:
        holders = self.holders[-1]
        values: dict[int, Value] = {row: new_text(chance) for row in holders[-BATCH:]}
        self.write(client, values)
        del holders[-BATCH:]
        if not holders:
            self.holders.pop()
            self.markers.deleted += [
                Marker(part, "a secret that was a symbol", self.database, self.began,
                       time.time() + CLOCK_SLACK_S) for part in parts_of(self.secrets.pop())]
            self.record.count("secrets deleted")


def parts_of(secret: str) -> list[str]:
    return [secret[at:at + PART_BYTES] for at in range(0, len(secret), PART_BYTES)]
