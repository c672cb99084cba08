"""A database is rewound in the storm while it is written, and the rewind is undone."""
import random
import threading
import time
from typing import Any

from .fleet import until
from .ledgers import Ledgers


class Rewinds:
    def __init__(self, ledgers: Ledgers) -> None:
        self.ledgers, self.operator, self.pen = ledgers, ledgers.operator, ledgers.pen

    def rewind_and_undo(self, chance: random.Random) -> None:
        if not self.ledgers.archived_since:
            return
        db, stop = f"undone.{next(self.operator.serial)}", threading.Event()
        self.ledgers.create(chance, db, chance.choice((0, 3)))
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
        self.operator.drop(chance, db)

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
