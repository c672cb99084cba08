"""Faults that are aimed at whichever host leads a database just then, or at a job that runs."""
import contextlib
import random
import time
from collections.abc import Iterator, Sequence

from .faults import DELAYS_S, Deck, Fault, Levers
from .fleet import until
from .wire import HOSTS, NODES, WORKERS


class Aimed(Deck):
    def __init__(self, levers: Levers, databases: Sequence[str]) -> None:
        self.levers, self.fleet, self.databases = levers, levers.fleet, databases

    def _replicas(self, db: str, chance: random.Random) -> list[str]:
        """Those in sync, with the primary first. Any host will do while none leads."""
        shown = self.fleet.ask("db", "show", db, limit=3) or {}
        if not shown.get("primary"):
            return [chance.choice(HOSTS)]
        self.levers.pen("count", what="primaries aimed at", n=1)
        return list(dict.fromkeys([shown["primary"], *shown["in_sync"]]))

    def _primary(self, chance: random.Random) -> str:
        return self._replicas(chance.choice(self.databases), chance)[0]


class AtPrimaries(Aimed):
    @contextlib.contextmanager
    def kill_a_primary_and_then_its_heir(self, chance: random.Random) -> Iterator[None]:
        db = chance.choice(self.databases)
        with self.levers.killed(self._replicas(db, chance)[:1]):
            time.sleep(chance.uniform(0.2, 1))
            with self.levers.killed(self._replicas(db, chance)[:1]):
                yield

    def cut_the_power_of_a_primary_and_a_backup(self, chance: random.Random) -> Fault:
        hosts = self._replicas(chance.choice(self.databases), chance)[:2]
        return self.levers.killed(hosts, "power loss", chance)

    def pause_a_primary(self, chance: random.Random) -> Fault:
        return self.levers.paused([self._primary(chance)])

    def cut_a_primary_off_one_way(self, chance: random.Random) -> Fault:
        host = self._primary(chance)
        senders, receivers = chance.sample([[host], [one for one in NODES if one != host]], 2)
        return self.levers.cut("one-way cut", senders, receivers, one_way=True)

    def delay_a_primarys_messages(self, chance: random.Random) -> Fault:
        return self.levers.delayed(self._primary(chance), chance.choice(DELAYS_S), chance)


class AtJobs(Aimed):
    def _job(self, chance: random.Random) -> tuple[str, str, str]:
        """Has a database rewritten, and waits for a worker to be busy. Returns the primary, that
        worker, and what to add to the fault's name."""
        host = self._replicas(db := chance.choice(self.databases), chance)[0]
        self.fleet.neap("db", "purge", db, limit=3)
        busy = until(lambda: [one for one in WORKERS if self.fleet.metric(one, "running_jobs")],
                     3, 0.005)
        return host, chance.choice(busy or WORKERS), " mid-job" * bool(busy)

    def cut_a_primarys_power_mid_job(self, chance: random.Random) -> Fault:
        host, _, when = self._job(chance)
        return self.levers.killed([host], "power loss" + when, chance)

    def pause_a_worker_mid_job(self, chance: random.Random) -> Fault:
        _, worker, when = self._job(chance)
        return self.levers.paused([worker], "SIGSTOP" + when)

    def cut_a_worker_from_a_primary_mid_job(self, chance: random.Random) -> Fault:
        host, worker, when = self._job(chance)
        return self.levers.cut("two-way cut" + when, [worker], [host])
