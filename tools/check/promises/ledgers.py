"""Two tenants whose every write makes a key of its own, so that a restore shows just which writes
it has. One has partitions, and is split in the storm."""
import itertools
import json
import os
import random
import subprocess
import time
from collections.abc import Sequence
from typing import Any

from . import wire
from .chores import Operator
from .copies import EVERY_S, Copies
from .fleet import until
from .record import Flag

ORDINARY, PARTITIONED = "ledger", "ledgers"
FAMILIES, FIRST_PARTITIONS, MOST_PARTITIONS = 2, 2, 6
LEDGERS = {ORDINARY: 0, PARTITIONED: FIRST_PARTITIONS}
LONGEST_AGO_S = 25


class Ledgers:
    def __init__(self, operator: Operator, copies: Copies) -> None:
        self.operator, self.fleet, self.pen = operator, operator.fleet, operator.pen
        self.copies, self.partitions = copies, FIRST_PARTITIONS
        self.archived_since = 0.0

    def decks(self) -> list[list[Any]]:
        return [[self.restore_a_ledger], [self.restore_a_ledger], [self.restore_partitions],
                [self.restore_partitions, self.restore_partitions, self.split_a_ledger]]

    def create(self, chance: random.Random, db: str, partitions: int) -> None:
        flags = ["--partitions", str(partitions)] if partitions else []
        if self.operator.insist(chance, "db", "create", db, "--if-not-exists", "--families", "a,b",
                                "--password", wire.password(db), *flags) is None:
            raise RuntimeError(f"{db} could not be set up")

    def write(self, db: str, chance: random.Random, stop: Flag) -> None:
        roamers = [wire.Roamer(db, family, chance, timeouts=(1, 2)) for family in range(FAMILIES)]
        for number in itertools.count():
            if stop.wait(0.03):
                return
            if (asked := roamers[number % FAMILIES].ask("SET", number, "x"))["host"]:
                self.pen("entry", db=db, number=number, **asked)

    def read(self, db: str, hosts: Sequence[str] = wire.HOSTS) -> list[int]:
        keys = [wire.Roamer(db, family, hosts=hosts).insist([["KEYS", "*"]], 60)
                for family in range(FAMILIES)]
        if None in keys:
            raise RuntimeError(f"{db} could not be read for a minute")
        return [int(key) for replies in keys for key in replies[0]]

    def archived(self) -> set[str]:
        rows = (self.fleet.ask("archive", "show") or {}).get("databases", [])
        return {row["name"] for row in rows if row["newest"]}

    def await_the_archive(self) -> None:
        self.pen.probe("C14", until(lambda: self.archived() >= LEDGERS.keys(), 90, 0.5),
                       "the ledgers reach the archive")
        self.archived_since = time.time()

    def split_a_ledger(self, chance: random.Random) -> None:
        if not self.archived_since or self.partitions == MOST_PARTITIONS:
            return
        self.partitions += 1
        self.operator.insist(
            chance, "db", "set", PARTITIONED, "--partitions", str(self.partitions), "--yes")

    def restore_a_ledger(self, chance: random.Random) -> None:
        self._restore_the_recent_past(ORDINARY, chance)

    def restore_partitions(self, chance: random.Random) -> None:
        self._restore_the_recent_past(PARTITIONED, chance)

    def _restore_the_recent_past(self, source: str, chance: random.Random) -> None:
        if self.archived_since:
            earliest = max(self.archived_since, (now := time.time()) - LONGEST_AGO_S)
            self.restore(source, chance, chance.uniform(earliest, now))

    def restore(self, source: str, chance: random.Random, at: float) -> None:
        copy = f"{source}.{next(self.operator.serial)}"
        if printed := self.copies.restore(chance, source, copy, at):
            self.pen("ledger restored", db=copy, source=source, at=at, moment=printed["moment"],
                     marks_every=EVERY_S if LEDGERS[source] else None, numbers=self.read(copy))
        self.operator.drop(chance, copy)

    def restore_the_site(self, lost_at: float, names: set[str]) -> None:
        """Into a new cluster on the trial's own loopback, while every node of the old is dead."""
        def neap(*words: Any) -> Any:
            done = subprocess.run(
                [self.fleet.program, *words], stdin=subprocess.DEVNULL, capture_output=True,
                env=os.environ | {"NEAP_CLUSTER": folder + "/cluster.json"}, text=True)
            self.pen.probe("C17", not done.returncode, f"`{words[0]}` says: {done.stderr[-600:]}")
            return done.stdout

        neap("up", "--dir", folder := self.fleet.scratch + "/new-site", "--detach")
        neap("archive", "restore", "--all", "--from", self.copies.folder,
             "--key-file", self.copies.key_file)
        back = {one["name"] for one in json.loads(neap("db", "list", "--json"))}
        self.pen.probe("C17", back == names, f"only one of the two sites has {back ^ names}")
        for db in back & LEDGERS.keys():
            self.pen("ledger read", db=db, lost_at=lost_at, numbers=self.read(db, ["127.0.0.1"]))

    def read_back(self) -> None:
        for db in LEDGERS:
            self.pen("ledger read", db=db, lost_at=None, numbers=self.read(db))
