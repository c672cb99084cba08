"""Drills in which a member of etcd goes back to an old folder."""

import contextlib
import random
import time

from .drills import Drills
from .fleet import until
from .wire import ETCD, HOSTS, NODES
from .witness import Witness, witnessing

# Enough for a deposed primary to find a new backup, if the catalog lets it.
DEPOSED_S = 25


class OldMembers(Drills):
    def _all_rejoin(self, after: str) -> None:
        self.pen.probe("S18", until(self.fleet.etcd_is_whole, 60, 0.5),
                       f"all of etcd's members are up within 60 s of {after}", "an old member")

    def roll_back_one_member_of_etcd(self, chance: random.Random) -> None:
        """It forgets a database's creation, while the others run."""
        image = self.levers.image_of(member := chance.choice(ETCD))
        with witnessing(self.trial.operator, chance) as witness:
            with self.levers.rolled_back(member, image):
                pass
            self._all_rejoin(f"{member}'s return on an old folder")
            with self.levers.killed([chance.choice([one for one in ETCD if one != member])]):
                self._is_in_the_catalog(witness, f"{member} went back, and another stopped")
            self._all_rejoin("a restart")

    def _is_in_the_catalog(self, witness: Witness, after: str) -> None:
        """Only a database that the catalog has can be changed."""
        changed = until(lambda: witness.neap("set", "--max-ops", "1000000", "--yes",
                                             "--timeout", "10s")[0] == 0, 30)
        self.pen.probe("S23", changed, f"after {after}, the catalog has {witness.name}",
                       "changes after a member went back")

    def roll_back_a_member_of_etcd_past_a_failover(self, chance: random.Random) -> None:
        """One member is away while a primary that is cut off is replaced. After a power loss,
        another is on a folder from before that. The third and the newer replicas are late."""
        away, old, late = chance.sample(ETCD, 3)
        with witnessing(self.trial.operator, chance) as witness:
            primary = (shown := witness.shown())["primary"]
            backups = [host for host in shown["replicas"] if host != primary]
            latecomers = [late, *backups]
            with contextlib.ExitStack() as lateness:
                with contextlib.ExitStack() as outage:
                    outage.enter_context(self.levers.killed([away], "etcd killed"))
                    time.sleep(2)
                    image = self.levers.image_of(old)
                    outage.enter_context(self.levers.cut("two-way cut", [primary], NODES))
                    moved_on = witness.fill("first", hosts=backups)
                    lateness.enter_context(self.levers.killed(latecomers, "power loss", chance))
                    outage.enter_context(self.levers.rolled_back(old, image))
                    rest = [node for node in NODES if node not in (away, old, *latecomers)]
                    if chance.random() < 0.7:
                        rest.remove(primary)
                    outage.enter_context(self.levers.killed(rest, "power loss", chance))
                    self.fleet.forget_connections(*set(NODES) - {primary})
                wrong = witness.read(DEPOSED_S, [host for host in HOSTS if host not in backups])
                if moved_on:
                    self.pen.probe("B3", not wrong, f"with {old} on an old folder and {latecomers} "
                                   f"down, {len(wrong or {})} reads are stale")
                if wrong is not None:
                    witness.fill("later", 10, [primary])
            self._all_rejoin("a power loss")
            self.trial.recover("a member of etcd went back", time.time())
            if moved_on:
                witness.testify("B1 S23", f"{old} went back past a failover",
                                "reads after a member went back past a failover")
            self._is_in_the_catalog(witness, f"{old} went back past a failover")
