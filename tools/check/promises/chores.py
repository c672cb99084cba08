"""What an operator does while faults go on. A command may be killed, and is then run again until it
has finished."""
import itertools
import pathlib
import random
import shutil
import time
from collections.abc import Sequence
from typing import Any

from . import cells, sweeper, tenants, wire
from .fleet import Fleet
from .record import Flag, Pen

PATIENCE_S = 75


class Operator:
    def __init__(self, fleet: Fleet, pen: Pen, urgent: Flag) -> None:
        self.fleet, self.pen, self.urgent, self.serial = fleet, pen, urgent, itertools.count()

    def insist(
        self, chance: random.Random, *words: str, done_if: Sequence[str] = (), promise: str = "C3"
    ) -> Any:
        """The command's JSON, or None if repeating it never finishes it."""
        end, limit = time.time() + PATIENCE_S, chance.choice((40, 40, chance.uniform(0.02, 0.4)))
        for tries in itertools.count(1):
            code, printed, complaint = self.fleet.neap(*words, "--timeout", "15s", limit=limit)
            if finished := code == 0 or (tries > 1 and any(text in complaint for text in done_if)):
                if tries > 1:
                    self.pen.probe(
                        promise, True, f"`{words[0]} {words[1]}` finished when it was run again"
                    )
                self.pen("count", what=f"operator: {words[0]} {words[1]}", n=1)
                return printed or {}
            if time.time() > end:
                self.pen.probe(
                    promise,
                    finished,
                    f"`{' '.join(words)}` still fails after {tries} tries: {complaint}",
                )
                return None
            limit = 40
            time.sleep(0.3)

    def move(self, chance: random.Random) -> None:
        db = chance.choice(list(tenants.TENANTS))
        self.insist(chance, "db", "move", db, "--to", chance.choice(wire.HOSTS))

    def drain(self, chance: random.Random) -> None:
        self.insist(chance, "host", "drain", host := chance.choice(wire.HOSTS), "--yes")
        self.insist(chance, "host", "undrain", host)

    def change_settings(self, chance: random.Random) -> None:
        """None of these changes what a tenant sees. A new family begins a new epoch."""
        db = chance.choice([db for db in tenants.TENANTS if db not in ("sliced", "quiet")])
        self.insist(
            chance,
            "db",
            "set",
            db,
            "--yes",
            *chance.choice(
                (
                    ("--slice-size", chance.choice(("256KiB", "1MiB", "16MiB"))),
                    ("--add-family", f"more{next(self.serial)}"),
                    (
                        "--compression",
                        chance.choice(("none", tenants.TENANTS[db].compression, "lz4")),
                    ),
                )
            ),
            done_if=("already",),
        )

    def purge(self, chance: random.Random) -> None:
        db, asked = (
            chance.choice([db for db in tenants.TENANTS if db != "quiet"] + ["weekly"] * 6),
            time.time(),
        )
        if self.insist(chance, "db", "purge", db, "--wait") is not None:
            self.pen("claim", db=db, through=asked, t0=asked, source="db purge")
            self.urgent.set()

    def drop(self, chance: random.Random, db: str) -> None:
        asked = time.time()
        if (
            printed := self.insist(
                chance, "db", "drop", db, "--yes", done_if=("no database", "no such")
            )
        ) and "still_held_by" in printed:
            self.pen("dropped", db=db, t0=asked,
                     but=printed["still_held_by"] + printed["elsewhere"]["namesake_hosts"])
            self.urgent.set()
        if printed is not None and (printed.get("still_held_by", True)
                                    or printed["elsewhere"]["namesake_hosts"]):
            end = time.time() + PATIENCE_S
            while True:  # A command does not wait long for etcd before it begins.
                code, _, complaint = self.fleet.neap(
                    "db", "purge", db, "--wait", "--timeout", "60s", limit=PATIENCE_S
                )
                if "cannot read the catalog" not in complaint or time.time() > end:
                    break
            if code == 0 or "no database" in complaint:
                self.pen("dropped", db=db, t0=asked, but=[])
                self.urgent.set()
            else:
                self.pen.probe("P6", False, f"the drop of {db} was not carried out: {complaint}")

    def short_lived(self, chance: random.Random) -> None:
        """A database whose markers are all live when it is dropped."""
        db = f"brief.{next(self.serial)}"
        if (
            self.insist(
                chance, "db", "create", db, "--if-not-exists", "--password", wire.password(db)
            )
            is None
        ):
            return
        markers, written = [sweeper.new_marker() for _ in range(8)], time.time()
        for pair in zip(markers[::2], markers[1::2]):
            wire.Roamer(db, chance=chance).insist([["SET", *pair]], 5)
            time.sleep(chance.uniform(0, 0.8))
        for marker in markers:
            self.pen(
                "marker",
                db=db,
                id=sweeper.name_of(marker),
                what="a key or value",
                way="db drop",
                written=written,
                deleted=None,
            )
        self.drop(chance, db)

    def clone(self, chance: random.Random) -> None:
        source, began = chance.choice(tenants.COPIED), time.time()
        self.pen(
            "copying",
            db=(copy := f"{source}.{next(self.serial)}"),
            source=source,
            moment_from=began,
        )
        if self.insist(chance, "db", "clone", source, copy, done_if=("whole",)) is not None:
            self.read_copy(source, copy, began, time.time(), "clone")
        self.drop(chance, copy)

    def back_up_and_restore(self, chance: random.Random) -> None:
        """Each source keeps its folder, so most backups are repeats. One in three is cut off, and
        must leave the last one whole."""
        source, began = chance.choice(tenants.COPIED), time.time()
        folder = f"{self.fleet.scratch}/backups/{source}"
        if self.insist(chance, "db", "backup", source, "--to", folder, "--yes") is None:
            return
        if cut_off := chance.random() < 0.33:
            limit = chance.uniform(0.02, 0.2)
            self.fleet.neap("db", "backup", source, "--to", folder, "--yes", limit=limit)
        ended = time.time()
        self.pen(
            "copying",
            db=(copy := f"{source}.{next(self.serial)}"),
            source=source,
            moment_from=began,
        )
        if (
            self.insist(
                chance,
                "db",
                "restore",
                copy,
                "--from",
                folder,
                done_if=("whole",),
                promise="C4" if cut_off else "C3",
            )
            is not None
        ):
            self.read_copy(source, copy, began, ended, "restore")
            if cut_off:
                self.pen.probe("C4", True, "restored after a repeat was cut off")
        self.drop(chance, copy)

    def read_copy(self, source: str, copy: str, began: float, ended: float, how: str) -> None:
        """What the copy holds goes into its source's history, as reads that were made while the
        copy was taken."""
        self.pen("copied", db=copy, source=source, t0=began, t1=ended)
        asked = time.time()
        if shown := self.fleet.ask("db", "show", copy):
            sweeper.note_claim(self.pen, shown, asked, "db show")
            self.urgent.set()
        ages = [moment - self.pen.began for moment in (began - 20, began - 2, began, ended)]
        names = {
            cells.hot_cell(slot, age) for slot in range(cells.SLOTS) for age in ages if age > 0
        } | {"whole", cells.large_cell(ages[2])}
        for cell in map(cells.Cell, names):
            if replies := wire.Roamer(copy).insist([["MULTI"], *cell.dump(), ["EXEC"]], 45):
                self.pen(
                    "op",
                    db=source,
                    cell=cell.name,
                    form="multi",
                    cmds=cell.dump(),
                    conn=copy,
                    host=None,
                    family=0,
                    n=0,
                    t0=began,
                    t1=ended,
                    out="ok",
                    reply=replies[-1],
                    copy=how,
                )
            else:
                return self.pen.probe("C1", False, f"{copy} could not be read for 45 s")
        wrong = tenants.cold_rows_are_right(copy)
        self.pen.probe("C1", wrong == [0], f"wrong cold rows in {copy}: {wrong}")
        if how == "import":  # An RDB file has no scripts.
            return
        known = wire.Roamer(copy).insist([["SCRIPT", "EXISTS", cells.SCRIPT_SHA]])
        self.pen.probe("W11", known == [[1]], f"{copy} knows the script: {known}")

    def restore_damaged(self, chance: random.Random) -> None:
        folder = f"{self.fleet.scratch}/backups/damaged"
        if self.fleet.ask("db", "backup", "dense", "--to", folder) is None:
            return
        path = chance.choice(
            sorted(
                path
                for path in pathlib.Path(folder).rglob("*")
                if path.is_file() and path.stat().st_size
            )
        )
        data = bytearray(path.read_bytes())
        data[chance.randrange(len(data))] ^= 1 << chance.randrange(8)
        path.write_bytes(data)
        code, _, complaint = self.fleet.neap("db", "restore", "dense.damaged", "--from", folder)
        listed = [one["name"] for one in self.fleet.ask("db", "list") or []]
        self.pen.probe(
            "C2",
            code == 1 and "dense.damaged" not in listed,
            f"a restore with a bit flipped in {path.name} exits {code}: {complaint}",
        )
        self.pen.observe("the damaged file named", name=path.name, complaint=complaint)
        shutil.rmtree(folder)
