"""Drills of faults that last, and of clients and operators that don't wait them out."""

import contextlib
import glob
import itertools
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from subprocess import DEVNULL

from . import tenants, wire
from .drills import Drills, try_write
from .fleet import FAIL, READ, STALL, SYNC, SYNC_FOLDER, TWO_DISKS, WRITE, side_by_side, until
from .stage import DATABASES
from .wire import HOSTS
from .witness import Witness

FAILOVER_S = 5
# Long enough for what was deleted after the failover to come due.
LASTS_S = FAILOVER_S + 1.05 * tenants.INTERVAL_S + 5 + 8


class Lasting(Drills):
    @contextlib.contextmanager
    def _deadlines_hold(self, what: str, but: str | None = None,
                        promises: str = "B9 P1") -> Iterator[None]:
        """Every host but that one must go on purging in time, though the fault has not ended."""
        began = time.time()
        yield
        time.sleep(max(0, began + LASTS_S - time.time()))
        self.pen("steadfast", what=what, but=but, promises=promises, t0=began + FAILOVER_S)

    def leave_a_disk_stuck(self, chance: random.Random) -> None:
        """Also under a database that is only read, so that no commit waits on that disk."""
        witness = Witness(self.trial.operator)
        host = chance.choice([witness.shown()["primary"]] * 2 + witness.shown()["in_sync"])
        others = [one for one in HOSTS if one != host]
        disks = self.fleet.disks[host]
        disk = next((one for one in disks if witness.files_with(witness.secret, one)), disks[0])
        calls, part = WRITE | SYNC | SYNC_FOLDER | READ, chance.choice(("", "/files"))
        hits = self.fleet.knobs[host].hits()
        with self.levers.ailing("stalled disk", host, disk, calls, STALL, part=part):
            with self._deadlines_hold(what := f"{host}'s disk{part} is stuck", host):
                time.sleep(FAILOVER_S + 3)
                self.pen.probe("S19", witness.read(5, others) == {},
                               f"{what}, and a database that is only read serves")
                failing = [db for db in DATABASES if wire.error(try_write(db, others, 3))]
                self.pen.probe("S19", not failing, f"{what}, and these take no writes: {failing}")
            if self.fleet.knobs[host].hits() > hits:  # Or no call has met the fault.
                findings = (self.fleet.neap("doctor")[1] or {}).get("findings", [])
                self.pen.probe("S11", any(host in one["names"] for one in findings),
                               f"{what}, and `doctor` finds {findings}", "a stuck disk")
        self.trial.operator.drop(chance, witness.name)

    def fail_one_disk_of_two_now_and_then(self, chance: random.Random) -> None:
        """Nobody restarts the host. Its other disk's replicas must not be affected."""
        host = chance.choice(TWO_DISKS)
        disk, share = chance.choice(self.fleet.disks[host]), chance.choice((0.02, 0.2))
        with self.levers.fault("failed syncs", [host], disk, using="disk"):
            ages = []  # A host may start again within its process.
            with self.fleet.knobs[host].rule(disk + "/neap/log", SYNC, FAIL, share):
                for _ in range(25):
                    time.sleep(1)
                    ages.append(self.fleet.metric(host, "uptime_seconds"))
            starts = sum(later < age for age, later in itertools.pairwise(filter(None, ages)))
            self.pen.probe("S4", not starts, f"while {share:.0%} of the syncs of one of its two "
                           f"disks failed, {host} restarted {starts} times in 25 s")
            self.trial.recover("failed syncs", time.time())
            self.fleet.start(host)

    def fail_one_disk_of_two_while_etcd_is_down(self, chance: random.Random) -> None:
        """For a moment. Its databases wait for etcd, but those on the other disk must go on."""
        def serving() -> set[str]:
            refusals = side_by_side(lambda db: wire.error(try_write(db, HOSTS, 3)), DATABASES)
            return {db for db, refusal in zip(DATABASES, refusals) if not refusal}

        host = chance.choice(TWO_DISKS)
        disk = chance.choice(self.fleet.disks[host])
        with self.levers.fault("failed syncs", [host], disk, using="disk"):
            with self.levers.killed(wire.ETCD, "etcd killed"):
                with self.fleet.knobs[host].rule(disk + "/neap/log", SYNC, FAIL):
                    time.sleep(2)
                    before = serving()
                time.sleep(12)
                self.pen.probe("S4", not (lost := before - serving()), f"with etcd down, one of "
                               f"{host}'s disks failed, and {lost} stopped once it worked again")
            self.trial.recover("failed syncs", time.time())
            self.fleet.start(host)

    def leave_a_host_cut_off(self, chance: random.Random) -> None:
        host = self._primary(chance)
        with chance.choice((self.levers.paused([host]),
                            self.levers.cut("two-way cut", [host], wire.NODES))):
            with self._deadlines_hold(f"{host} is out of reach", host):
                pass

    def hold_up_a_backup(self, chance: random.Random) -> None:
        """Its command gets a moment of the processor now and then, as over a very slow link."""
        db, folder = chance.choice(("packed", "hot")), f"{self.fleet.scratch}/backups/slow"
        words = self.fleet.command("db", "backup", db, "--to", folder)
        with self.levers.fault("slow backup", [db]), self._deadlines_hold(
                f"{db} is backed up", promises="B9 P1 C8"):
            with subprocess.Popen(words, stdout=DEVNULL, stderr=DEVNULL) as it:
                end = time.time() + LASTS_S
                until(lambda: it.poll() is not None or glob.glob(f"{folder}/files/*"), 10, 0.001)
                while it.poll() is None and time.time() < end:
                    it.send_signal(signal.SIGSTOP)
                    time.sleep(1)
                    it.send_signal(signal.SIGCONT)
                    time.sleep(0.001)
                it.kill()
        shutil.rmtree(folder, ignore_errors=True)

    def give_up_on_a_frozen_primary(self, chance: random.Random) -> None:
        """Clients send it commands, wait, and close. Seconds later others write the same keys
        through the new primary. What the first ones sent must not run when it thaws."""
        witness = Witness(self.trial.operator)
        host = witness.shown()["primary"]
        others = [one for one in HOSTS if one != host]
        commands: list[wire.Command] = [
            ["SET", "a", "stale", "XX"], ["DEL", "b"], ["GETDEL", "c"], ["PEXPIRE", "d", 1],
            ["LPOP", "jobs"], ["BLPOP", "jobs", 0], ["BLMOVE", "jobs", "x", "LEFT", "LEFT", 0]]
        links = [wire.Link(host, witness.name) for _ in commands]
        with self.levers.fault("SIGSTOP", [host]):
            self.fleet.freeze(host)
            for link, command in zip(links, commands):
                link.send(command)
            time.sleep(2)
            for link in links:
                reset = struct.pack("2i", chance.randrange(2), 0)
                link.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, reset)
                link.close()
            time.sleep(3)
            writes = [["MSET", *(word for key in "abcd" for word in (key, "new"))],
                      ["DEL", "jobs"], ["RPUSH", "jobs", "1", "2", "3"]]
            if witness.write(writes, others):
                witness.reads |= {("GET", key): "new" for key in "abcd"}
                witness.reads["LRANGE", "jobs", "0", "-1"] = ["1", "2", "3"]
            self.fleet.signal(signal.SIGCONT, host)
        time.sleep(3)
        witness.testify("W39", f"{host} thawed with the commands of clients that had gone")
        self.trial.operator.drop(chance, witness.name)

    def change_families_under_a_client(self, chance: random.Random) -> None:
        """What `db set` reports as done holds at once, on connections that are open too. Half of
        the time the primary can't reach etcd."""
        witness = Witness(self.trial.operator)
        primary = witness.shown()["primary"]
        with wire.Link(chance.choice(HOSTS), witness.name, timeout=20) as link:
            if witness.neap("set", "--add-family", "b")[0] == 0:
                keys = [f"k{i:03}" for i in range(50)]
                replies = link.pipeline([["SELECT", 1], *(["SET", key, "v"] for key in keys)])
                self.pen.probe("W4", replies[0] == "OK", f"SELECT of a new family: {replies[0]}")
                if set(map(str, replies)) == {"OK"}:
                    self.pen.probe("W18", (found := link.scan(7)) == keys,
                                   f"SCAN of a new family gives {len(found)} of {len(keys)} keys")
        if witness.neap("set", "--default-ttl", "100s")[0] == 0:
            witness.write([["RPUSH", "queue", "old"]])
            time.sleep(3)
            if got := wire.Roamer(witness.name).insist(
                    [["MULTI"], ["RPUSH", "queue", "new"], ["TTL", "queue"], ["EXEC"]]):
                self.pen.probe("W21", got[-1][1] >= 99, f"a list that is written again under a "
                               f"default of 100 s has {got[-1][1]} s left")
        with self.levers.cut("two-way cut", [primary], wire.ETCD * chance.randrange(2)):
            if witness.neap("set", "--default-ttl", "0", "--timeout", "5s")[0] == 0:
                if got := wire.Roamer(witness.name).insist([["SET", "k", "v"], ["TTL", "k"]]):
                    self.pen.probe("W21", got[1] == -1, f"with no default, a key's TTL is {got[1]}")
        self.trial.operator.drop(chance, witness.name)

    def watch_what_is_refused(self, chance: random.Random) -> None:
        """A WATCH that got an error, or that a visit to another database interrupted."""
        witness = Witness(self.trial.operator)
        detours: list[list[wire.Command]] = [
            [["WATCH", "k", b"k" * 70000]],
            [["WATCH", "k"], ["AUTH", "hot", wire.password("hot")],
             ["AUTH", witness.name, witness.password]]]
        for detour in detours:
            with wire.Link(chance.choice(HOSTS), witness.name, timeout=20) as link:
                link.pipeline(detour)
                if witness.write([["SET", "k", "theirs"]]):
                    reply = link.pipeline([["MULTI"], ["SET", "k", "mine"], ["EXEC"]])[-1]
                    self.pen.probe("W9", reply != ["OK"], f"after {str(detour)[:80]} and a write "
                                   f"to the key, EXEC gets {reply}")
        self.trial.operator.drop(chance, witness.name)
