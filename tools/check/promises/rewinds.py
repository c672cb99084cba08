"""A database is rewound in the storm while it is written, and the rewind is undone."""
import random
import threading
import time
from typing import Any

from . import sweeper, wire
from .fleet import until
from .ledgers import Ledgers

MARKED = -1  # A key that is no entry of a ledger.


class Rewinds:
    def __init__(self, ledgers: Ledgers) -> None:
        self.ledgers, self.operator, self.pen = ledgers, ledgers.operator, ledgers.pen

    def rewind_and_undo(self, chance: random.Random) -> None:
        if not self.ledgers.archived_since:
            return
        db, stop = f"undone.{next(self.operator.serial)}", threading.Event()
        self.ledgers.create(chance, db, chance.choice((0, 3)))
        marker, written = sweeper.new_marker(), time.time()
        planted = wire.Roamer(db).ask("SET", MARKED, marker)["out"] == "ok"
        writer = threading.Thread(target=self.ledgers.write,
                                  args=(db, random.Random(chance.random()), stop))
        writer.start()
        try:
            rewound = self._rewind(db, chance)
            time.sleep(0.5)
        finally:
            stop.set()
            writer.join()
        if rewound:
            numbers = self.ledgers.read(db)
            if self.operator.insist(chance, "db", "rewind", db, "--to", f"{rewound['undo_to']:.6f}",
                                    "--yes", promise="C16"):
                self.pen("rewound", db=db, **rewound, numbers=numbers, undone=self.ledgers.read(db))
                if planted and wire.Roamer(db).insist([["DEL", MARKED]]):
                    self.pen("marker", db=db, id=sweeper.name_of(marker), what="a value",
                             way="DEL after a rewind", written=written, deleted=time.time())
                    self._purge(db)
        self.operator.drop(chance, db)

    def _purge(self, db: str) -> None:
        """A host that missed the rewind still has the database that it replaced."""
        self.operator.fleet.neap("db", "purge", db, limit=5)
        for _ in range(5):
            asked = time.time()
            if shown := self.operator.fleet.ask("db", "show", db, limit=5):
                sweeper.note_claim(self.pen, shown, asked, "db show")
                self.operator.urgent.set()
            time.sleep(0.3)

    def _rewind(self, db: str, chance: random.Random) -> Any:
        if not until(lambda: db in self.ledgers.archived(), 90, 0.5):
            return self.pen.probe("C16", False, f"{db} does not reach the archive")
        time.sleep(0.5)
        to = time.time()
        time.sleep(1)
        began = time.time()
        printed = self.operator.insist(chance, "db", "rewind", db, "--to", f"{to:.6f}", "--yes",
                                       done_if=("Its oldest is of", "a gap at"), promise="C16")
        return printed and dict(t0=began, moment=printed["moment"], undo_to=printed["undo_to"])
