"""A database that follows a real Redis through all of the faults, and must end equal to it."""
import hashlib
import itertools
import random
import subprocess
from typing import Any

from . import wire
from .chores import Operator
from .fleet import until
from .record import Flag

DB, FAMILIES = "mover", 2
READERS: dict[str, list[Any]] = {
    "string": ["GET"], "list": ["LRANGE", 0, -1], "set": ["SMEMBERS"], "hash": ["HGETALL"],
    "zset": ["ZRANGE", 0, -1, "WITHSCORES"], "stream": ["XRANGE", "-", "+"]}
STEP: list[wire.Command] = [["INCR", "steps"], ["APPEND", "tally", "x"], ["RPUSH", "trail", "x"]]
STEP_SCRIPT = "".join(f"redis.call{tuple(command)} " for command in STEP)
GLIMPSE: list[wire.Command] = [
    ["MULTI"], ["GET", "steps"], ["STRLEN", "tally"], ["LLEN", "trail"], ["EXEC"]]


def any_write(chance: random.Random, step: int) -> wire.Command:
    """Most leave another value if they are repeated, left out or put in another order."""
    n, other, member = chance.randrange(20), chance.randrange(20), chance.randrange(400)
    writes: list[wire.Command] = [
        ["INCRBY", f"count{n}", step], ["APPEND", f"text{n}", f"{step},"],
        ["SET", f"large{n}", f"{{m{step}:20000}}"], ["RPUSH", f"list{n}", step, member],
        ["LMOVE", f"list{n}", f"list{other}", "LEFT", "RIGHT"],
        ["SADD", f"set{n}", step, member], ["SPOP", f"set{n}"],
        ["HINCRBY", f"hash{n}", member, step], ["ZINCRBY", f"zset{n}", step, member],
        ["ZPOPMIN", f"zset{n // 4}"], ["XADD", f"stream{n}", "MAXLEN", 30, "*", "step", step],
        ["SET", f"brief{n}", step, "PX", 300], ["EXPIRE", f"text{n}", 100000 + step],
        ["COPY", f"hash{n}", f"copy{other}", "DB", 1, "REPLACE"], ["DEL", f"large{n}"]]
    return chance.choice(writes)


def contents(link: wire.Link) -> dict[str, Any]:
    """Each key's type, expiry and a digest of its value."""
    found = {}
    if wire.error(keys := link.call("KEYS", "*")):
        raise ConnectionError(keys)
    link.raw = True
    for key in keys:
        kind, expiry = link.pipeline([["TYPE", key], ["PEXPIRETIME", key]])
        if kind == "none":
            continue
        if wire.error(kind) or wire.error(expiry) or wire.error(
                value := link.call(READERS[kind][0], key, *READERS[kind][1:])):
            raise ConnectionError(key)
        if kind in ("set", "hash"):
            value = sorted(value if kind == "set" else zip(value[::2], value[1::2]))
        found[f"{link.family}/{key}"] = kind, expiry, hashlib.sha1(repr(value).encode()).hexdigest()
    return found


class LiveImport:
    def __init__(self, operator: Operator) -> None:
        self.operator, self.fleet, self.pen = operator, operator.fleet, operator.pen
        self.finished = False

    def start_the_source(self) -> None:
        """It ends with the trial's namespaces."""
        subprocess.Popen(
            ["redis-server", "--bind", wire.OUTSIDE, "--port", str(wire.CLIENT_PORT), "--save", "",
             "--repl-backlog-size", "256mb", "--repl-diskless-sync-delay", "0",
             "--protected-mode", "no", "--user", DB, "on", ">" + wire.password(DB), "~*", "+@all"],
            cwd=self.fleet.scratch, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        if not wire.Roamer(DB, hosts=[wire.OUTSIDE]).insist([["EVAL", STEP_SCRIPT, 0]]):
            raise RuntimeError("the source of the import did not start")

    def write(self, chance: random.Random, stop: Flag) -> None:
        links = [wire.Link(wire.OUTSIDE, DB, family, timeout=60) for family in range(FAMILIES)]
        for step in itertools.count():
            if stop.wait(0.02):
                return
            links[0].pipeline([["MULTI"], *STEP, ["EXEC"]] if step % 2
                              else [["EVAL", STEP_SCRIPT, 0]])
            chance.choice(links).pipeline([any_write(chance, step) for _ in range(3)])

    def follow(self, chance: random.Random) -> None:
        if self.operator.insist(
                chance, "db", "import", DB, "--from", f"redis://{wire.OUTSIDE}:{wire.CLIENT_PORT}",
                "--follow", "--password", wire.password(DB)) is None:
            raise RuntimeError("the import did not begin")

    def watch(self, chance: random.Random, stop: Flag) -> None:
        roamer = wire.Roamer(DB, chance=chance, stay=5)
        while not stop.wait(0.1):
            if (replies := roamer.insist(GLIMPSE, 1)) and not any(map(wire.error, replies[-1])):
                self.pen("glimpse", counts=[int(count or 0) for count in replies[-1]])
            if chance.random() < 0.1 and roamer.ask("SET", "intruder", "x")["out"] == "ok":
                self.pen.probe("W47", False, f"{DB} took a tenant's write while it followed")

    def finish(self, chance: random.Random) -> None:
        """Once `write` and `watch` have returned. The backlog is ample, so it has no cause to
        have stopped."""
        self.finished = self.operator.insist(
            chance, "db", "import", DB, "--finish", promise="W47") is not None

    def compare(self, chance: random.Random) -> None:
        def read(host: str) -> dict[str, Any]:
            found: dict[str, Any] = {}
            try:
                for family in range(FAMILIES):
                    with wire.Link(host, DB, family) as link:
                        found |= contents(link)
            except OSError:
                return {}
            return found

        if self.finished:
            self.pen("import compared", source=read(wire.OUTSIDE),
                     copy=until(lambda: read(chance.choice(wire.HOSTS)), 30))
