"""The usual clients, on databases that have other than three replicas, while their primaries
fail."""
import random
import threading
import time

from . import tenants, wire
from .aims import AtPrimaries
from .drills import Drills
from .fleet import side_by_side

COUNTS = {f"replicas{count}": count for count in (2, 4, 5)}


class ReplicaCounts(Drills):
    def fail_primaries_at_other_counts_of_replicas(self, chance: random.Random) -> None:
        stop, names = threading.Event(), list(COUNTS)
        for db, count in COUNTS.items():
            self.fleet.must("cluster", "set", "--replicas", count)
            self.fleet.must("db", "create", db, "--families", tenants.FAMILIES, "--compression",
                            "none", "--password", wire.password(db), "--if-not-exists")
            if len(self.fleet.must("db", "show", db)["replicas"]) != count:
                raise RuntimeError(f"{db} does not have {count} replicas")
            tenants.prepare(db)
        self.fleet.must("cluster", "set", "--replicas", 3)
        loops = [*tenants.few_loops(self.trial.seed), tenants.plant_markers]
        load = [self.trial.thread(tenants.run_all, db, loops, self.trial.seed, self.pen, stop)
                for db in names]
        for db in names:
            for strike in chance.sample(AtPrimaries(self.levers, [db]).deck(), 2):
                time.sleep(1)
                with strike(chance):
                    time.sleep(chance.uniform(0.5, 3))
                self.trial.recover(strike.__name__, time.time(), databases=names)
        stop.set()
        for thread in load:
            thread.join()
        with self.levers.killed(wire.HOSTS, "power loss of all", chance):
            pass
        self.trial.recover("a power loss", time.time(), databases=names)
        side_by_side(self.trial.read_back, names)
        for db in names:
            self.trial.operator.drop(chance, db)
