"""A tenant with partitions, which is split further in each round of the storm."""
import itertools
import random
import time
from typing import Any

from . import cells, sweeper, tenants, wire
from .chores import Operator
from .fleet import Fleet
from .record import Event, Flag, Pen

DB = "spread"
HALVES = "halves"  # It has the same load, in the drill of splitting.py.
FIRST_PARTITIONS, MOST_PARTITIONS = 2, 8
RING = [f"ring:{number:02}" for number in range(16)]
STILL_FAMILY, STILL = 2, [f"still:{number:03}" for number in range(400)]
SPANNING = ("RANGE", "KEYS", "DELRANGE")
# A try whose outcome is unknown may come late.
RAISE = """if tonumber(redis.call('GET', KEYS[1]) or 0) < tonumber(ARGV[1]) then
  redis.call('SET', KEYS[1], ARGV[1]) end"""


def tagged(cell: str) -> str:
    return "{" + cell + "}"


class Client(cells.Client):
    """Each of its cells is in a slot of its own."""

    def pick_cell(self) -> cells.Cell:
        return cells.Cell(tagged(super().pick_cell().name))

    def visit(self) -> list[list[Event]]:
        while True:
            pipelines = super().visit()
            if not any(op["form"] != "plain" and command[0] in SPANNING
                       for op in itertools.chain(*pipelines) for command in op["cmds"]):
                return pipelines


def go_round(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """Raises each of the ring's counters once the one before it has answered."""
    roamer = wire.Roamer(db, chance=chance)
    for step in itertools.count():
        lap, place = divmod(step, len(RING))
        while roamer.ask("EVAL", RAISE, 1, RING[place], lap + 1)["out"] != "ok":
            if stop.wait(0.05):
                return
        if stop.wait(0.01):
            return


def read_ring(db: str) -> list[int] | None:
    replies = wire.Roamer(db).insist([["GET", key] for key in RING], 45)
    return [int(reply or 0) for reply in replies] if replies else None


def scan_from_host_to_host(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """A scan that ends must have given every cold row, once and in order."""
    roamer = wire.Roamer(db, chance=chance, stay=2)
    rows = [tenants.cold_row(row)[0] for row in range(cells.COLD_ROWS)]
    cursor, keys = "0", []
    while not stop.wait(0.1):
        asked = roamer.ask("SCAN", cursor, "MATCH", "[0-9]" * 5, "COUNT", 300)
        if asked["out"] == "ok":
            cursor = asked["reply"][0]
            keys += asked["reply"][1]
            if cursor == "0":
                pen.probe("W46", keys == rows, f"a scan of {db} gave {len(keys)} of its cold rows")
        if cursor == "0" or "invalid cursor" in wire.error(asked["reply"]):
            cursor, keys = "0", []


def ask_all_partitions(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """About a family that never changes."""
    roamer = wire.Roamer(db, STILL_FAMILY, chance, stay=20)
    questions: list[tuple[wire.Command, Any]] = [
        (["DBSIZE"], len(STILL)), (["KEYS", "*"], STILL),
        (["RANGE", "a", "z", "LIMIT", 150], [word for key in STILL[:150] for word in (key, "v")])]
    while not stop.wait(0.03):
        command, right = chance.choice(questions)
        if (asked := roamer.ask(*command))["out"] == "ok":
            pen.probe("W49", asked["reply"] == right, f"{command[0]} of {db} through"
                      f" {asked['host']} gave {str(asked['reply'])[:60]}", "lists and counts")


def delete_from_all_partitions(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    roamer = wire.Roamer(db, 1, chance, stay=20)
    for number in itertools.count():
        if stop.wait(0.1):
            return
        begin, end = f"swept:{number}:", f"swept:{number};"
        if (all(roamer.ask("SET", f"{begin}{key}", "v")["out"] == "ok" for key in range(16))
                and roamer.ask("DELRANGE", begin, end)["out"] == "ok"
                and (left := roamer.ask("RANGE", begin, end))["out"] == "ok"):
            pen.probe("W49", not left["reply"], f"DELRANGE of {db} left {left['reply']}", "deletes")


def cold_rows_are_right(db: str) -> list[int] | None:
    """As in tenants.py, but by a pipeline."""
    rows = [tenants.cold_row(row) for row in range(cells.COLD_ROWS)]
    replies = wire.Roamer(db).insist([["GET", key] for key, _ in rows])
    return [sum(got != value for got, (_, value) in zip(replies, rows))] if replies else None


def loops(seed: int) -> list[tenants.Loop]:
    def client(name: str, habit: str, pause_s: float) -> tenants.Loop:
        return lambda db, _, pen, stop: Client(name, db, habit, seed, pen, pause_s).run(stop)

    def plant_markers(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
        tenants.plant_markers(db, chance, pen, stop, place_form=b"{%05d}/")

    return [tenants.count_up, plant_markers, tenants.expire, tenants.publish, tenants.subscribe,
            go_round, scan_from_host_to_host, ask_all_partitions, delete_from_all_partitions,
            client("w", "waiter", 0.1),
            *(client(f"u{number}", "usual", 0.04) for number in range(3))]


def create(fleet: Fleet, db: str, *flags: str) -> None:
    fleet.must("db", "create", db, *flags, "--families", tenants.FAMILIES, "--password",
               wire.password(db), "--compression", "none", "--slice-size", "512KiB", "--interval",
               f"{tenants.INTERVAL_S}s")
    rows = [["SET", *tenants.cold_row(row)] for row in range(cells.COLD_ROWS)]
    if not (wire.Roamer(db).insist([*rows, ["SCRIPT", "LOAD", cells.SCRIPT]])
            and wire.Roamer(db, STILL_FAMILY).insist([["SET", key, "v"] for key in STILL])):
        raise RuntimeError(f"{db} could not be filled")


class Partitioned:
    """What its operator does."""

    def __init__(self, operator: Operator) -> None:
        self.operator, self.fleet, self.pen = operator, operator.fleet, operator.pen
        self.partitions = FIRST_PARTITIONS

    def deck(self) -> list[Any]:
        return [self.split, self.split, self.clone_partitions, self.purge_partitions]

    def create(self) -> None:
        create(self.fleet, DB, "--partitions", str(self.partitions))

    def split(self, chance: random.Random) -> None:
        self.partitions = min(self.partitions + chance.choice((1, 1, 2)), MOST_PARTITIONS)
        self.operator.insist(chance, "db", "set", DB, "--partitions", str(self.partitions), "--yes")
        if wrong := cold_rows_are_right(DB):
            self.pen.probe("W45", wrong == [0], f"wrong cold rows after a split: {wrong}")

    def purge_partitions(self, chance: random.Random) -> None:
        asked = time.time()
        if self.operator.insist(chance, "db", "purge", DB, "--wait") is not None:
            self.pen("claim", db=DB, through=asked, t0=asked, source="db purge")
            self.operator.urgent.set()

    def clone_partitions(self, chance: random.Random) -> None:
        """At any one moment, no counter is ahead of an earlier one, or more than one behind."""
        copy, before, began = f"{DB}.{next(self.operator.serial)}", read_ring(DB), time.time()
        self.pen("copying", db=copy, source=DB, moment_from=began)
        if self.operator.insist(chance, "db", "clone", DB, copy, done_if=("whole",)) is not None:
            self.pen("copied", db=copy, source=DB, t0=began, t1=(asked := time.time()))
            if shown := self.fleet.ask("db", "show", copy):
                sweeper.note_claim(self.pen, shown, asked, "db show")
            ring = read_ring(copy)
            whole = ring and ring == sorted(ring, reverse=True) and ring[0] <= ring[-1] + 1
            self.pen.probe("C1", whole and sum(ring or []) >= sum(before or []),
                           f"{copy} has the counters {ring}, and its source had {before}")
            wrong = cold_rows_are_right(copy)
            self.pen.probe("C1", wrong == [0], f"wrong cold rows in {copy}: {wrong}")
        self.operator.drop(chance, copy)
