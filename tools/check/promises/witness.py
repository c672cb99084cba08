"""A database that has one client, which therefore knows what every key must hold."""

import contextlib
import itertools
import os
import random
from collections.abc import Iterator, Sequence
from typing import Any

from . import wire
from .chores import Operator
from .fleet import until
from .wire import HOSTS, Command

MEMBERS = 300  # So many that a collection keeps them apart from its key.


class Witness:
    """It is rewritten only when it is purged, and its files are not compressed."""

    def __init__(self, operator: Operator, rows: int = 300) -> None:
        self.fleet, self.pen = operator.fleet, operator.pen
        self.name = f"witness.{next(operator.serial)}"
        self.password = wire.password(self.name)
        self.reads: dict[tuple[str, ...], Any] = {}
        self.secret = os.urandom(16).hex()
        flags = "--if-not-exists --interval 7d --compression none --families a".split()
        if not until(lambda: self.neap("create", "--password", self.password, *flags)[0] == 0, 60):
            raise RuntimeError(f"{self.name} could not be created")
        self.write([["SET", "secret", self.secret]])
        self.fill("first", rows)
        self.neap("purge", "--wait")
        folders = [folder + "/files" for host in HOSTS for folder in self.fleet.folders(host)]
        for path in self.files_with(self.secret, *folders)[:1]:  # Its name begins with the id.
            self.pen("witness", db=self.name, id=os.path.basename(path)[:16], interval=7 * 86400)

    def neap(self, command: str, *flags: str) -> tuple[int | None, Any, str]:
        return self.fleet.neap("db", command, self.name, *flags)

    def shown(self) -> Any:
        return until(lambda: self.fleet.ask("db", "show", self.name), 30)

    def stranger(self, chance: random.Random) -> str:
        """A host that has no replica of it."""
        replicas = self.shown()["replicas"]
        return chance.choice([host for host in HOSTS if host not in replicas])

    def write(self, commands: Sequence[Command], hosts: Sequence[str] = HOSTS) -> bool:
        return bool(wire.Roamer(self.name, hosts=hosts).insist(commands, 20))

    def fill(self, prefix: str, rows: int = 100, hosts: Sequence[str] = HOSTS) -> bool:
        """Strings and a large hash. They count only if every write was acknowledged."""
        strings = {f"{prefix}:{i:05}": os.urandom(60).hex() for i in range(rows)}
        fields = {f"f{i}": os.urandom(60).hex() for i in range(MEMBERS)}
        writes = [["MSET", *itertools.chain(*strings.items())],
                  ["HSET", prefix + ":hash", *itertools.chain(*fields.items())]]
        if done := self.write(writes, hosts):
            self.reads |= {("GET", key): value for key, value in strings.items()}
            self.reads |= {("HGET", prefix + ":hash", f): value for f, value in fields.items()}
        return done

    def delete_the_secret(self, hosts: Sequence[str] = HOSTS) -> bool:
        if done := self.write([["DEL", "secret"]], hosts):
            self.reads["GET", "secret"] = None
        return done

    def files_with(self, text: str, *folders: str) -> list[str]:
        def has_it(path: str) -> bool:
            try:
                with open(path, "rb") as file:
                    return text.encode() in file.read()
            except OSError:
                return False

        paths = (f"{at}/{name}" for folder in folders for at, _, names in os.walk(folder)
                 for name in names if not name.startswith("ballast"))
        return list(filter(has_it, paths))

    def read(self, seconds: float = 25, hosts: Sequence[str] = HOSTS) -> dict[Any, Any] | None:
        """The reads that get a wrong answer, with that answer. None if it does not serve."""
        replies = wire.Roamer(self.name, hosts=hosts).insist(list(self.reads), seconds)
        return replies and {read: got for (read, right), got in zip(self.reads.items(), replies)
                            if got != right}

    def wrong(self) -> list[Any] | None:
        """The first few of those, for the record."""
        return None if (wrong := self.read()) is None else list(wrong.items())[:5]

    def testify(self, promise: str, after: str, case: str = "probes") -> None:
        if (wrong := self.read()) is None:
            why = (self.shown() or {}).get("why_unavailable")
            self.pen.probe("S9", False, f"after {after}, {self.name} does not serve: {why}")
        else:
            self.pen.probe(promise, not wrong, f"after {after}, {len(wrong)} of {len(self.reads)} "
                           f"reads of {self.name} are wrong: {list(wrong.items())[:2]}", case)

    def purge_must_name(self, host: str, folders: Sequence[str], what: str) -> None:
        """A purge may fail, or name the host. It may not pass over a secret in these folders."""
        code, printed, _ = self.neap("purge", "--wait", "--timeout", "6s")
        left = self.files_with(self.secret, *folders)
        self.pen.probe("P10", code != 0 or not left or host in str(printed),
                       f"{what}. A deleted value is in {left}, and `db purge` says {printed}")


@contextlib.contextmanager
def witnessing(operator: Operator, chance: random.Random, rows: int = 300) -> Iterator[Witness]:
    """One that is dropped afterwards."""
    witness = Witness(operator, rows)
    yield witness
    operator.drop(chance, witness.name)
