"""Drills in which a host's folder is mounted late, replaced, forgotten or copied."""

import contextlib
import glob
import os
import random
import re
import shutil
import signal
import time
from collections.abc import Iterator, Sequence

from .drills import Drills
from .fleet import DISK_SIZE, TWO_DISKS, shell, until
from .wire import HOSTS, TWIN
from .witness import Witness


class Mixups(Drills):
    @contextlib.contextmanager
    def _may_exit(self, hosts: Sequence[str]) -> Iterator[None]:
        """It is as right for a host to refuse such a folder, and exit."""
        self.fleet.excused_until |= dict.fromkeys(hosts, float("inf"))
        yield
        self.fleet.excused_until |= dict.fromkeys(hosts, time.time() + 5)

    @contextlib.contextmanager
    def _bare(self, disks: Sequence[str]) -> Iterator[list[str]]:
        """Hides the disks under empty ones, as if they were not mounted. Yields paths to them."""
        handles = [os.open(disk, os.O_RDONLY) for disk in disks]
        for disk in disks:
            shell("mount", "-t", "tmpfs", "-o", "size=" + DISK_SIZE, "bare", disk)
        yield [f"/proc/self/fd/{handle}/neap" for handle in handles]
        for disk, handle in zip(disks, handles):
            shell("umount", "--lazy", disk)
            os.close(handle)

    def _refilled(self, host: str, witness: Witness) -> bool:
        """False if it has refused its folder."""
        if not until(lambda: self.fleet.ready(host), 8):
            return False
        self.trial.settle(verify=False)
        return witness.neap("move", "--to", host, "--timeout", "10s")[0] == 0

    def _restart_on_old_disks(self, hosts: Sequence[str]) -> None:
        self.fleet.start(*hosts)
        for host in hosts:
            self.levers.note_its_start(host)

    def mount_every_disk_late(self, chance: random.Random) -> None:
        """After a power loss all hosts start on bare mount points. The disks appear under them."""
        witness = Witness(self.trial.operator)
        witness.fill("unflushed")
        disks = [disk for host in HOSTS for disk in self.fleet.disks[host]]
        with self._may_exit(HOSTS), self.levers.fault("disks mounted late", HOSTS, using="disk"):
            with contextlib.ExitStack() as late:
                with self.levers.killed(HOSTS, "power loss of all", chance):
                    for host in HOSTS:
                        self.pen("rolling back", host=host)
                    late.enter_context(self._bare(disks))
                time.sleep(chance.choice((0.3, 2, 5)))
            time.sleep(chance.choice((0.5, 3, 5)))
            self._restart_on_old_disks(HOSTS)
        witness.testify("B1", "every disk was mounted late")
        self.trial.operator.drop(chance, witness.name)

    def mount_one_hosts_disks_late(self, chance: random.Random) -> None:
        """It is refilled on the bare mount point. Its disks then appear under it."""
        witness = Witness(self.trial.operator)
        host = chance.choice(witness.shown()["in_sync"])
        disks = self.fleet.disks[host]
        with self._may_exit([host]), self.levers.fault("disks mounted late", [host], using="disk"):
            with contextlib.ExitStack() as late:
                with self.levers.killed([host]):
                    hidden = late.enter_context(self._bare(disks))
                self._refilled(host, witness)
                witness.fill("later")
                witness.delete_the_secret()
                witness.purge_must_name(host, hidden, f"{host} has started without its disks")
                self.pen("rolling back", host=host)
            time.sleep(chance.choice((0.2, 3)))
            witness.purge_must_name(host, self.fleet.folders(host), f"{host}'s disks are back")
            self._restart_on_old_disks([host])
        witness.testify("W22", f"{host}'s disks were mounted late")
        self.trial.operator.drop(chance, witness.name)

    def bring_back_two_forgotten_folders(self, chance: random.Random) -> None:
        """Two hosts are refilled in turn without their disks. Both then start on those disks,
        while the others are paused."""
        witness = Witness(self.trial.operator)
        pair = chance.sample(witness.shown()["in_sync"], 2)
        others = [host for host in HOSTS if host not in pair]
        with self._may_exit(pair), self.levers.fault("folders forgotten", pair, using="disk"):
            with contextlib.ExitStack() as late:
                for host in pair:
                    with self.levers.killed([host]):
                        late.enter_context(self._bare(self.fleet.disks[host]))
                    if not self._refilled(host, witness):
                        break
                witness.fill("later")
                witness.delete_the_secret()
                self.fleet.kill(*pair)
                for host in pair:
                    self.pen("rolling back", host=host)
            with self.levers.paused(others):
                self._restart_on_old_disks(pair)
                wrong = witness.read(6, pair)
                self.pen.probe("B3", not wrong, f"{pair} are back on forgotten folders, and give "
                               f"{len(wrong or {})} wrong answers")
        witness.testify("B1", f"{pair} came back on forgotten folders")
        self.trial.operator.drop(chance, witness.name)

    def _switch(self, host: str, shelved: str, taken: str) -> None:
        """Restarts it with its folders put aside under one name, and others in their places."""
        with self.levers.killed([host]):
            self.pen("rolling back", host=host)
            for folder in self.fleet.folders(host):
                os.makedirs(folder, exist_ok=True)
                os.rename(folder, f"{folder}.{shelved}")
                with contextlib.suppress(FileNotFoundError):
                    os.rename(f"{folder}.{taken}", folder)
        self.levers.note_its_start(host)

    def _purge_names_each_folder(self, witness: Witness, hosts: Sequence[str]) -> None:
        code, printed, _ = witness.neap("purge", "--wait", "--timeout", "10s")
        for folder in (one for host in hosts for one in self.fleet.folders(host)):
            for aside in glob.glob(folder + ".*") if code == 0 else ():
                if witness.files_with(witness.secret, aside):
                    with open(aside + "/label") as label:
                        name = re.findall(r"(?m)^folder (\w+)", label.read()) + ["no id"]
                    self.pen.probe("P10 P12", name[0] in str(printed), f"{aside}, with {name[0]}, "
                                   f"has a deleted value, and `db purge` says {printed}")

    def wander_between_folders(self, chance: random.Random) -> None:
        """Two hosts take turns to restart on one of three sets of folders, at times for a moment
        only. In the end both go back at once, while the others are paused."""
        witness, dropped = Witness(self.trial.operator), Witness(self.trial.operator)
        using = dict.fromkeys(chance.sample(witness.shown()["in_sync"], 2), "a")
        pair, others = list(using), [host for host in HOSTS if host not in using]
        left: dict[str, list[str]] = {host: [] for host in pair}
        with self._may_exit(pair), self.levers.fault("folders switched", pair, using="disk"):
            for step, host in enumerate(pair * 2):
                for _ in range(chance.randint(1, 3)):
                    taken = chance.choice([one for one in "abc" if one != using[host]])
                    self._switch(host, using[host], taken)
                    left[host] += [using[host]] * (len(left[host]) <= step // 2)
                    using[host] = taken
                    time.sleep(chance.choice((0.03, 0.08, 0.2, 1)))
                self._refilled(host, witness)
                witness.fill("later")
                if step == 1:
                    witness.delete_the_secret()
                    self.trial.operator.insist(chance, "db", "drop", dropped.name, "--yes")
                if step >= 1:
                    self._purge_names_each_folder(witness, pair)
            self.fleet.kill(*pair)
            with self.levers.paused(others):
                for host in pair:
                    taken = next((one for one in left[host] if one != using[host]), "d")
                    self._switch(host, using[host], taken)
                wrong = witness.read(6, pair)
                self.pen.probe("B3", not wrong, f"{pair} are back on old folders, and give "
                               f"{len(wrong or {})} wrong answers")
        witness.testify("B1", f"{pair} had wandered between folders")
        folders = [folder for host in pair for folder in self.fleet.folders(host)]
        erased = until(lambda: not dropped.files_with(dropped.secret, *folders), 20)
        self.pen.probe("P6", erased, f"a database that was dropped meanwhile leaves {folders}")
        for aside in (one for folder in folders for one in glob.glob(folder + ".*")):
            shutil.rmtree(aside)
        self.trial.operator.drop(chance, witness.name)

    def put_copies_in_the_folders_places(self, chance: random.Random) -> None:
        """On each of a database's hosts in turn, while it runs. Then all lose power."""
        witness, way = Witness(self.trial.operator), chance.choice(("renamed", "copied"))
        for host in witness.shown()["in_sync"]:
            with self._may_exit([host]), self.levers.fault(f"a copy {way} into place", [host]):
                self.fleet.freeze(host)
                for folder in self.fleet.folders(host):
                    shutil.copytree(folder, folder + ".copy")
                    if way == "renamed":
                        shutil.rmtree(folder)
                        os.rename(folder + ".copy", folder)
                    else:
                        shell("cp", "-a", "--remove-destination", folder + ".copy/.", folder)
                        shutil.rmtree(folder + ".copy")
                self.fleet.signal(signal.SIGCONT, host)
                time.sleep(3)
                # It may refuse them, or be doing without them: see docs/disks.md.
                notes = self.fleet.files(host, ".", "files-were-copied-in")
                for note in notes:
                    os.remove(note)
                if notes or host in TWO_DISKS:
                    self.fleet.start(host)
            self.trial.settle(verify=True)
        witness.fill("later")
        with self.levers.killed(HOSTS, "power loss of all", chance):
            pass
        witness.testify("B1", f"copies were {way} into the folders' places")
        self.trial.operator.drop(chance, witness.name)

    def start_a_copy_of_a_frozen_host(self, chance: random.Random) -> None:
        """The copy takes over on another machine. The original thaws, and clients still reach it.
        What the copy stored is lost with it, so the host is left with an old disk."""
        witness = Witness(self.trial.operator)
        host = witness.shown()["primary"]
        others = [one for one in HOSTS if one != host]
        with self._may_exit([host]), self.levers.fault("a copy of a host started", [host]):
            self.fleet.freeze(host)
            self.pen("rolling back", host=host)
            with self.fleet.twin_of(host):
                until(lambda: self.fleet.ready(TWIN), 10)
                witness.fill("first", hosts=others + [TWIN])
                cut = [(one, host) for one in self.fleet.processes if one != host]
                with self.fleet.cut(cut * chance.randrange(2), 100):
                    self.fleet.signal(signal.SIGCONT, host)
                    wrong = witness.read(3, [host])
                    self.pen.probe("W23", not wrong, f"{host} gives {len(wrong or {})} stale "
                                   "answers after a copy of it has taken over")
                    if wrong is not None:
                        witness.fill("through the original", 10, [host])
                self.fleet.kill(host)
            self._restart_on_old_disks([host])
        witness.testify("W23", f"a copy of {host} had taken over")
        self.trial.operator.drop(chance, witness.name)
