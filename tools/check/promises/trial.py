"""One trial, from an empty cluster to a full record: drills, then rounds of overlapping faults,
then calm."""
import argparse
import itertools
import multiprocessing
import random
import re
import shutil
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from multiprocessing.process import BaseProcess
from typing import Any

from . import drills, faults, live_import, partitioned, splitting, steady, sweeper, tenants, wire
from .aims import AtJobs, AtPrimaries
from .drills import Drills
from .false_claims import FalseClaims
from .fleet import RESTLESS, shell, side_by_side, until
from .lasting import Lasting
from .ledgers import LEDGERS, PARTITIONED
from .lone import Lone
from .mixups import Mixups
from .old_members import OldMembers
from .operating import Operating
from .replica_counts import ReplicaCounts
from .replies import Replies
from .rewinds import Rewinds
from .round_trips import RoundTrips
from .safeguards import Safeguards
from .stage import DATABASES, Stage, Stuck
from .standstill import Standstill
from .ways_out import WaysOut
from .wire import HOSTS, NODES, WORKERS

DEADLINE_S = 1.05 * tenants.INTERVAL_S + 5


def dealer(
    seed: int, deck: list[Callable[..., Any]], only: Sequence[str]
) -> Iterator[Callable[..., Any]]:
    """Cards in a seeded order, each once before any comes twice."""
    deck = [card for card in deck if card.__name__ in only] or deck
    for deal in itertools.count():
        yield from random.Random(f"{seed} {deal}").sample(deck, len(deck))


class Trial(Stage):
    def __init__(self, options: argparse.Namespace, scratch: str, logs: str) -> None:
        super().__init__(options, scratch, logs)
        self.live_import = live_import.LiveImport(self.operator)
        self.stop_ledgers = threading.Event()
        self.later_load: list[threading.Thread] = []
        self.round_trips = RoundTrips(self)

    def run(self) -> None:
        self.set_up()
        load = [
            self.fork(
                tenants.run_all,
                db,
                tenants.loops_of(db, self.seed),
                self.seed,
                self.pen,
                self.stop_load,
            )
            for db in DATABASES
        ]
        load.append(
            self.fork(tenants.run_all, "hot", [tenants.flood], -self.seed, self.pen, self.stop_load)
        )
        if self.partitioned:
            load.append(self.fork(tenants.run_all, partitioned.DB, partitioned.loops(self.seed),
                                  self.seed, self.pen, self.stop_load))
        sweeps = self.fork(
            sweeper.Sweeper(self.fleet, self.pen).run, self.databases, self.stop_sweeps, self.urgent
        )
        self.fork(sweeper.watch_lag, self.pen, self.stop_sweeps)
        self.fork(self.fleet.delay_line.run)
        self.thread(self.fleet.supervise)
        self.thread(self.count_desks)
        self.thread(sweeper.watch_cpu_waits, self.fleet, self.pen, self.stop_sweeps)
        beside = [
            self.thread(steady.run, self.options.neap, self.fleet.scratch + "/steady", self.pen),
            self.thread(Lone(self).run),
        ]
        try:
            time.sleep(4)
            if self.options.upgrade_from:
                self.roll_forward()
            else:
                self.use_the_new_format()
            self.drills([drills.Drills], self.options.drills)
            self.drills([Mixups, WaysOut, Lasting], self.options.aimed)
            self.each_once(Safeguards(self), FalseClaims(self), ReplicaCounts(self),
                           OldMembers(self))
            finishing = self.options.upgrade_from and self.thread(self.finish_the_upgrade)
            self.storm()
            if finishing:
                finishing.join()
            self.fleet.ask("pool", "set", "--worker-rate", "0")
            self.each_once(Replies(self), Operating(self), splitting.Splitting(self),
                           self.round_trips, Standstill(self))
            self.calm(load, sweeps)
            for thread in beside:  # The new site takes their ports.
                thread.join()
            self.lose_power_and_read_back()
            self.pen("finished")
        except Stuck as why:
            self.pen.say(f"giving up: {why}")
        finally:
            self.stop_load.set()
            self.stop_sweeps.set()
            for process in load + [sweeps]:
                process.join(30)
            drills.check_diagnostics(self.fleet, self.pen)
            self.fleet.kill(*NODES)

    def fork(self, function: Any, *arguments: Any) -> BaseProcess:
        (
            process := multiprocessing.get_context("fork").Process(
                target=function, args=arguments, daemon=True
            )
        ).start()
        return process

    def set_up(self) -> None:
        self.fleet.start(*NODES)
        if not until(lambda: all(map(self.fleet.ready, HOSTS + WORKERS)), 60):
            raise RuntimeError("the nodes did not start: see their logs")
        self.fleet.ask(
            "cluster",
            "set",
            "--replace-after",
            f"{self.REPLACE_AFTER_S}s",
            "--interval",
            f"{tenants.INTERVAL_S}s",
            "--yes",
        )
        for db, tenant in tenants.TENANTS.items():
            self.fleet.must(
                "db",
                "create",
                db,
                "--families",
                tenants.FAMILIES,
                "--password",
                wire.password(db),
                "--compression",
                tenant.compression,
                "--slice-size",
                tenant.slice_size,
                "--interval",
                f"{self.intervals[db]}s",
            )
            tenants.prepare(db)
        if self.partitioned:
            self.partitioned.create()
        self.round_trips.veteran.create(self.chance_for("veteran"))
        self.recover("the start", time.time())

    def count_desks(self) -> None:
        last = dict.fromkeys(HOSTS, 0.0)
        while True:
            time.sleep(2)
            for host in HOSTS:
                if now := self.fleet.metric(host, "desk_commands_total"):
                    what = (
                        "reads at desks" if host in RESTLESS else "reads at desks that load opened"
                    )
                    self.pen(
                        "count", what=what, n=int(now - last[host] if now >= last[host] else now)
                    )
                    last[host] = now

    def give_up_wiped_folders(self) -> None:
        """As docs/disks.md says, or `purged_through` would be unknown for the rest of the trial.
        Call it only when every folder that a host has left is gone for good."""
        if self.fleet.on_earlier_program or self.damage.old_images:
            return
        left = set(re.findall(r"(host-\d) no longer finds its data folder (\w+)",
                              str(self.fleet.neap("purges")[1])))
        for host in sorted({host for host, _ in left}):
            with self.levers.stopped(host):
                self.fleet.to_give_up[host] = {folder for one, folder in left if one == host}
            until(lambda: self.fleet.ready(host), 30)
            self.recover(f"{host} gave up its former folders", time.time())
            self.settle(verify=False)

    def drills(self, kinds: Sequence[type[Drills]], seconds: float) -> None:
        """As many as fit the time. Consecutive seeds begin at different ones."""
        decks = itertools.zip_longest(*(kind(self).deck() for kind in kinds))
        deck, end = [drill for some in decks for drill in some if drill], time.time() + seconds
        deck = [drill for drill in deck if drill.__name__ in self.options.only] or deck
        for number in itertools.count(self.seed * 5):
            self.settle(verify=False)
            self.give_up_wiped_folders()
            if time.time() > end:
                return
            self.pen.say(f"drill: {(drill := deck[number % len(deck)]).__name__}")
            drill(self.chance_for("drill", number))
            self.recover(drill.__name__, time.time())

    def each_once(self, *kinds: Drills) -> None:
        for drill in (drill for kind in kinds for drill in kind.deck()):
            if not self.options.only or drill.__name__ in self.options.only:
                self.pen.say(f"drill: {drill.__name__}")
                drill(self.chance_for("drill", drill.__name__))
                self.recover(drill.__name__, time.time())
                self.settle(verify=False)
                self.give_up_wiped_folders()

    def roll_forward(self) -> None:
        """Restarts one node at a time on the new program. The cluster keeps its old format."""
        for node in self.chance.sample(NODES, len(NODES)):
            with self.levers.stopped(node):
                self.fleet.on_earlier_program.remove(node)
            self.recover(f"the upgrade of {node}", time.time())
            self.settle(verify=False)

    def finish_the_upgrade(self) -> None:
        """At some moment of the storm when every node can be heard."""
        time.sleep(self.chance_for("upgrade").uniform(0, self.options.storm / 2))
        # It asks if the catalog has been rebuilt. The release marks each expiry of a family's.
        finish = ("upgrade", "--finish", "--old-expiries", "tenant")
        done = until(lambda: self.fleet.ask(*finish, limit=20), 180, 0.5)
        self.pen.probe("W25", done, f"`upgrade --finish` says {done}")
        self.use_the_new_format()

    def use_the_new_format(self) -> None:
        self.thread(self.billing.run, self.chance_for("billing"), self.stop_load)
        self.live_import.start_the_source()
        self.add_load(self.live_import.write)
        for db, partitions in LEDGERS.items():
            self.ledgers.create(self.chance_for("create", db), db, partitions)
            self.later_databases.append(db)
            self.thread(self.ledgers.write, db, self.chance_for(db), self.stop_ledgers)
        self.live_import.follow(self.chance_for("import"))
        self.later_databases.append(live_import.DB)
        self.add_load(self.live_import.watch)
        self.copies.start_the_archive()
        self.ledgers.await_the_archive()

    def add_load(self, loop: Callable[..., None]) -> None:
        chance = self.chance_for("load", len(self.later_load))
        self.later_load.append(self.thread(loop, chance, self.stop_load))

    def storm(self) -> None:
        """Each round has an operator at work, damage to one host's data, and several faults that
        overlap."""

        def mishap(make: Callable[..., Any], chance: random.Random) -> None:
            time.sleep(chance.uniform(0, 5))
            with make(chance):
                time.sleep(chance.uniform(0, chance.choice((1, 3, 6, 9))))

        only, operator = self.options.only, self.operator
        damages, mishaps = dealer(self.seed, self.damage.deck(), only), dealer(
            self.seed, faults.Mishaps(self.levers).deck(), only
        )
        purged = [db for db in DATABASES if db != "quiet"]
        aimed = dealer(self.seed, AtPrimaries(self.levers, DATABASES).deck()
                       + AtJobs(self.levers, purged).deck(), only)
        errands = [
            dealer(self.seed, deck, only)
            for deck in (
                [operator.move, operator.move, operator.drain, operator.change_settings],
                [operator.clone, operator.back_up_and_restore],
                [operator.purge],
                [operator.purge, operator.short_lived],
                [self.copies.restore_from_the_archive] * 2 + [self.copies.export_and_import],
                *([self.partitioned.deck()] if self.partitioned else []),
                *self.ledgers.decks(),
                [Rewinds(self.ledgers).rewind_and_undo],
                [self.copies.erase_from_the_archive, self.copies.check_what_it_claims],
            )
        ]

        def plan(number: int) -> tuple[Callable[..., Any], str]:
            self.damage.prepare(
                damage := next(damages), victim := self.chance_for("victim", number).choice(HOSTS)
            )
            return damage, victim

        end, upcoming = time.time() + self.options.storm, plan(0)
        for number in itertools.count():
            if time.time() > end:
                while self.damage.old_images:  # They were for the round that does not come.
                    shutil.rmtree(self.damage.old_images.pop())
                return self.give_up_wiped_folders()
            (damage, victim), upcoming = upcoming, plan(number + 1)
            chance = self.chance_for("round", number)
            self.fleet.ask(
                "pool", "set", "--worker-rate", chance.choice(("0", "0", "48MiB")), limit=5
            )

            def errand(deal: Iterator[Callable[..., Any]], chance: random.Random) -> None:
                for _ in range(2):
                    time.sleep(chance.uniform(0, 3))
                    next(deal)(chance)

            working = [
                self.thread(errand, deal, self.chance_for("errand", number, i))
                for i, deal in enumerate(errands)
            ]
            self.pen.say(f"round {number}: {damage.__name__} on {victim}")
            damage(victim, chance)
            for thread in [
                self.thread(mishap, next(mishaps), self.chance_for("mishap", number, i))
                for i in range(chance.choice((3, 5, 7)))
            ] + [
                self.thread(mishap, next(aimed), self.chance_for("aimed", number, i))
                for i in range(2)
            ]:
                thread.join()
            self.recover(f"round {number} ({damage.__name__})", time.time(), victim)
            for thread in working:
                thread.join()
            self.settle(verify=True)
            self.give_up_wiped_folders()

    def calm(self, load: list[BaseProcess], sweeps: BaseProcess) -> None:
        """No operator purges anything from here on, so the deadline is kept by periodic rewrites
        alone."""
        self.pen.say("calm")
        self.thread(self.copies.keep_less)
        self.thread(self.billing.read_the_bill, True)
        members = until(self.fleet.etcd_is_whole, 30, 0.5)
        if {"an etcd member emptied", "an etcd member rolled back"} & self.levers.inflicted:
            self.pen.probe(
                "S18", members, "all of etcd's members are up once the faults have stopped"
            )
        lodger = self.thread(
            drills.check_tenants, self.fleet, self.pen, self.operator, self.chance_for("tenants")
        )
        time.sleep(tenants.INTERVAL_S)
        self.stop_load.set()
        for process in load:
            process.join(30)
        for thread in (lodger, *self.later_load):
            thread.join()
        finishing = self.thread(self.live_import.finish, self.chance_for("finish"))
        time.sleep(DEADLINE_S + 1.5)
        self.pen("end of the wait", rewrites=self.fleet.ask("rewrites"))
        self.stop_sweeps.set()
        sweeps.join(30)
        self.billing.read_the_bill(calm=True)
        self.copies.search_the_archive()
        finishing.join()
        self.count_partitions(PARTITIONED, self.ledgers.partitions)
        if self.partitioned:
            self.count_partitions(partitioned.DB, self.partitioned.partitions)

    def lose_power_and_read_back(self) -> None:
        names, lost_at = {one["name"] for one in self.fleet.ask("db", "list")}, time.time()
        with self.levers.killed(NODES, "power loss of all", self.chance):
            self.stop_ledgers.set()
            self.ledgers.restore_the_site(lost_at, names)
        self.recover("the last power loss", time.time())
        side_by_side(self.read_back, self.databases)
        self.ledgers.read_back()
        self.live_import.compare(self.chance)
        self.settle(verify=True)


def main(options: argparse.Namespace) -> None:
    """Runs as the first process of new network, mount and process namespaces."""
    scratch = options.inside
    shell("mount", "-t", "tmpfs", "-o", "size=4g", "scratch", scratch)
    trial = Trial(options, scratch, options.out + "/logs")
    try:
        trial.run()
    except Exception:
        trial.pen("mishap", text=traceback.format_exc())
        traceback.print_exc()
    finally:
        trial.pen.bind(options.out + "/record.jsonl.gz")
