"""Drills that leave deleted bytes where a report of purging might overlook them."""

import contextlib
import random
import shutil
import time

from .drills import Drills
from .fleet import FAIL, RENAME, TWO_DISKS, UNLINK, until
from .wire import ETCD, HOSTS
from .witness import Witness, witnessing

INTERVAL_S = 8


class FalseClaims(Drills):
    def _ask_beside_the_secret(self, witness: Witness, host: str, deleted: float, seconds: float,
                               case: str) -> None:
        """Asks for so long, while the host has the secret. Each command must stay short of it."""

        def passing() -> list[str]:
            reports = {"db show": [self.fleet.ask("db", "show", witness.name) or {}],
                       "db list": self.fleet.ask("db", "list"), "purges": self.fleet.ask("purges")}
            return [command for command, rows in reports.items() for row in rows or ()
                    if row.get("name") == witness.name and (row["purged_through"] or 0) > deleted]

        commands = until(passing, seconds, 0.3)
        if left := witness.files_with(witness.secret, *self.fleet.folders(host)):
            self.pen.probe("P3", not commands, f"{commands} pass a delete of {witness.name} whose "
                           f"value is in {left[0]}", case)

    def ask_beside_a_silent_folder_that_has_gone_back(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance) as witness:
            host = chance.choice(witness.shown()["in_sync"])
            image = self.trial.damage.take_image(host, "image")
            witness.delete_the_secret()
            deleted = time.time()
            witness.neap("purge", "--wait")
            witness.shown()
            with self.levers.killed([host], "disk rolled back"):
                disks = list(enumerate(self.fleet.folders(host)))
                self.trial.damage.put_back(host, image, disks, in_place=True)
                self._ask_beside_the_secret(witness, host, deleted, chance.choice((1, 10)),
                                            "a silent folder that went back")
            self.levers.note_its_start(host)
            shutil.rmtree(image)

    def rewrite_on_a_deposed_primary(self, chance: random.Random) -> None:
        """It has missed a delete, and wakes with a rewrite due. The output can't be removed."""
        host = chance.choice([one for one in HOSTS if one not in TWO_DISKS])
        others, knobs = [one for one in HOSTS if one != host], self.fleet.knobs[host]
        with witnessing(self.trial.operator, chance) as witness:
            self.trial.operator.insist(chance, "db", "move", witness.name, "--to", host)
            witness.neap("set", "--interval", f"{INTERVAL_S}s", "--yes")
            with contextlib.ExitStack() as unremovable:
                unremovable.enter_context(self.levers.fault("disk errors", [host], using="disk"))
                with self.levers.cut("two-way cut", [host], HOSTS + ETCD):
                    with contextlib.ExitStack() as unnamed:
                        with self.levers.paused([host]):
                            witness.delete_the_secret(others)
                            deleted = time.time()
                            time.sleep(INTERVAL_S + 1)
                            unremovable.enter_context(knobs.rule(".part", UNLINK, FAIL))
                            unnamed.enter_context(knobs.rule("/files/", RENAME, FAIL))
                        time.sleep(2)
                self._ask_beside_the_secret(witness, host, deleted, 8,
                                            "a deposed primary's rewrite")
