"""Drills that every trial runs once, for the promises that its load and faults don't reach."""

import contextlib
import hashlib
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence
from subprocess import DEVNULL
from typing import Any

from . import wire
from .drills import Drills, try_write
from .fleet import side_by_side, until
from .stage import DATABASES
from .wire import ETCD, HOSTS, TWIN, WORKERS
from .witness import Witness

MIB = 1 << 20
MOST_CONNECTIONS, REQUEST_MEMORY = 32768, 512 * MIB  # Of a host, by docs/tenants.md.


def resident_bytes(pid: int) -> int:
    with open(f"/proc/{pid}/statm") as file:
        return int(file.read().split()[1]) * resource.getpagesize()


def files_under(*folders: str) -> list[str]:
    return [f"{at}/{name}" for folder in folders for at, _, names in os.walk(folder)
            for name in names if not name.startswith("ballast")]


class Safeguards(Drills):
    def read_from_a_machine_that_stood_still(self, chance: random.Random) -> None:
        """It wakes in the belief that no time has passed, and that it still leads."""
        witness = Witness(self.trial.operator)
        host = witness.shown()["primary"]
        others = [one for one in HOSTS if one != host]
        reads: list[tuple[wire.Command, Any]] = [
            (["GET", "k"], "new"), (["MGET", "k"], ["new"]), (["EXISTS", "brief"], 0),
            (["EVAL", "return redis.call('GET', 'k')", 0], "new"), (["KEYS", "late*"], ["late"]),
            (["SETNX", "gone", "again"], 1), (["HGET", "first:hash", "f0"], "new")]
        with contextlib.ExitStack() as held:
            links = [held.enter_context(wire.Link(host, witness.name, timeout=20)) for _ in reads]
            if not witness.write([["MSET", "k", "old", "gone", "old"],
                                  ["SET", "brief", "v", "PX", 1500]], [host]):
                return
            for link in links:
                link.pipeline([["GET", "k"]] * 200)
            with self.levers.stood_still(host, chance):
                time.sleep(2)
                moved_on = witness.write([["MSET", "k", "new", "late", "v"], ["DEL", "gone"],
                                          ["HSET", "first:hash", "f0", "new"]], others)
                for link, (command, _) in zip(links, reads):
                    link.send(command)
            for link, (command, right) in zip(links, reads) if moved_on else ():
                with contextlib.suppress(OSError):
                    self.pen.observe("replies after a standstill", command=command, right=right,
                                     reply=(reply := link.read()))
                    if command[0] == "SETNX" and reply == 1:
                        witness.reads["GET", "gone"] = "again"
        if moved_on:
            witness.reads |= {("GET", "k"): "new", ("HGET", "first:hash", "f0"): "new"}
            self.pen.observe("reads after a standstill", struck=True, wrong=witness.wrong())
        self.trial.operator.drop(chance, witness.name)

    def carry_a_purges_date_about(self, chance: random.Random) -> None:
        witness = Witness(self.trial.operator)
        clone, restored = witness.name + ".clone", witness.name + ".restored"
        folder = f"{self.fleet.scratch}/backups/{witness.name}"

        def through(db: str) -> float:
            shown = self.fleet.ask("db", "show", db) or {}
            return (shown.get("purged_through")
                    or (shown.get("last_proved") or {}).get("purged_through") or 0)

        def expect_kept(db: str, after: str) -> None:
            self.pen.probe("C5", until(lambda: through(db) >= before, 20),
                           f"after {after}, {db} is purged through {through(db)}, not {before}")

        if not (before := until(lambda: through(witness.name), 20)):
            return self.pen.probe("C5", False, f"{witness.name} was purged, but has no date")
        with self.levers.killed(HOSTS, "power loss of all", chance):
            pass
        self.trial.recover("a restart", time.time())
        expect_kept(witness.name, "a restart")
        spare = witness.stranger(chance)
        insist = self.trial.operator.insist
        if insist(chance, "db", "move", witness.name, "--to", spare) is not None:
            expect_kept(witness.name, "a move")
        if insist(chance, "db", "clone", witness.name, clone, done_if=("whole",)) is not None:
            expect_kept(clone, "a clone")
        insist(chance, "db", "backup", witness.name, "--to", folder)
        if insist(chance, "db", "restore", restored, "--from", folder,
                  done_if=("whole",)) is not None:
            expect_kept(restored, "a restore")
        for db in (clone, restored, witness.name):
            self.trial.operator.drop(chance, db)

    def delete_most_of_a_database(self, chance: random.Random) -> None:
        """It is not due for a week, and nobody purges it afterwards."""
        witness, rows, kept, size = Witness(self.trial.operator), 6000, 2400, 4000
        path = witness.files_with(witness.secret, *(
            folder + "/files" for host in HOSTS for folder in self.fleet.folders(host)))[0]

        def stored() -> int:
            """On the host that has most."""
            sizes = dict.fromkeys(HOSTS, 0)
            for host in HOSTS:
                for file in self.fleet.files(host):
                    if os.path.basename(file)[:16] == os.path.basename(path)[:16]:
                        with contextlib.suppress(OSError):
                            sizes[host] += os.path.getsize(file)
            return max(sizes.values())

        written = all(witness.write([["SET", f"row{row}", f"{{row{row}:{size}}}"]
                                     for row in range(at, at + 100)]) for at in range(0, rows, 100))
        if (written and witness.neap("purge", "--wait")[0] == 0 and stored() > 2 * kept * size
                and witness.write([["DEL", *(f"row{row}" for row in chance.sample(
                    range(rows), rows - kept))]])):
            self.pen.probe("S17", until(lambda: stored() < 2 * kept * size, 60, 0.5),
                           f"a minute after the last write, {stored()} bytes hold {kept * size}")
            witness.testify("S17", "its dead space was reclaimed")
        self.trial.operator.drop(chance, witness.name)

    def be_a_greedy_tenant(self, chance: random.Random) -> None:
        """It asks its primary for more replies, time and connections than that has."""
        witness = Witness(self.trial.operator)
        host, most_files = witness.shown()["primary"], resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        pid = self.fleet.processes[host].pid
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

        def expect_neighbours_served(what: str) -> None:
            replies = side_by_side(lambda db: wire.error(try_write(db, [host], 5)), DATABASES)
            self.pen.probe("T5", not any(replies), f"beside {what}, {host} answers {replies}")

        def connect(held: contextlib.ExitStack) -> wire.Link:
            return held.enter_context(wire.Link(host, witness.name))

        witness.write([["SET", "large", "{large:4000000}"]])
        with self.levers.fault("greedy tenant", [host], using="tenant"):
            with contextlib.ExitStack() as held:
                before = resident_bytes(pid)
                for link in [connect(held) for _ in range(16)]:
                    link.send(*[["GET", "large"]] * 32)
                time.sleep(2)
                self.pen.probe("T5", (grown := resident_bytes(pid) - before) < REQUEST_MEMORY,
                               f"2 GB of unread replies made {host} grow by {grown} bytes")
                expect_neighbours_served("2 GB of unread replies")
            with contextlib.ExitStack() as held:
                for link in [connect(held) for _ in range(8)]:
                    link.send(*[["EVAL", "while true do end", 0]] * 4)
                expect_neighbours_served("endless scripts")
            with contextlib.ExitStack() as held:
                count, share, refusal = 0, min(MOST_CONNECTIONS // 2, most_files * 3 // 4), ""
                try:
                    while count <= share:
                        connect(held)
                        count += 1
                except OSError as why:
                    refusal = str(why)
                self.pen.probe("T5", count <= share, f"a tenant has {count} connections to {host}")
                self.pen.say(f"after {count} connections: {refusal}")
                expect_neighbours_served(f"{count} connections")
        self.trial.operator.drop(chance, witness.name)

    def abort_nodes(self, chance: random.Random) -> None:
        """They start with default settings, on a machine that allows core files."""
        os.makedirs(folder := self.fleet.scratch + "/cores", exist_ok=True)
        most = resource.getrlimit(resource.RLIMIT_CORE)[1]
        for node in (chance.choice(HOSTS), chance.choice(WORKERS)) if most else ():
            words = ["prlimit", f"--core={most}", *self.fleet.serving_words(node, node)]
            words += ["--dir", *self.fleet.folders(node)] if node in HOSTS else []
            with self.levers.killed([node]), subprocess.Popen(
                    words, cwd=folder, stdin=DEVNULL, stdout=DEVNULL, stderr=DEVNULL) as process:
                ready = until(lambda: self.fleet.ready(node), 20)
                os.kill(process.pid, signal.SIGABRT)
                end = os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
                if ready and end:
                    self.pen.probe("P11", end.si_code == os.CLD_KILLED and not os.listdir(folder),
                                   f"{node} ended with {end}, and left {os.listdir(folder)}")

    def _run(self, words: Sequence[str]) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(words, stdin=DEVNULL, capture_output=True, text=True, timeout=60)

    def replace_the_credentials(self, chance: random.Random) -> None:
        """Whoever kept the old ones could use them until then, and can't afterwards."""
        shutil.copytree(setup := self.fleet.scratch + "/setup", self.fleet.scratch + "/old-setup")

        def with_the_old(*words: str) -> "subprocess.CompletedProcess[str]":
            return self._run(self.fleet.command(*words, setup="old-setup"))

        def rotate() -> bool:
            words = [self.fleet.program, "credentials", "rotate", "--dir", setup]
            return self._run(words).returncode == 0

        if not until(lambda: with_the_old("db", "show", "hot").returncode == 0, 20):
            raise RuntimeError("a copy of the credentials does not work")
        with self.levers.fault("credentials replaced", ["credentials"]):
            for step in (1, 2, 3):
                self.pen.probe("T2", until(rotate, 40, 0.5), f"step {step} of `credentials rotate`")
                for member in ETCD if step != 2 else ():
                    with self.levers.killed([member], "etcd killed"):
                        pass
                    until(lambda: all(one["up"] for one in (self.fleet.ask("status") or {}).get(
                        "etcd", [{"up": False}])), 20, 0.3)
                failing = [db for db in DATABASES if wire.error(try_write(db, HOSTS, 3))]
                self.pen.probe("T2", not failing, f"after step {step}, {failing} take no writes")
            time.sleep(5)
        name, spare = "stranger", wire.ADDRESS[TWIN]
        with subprocess.Popen(
                [*self.fleet.serving_words(WORKERS[0], TWIN, "old-setup"), "--name", name,
                 f"--peer={spare}:7402", f"--http={spare}:7400"],
                stdin=DEVNULL, stdout=DEVNULL, stderr=DEVNULL) as stranger:
            for words in (("db", "show", "hot"), ("db", "create", name, "--timeout", "3s")):
                self.pen.probe("T2", (done := with_the_old(*words)).returncode == 1,
                               f"with the old credentials, `{' '.join(words)}` gives {done}")
            if stranger.poll() is None:
                known = [self.fleet.ask("pool", "show"), self.fleet.ask("db", "list")]
                self.pen.probe("T2", all(known) and name not in str(known),
                               f"a worker with the old credentials has not joined: {known[0]}")
            stranger.kill()

    def search_for_secrets(self, chance: random.Random) -> None:
        """Hosts' disks, etcd's folders and backups have no password, nor a hash without salt."""
        scratch = self.fleet.scratch
        credentials = [path for path in files_under(scratch + "/setup")
                       if re.search("/(credentials|authority)/", path)]
        shared = [path for path in credentials if os.stat(path).st_mode & 0o077]
        self.pen.probe("T6", credentials and not shared, f"others may read {shared}")
        passwords = [wire.password(db).encode() for db in DATABASES]
        hashes = [hashlib.sha256(password) for password in passwords]
        secrets = passwords + [form for one in hashes
                               for form in (one.digest(), one.hexdigest().encode())]
        self.fleet.ask("db", "backup", "dense", "--to", scratch + "/backups/searched")
        for place in ("disks", "data", "backups"):
            found, paths = [], files_under(f"{scratch}/{place}")
            for path in paths:
                with contextlib.suppress(OSError), open(path, "rb") as file:
                    data = file.read().rstrip(b"\0")
                    found += [path] * any(secret in data for secret in secrets)
            self.pen.probe("T6", paths and not found,
                           f"of {len(paths)} files in {place}, these have a password: {found}")
