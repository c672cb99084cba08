"""One fault at a time, under load, for the promises that say how service goes on through that
fault."""
import contextlib
import random
import shutil
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any

from . import sweeper, tenants, wire
from .chores import Operator
from .faults import Deck, Fault
from .fleet import FAIL, LAG, READ, STALL, SYNC, TWO_DISKS, WRITE, Fleet, side_by_side, until
from .record import Pen
from .stage import DATABASES, Stage
from .wire import ETCD, HOSTS, NODES, WORKERS, Command

INSPECTING = [["status"], ["db", "list"], ["db", "show", "hot"], ["host", "list"], ["pool", "show"],
              ["purges"]]
PROBES = [["SET", "probe", "x"], ["HSET", "probe:hash", "f", "x"]]


def try_write(
    db: str, hosts: Sequence[str], seconds: float, command: Command = ("SET", "probe", "x")
) -> Any:
    """The reply from one of the hosts that took the write, or else the last refusal."""

    def through(host: str) -> Any:
        try:
            with wire.Link(host, db, timeout=seconds) as link:
                return link.call(*command)
        except OSError as why:
            return {"err": str(why)}

    return min(side_by_side(through, hosts), key=lambda reply: bool(wire.error(reply)))


class Drills(Deck):
    def __init__(self, trial: Stage) -> None:
        self.trial, self.fleet, self.pen, self.levers = trial, trial.fleet, trial.pen, trial.levers

    def _primary(self, chance: random.Random) -> str:
        return str(self.trial.shown[chance.choice(DATABASES)]["primary"])

    def _failover(self, promise: str, host: str, fault: Fault) -> None:
        """How long after the fault each database that has a replica there takes a write, through
        another host."""

        began = 0.0

        def wait_for_write(roamer: wire.Roamer) -> Any:
            return roamer.insist(PROBES, 20) and time.time() - began

        others = [one for one in HOSTS if one != host]
        roamers = [
            wire.Roamer(db, hosts=others, stay=10**6)
            for db in DATABASES
            if host in self.trial.shown[db]["in_sync"]
        ]
        side_by_side(wire.Roamer.connected, roamers)
        striking = time.time()
        with fault:
            began = time.time()
            waits = side_by_side(wait_for_write, roamers)
            self.pen(
                "failover",
                promise=promise,
                host=host,
                t0=began,
                unsure_s=began - striking,
                seconds={one.db: wait for one, wait in zip(roamers, waits)},
            )
        side_by_side(wire.Roamer.leave, roamers)

    @contextlib.contextmanager
    def _harmless(self, promise: str, what: str, but: str | None = None) -> Iterator[None]:
        """No request may fail meanwhile, unless it goes through the host `but`."""
        began = time.time()
        yield
        time.sleep(0.5)
        self.pen("harmless", promise=promise, what=what, but=but, t0=began)

    @contextlib.contextmanager
    def _handing_over(self, what: str, but: str | None = None) -> Iterator[None]:
        """It is harmless, and the longest wait of a small write to each database is noted."""
        stop = threading.Event()

        def write(db: str) -> None:
            roamer = wire.Roamer(db, hosts=[host for host in HOSTS if host != but], stay=10**6)
            writes = [roamer.ask(*PROBES[0])]
            while not stop.wait(0.02):
                writes += [roamer.ask(*probe[:-1], len(writes)) for probe in PROBES]
            roamer.leave()
            longest = max(writes, key=lambda one: float(one["t1"] - one["t0"]))
            self.pen("pause", db=db, what=what, **longest)

        writers = [self.trial.thread(write, db) for db in DATABASES]
        with self._harmless("S5", what, but):
            yield
        stop.set()
        for writer in writers:
            writer.join()

    def _inquest(
        self, what: str, hosts: Sequence[str], databases: Sequence[str] = DATABASES
    ) -> None:
        """`status` must name each database that takes no writes, before and after it is asked, and
        must do so twice running."""

        def stuck() -> dict[str, str]:
            replies = side_by_side(lambda db: wire.error(try_write(db, hosts, 1.5)), databases)
            return {db: reply for db, reply in zip(databases, replies) if reply}

        unnamed = before = stuck()
        for _ in range(2):
            code, status, complaint = self.fleet.neap("status")
            self.pen.probe("S15", code == 0, f"{what}: `status` exits {code}: {complaint}")
            if code != 0:
                return
            named = {
                one["name"]
                for kind in ("unavailable", "slowed")
                for one in status["databases"][kind]
            }
            # It can't name what it has said may be out of sight.
            if not status["databases"]["complete"]:
                named |= set(databases) - {
                    one["name"] for one in self.fleet.ask("db", "list") or []
                }
            if unnamed := {db: why for db, why in unnamed.items() if db not in named}:
                unnamed = {db: why for db, why in stuck().items() if db in unnamed}
            if not unnamed:
                break
        if before:
            self.pen.probe(
                "S11",
                not unnamed,
                f"{what}: {sorted(before)} take no writes, and `status` leaves out {unnamed}"
                + f". It counts {status['databases']['total']}, and complete is"
                f" {status['databases']['complete']}"
                * bool(unnamed),
            )
        asked = sorted(before.keys() & named)
        told = dict(zip(asked, side_by_side(self._silent_about, asked)))
        for db in stuck().keys() & told.keys() if told else ():
            self.pen.probe("S11", not told[db], f"{what}: {db} takes no writes, and {told[db]}")

    def _silent_about(self, db: str) -> str:
        """Which of `why` and `doctor` finds nothing wrong. `why` may fail to find it at all."""
        code, why, _ = self.fleet.neap("why", db)
        if code == 0 and not any(one["severity"] == "problem" for one in why["findings"]):
            return f"`why` says {why['findings']}"
        return "`doctor` exits 0" * (self.fleet.neap("doctor")[0] == 0)

    def kill_a_primary(self, chance: random.Random) -> None:
        host = self.trial.shown[db := chance.choice(DATABASES)]["primary"]
        with wire.Link(
            chance.choice([one for one in HOSTS if one != host]), db, timeout=20
        ) as waiter:
            waiter.send(["BLPOP", "awaited", 15])
            time.sleep(0.3)
            self._failover("S1", host, self.levers.killed([host]))
            pushed = wire.Roamer(db).insist([["RPUSH", "awaited", "job"]])
            self.pen.probe(
                "S16",
                (got := waiter.read()) == ["awaited", "job"] or not pushed,
                f"a client that was blocked through a failover got {got}",
            )

    def freeze_a_primary(self, chance: random.Random) -> None:
        host = self._primary(chance)
        self._failover(
            "S2",
            host,
            chance.choice(
                (self.levers.paused([host]), self.levers.cut("two-way cut", [host], NODES))
            ),
        )

    def stall_a_primarys_disk(self, chance: random.Random) -> None:
        host = self._primary(chance)
        self._failover(
            "S19",
            host,
            self.levers.ailing("stalled disk", host, self.fleet.disks[host][0], SYNC, STALL),
        )

    def stop_a_primary(self, chance: random.Random) -> None:
        with contextlib.ExitStack() as down:
            with self._handing_over("SIGTERM", host := self._primary(chance)):
                down.enter_context(self.levers.stopped(host))

    def move_and_drain(self, chance: random.Random) -> None:
        host = self._primary(chance)
        with self._handing_over("a move and a drain"):
            done = [
                self.fleet.neap(
                    "db", "move", chance.choice(DATABASES), "--to", chance.choice(HOSTS)
                ),
                self.fleet.neap("host", "drain", host, "--yes"),
                self.fleet.neap("host", "undrain", host),
            ]
        self.pen.probe(
            "S5",
            all(code == 0 for code, _, _ in done),
            f"a move, a drain and an undrain end with {[one[::2] for one in done]}",
        )

    def stop_etcd(self, chance: random.Random) -> None:
        def jobs() -> float:
            return sum(self.fleet.metric(worker, "finished_jobs_total") for worker in WORKERS)

        with self.levers.killed(ETCD, "etcd killed"), self._harmless("S6", "etcd down"):
            time.sleep(1.5)
            before = jobs()
            self.pen.probe(
                "S6",
                until(lambda: jobs() > before, tenants.INTERVAL_S),
                "the pool finishes jobs while etcd is down",
            )
            for words in INSPECTING:
                self.pen.probe("S15", self.fleet.ask(*words), f"`{' '.join(words)}` with etcd down",
                               "etcd down")

    def stop_the_pool(self, chance: random.Random) -> None:
        with self.levers.killed(WORKERS, "pool killed"):
            time.sleep(3)
            self.pen.probe(
                "S7",
                not wire.error(reply := try_write("quiet", HOSTS, 2)),
                f"with no pool a quiet tenant's write gets {reply}",
            )

    def fill_a_disk_under_a_wrong_clock(self, chance: random.Random) -> None:
        shown = self.trial.shown[db := chance.choice(DATABASES)]
        host, wrong = chance.choice(shown["in_sync"]), chance.choice(shown["in_sync"])
        wire.Roamer(db).insist([["SET", "doomed", "x"]])
        with self.levers.wrong_clock(wrong, chance.choice((-3600, 3600))), self.levers.full(
            host, self.fleet.disks[host], 8 << 20
        ):
            time.sleep(2)
            deleted = wire.Roamer(db).insist([["DEL", "doomed"], ["GET", "tick"]], 5)
            self.pen.probe(
                "S8", deleted, f"with {host} full, {db} answers a delete and a read with {deleted}"
            )
            self._inquest(f"{host} is full and {wrong}'s clock is wrong", HOSTS)

    def lose_one_disk_of_two(self, chance: random.Random) -> None:
        host = chance.choice(TWO_DISKS)
        with self.levers.ailing(
            "disk errors", host, chance.choice(self.fleet.disks[host]), WRITE | SYNC | READ, FAIL
        ):
            pid = self.fleet.processes[host].pid
            time.sleep(4.5)
            failing = [db for db in DATABASES if wire.error(try_write(db, [host], 3))]
            self.pen.probe(
                "S4",
                not failing and self.fleet.processes[host].pid == pid,
                f"4.5 s after {host} lost a disk, it runs on, and these fail through it: {failing}",
                "one disk of two lost",
            )

    def slow_a_host(self, chance: random.Random) -> None:
        host = chance.choice([host for host in HOSTS if host not in TWO_DISKS])

        def waited_for() -> list[str]:
            return [
                one["name"] for one in self.fleet.ask("db", "list") or [] if host in one["in_sync"]
            ]

        if not waited_for():
            return
        with self.levers.ailing("slow disk", host, self.fleet.disks[host][0], SYNC, LAG):
            began = still = asked = time.time()
            while (waiting := waited_for()) and asked < began + 10:
                still, asked = asked, time.time()
            self.pen(
                "failover",
                promise="S3",
                host=host,
                t0=began,
                unsure_s=time.time() - still,
                seconds={"all": None if waiting else still - began},
            )

    def lose_the_catalog(self, chance: random.Random) -> None:
        """While it is empty, both hosts of a database with two copies are paused, so that it and
        others can take no writes."""
        self.fleet.neap("cluster", "set", "--replicas", 2)
        self.fleet.neap("db", "create", "pair", "--password", wire.password("pair"))
        self.fleet.neap("cluster", "set", "--replicas", 3)
        wire.Roamer("pair").insist([["SET", "k", "v"]])
        hosts = self.fleet.ask("db", "show", "pair")["replicas"][:chance.choice((1, 2, 2))]
        with self.levers.killed(ETCD, "etcd emptied"):
            for member in ETCD:
                shutil.rmtree(self.fleet.member_folder(member))
        with self.levers.fault("catalog empty", ["catalog"]):
            time.sleep(2)
            failing = [db for db in DATABASES if wire.error(try_write(db, HOSTS, 3))]
            self.pen.probe(
                "S10", not failing, f"with the catalog lost, these take no writes: {failing}"
            )
            for words in INSPECTING:
                self.pen.observe("etcd empty", words=words, code=self.fleet.neap(*words)[0])
            with self.levers.paused(hosts):
                time.sleep(2.5)
                self._inquest(
                    f"with etcd empty and {hosts} paused",
                    [one for one in HOSTS if one not in hosts],
                    DATABASES + ["pair"],
                )
            if chance.random() < 0.5:
                with self.levers.killed(HOSTS, "power loss of all", chance):
                    pass

            said: Any = None

            def rebuilt() -> bool:
                nonlocal said
                said = self.fleet.neap("catalog", "rebuild", "--timeout", "15s")
                return said[0] == 0 and not said[1]["frozen"] and not said[1]["unheard"]

            self.pen.probe("S10", until(rebuilt, 45, 0.5), f"`catalog rebuild` says {said}")
        self.pen.probe(
            "S10",
            (kept := wire.Roamer("pair").insist([["GET", "k"]], 20)) == ["v"],
            f"after the rebuild, pair's key reads {kept}",
            "reads after a rebuild",
        )
        self.trial.operator.drop(chance, "pair")

    def keep_a_host_away(self, chance: random.Random) -> None:
        host = self._primary(chance)

        def replaced() -> bool:
            return all(
                host not in one["in_sync"] and len(one["in_sync"]) >= 3
                for one in self.fleet.ask("db", "list") or [{"in_sync": []}]
            )

        with self.levers.killed([host]):
            self.pen.probe(
                "S13",
                until(replaced, self.trial.REPLACE_AFTER_S + 30, 0.5),
                f"{host} stays away, and is replaced",
            )
            for row in self.fleet.ask("purges") or []:
                if host in self.trial.shown.get(row["name"], {}).get("replicas", []):
                    self.pen.probe(
                        "P10",
                        host in row["away"],
                        f"`purges` names {host}, which is away with old data: {row}",
                        "a host that is away",
                    )


def check_tenants(fleet: Fleet, pen: Pen, operator: Operator, chance: random.Random) -> None:
    """Logins, limits and a change of password, on a database that has no other clients."""

    def login(db: str, secret: str) -> wire.Link | None:
        with contextlib.suppress(OSError):
            return wire.Link(chance.choice(HOSTS), db, secret=secret)
        return None

    fleet.neap("db", "create", "lodger", "--password", wire.password("lodger"), "--families", "a,b")
    for db, secret in (
        ("hot", wire.password("lodger")),
        ("lodger", wire.password("hot")),
        ("hot", "default"),
        ("nobody", "x"),
    ):
        pen.probe(
            "T1", not login(db, secret), f"a login to {db} with a password that is not its own"
        )
    with wire.Link(chance.choice(HOSTS), "lodger") as link:
        pen.probe(
            "T1",
            link.pipeline([["GET", "tick"], ["DBSIZE"]]) == [None, 0],
            "a new tenant sees no keys",
        )
        pen.observe("SENTINEL about another", other="hot", masters=link.call("SENTINEL", "MASTERS"),
                    address=link.call("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "hot"))
        link.call("SET", "k", "v")
        too_much: Sequence[tuple[str, Command]] = (
            ("key", ["MSET", "k", "w", b"k" * 65537, "v"]),
            ("value", ["SET", "k", bytes((16 << 20) + 1)]),
            ("member", ["SADD", "s", "a", b"m" * 64513]),
            ("string", ["SETRANGE", "k", 16 << 20, "x"]),
            ("script", ["EVAL", "redis.call('SET', 'k', 'w') while true do end", 0]),
        )
        for what, command in too_much:
            replies = link.pipeline([command, ["GET", "k"], ["DBSIZE"]])
            pen.probe(
                "T4",
                wire.error(replies[0]) and replies[1:] == ["v", 1],
                f"too long a {what} gets {replies}",
            )
        fleet.neap(
            "db", "set", "lodger", "--family", "b", "--default-ttl", "100s", "--max-ttl", "200s"
        )
        replies = link.pipeline(
            [
                ["SELECT", 1],
                ["SET", "d", 1],
                ["SET", "m", 1, "EX", 9999],
                ["PERSIST", "m"],
                ["TTL", "d"],
                ["TTL", "m"],
            ]
        )
        pen.probe(
            "W21",
            0 < replies[-2] <= 100 and 0 < replies[-1] <= 200,
            f"under a default and a longest TTL: {replies}",
        )
    links = [wire.Link(host, "lodger") for host in HOSTS]
    fleet.neap("db", "set", "lodger", "--password", "another-7c1e9b04")
    time.sleep(5)
    for link in links:
        reply = {"err": "closed"}
        with contextlib.suppress(OSError), link:
            reply = link.call("GET", "k")
        pen.probe(
            "T3",
            wire.error(reply),
            f"5 s after the password changed, an old connection to {link.host} gets {reply}",
        )
    operator.restore_damaged(chance)
    operator.drop(chance, "lodger")


def check_diagnostics(fleet: Fleet, pen: Pen) -> None:
    for node in HOSTS + WORKERS:
        with open(f"{fleet.logs}/{node}.log", "rb") as file:
            log = file.read()
        pen.observe("log lines", lines=log.decode("latin-1").split("\n")[:-1])
        text = log + fleet.http(node, "/metrics").encode("latin-1")
        leaks = [
            word
            for word in (b"-7c1e9b04", b":ttl:", b'"metric"', b"{u0.", b":whole:", b":c0-")
            if word in text
        ]
        pen.probe(
            "P7",
            not leaks and not sweeper.markers_in(text),
            f"{node}'s log and metrics hold {leaks}",
        )
        if crashes := [
            line
            for line in text.splitlines()
            if any(sign in line for sign in (b"Sanitizer", b"runtime error:", b"neap: bug at"))
        ]:
            pen.probe("S12", False, f"{node} logged {crashes[0][:300]!r}")
