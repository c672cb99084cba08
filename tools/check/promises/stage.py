"""What the parts of a trial share: the fleet, its operator and its faults, and the waits for it to
recover."""
import argparse
import multiprocessing
import random
import threading
import time
import traceback
from collections.abc import Sequence
from typing import Any

from . import cells, chores, edits, faults, partitioned, record, sweeper, tenants, wire
from .at_rest import list_and_count
from .billing import Billing
from .copies import Copies
from .fleet import Fleet, side_by_side, until
from .ledgers import Ledgers
from .wire import HOSTS

DATABASES = list(tenants.TENANTS)


class Stuck(Exception):
    """The cluster did not recover, so the trial can't go on."""


class Stage:
    REPLACE_AFTER_S = 6

    def __init__(self, options: argparse.Namespace, scratch: str, logs: str) -> None:
        self.options, self.seed, self.pen = options, options.seed, record.Pen(scratch)
        self.chance = self.chance_for("trial")
        self.shown: dict[str, Any] = {}
        memory, sync_us = self.chance.choice(("8MiB", "32MiB", "256MiB")), self.chance.choice(
            (100, 500, 1500)
        )
        self.intervals = {db: tenant.interval_s for db, tenant in tenants.TENANTS.items()}
        if options.crowded:
            self.intervals["sliced"] = tenants.INTERVAL_S
        self.pen(
            "trial",
            seed=self.seed,
            interval=tenants.INTERVAL_S,
            intervals=self.intervals,
            program=options.neap,
            memory=memory,
            sync_us=sync_us,
        )
        self.fleet = Fleet(options.neap, scratch, logs, self.pen, memory, sync_us,
                           options.upgrade_from)
        self.stop_load, self.stop_sweeps, self.urgent = (multiprocessing.Event() for _ in range(3))
        self.levers, self.operator = faults.Levers(self.fleet, self.pen), chores.Operator(
            self.fleet, self.pen, self.urgent
        )
        self.damage = faults.Damage(self.levers)
        self.copies, self.billing = Copies(self.operator), Billing(self.fleet, self.pen)
        # The last release has no partitions.
        self.partitioned = None if options.upgrade_from else partitioned.Partitioned(self.operator)
        self.databases = DATABASES + [partitioned.DB] * bool(self.partitioned)
        self.ledgers = Ledgers(self.operator, self.copies)
        self.later_databases: list[str] = []  # They have clients of their own.

    def chance_for(self, *purpose: Any) -> random.Random:
        """What one step draws does not depend on how the others turned out."""
        return random.Random(f"{self.seed} {purpose}")

    def thread(self, function: Any, *arguments: Any) -> threading.Thread:
        def guarded() -> None:
            try:
                function(*arguments)
            except Exception:
                self.pen("mishap", text=traceback.format_exc())
                traceback.print_exc()

        (thread := threading.Thread(target=guarded, daemon=True)).start()
        return thread

    def recover(self, after: str, ended: float, victim: str | None = None,
                databases: Sequence[str] = ()) -> None:
        """Notes how long after `ended` each database takes a write, and waits until all have every
        copy, undamaged."""

        def first_write(db: str) -> Any:
            probes = [["SET", "probe", "x"], ["GET", "00000"]]
            if db in (partitioned.DB, partitioned.HALVES):
                probes.append(["DELRANGE", "probe", "probe~"])
            return wire.Roamer(db, timeouts=(2,)).insist(probes, 23) and time.time() - ended

        databases = databases or self.databases
        for db, seconds in zip(databases, side_by_side(first_write, databases)):
            shown = {} if seconds else self.fleet.ask("db", "show", db) or {}
            self.pen(
                "recovery",
                db=db,
                after=after,
                t0=ended,
                seconds=seconds,
                victim=victim,
                in_sync=shown.get("in_sync"),
                why=shown.get("why_unavailable"),
            )
            if not seconds:
                self.pen.say(
                    f"!! {db} does not serve: {shown.get('why_unavailable')}; in sync:"
                    f" {shown.get('in_sync')}"
                )
                self.pen("diagnosis", db=db, shown=shown, why=self.fleet.ask("why", db))
                code, _, complaint = self.fleet.neap(
                    "db", "accept-loss", db, "--yes", "--timeout", "20s"
                )
                self.pen.say(f"`db accept-loss` exits {code}: {complaint}")
                if code != 0:
                    for (
                        undo
                    ) in (
                        self.damage.undos
                    ):  # No operator could do this, but it lets the trial go on.
                        undo()
                    first_write(db)
        for host in HOSTS:
            if self.fleet.deaths(host) >= 2 and until(lambda: self.fleet.ready(host), 5):
                with self.levers.stopped(
                    host
                ):  # Or it would be kept from leading for up to 40 s, and nothing would settle.
                    pass
                until(lambda: self.fleet.ready(host), 10)
        self.pen("serving")

    def settle(self, verify: bool) -> None:
        problems: list[Any] = []
        databases = self.databases + self.later_databases

        def whole() -> bool:
            self.shown = {one["name"]: one for one in self.fleet.ask("db", "list") or []}
            return all(
                self.shown.get(db, {}).get("state") == "serving" for db in databases
            ) and all(map(self.fleet.ready, HOSTS))

        def sound() -> bool:
            nonlocal problems
            problems = [
                one[1:]
                for one in side_by_side(
                    lambda db: self.fleet.neap("db", "verify", db), databases
                )
                if one[0] != 0
            ]
            return not problems

        settled = until(lambda: whole() and (not verify or sound()), 90, 0.2)
        states = {
            db: (one["state"], one["in_sync"])
            for db, one in self.shown.items()
            if one["state"] != "serving"
        }
        self.pen.probe(
            "S14",
            settled,
            f"within 90 s every copy is back in sync and passes `db verify`: {states} {problems}",
        )
        if not settled:
            self.pen(
                "diagnosis",
                why=[self.fleet.ask("why", db) for db in states],
                doctor=self.fleet.neap("doctor")[1],
            )
            raise Stuck(states)
        self.pen("settled")

    def count_partitions(self, db: str, wanted: int) -> None:
        count = len((self.fleet.ask("db", "show", db) or {}).get("partitions", ()))
        self.pen.probe("W45", count == wanted, f"{db} has {count} of {wanted} partitions")
        self.pen("count", what=f"partitions of {db} at the end", n=count)

    def read_back(self, db: str, spread: bool = False) -> None:
        """Every cell that there has been, the counter, the cold rows, and a SCAN of it all."""
        ages = range(int(time.time() - self.pen.began) + 1)
        names = (
            {cells.hot_cell(slot, age) for slot in range(cells.SLOTS) for age in ages}
            | set(map(cells.large_cell, ages))
            | {"whole"}
        )
        if spread := spread or db == partitioned.DB:
            names = set(map(partitioned.tagged, names))
        roamer = wire.Roamer(db)
        for cell in map(cells.Cell, sorted(names)) if db != "quiet" else ():

            def read() -> bool:
                op = dict(cell=cell.name, form="multi", cmds=cell.dump())
                if (link := roamer.connected()) and not cells.perform(
                    link, db, [op], self.pen, final=True
                ):
                    roamer.leave()
                return op.get("out") == "ok" and not any(
                    wire.outcome(one) != "ok" for one in op["reply"]
                )

            if not until(read, 20):
                return self.pen.probe("B1", False, f"{cell.name} of {db} can't be read at the end")
        if db in edits.DATABASES:
            edits.read_back(db, self.pen)
        self.pen("tick", db=db, final=True, **roamer.ask("INCR", "tick"))
        self.pen.probe(
            "B1",
            (wrong := (partitioned if spread else tenants).cold_rows_are_right(db)) == [0],
            f"wrong cold rows in {db} at the end: {wrong}",
        )
        with wire.Link(self.chance.choice(wire.hosts_of(db)), db) as link:
            until(lambda: list_and_count(link, self.pen), 20)
        asked = time.time()
        if shown := self.fleet.ask("db", "show", db):
            sweeper.note_claim(self.pen, shown, asked, "db show")
