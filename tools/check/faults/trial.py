"""One run: a storm of faults under load, the recovery, and a rest in which purging must finish."""

import contextlib
import json
import math
import random
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .chores import NOT_COPIED, TENANTS, Operator
from .cluster import HOSTS, MORTAL, NODES, PASSWORD, Cluster, CommandFailed
from .ledger import Ledger
from .markers import SEEN, Marker, Markers, session, word
from .nemesis import Nemesis
from .patches import Letters, PatchNemesis, garbled
from .record import Broken, Record

# Once the faults stop, as in docs/promises.md.
SERVE_WITHIN_S = 20
SETTLE_WITHIN_S = 60
# An earlier override could hide whether a database would have recovered alone.
OVERRIDE_AFTER_S = 10
LATENESS_S = 5
LATENESS = 0.05  # In intervals.
CATCH_UP = 0.6


@dataclass(frozen=True)
class Plan:
    build: Path
    seed: int
    storm_s: float
    gap_s: float
    interval_s: int
    large: bool

    @property
    def slice_kib(self) -> int:
        return 8192 if self.large else 128


def eventually(seconds: float, promise: str, objections: Callable[[], list[str]]) -> None:
    deadline = time.time() + seconds
    while True:
        try:
            found = objections()
        except CommandFailed as error:
            found = [str(error)]
        if not found:
            return
        if time.time() > deadline:
            raise Broken(f"{promise} within {seconds:.0f} s, but {'; '.join(found[:5])}")
        time.sleep(0.2)


class Trial:
    def __init__(self, plan: Plan, cluster: Cluster, record: Record) -> None:
        self.plan = plan
        self.cluster = cluster
        self.record = record
        self.nemesis = (PatchNemesis if plan.large else Nemesis)(cluster, record, plan.seed)
        self.markers = Markers(cluster, record)
        self.operator = Operator(cluster, record, self.markers, self.nemesis.old_disks,
                                 plan.slice_kib)
        self.ledgers = [Ledger(cluster, record, self.markers, name)
                        for name in NOT_COPIED[:2] if plan.large]
        self.letters = Letters(cluster, record, self.markers, NOT_COPIED[2])
        self.history = cluster.folder / "history.jsonl"
        self.copies = cluster.folder / "copies.json"
        self.phases: dict[str, list[float]] = {}
        self.merges = 0
        self.settled = math.inf
        self.upgrading = bool(cluster.outdated)

    def run(self) -> None:
        with contextlib.ExitStack() as stack:
            for node in NODES:
                self.cluster.start(node)
                stack.callback(self.cluster.reap, node)
            self.create()
            recorder = stack.enter_context(self.start_recorder())
            stack.callback(recorder.kill)
            self.record.attempt(self.storm)
            self.nemesis.undo_until(math.inf)
            if self.record.attempt(self.recover):
                self.record.attempt(self.rest)
            self.record.stop()
            self.record.attempt(partial(self.read_back, recorder))
            for ledger in self.ledgers:
                self.record.attempt(ledger.read_back)
            self.record.attempt(partial(self.cluster.check_alive, NODES))
            for check in (self.check_history, self.check_phases, self.check_files,
                          self.check_password, self.check_coverage, self.cluster.check_logs):
                self.record.attempt(check)

    def create(self) -> None:
        eventually(60, "the nodes should start", lambda: [] if self.cluster.neap("status")[
            "hosts"]["up"] == len(HOSTS) else ["a host is not up"])
        # Slow enough that faults find jobs under way.
        self.cluster.neap("pool", "set", "--worker-rate", "16MiB")
        self.cluster.neap("cluster", "set", "--interval", f"{self.plan.interval_s}s",
                          "--slice-size", f"{self.plan.slice_kib}KiB",
                          "--compression", "lz4" if self.plan.large else "none")
        self.cluster.neap("db", "create", *TENANTS, "--families", "a,b,c", "--password", PASSWORD)
        self.phases = {name: self.phases_of(name) for name in TENANTS}
        if self.plan.large:
            self.letters.load()
            self.ledgers.append(self.letters)

    def start_recorder(self) -> subprocess.Popen[str]:
        self.copies.write_text("[]")
        return subprocess.Popen(
            [*MORTAL, str(self.plan.build / "audit"), "record", str(self.history), "--cluster",
             str(self.cluster.file), "--db", *TENANTS, "--password", PASSWORD, "--families", "2",
             "--clients", "32", "--keys", "400", "--value-size", "500", "--think", "5ms",
             "--for", "1d", "--copies", str(self.copies)], stderr=subprocess.PIPE, text=True)

    def storm(self) -> None:
        steps: list[Callable[[random.Random], None]] = [
            self.operator.work, self.operator.work, self.operator.show, self.churn,
            *(partial(self.markers.plant, name) for name in TENANTS),
            *(ledger.work for ledger in self.ledgers)]
        for number, step in enumerate(steps):
            self.record.repeat(partial(step, random.Random(f"{self.plan.seed} step {number}")))
        self.record.repeat(self.count_merges)
        self.record.repeat(self.try_to_finish_upgrade)
        self.nemesis.storm(self.plan.storm_s, self.plan.gap_s)

    def churn(self, chance: random.Random) -> None:
        """Overwrites bulky keys that lie among the recorded ones, so that their slices merge."""
        with contextlib.suppress(OSError), \
                session(chance.choice(self.cluster.clients), chance.choice(TENANTS[:2])) as call:
            for _ in range(20):
                call("MSET " + " ".join(f"k{chance.randrange(1000)}-bulk {word(500)}"
                                        for _ in range(30)))
        time.sleep(0.1)

    def count_merges(self) -> None:
        """A worker forgets its count when it restarts, so this is a lower bound."""
        self.record.stopping.wait(1)
        with contextlib.suppress(CommandFailed):
            workers = self.cluster.neap("pool", "show")["workers"]
            self.merges = max(self.merges, sum(worker.get("merges") or 0 for worker in workers))

    def try_to_finish_upgrade(self) -> None:
        """It is refused while any node is old or silent."""
        self.record.stopping.wait(0.3)
        if not self.upgrading:
            return
        try:
            self.cluster.neap("upgrade", "--finish", "--timeout", "5s")
        except CommandFailed:
            return
        if self.cluster.outdated:
            raise Broken(f"the upgrade was finished before that of {self.cluster.outdated}")
        self.upgrading = False
        self.record.say("OPERATOR upgrade --finish: done")

    def recover(self) -> None:
        self.record.say("the faults have stopped")
        self.record.stopping.set()
        began = time.time()
        eventually(SERVE_WITHIN_S, "every database should take writes",
                   partial(self.not_serving, began + OVERRIDE_AFTER_S))
        self.record.say(f"every database takes writes, {time.time() - began:.1f} s later")
        self.record.stop()
        self.operator.tidy_up()
        eventually(SETTLE_WITHIN_S, "every copy should be in sync", self.cluster.unsettled)
        self.settled = time.time()
        self.record.say(f"every copy is in sync, {self.settled - began:.1f} s later")

    def not_serving(self, override_from: float) -> list[str]:
        for one in self.cluster.neap("db", "list"):
            if one["state"] == "unavailable" and time.time() > override_from:
                self.accept_loss_if_due(one["name"])
        for name in TENANTS + [copy.name for copy in self.operator.copies if copy.finished]:
            try:
                with session(self.cluster.clients[0], name) as call:
                    call("INCR probe")
            except OSError as error:
                return [f"{name}: {error}"]
        return []

    def accept_loss_if_due(self, name: str) -> None:
        """The one outage that is expected: of two replicas in sync, one has lost its disk and the
        other has restarted. That other still has every write, so the history must still hold."""
        shown = self.cluster.neap("db", "show", name)
        others = set(shown["in_sync"]) - {self.nemesis.victim}
        if (len(shown["in_sync"]), len(others)) == (2, 1) and "accept-loss" in str(
                shown["why_unavailable"]):
            self.cluster.neap("db", "accept-loss", name, "--on", *others, "--yes")
            self.record.say(f"OPERATOR db accept-loss {name}: done")
            self.record.count("operator: overrides")

    def rest(self) -> None:
        """Each marker must go by its deadline, though nothing prompts its slice."""
        interval = self.plan.interval_s
        left = {marker: LATENESS_S + max(marker.deleted + (1 + LATENESS) * interval,
                                         self.settled + CATCH_UP * interval)
                for marker in self.markers.deleted if not self.operator.is_in_a_copy(marker)}
        markers = len(left)
        # A search can miss a marker that moves between files, so it takes two to say it has gone.
        clean = 0
        while clean < 2:
            time.sleep(0.3)
            now = time.time()
            sightings = self.markers.search(list(left))
            clean = 0 if sightings else clean + 1
            for sighting in sightings:
                if left[sighting.marker] < now:
                    raise Broken(f"a purge deadline was missed: {sighting}")
        self.record.count("markers purged in time", markers)
        self.record.say(f"every marker has gone, {time.time() - self.settled:.1f} s after that")

    def read_back(self, recorder: subprocess.Popen[str]) -> None:
        self.copies.write_text(json.dumps(
            [{"source": copy.source, "name": copy.name, "from": copy.began, "to": copy.ended}
             for copy in self.operator.copies if copy.finished]))
        recorder.terminate()
        _, errors = recorder.communicate()
        if recorder.returncode != 0:
            raise Broken(f"every key should be readable, but: {errors}")

    def check_history(self) -> None:
        done = subprocess.run([self.plan.build / "audit", "check", self.history],
                              capture_output=True, text=True)
        if done.returncode != 0:
            raise Broken(f"{self.history}: {done.stderr}")
        self.record.say(done.stdout.strip())

    def phases_of(self, name: str) -> list[float]:
        return [family["phase"] for family in self.cluster.neap("db", "show", name)["families"]]

    def check_phases(self) -> None:
        copies = {copy.name: copy.source for copy in self.operator.copies if copy.finished}
        for name in [*TENANTS, *copies]:
            if (now := self.phases_of(name)) != (first := self.phases[copies.get(name, name)]):
                raise Broken(f"the phases of {name} were {first}, and are {now}")

    def check_files(self) -> None:
        self.cluster.neap("pool", "pause")
        eventually(self.plan.interval_s + LATENESS_S, "hosts should keep only their live files",
                   self.stray_files)

    def stray_files(self) -> list[str]:
        """`db verify` also fails on a file that is damaged or missing, or if replicas differ."""
        replicas = [replica for one in self.cluster.neap("db", "list")
                    for replica in self.cluster.neap("db", "verify", one["name"])["replicas"]]
        found = []
        for host in HOSTS:
            own = [replica for replica in replicas if replica["host"] == host]
            folder = self.cluster.data(host)
            live, stored = sum(one["files"] for one in own), len(list(folder.rglob("files/*")))
            if stored != live:
                found.append(f"{host} has {stored} files, of which {live} are live")
            if len(list(folder.rglob("checkpoints/*"))) > len(own):
                found.append(f"{host} has the checkpoint of a replica that has left")
            found += [f"{path} remains" for path in [*folder.rglob("*.part"),
                                                     *self.cluster.unlinked_files(host)]]
        return found

    def check_password(self) -> None:
        if sightings := self.markers.search([Marker(PASSWORD, "the password", "", 0, 0)]):
            raise Broken(f"the tenants' password is in {sightings[0].path}")

    def check_coverage(self) -> None:
        """A run in which these never happened would prove nothing about them."""
        self.record.count("periodic rewrites", self.cluster.neap("rewrites")["rewrites"])
        self.record.count("merges, at least", self.merges)
        if self.upgrading:
            raise Broken("the upgrade was not finished in the storm: give it longer, with --for")
        needed = ["periodic rewrites", SEEN]
        if self.plan.large:
            needed.append("secrets learnt as symbols")
            self.record.count("patches garbled", garbled(self.cluster))
        for what in needed:
            if self.record.counts[what] == 0:
                raise Broken(f"the run had no {what}")
