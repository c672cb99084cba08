"""Copies that leave the cluster and come back: by the archive, and by an RDB file."""
import contextlib
import hmac
import pathlib
import random
import time
from typing import Any

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from . import sweeper, tenants, wire
from .chores import Operator
from .fleet import until

KEEP_S, LAST_KEEP_S, EVERY_S = 40, 10, 1
MOMENT_SLACK_S = 0.2


class Copies:
    def __init__(self, operator: Operator) -> None:
        self.operator, self.fleet, self.pen = operator, operator.fleet, operator.pen
        self.folder = pathlib.Path(self.fleet.scratch, "archive")
        self.key_file = pathlib.Path(self.fleet.scratch, "archive.key")
        self.archiving = False

    def start_the_archive(self) -> None:
        def has_snapshots() -> bool:
            rows = (self.fleet.ask("archive", "show") or {}).get("databases", [])
            self.pen("archive shown", rows=rows)
            return {row["name"] for row in rows if row["newest"]} >= set(tenants.COPIED)

        self.archiving = until(lambda: self.fleet.ask(
            "archive", "set", "--to", self.folder, "--key-file", self.key_file,
            "--every", f"{EVERY_S}s", "--keep", f"{KEEP_S}s",
        ) is not None, 60, 0.5) and until(has_snapshots, 60, 0.5)
        self.pen.probe("C11", self.archiving, "the archive is set, and takes its first snapshots")

    def restore(self, chance: random.Random, source: str, copy: str, at: float | None) -> Any:
        """A time that has left the window meanwhile, or whose log was lost, is rightly refused."""
        return self.operator.insist(
            chance, "db", "restore", copy, "--from-archive", source,
            *(["--at", f"{at:.6f}"] if at else []),
            done_if=("whole", "Its oldest is of", "a gap at") if at else ("whole",))

    def restore_from_the_archive(self, chance: random.Random) -> None:
        """At a recent time, or at the newest moment."""
        if not self.archiving:
            return
        source, began = chance.choice(tenants.COPIED), time.time()
        copy, at = f"{source}.{next(self.operator.serial)}", began - chance.uniform(0, 15)
        self.pen("copying", db=copy, source=source, moment_from=began - 2 * KEEP_S)
        timed = chance.random() < 0.5
        if printed := self.restore(chance, source, copy, at if timed else None):
            ended, moment = time.time(), printed["moment"]
            tick = wire.Roamer(copy).insist([["GET", "tick"]], 45)
            self.pen.probe("C11", tick and tick[0], f"{copy} has the counter: {tick}")
            if tick and tick[0]:
                self.pen("unarchived", db=copy, source=source, moment=moment, tick=int(tick[0]),
                         at=at if timed else None, t1=ended)
                near = min(max(moment, began - KEEP_S), ended)  # The verdict redates it.
                self.operator.read_copy(source, copy, near, ended, "archive")
        self.operator.drop(chance, copy)

    def export_and_import(self, chance: random.Random) -> None:
        source, began = chance.choice(tenants.COPIED), time.time()
        file = f"{self.fleet.scratch}/{source}.rdb"
        if self.operator.insist(chance, "db", "export", source, "--to", file, "--yes") is None:
            return
        ended, copy = time.time(), f"{source}.{next(self.operator.serial)}"
        self.pen("copying", db=copy, source=source, moment_from=began, imported=True)
        if self.operator.insist(
                chance, "db", "import", copy, "--from", file, "--families", tenants.FAMILIES,
                "--password", wire.password(copy), done_if=("whole",)) is not None:
            self.operator.read_copy(source, copy, began, ended, "import")
        self.operator.drop(chance, copy)

    def keep_less(self) -> None:
        if self.fleet.ask("archive", "set", "--keep", f"{LAST_KEEP_S}s") is None:
            raise RuntimeError("the archive's --keep could not be shortened")

    def erase_from_the_archive(self, chance: random.Random) -> None:
        if self.archiving:
            self.erase(chance, "purge", chance.choice(("hot", "weekly")))

    def erase(self, chance: random.Random, verb: str, db: str) -> None:
        """By `db purge` or `db drop`."""
        asked, flags = time.time(), ["--archive"] + ["--yes"] * (verb == "drop")
        if self.operator.insist(chance, "db", verb, db, *flags, promise="P22") is not None:
            self.pen("erased", db=db, through=asked, dropped=verb == "drop")
            self.check_what_it_claims(chance)

    def check_what_it_claims(self, chance: random.Random) -> None:
        if self.archiving:
            self.pen("archive read", t0=time.time(), found=self._markers())

    def search_the_archive(self) -> None:
        began, found = time.time(), self._markers()
        self.pen("archive read", t0=began, found=found)
        self.pen("archive searched", t0=began, keep=LAST_KEEP_S, found=found)

    def _markers(self) -> dict[str, str]:
        """Each with an object that has it. It decrypts as docs/formats/archive.md says, and GCM is
        CTR from the count of 2."""
        key, in_the_clear = bytes.fromhex(self.key_file.read_text()), set()
        found: dict[str, str] = {}
        for path in self.folder.glob("*/*/**/*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                if len(sealed := path.read_bytes()) > 31:
                    name = str(path.relative_to(self.folder))
                    own = hmac.digest(key, name.partition(".")[0].encode(), "sha256")
                    cipher = Cipher(algorithms.AES(own), modes.CTR(sealed[3:15] + b"\0\0\0\2"))
                    found |= dict.fromkeys(
                        sweeper.markers_in(cipher.decryptor().update(sealed[15:-16])), name)
                    in_the_clear |= sweeper.markers_in(sealed)
        if found:
            self.pen.probe("T14", not found.keys() & in_the_clear,
                           "the archive shows no marker until it is decrypted", "searches")
        return found
