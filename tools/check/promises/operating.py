"""Drills of operators' commands on a sound cluster. They only record what they see:
verdicts/operating.py judges it."""
import hashlib
import pathlib
import random
import subprocess
from typing import Any

from . import wire
from .drills import Drills
from .fleet import until
from .ways_out import NEW_PASSWORD
from .wire import HOSTS, WORKERS
from .witness import witnessing


def digests(folder: str) -> dict[str, str]:
    return {path.name: hashlib.sha1(path.read_bytes()).hexdigest()
            for path in pathlib.Path(folder).rglob("*") if path.is_file()}


def logs_in(db: str, secret: str) -> bool | None:
    """None if the host can't say."""
    try:
        wire.Link(HOSTS[0], db, secret=secret).close()
    except OSError as why:
        return False if str(why).startswith("WRONGPASS") else None
    return True


class Operating(Drills):
    def _back_up(self, db: str) -> str:
        self.fleet.must("db", "backup", db, "--to", folder := f"{self.fleet.scratch}/backups/{db}")
        return folder

    def _back_up_again(self, case: str, db: str, folder: str, *flags: str) -> None:
        before = digests(folder)
        code = self.fleet.neap("db", "backup", db, "--to", folder, *flags)[0]
        self.pen.observe(case, code=code, before=before, after=digests(folder))

    def _names(self) -> list[str]:
        return sorted(one["name"] for one in self.fleet.must("db", "list"))

    def back_up_over_a_good_backup(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance) as witness:
            folder = self._back_up(witness.name)
            self.pen.observe("a backup's permissions", mode=pathlib.Path(folder).stat().st_mode)
            self._back_up_again("another's backup", "quiet", folder, "--yes")
            if witness.write([["FLUSHDB"]]):
                self._back_up_again("a backup after FLUSHDB", witness.name, folder)
            self.trial.operator.drop(chance, witness.name)
            self.fleet.must("db", "create", witness.name, "--if-not-exists")
            self._back_up_again("a namesake's backup", witness.name, folder, "--yes")

    def copy_in_every_way(self, chance: random.Random) -> None:
        """The password changes after the backup."""
        with witnessing(self.trial.operator, chance) as witness:
            db, must = witness.name, self.fleet.must
            witness.neap("set", "--add-family", "b")
            must("db", "set", db, "--family", "b", "--default-ttl", "1h", "--max-ttl", "2h")
            must("db", "set", db, "--max-bytes", "1GiB", "--slice-size", "8MiB", "--yes")
            folder = self._back_up(db)
            must("db", "set", db, "--password", NEW_PASSWORD)
            for way, words in (("clone", [db, db + ".clone"]),
                               ("restore", [db + ".restore", "--from", folder]),
                               ("create", [db + ".create", "--from", db])):
                copy, printed = f"{db}.{way}", must("db", way, *words)
                self.pen.observe("settings of copies", way=way, source=witness.shown(),
                                 copy=must("db", "show", copy), login=logs_in(copy, NEW_PASSWORD))
                if way == "restore":
                    self.pen.observe("a restore's password", said=printed.get("password_from"),
                                     old=logs_in(copy, witness.password),
                                     new=logs_in(copy, NEW_PASSWORD))
                self.trial.operator.drop(chance, copy)

    def repeat_finished_copies(self, chance: random.Random) -> None:
        """Each is given a password of its own first."""
        with witnessing(self.trial.operator, chance) as witness:
            copy = witness.name + ".copy"
            restore = ["restore", copy, "--from", self._back_up(witness.name)]
            for words in (["clone", witness.name, copy], restore,
                          [*restore, "--password", witness.password]):
                self.fleet.must("db", *words)
                self.fleet.must("db", "set", copy, "--password", NEW_PASSWORD)
                code, _, complaint = self.fleet.neap("db", *words)
                self.pen.observe("a finished copy repeated", code=code, complaint=complaint,
                                 login=logs_in(copy, NEW_PASSWORD))
                self.trial.operator.drop(chance, copy)

    def purge_and_walk_away(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance) as witness:
            def holders() -> list[str]:
                return witness.files_with(witness.secret, self.fleet.scratch + "/disks")

            if (before := holders()) and witness.delete_the_secret():
                self.fleet.must("db", "purge", witness.name)
                until(lambda: not holders(), 60, 1)
                self.pen.observe("a purge that nobody watches", before=before, after=holders())

    def ask_for_a_receipt(self, chance: random.Random) -> None:
        receipt = pathlib.Path(self.fleet.scratch, "receipt.txt")
        authority = next(pathlib.Path(self.fleet.scratch, "setup/credentials").rglob("ca.pem"))

        def verify() -> list[int]:
            commands: list[list[Any]] = [
                [self.fleet.program, "receipt", "verify", receipt, "--ca", authority],
                ["openssl", "cms", "-verify", "-in", receipt, "-CAfile", authority, "-purpose",
                 "any", "-no_check_time"]]
            return [subprocess.run(words, capture_output=True).returncode for words in commands]

        with witnessing(self.trial.operator, chance) as witness:
            folder, clone = self._back_up(witness.name), witness.name + ".clone"
            self.fleet.must("db", "clone", witness.name, clone)
            witness.delete_the_secret()
            printed = self.fleet.must("db", "purge", witness.name, "--wait", "--receipt", receipt)
            text, sound = receipt.read_bytes(), verify()
            self.pen.observe("a purge beside a clone and a backup", copies=[clone, folder],
                             printed=str(printed), receipt=text.decode())
            receipt.write_bytes(text.replace(b"witness", b"fitness", 1))
            self.pen.observe("receipts", sound=sound, altered=verify())
            self.trial.operator.drop(chance, clone)

    def make_slips(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance) as witness:
            db, scratch = witness.name, self.fleet.scratch
            for case, words in (
                    ("a drop without --yes", ["drop", db]),
                    ("bad and taken names", ["create", "fresh", db]),
                    ("bad and taken names", ["create", "fresh", "no/name"]),
                    ("unexpanded paths and URLs", ["backup", db, "--to", scratch + "/$UNSET"]),
                    ("unexpanded paths and URLs", ["backup", db, "--to", f"file://{scratch}/b"])):
                before, code = self._names(), self.fleet.neap("db", *words, slip=True)[0]
                self.pen.observe(case, code=code, before=before, after=self._names())
            for right, words in enumerate((["show", db], ["show", "nobody"], ["show", "--no"])):
                code, printed, complaint = self.fleet.neap("db", *words, slip=True)
                self.pen.observe("exit codes", right=right, code=code, printed=bool(printed),
                                 complaint=complaint)

    def inspect_around_a_silent_host(self, chance: random.Random) -> None:
        with witnessing(self.trial.operator, chance) as witness:
            for node in HOSTS + WORKERS:
                self.pen.observe("metrics", tenants=[witness.name, "weekly"],
                                 text=self.fleet.http(node, "/metrics"))
            with self.levers.killed([chance.choice(witness.shown()["in_sync"])]):
                self.pen.observe("db verify beside a dead replica",
                                 code=witness.neap("verify", "--timeout", "2s")[0])
                self.pen.observe("status and doctor beside a dead host",
                                 status=self.fleet.neap("status")[0],
                                 doctor=self.fleet.neap("doctor")[0])
