"""A database with one client, which therefore knows the most that `neap usage` may say of it."""
import contextlib
import random
import time

from . import wire
from .fleet import Fleet, until
from .record import Flag, Pen

DATABASE = "billed"
PIPELINE = [["SET", "k", "v"]] + [["GET", "k"]] * 9


class Billing:
    def __init__(self, fleet: Fleet, pen: Pen) -> None:
        self.fleet, self.pen = fleet, pen
        self.sent = self.answered = 0

    def run(self, chance: random.Random, stop: Flag) -> None:
        until(lambda: self.fleet.ask("db", "create", DATABASE, "--if-not-exists", "--password",
                                     wire.password(DATABASE)) is not None, 60)
        roamer = wire.Roamer(DATABASE, chance=chance, stay=10)
        while not stop.is_set():
            time.sleep(0.1)
            if link := roamer.connected():
                self.sent += len(PIPELINE)
                try:
                    self.answered += len(link.pipeline(PIPELINE))
                except OSError:
                    roamer.leave()
            if chance.random() < 0.03:
                self.read_the_bill()

    def read_the_bill(self, calm: bool = False) -> None:
        answered, usage = self.answered, self.fleet.ask("usage", "--since", "2d", limit=10)
        with contextlib.suppress(StopIteration):
            row = next(row for row in (usage or {}).get("databases", []) if row["name"] == DATABASE)
            self.pen("bill", requests=row["requests"], answered_before=answered,
                     sent_after=self.sent, calm=calm)
