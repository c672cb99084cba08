"""Drills of the commands that an operator turns to when the cluster can't go on alone."""

import os
import random
import shutil
import time

from . import wire
from .drills import Drills
from .fleet import until
from .wire import ETCD, HOSTS
from .witness import Witness

NEW_PASSWORD = "another-7c1e9b04"


def flip(path: str, at: int) -> None:
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 0x10]), at)


class WaysOut(Drills):
    def _damage_every_copy(self, witness: Witness, value: str, shifts: list[int | None]) -> bool:
        """Flips a bit in each copy of the run file with that value: so many bytes after the value,
        or for None in the file's end. The hosts restart, so that no cache hides it."""
        with self.levers.killed(HOSTS, "every copy of a file damaged"):
            folders = [folder + "/files" for host in HOSTS for folder in self.fleet.folders(host)]
            paths = witness.files_with(value, *folders)
            for path, shift in zip(paths, shifts):
                with open(path, "rb") as file:
                    data = file.read()
                flip(path, len(data) - 3 if shift is None else data.index(value.encode()) + shift)
        self.trial.recover("every copy of a file was damaged", time.time())
        return len(paths) == len(shifts)

    def salvage_copies_that_are_damaged_in_different_places(self, chance: random.Random) -> None:
        """Every block is sound on two replicas, so nothing may be lost."""
        witness = Witness(self.trial.operator, 3000)
        shifts: list[int | None] = chance.sample([0, 100_000, 200_000, None], 3)
        if self._damage_every_copy(witness, witness.reads["GET", "first:00100"], shifts):
            witness.neap("salvage", "--yes", "--timeout", "15s")
            witness.neap("purge", "--wait", "--timeout", "15s")
            witness.testify("W24", f"a salvage of copies that were damaged at {shifts}")
        self.trial.operator.drop(chance, witness.name)

    def salvage_a_block_that_is_damaged_everywhere(self, chance: random.Random) -> None:
        """Its keys become absent, never older. The rest stay, through the next rewrite too."""
        witness = Witness(self.trial.operator, 1000)
        witness.fill("first", 1000)
        witness.neap("purge", "--wait")
        lost = chance.choice((("GET", "first:00500"), ("GET", "first:00999"),
                              ("HGET", "first:hash", "f150")))
        if self._damage_every_copy(witness, witness.reads[lost], [0, 0, 0]):
            reply = until(lambda: wire.Roamer(witness.name).ask(*lost)["reply"], 10)
            self.pen.probe("W8", wire.error(reply) or reply == witness.reads[lost],
                           f"{lost}, which is damaged on every replica, reads {reply}")
            witness.neap("verify")
            named = until(lambda: witness.name in str(self.fleet.neap("doctor")[1]), 10, 1)
            self.pen.probe("S11", named, "`doctor` names a database with a file that has no "
                           "sound copy")
            code, _, complaint = witness.neap("salvage", "--yes", "--timeout", "20s")
            gone = witness.read() if code == 0 else None
            self.pen.probe("W24", gone is not None and not any(gone.values()),
                           f"a salvage of {lost} exits {code} ({complaint}), and leaves these: "
                           f"{[one for one in (gone or {}).items() if one[1]][:3]}")
            if gone is not None:
                witness.reads |= gone
                witness.write([["HSET", "first:hash", "later", "v"]])
                witness.reads["HGET", "first:hash", "later"] = "v"
                witness.neap("purge", "--wait", "--timeout", "15s")
                witness.testify("W24", f"a salvage of {lost}, and a rewrite", "db salvage")
        self.trial.operator.drop(chance, witness.name)

    def accept_a_loss_and_then_lose_that_disk(self, chance: random.Random) -> None:
        """The override is given for a host that is alone, and is cut off or can't finish. That
        host's disk is then emptied, and the two whole copies return."""
        witness = Witness(self.trial.operator)
        witness.fill("unflushed")
        host = chance.choice(witness.shown()["in_sync"])
        with self.levers.killed(HOSTS):
            self.fleet.start(host)
            until(lambda: self.fleet.ready(host), 10)
            with self.fleet.cut([(host, member) for member in ETCD] * chance.randrange(2), 100):
                said = self.fleet.neap("db", "accept-loss", witness.name, "--yes", "--all-stopped",
                                       "--timeout", "3s", limit=chance.choice((6, 30)))
                self.fleet.kill(host)
            with self.levers.fault("disk emptied", [host], using="disk"):
                for folder in self.fleet.folders(host):
                    shutil.rmtree(folder)
            self.fleet.start(host)
            time.sleep(chance.choice((0, 4)))
        if witness.read(12) is None:  # The first may have left only that host in sync.
            witness.neap("accept-loss", "--yes", "--timeout", "20s")
        witness.testify("W24", f"`db accept-loss` on {host} said {said}, and its disk was emptied",
                        "db accept-loss")
        self.trial.recover("a disk was emptied while all hosts were down", time.time(), host)
        self.trial.operator.drop(chance, witness.name)

    def remove_a_host_that_is_down(self, chance: random.Random) -> None:
        """Purges name it from then on. It rejoins with its old disk, and revives nothing."""
        witness = Witness(self.trial.operator)
        host = chance.choice(witness.shown()["in_sync"])
        with self.levers.killed([host]):
            self.pen("rolling back", host=host)
            self.trial.operator.insist(chance, "host", "remove", host, "--yes",
                                       done_if=("no host", "no node", "no such", "removed"))
            witness.fill("first")
            witness.delete_the_secret()
            witness.purge_must_name(host, self.fleet.folders(host), f"{host} has been removed")
        self.levers.note_its_start(host)
        erased = until(lambda: not witness.files_with(witness.secret, *self.fleet.disks[host]), 30)
        self.pen.probe("P2", erased, f"{host} purges within 30 s of rejoining")
        self.fleet.neap("host", "undrain", host)
        witness.testify("B3", f"{host} was removed, and rejoined")
        self.trial.operator.drop(chance, witness.name)

    def rebuild_after_a_change_that_a_host_missed(self, chance: random.Random) -> None:
        """One, two or all of a database's hosts are down for a drop or a new password, and then
        the catalog is lost. A change that was reported done stays done."""
        witness = Witness(self.trial.operator)
        away = chance.sample(witness.shown()["in_sync"], chance.randint(1, 3))
        change = chance.choice((("drop", "--yes"), ("set", "--password", NEW_PASSWORD)))
        with self.levers.killed(away):
            code = witness.neap(*change, "--timeout", "4s")[0]
            with self.levers.killed(ETCD, "etcd emptied"):
                for member in ETCD:
                    shutil.rmtree(self.fleet.member_folder(member))
        with self.levers.fault("catalog empty", ["catalog"]):
            def rebuilt() -> bool:
                printed = self.fleet.neap("catalog", "rebuild", "--timeout", "15s")[1]
                return bool(printed) and not printed["unheard"] and all(
                    witness.name in str(one) for one in printed["frozen"])

            time.sleep(2)
            self.pen.probe("S10", until(rebuilt, 60, 0.5), "`catalog rebuild` finishes")
        if code == 0:
            self.pen.probe("P6" if change[0] == "drop" else "T3", witness.read(5) is None,
                           f"`db {change[0]}` exited 0 with {away} down. After a rebuild the old "
                           "password must not read the data")
        self.fleet.neap("db", "drop", witness.name, "--yes", "--timeout", "10s")
        self.fleet.neap("db", "drop", witness.name, "--set-aside", "--yes", "--timeout", "10s")
