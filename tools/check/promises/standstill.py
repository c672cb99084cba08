"""All hosts stand still together, as on one hypervisor, while their wall clocks stay right. The
ledgers are then restored to times around that."""
import itertools
import random
import signal
import time

from .drills import Drills
from .fleet import side_by_side
from .ledgers import LEDGERS
from .wire import HOSTS


class Standstill(Drills):
    def restore_to_just_after_a_standstill(self, chance: random.Random) -> None:
        with self.levers.fault("machine paused", HOSTS):
            side_by_side(self.fleet.freeze, HOSTS)
            began_ns = time.monotonic_ns()
            time.sleep(chance.uniform(0.5, 3))
            lost_ns = time.monotonic_ns() - began_ns
            for host in HOSTS:
                self.fleet.knobs[host].lose_time(lost_ns, wall_too=False)
            self.fleet.signal(signal.SIGCONT, *HOSTS)
        woke = time.time()
        time.sleep(5)
        times = [woke + seconds + chance.uniform(0, 0.5) for seconds in (-0.5, 0, 1, 2.5)]
        side_by_side(lambda one: self.trial.ledgers.restore(*one), [
            (db, random.Random(chance.random()), at)
            for db, at in itertools.product(LEDGERS, times)])
