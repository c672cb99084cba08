"""What an operator does meanwhile, and whether the commands tell the truth about purging."""

import contextlib
import itertools
import math
import random
import time
from dataclasses import dataclass
from typing import Any

from .cluster import HOSTS, PASSWORD, Cluster, CommandFailed
from .markers import Marker, Markers, Sighting, session, word
from .nemesis import OldDisk
from .record import Broken, Record

# The earlier get more load. Only some are copied, since a copy has a purged_through of its own.
TENANTS = [f"tenant-{i}" for i in range(8)]
COPIED = TENANTS[0::3]
NOT_COPIED = [name for name in TENANTS if name not in COPIED]
TRIES = 4


@dataclass
class Copy:
    """It holds its source as that was at one moment from `began` to `ended`."""

    source: str
    name: str
    began: float
    ended: float = math.inf
    finished: bool = False


class Operator:
    def __init__(self, cluster: Cluster, record: Record, markers: Markers,
                 old_disks: dict[str, OldDisk], slice_kib: int) -> None:
        self.cluster = cluster
        self.record = record
        self.markers = markers
        self.old_disks = old_disks
        self.slice_kib = slice_kib
        self.copies: list[Copy] = []
        self.numbers = itertools.count()
        self.deck: list[str] = []
        self.chores = {"moves": self.move, "drains": self.drain, "purges": self.purge,
                       "clones": self.clone, "backups restored": self.back_up_and_restore,
                       "changes of settings": self.change, "drops": self.create_and_drop}

    def work(self, chance: random.Random) -> None:
        """One chore. Each comes once before any comes twice."""
        self.record.stopping.wait(chance.uniform(0, 1))
        with self.record.lock:
            self.deck = self.deck or chance.sample(list(self.chores), len(self.chores))
            name = self.deck.pop()
        with contextlib.suppress(CommandFailed):
            self.chores[name](chance)
            self.record.count(f"operator: {name}")

    def run(self, chance: random.Random, *words: object) -> Any:
        """Tries a few times, and sometimes kills the first try."""
        line = " ".join(map(str, words))
        kill_after = chance.uniform(0, 0.3) if chance.random() < 0.3 else 120
        for tries in itertools.count(1):
            self.record.say(f"OPERATOR {line}")
            try:
                result = self.cluster.neap(*words, "--timeout", "15s", kill_after=kill_after)
                self.record.say(f"OPERATOR {line}: done")
                return result
            except CommandFailed as error:
                self.record.say(f"OPERATOR {line}: {error}")
                if tries == TRIES:
                    raise
            kill_after = 120
            time.sleep(0.3)

    def move(self, chance: random.Random) -> None:
        self.run(chance, "db", "move", chance.choice(TENANTS), "--to", chance.choice(HOSTS))

    def drain(self, chance: random.Random) -> None:
        host = chance.choice(HOSTS)
        try:
            self.run(chance, "host", "drain", host)
        finally:
            self.run(chance, "host", "undrain", host)

    def change(self, chance: random.Random) -> None:
        # Not zstd, which would hide markers from the search.
        self.run(chance, "db", "set", chance.choice(TENANTS), "--compression",
                 chance.choice(("none", "lz4")), "--slice-size",
                 f"{self.slice_kib // 4 << chance.randrange(4)}KiB")

    def begin_copy(self, chance: random.Random) -> Copy:
        copy = Copy(chance.choice(COPIED), f"copy-{next(self.numbers)}", time.time())
        self.copies.append(copy)
        return copy

    def clone(self, chance: random.Random) -> None:
        copy = self.begin_copy(chance)
        self.run(chance, "db", "clone", copy.source, copy.name)
        copy.ended, copy.finished = time.time(), True

    def back_up_and_restore(self, chance: random.Random) -> None:
        copy = self.begin_copy(chance)
        folder = self.cluster.folder / "backups" / copy.name
        for _ in range(chance.randint(1, 2)):
            copy.began = time.time()
            self.run(chance, "db", "backup", copy.source, "--to", folder, "--yes")
        copy.ended = time.time()
        self.run(chance, "db", "restore", copy.name, "--from", folder)
        copy.finished = True

    def create_and_drop(self, chance: random.Random) -> None:
        name, value = f"brief-{next(self.numbers)}", word()
        self.run(chance, "db", "create", name, "--password", PASSWORD, "--if-not-exists")
        with contextlib.suppress(OSError), \
                session(chance.choice(self.cluster.clients), name) as call:
            call(f"SET key {value}")
        time.sleep(chance.uniform(0, 2))
        asked = time.time()
        dropped = self.run(chance, "db", "drop", name, "--yes")
        self.markers.deleted.append(Marker(value, "a dropped value", name, 0, time.time()))
        if not dropped["still_held_by"]:
            self.check_claim(name, math.inf, "db drop", asked)

    def purge(self, chance: random.Random) -> None:
        name, asked = chance.choice(NOT_COPIED), time.time()
        self.run(chance, "db", "purge", name, "--wait")
        self.check_claim(name, asked, "db purge --wait", asked)

    def show(self, chance: random.Random) -> None:
        self.record.stopping.wait(0.3)
        name, asked = chance.choice(NOT_COPIED), time.time()
        with contextlib.suppress(CommandFailed):
            claim = self.cluster.neap("db", "show", name)["purged_through"] or 0
            self.check_claim(name, claim, "db show", asked)

    def check_claim(self, database: str, purged_through: float, command: str, asked: float) -> None:
        covered = [marker for marker in self.markers.deleted
                   if marker.database == database and marker.deleted < purged_through]
        for sighting in self.markers.search(covered):
            if not self.is_excused(sighting, asked):
                raise Broken(f"`{command}` claims {purged_through:.3f}, but {sighting}")
        if covered:
            self.record.count("claims of purging checked against the disks")
            if any(disk.started <= asked for disk in list(self.old_disks.values())):
                self.record.count("claims of purging checked against a disk that went back")

    def is_excused(self, sighting: Sighting, asked: float) -> bool:
        disk = self.old_disks.get(sighting.node)
        return disk is not None and sighting.marker.written < disk.restored and asked < disk.started

    def is_in_a_copy(self, marker: Marker) -> bool:
        """Whether it may have been copied before it was deleted."""
        return any(copy.source == marker.database and copy.began < marker.deleted
                   and marker.written < copy.ended for copy in self.copies)

    def tidy_up(self) -> None:
        """Undoes what chores left half done."""
        for host in HOSTS:
            self.cluster.neap("host", "undrain", host)
        wanted = TENANTS + [copy.name for copy in self.copies if copy.finished]
        for one in self.cluster.neap("db", "list"):
            if one["name"] not in wanted:
                self.cluster.neap("db", "drop", one["name"], "--yes")
