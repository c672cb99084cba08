"""Clients whose every request and reply is held against model.py.

They work on cells: a few keys of one type, in two families, under a prefix of their own. A few
cells are hot at a time, and the older ones are still visited. The cell `whole` is all of a third
family, so that FLUSHDB can be checked too. """
import hashlib
import itertools
import random
import time
import zlib
from collections.abc import Callable
from typing import Any

from . import wire
from .record import Event, Flag, Pen
from .wire import Command

TYPES = ("string", "hash", "set", "list", "zset", "stream", "string", "list")
SLOTS, COLD_ROWS, WHOLE_FAMILY, LONG_TTL_S = 5, 3000, 2, 36000
SCRIPT = """
local replies, at = {}, 1
while at <= #ARGV do
  local last = at + tonumber(ARGV[at])
  replies[#replies + 1] = redis.pcall(unpack(ARGV, at + 1, last))
  at = last + 1
end
if KEYS[1] then error({err = 'ERR on purpose'}) end
return replies"""
SCRIPT_SHA = hashlib.sha1(SCRIPT.encode()).hexdigest()
READ_ALL: dict[str, list[Any]] = {
    "string": ["GET"],
    "large": ["GET"],
    "hash": ["HGETALL"],
    "set": ["SMEMBERS"],
    "list": ["LRANGE", 0, -1],
    "zset": ["ZRANGE", 0, -1, "WITHSCORES"],
    "stream": ["XRANGE", "-", "+"],
}
BLOCKING = ("BLPOP", "BLMOVE", "BZPOPMIN")


class Cell:
    def __init__(self, name: str) -> None:
        mix = zlib.crc32(name.encode())
        self.name, self.prefix = (
            name,
            f"{mix % COLD_ROWS:05d}:{name}:",
        )  # Among the cold rows, so that all slices are written.
        self.type = (
            "large"
            if name.startswith("large")
            else "hash" if name == "whole" else TYPES[(mix >> 12) % len(TYPES)]
        )
        self.a, self.b, self.counter = (self.prefix + key for key in "abn")
        self.families = (WHOLE_FAMILY,) if name == "whole" else (0, 1)
        self.member_size = (24, 300, 900)[(mix >> 20) % 3]

    def read_all(self, key: str) -> list[Any]:
        return [READ_ALL[self.type][0], key, *READ_ALL[self.type][1:]]

    def dump(self) -> list[Command]:
        """Reads of all that it holds, for one transaction that starts and ends in family 0."""
        reads: list[Command] = [
            read
            for key in (self.a, self.b)
            for read in (self.read_all(key), ["MGET", key], ["TTL", key])[self.type == "large":]
        ]
        reads += [["GET", self.counter]] + [["XPENDING", self.a, "g"]] * (self.type == "stream")
        blocks: list[list[Command]] = [[["SELECT", family], *reads] for family in self.families]
        return [*itertools.chain(*blocks), ["SELECT", 0]]


def hot_cell(slot: int, age_s: float) -> str:
    return f"c{slot}-{int(age_s // (3 + 2 * slot))}"


def large_cell(age_s: float) -> str:
    return f"large-{int(age_s // 40)}"


def on_the_wire(op: Event) -> list[Command]:
    if op["form"] in ("multi", "watched"):
        return [["MULTI"], *op["cmds"], ["EXEC"]]
    if "script" in op["form"]:
        head = ["EVALSHA", SCRIPT_SHA] if op["n"] % 2 else ["EVAL", SCRIPT]
        keys = [1, op["cell"]] if op["form"] == "failing script" else [0]
        return [head + keys + [word for command in op["cmds"] for word in (len(command), *command)]]
    return list(op["cmds"])


def perform(link: wire.Link, db: str, ops: list[Event], pen: Pen, **facts: Any) -> bool:
    """Sends the operations as one pipeline, and records each. False if the connection broke."""
    for op in ops:
        op.update(
            db=db,
            conn=f"{facts.get('client', 'audit')}.{link.number}",
            host=link.host,
            family=link.family,
            n=next(link.numbers),
            out="lost",
            reply=None,
        )
    batches, sent, sound = list(map(on_the_wire, ops)), time.time(), True
    try:
        link.send(*itertools.chain(*batches))
        for op, batch in zip(ops, batches):
            *queued, reply = [link.read() for _ in batch]
            op.update(reply=reply, out=wire.outcome(reply), t1=time.time())
            if complaints := [one for one in queued if wire.error(one)]:
                op["queued"] = complaints[0]
    except OSError:
        sound = False
    for op in ops:
        pen("op", **{"t0": sent, "t1": time.time(), **op, **facts})
    return sound


class Client:
    """`habit` is usual, waiter (blocking pops only), large or whole."""

    def __init__(self, name: str, db: str, habit: str, seed: int, pen: Pen, pause_s: float) -> None:
        self.name, self.db, self.habit, self.pen, self.pause_s = name, db, habit, pen, pause_s
        self.chance, self.serial = random.Random(f"{seed} {db} {name}"), itertools.count()
        self.roamer = wire.Roamer(db, chance=self.chance)

    def run(self, stop: Flag) -> None:
        while not stop.is_set():
            if not self.roamer.link:
                self.roamer.family = (
                    WHOLE_FAMILY if self.habit == "whole" else self.chance.choice((0, 0, 1))
                )
            if link := self.roamer.connected():
                for ops in self.visit():
                    if not perform(link, self.db, ops, self.pen, client=self.name):
                        self.roamer.leave()
                        break
            time.sleep(self.chance.expovariate(1 / self.pause_s))

    def pick_cell(self) -> Cell:
        age = time.time() - self.pen.began
        age *= self.chance.random() if self.chance.random() < 0.12 and self.habit != "large" else 1
        slot = self.chance.choices(range(SLOTS), [1 / (rank + 1) for rank in range(SLOTS)])[0]
        return Cell(
            {"whole": "whole", "large": large_cell(age)}.get(self.habit) or hot_cell(slot, age)
        )

    def visit(self) -> list[list[Event]]:
        """The pipelines to send next, one after another, on one connection."""
        cell, dice = self.pick_cell(), self.chance.random()

        def op(form: str, *commands: Command, cell: Cell = cell) -> Event:
            return dict(cell=cell.name, form=form, cmds=list(commands))

        def some(most: int) -> list[list[Any]]:
            return [self.command(cell) for _ in range(self.chance.randint(2, most))]

        if self.habit == "waiter":
            waits = {
                "list": [["BLPOP", cell.b, 1], ["BLMOVE", cell.a, cell.b, "LEFT", "RIGHT", 1]],
                "zset": [["BZPOPMIN", cell.b, 1]],
            }
            return (
                [[op("plain", self.chance.choice(waits[cell.type]))]] if cell.type in waits else []
            )
        if self.habit == "whole" and dice < 0.25:
            return [
                [
                    (
                        op("multi", ["DBSIZE"], cell.read_all(cell.a))
                        if dice < 0.12
                        else op("plain", ["FLUSHDB"])
                    )
                ]
            ]
        if dice < 0.55:
            return [[op("plain", self.command(cell))]]
        if dice < 0.72:
            mixed = [
                self.chance.choice((cell, cell, self.pick_cell()))
                for _ in range(self.chance.randint(2, 3 if cell.type == "large" else 6))
            ]
            return [[op("plain", self.command(one), cell=one) for one in mixed]]
        if dice < 0.84 and self.habit != "whole":
            here = self.roamer.family
            return [
                [
                    op(
                        "multi",
                        self.command(cell),
                        ["SELECT", 1 - here],
                        *(self.command(cell, 1 - here) for _ in range(2)),
                        ["SELECT", here],
                    )
                ]
            ]
        if dice < 0.93:
            return [[op("failing script" if dice > 0.92 else "script", *some(3))]]
        return [
            [op("watch", ["WATCH", cell.a])],
            [op("plain", cell.read_all(cell.a))],
            [op("watched", *some(2))],
        ]

    def command(self, cell: Cell, family: int | None = None) -> list[Any]:
        chance, here = self.chance, self.roamer.family if family is None else family
        key, other = (cell.a, cell.b) if chance.random() < 0.7 else (cell.b, cell.a)

        def value(size: int | None = None) -> str:
            size = size or chance.choice((24, 24, 200, cell.member_size, 1500))
            return f"{{{self.name}.{next(self.serial)}:{size}}}"

        def member() -> str:
            return f"{{m{chance.randrange(16)}:{cell.member_size}}}"

        def field() -> str:
            return f"f{chance.randrange(16)}"

        def entry_id(back_s: float = 0) -> str:
            return (
                f"{int((time.time() - self.pen.began - back_s) * 50) + 1000}-{chance.randrange(2)}"
            )

        def several(make: Callable[..., Any]) -> list[Any]:
            return [word for _ in range(chance.choice((1, 1, 2, 5))) for word in make()]

        big = int(2 ** chance.uniform(17.1, 22.1))
        any_type: list[tuple[float, Callable[[], list[Any]]]] = [
            (3, lambda: ["INCRBY", cell.counter, chance.randrange(1, 10**6)]),
            (2, lambda: ["GET", cell.counter]),
            (1, lambda: ["DEL", key]),
            (1, lambda: ["RENAME", key, other]),
            (1, lambda: ["EXISTS", key]),
            (1, lambda: ["TYPE", key]),
            (1, lambda: ["EXPIRE", key, LONG_TTL_S]),
            (0.5, lambda: ["PERSIST", key]),
            (1, lambda: ["TTL", key]),
            (1, lambda: ["COPY", key, other, "DB", chance.choice(cell.families), "REPLACE"]),
            (len(cell.families) - 1, lambda: ["MOVE", key, 1 - here]),
            (0.2, lambda: ["SET", cell.b, value()]),
            (
                0.5,
                lambda: [
                    "DELRANGE",
                    *chance.choice(((cell.prefix, cell.counter), (cell.b, cell.prefix + "~"))),
                ],
            ),
            (1, lambda: ["RANGE", cell.prefix, cell.prefix + "~"]),
            (0.5, lambda: ["KEYS", cell.prefix + "*"]),
            (9, lambda: cell.read_all(key)),
        ]
        own_type: dict[str, Callable[[], list[list[Any]]]] = {
            "string": lambda: [
                ["SET", key, value()],
                ["SET", key, value(), chance.choice(("NX", "XX", "GET"))],
                ["SET", key, value(), "EX", LONG_TTL_S],
                ["APPEND", key, value(24)],
                ["APPEND", key, value()],
                ["MSET", key, value(), other, value()],
                ["MGET", key, other],
                ["GETDEL", key],
                ["STRLEN", key],
                ["GET", key],
            ],
            "large": lambda: [
                ["SET", key, value(big)],
                ["MSET", key, value(big // 2), other, value(140000)],
                ["APPEND", key, value(140000)],
            ],
            "hash": lambda: [
                ["HSET", key, *several(lambda: (field(), value()))],
                ["HSET", key, field(), value()],
                ["HDEL", key, field(), field()],
                ["HINCRBY", key, "count", chance.randrange(1, 10**6)],
                ["HGET", key, field()],
                ["HLEN", key],
            ],
            "set": lambda: [
                ["SADD", key, *several(lambda: [member()])],
                ["SADD", key, member(), member()],
                ["SREM", key, member(), member()],
                ["SMOVE", key, other, member()],
                ["SUNIONSTORE", cell.b, cell.a, cell.b],
                ["SISMEMBER", key, member()],
                ["SCARD", key],
            ],
            "list": lambda: [
                ["RPUSH", key, *several(lambda: [value()])],
                ["LPUSH", key, value(), value()],
                ["RPUSH", key, value()],
                ["LPOP", key],
                ["RPOP", key],
                ["LMOVE", key, other, "LEFT", "RIGHT"],
                ["LTRIM", key, -12, -1],
                ["LSET", key, 2, value()],
                ["LLEN", key],
            ],
            "zset": lambda: [
                ["ZADD", key, *several(lambda: (chance.randrange(10**6), member()))],
                ["ZINCRBY", key, chance.randrange(1, 10**5), member()],
                ["ZADD", key, chance.randrange(3), member()],
                ["ZREM", key, member()],
                ["ZPOPMIN", key],
                ["ZSCORE", key, member()],
                ["ZRANK", key, member()],
                ["ZCARD", key],
            ],
            "stream": lambda: [
                *(["XADD", key, entry_id(), "f", value()] for _ in range(4)),
                ["XGROUP", "CREATE", key, "g", 0, "MKSTREAM"],
                ["XREADGROUP", "GROUP", "g", self.name, "COUNT", 2, "STREAMS", key, ">"],
                ["XTRIM", key, "MAXLEN", 12],
                ["XLEN", key],
                ["XACK", key, "g", *(entry_id(chance.random()) for _ in range(12))],
                ["XDEL", key, entry_id(chance.random() / 5)],
                ["XPENDING", key, "g"],
            ],
        }
        if chance.random() < 0.35:
            return chance.choices(
                [make for _, make in any_type], [weight for weight, _ in any_type]
            )[0]()
        return chance.choice(own_type[cell.type]())
