"""A database of its own is split again and again: once in calm, and then with a fault aimed at the
parent's primary. It is then erased from the archive."""
import random
import threading
import time

from . import partitioned, tenants, wire
from .aims import AtPrimaries
from .drills import Drills

DB = partitioned.HALVES
FAULTS = 4
SPLIT_S = 0.4  # About how long one takes, so that a fault may meet any of its steps.


class Splitting(Drills):
    def split_as_primaries_fail(self, chance: random.Random) -> None:
        partitioned.create(self.fleet, DB)
        stop = threading.Event()
        load = self.trial.thread(tenants.run_all, DB, partitioned.loops(self.trial.seed),
                                 self.trial.seed, self.pen, stop)
        time.sleep(2)
        with self._harmless("S28", "a split"):
            self._split(chance, 2)
        aims = AtPrimaries(self.levers, [])
        for number, strike in enumerate(chance.sample(aims.deck(), FAULTS)):
            aims.databases = [f"{DB}:{self._largest()}"]
            splitting = self.trial.thread(self._split, random.Random(chance.random()), number + 3)
            time.sleep(chance.uniform(0, SPLIT_S))
            with strike(chance):
                time.sleep(chance.uniform(0.5, 3))
            self.trial.recover(strike.__name__, time.time(), databases=[DB])
            splitting.join()
        self.trial.count_partitions(DB, FAULTS + 2)
        self.trial.copies.erase(chance, "purge", DB)
        stop.set()
        load.join()
        with self.levers.killed(wire.HOSTS, "power loss of all", chance):
            pass
        self.trial.recover("a power loss", time.time(), databases=[DB])
        self.trial.read_back(DB, spread=True)
        self.trial.operator.drop(chance, DB)
        self.trial.copies.erase(chance, "drop", DB)

    def _split(self, chance: random.Random, partitions: int) -> None:
        self.trial.operator.insist(
            chance, "db", "set", DB, "--partitions", str(partitions), "--yes")

    def _largest(self) -> int:
        """The number of the partition that has the most slots."""
        shown = (self.fleet.ask("db", "show", DB) or {}).get("partitions", [])
        sizes = [sum(last - first + 1 for first, last in one["slots"]) for one in shown] or [0]
        return sizes.index(max(sizes))
