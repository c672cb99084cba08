"""The databases, and the load on each: the clients of cells.py, a counter, expiring keys, messages,
markers and floods of reads."""
import collections
import contextlib
import itertools
import random
import re
import socket
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

from . import cells, edits, sweeper, wire
from .record import Flag, Pen
from .wire import Command

Loop = Callable[[str, random.Random, Pen, Flag], None]

INTERVAL_S = 8
FAMILIES, MARKER_FAMILY = "a,b,whole,flushed", 3
Tenant = collections.namedtuple(
    "Tenant", "compression slice_size clients pause_s large interval_s", defaults=[INTERVAL_S]
)
TENANTS = {
    "hot": Tenant("none", "512KiB", 4, 0.012, False),
    "sliced": Tenant(
        "none", "48KiB", 2, 0.08, False, 24
    ),  # So many slices that flushes go to the top.
    "packed": Tenant("lz4", "2MiB", 2, 0.04, True),
    "plain": Tenant("none", "4MiB", 2, 0.04, True),
    "dense": Tenant("zstd", "256KiB", 2, 0.06, False),
    "weekly": Tenant(
        "none", "4MiB", 2, 0.04, True, 7 * 86400
    ),  # Only `db purge` purges it, and its background work is in no hurry.
    "quiet": Tenant(
        "none", "1GiB", 0, 0, False
    ),  # No operator ever purges it, so it depends on its periodic rewrites alone.
}
COPIED = ("plain", "dense")


def cold_row(i: int) -> tuple[str, str]:
    tags = f'"metric","cpu.{i * 7919 % 99}","region","west-{i % 7}"'
    return f"{i:05d}", f'row {i}: [{tags},"reading",{i * 2654435761 % 10**12}]'


def cold_rows_are_right(db: str, seconds: float = 30) -> list[int] | None:
    """How many of them are wrong, or None if the database doesn't answer."""
    rows = [cold_row(i) for i in range(cells.COLD_ROWS)]
    replies = wire.Roamer(db).insist(
        [["MGET", *(key for key, _ in rows[at:at + 500])] for at in range(0, len(rows), 500)],
        seconds,
    )
    return replies and [
        sum(got != value for got, (_, value) in zip(itertools.chain(*replies), rows))
    ]


def prepare(db: str) -> None:
    rows = [
        ["MSET", *itertools.chain(*map(cold_row, range(at, at + 100)))]
        for at in range(0, cells.COLD_ROWS, 100)
    ]
    if not wire.Roamer(db).insist([*rows, ["SCRIPT", "LOAD", cells.SCRIPT], ["SET", "tick", 0]]):
        raise RuntimeError(f"{db} could not be filled")


def count_up(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """One writer adds 1 to `tick`, so any reader can tell how fresh its answer is."""
    roamer = wire.Roamer(db, chance=chance)
    while not stop.wait(0.01 if db == "hot" else 0.1):
        if (asked := roamer.ask("INCR", "tick"))["host"]:
            pen("tick", db=db, **asked)


def scatter(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """One writer overwrites rows all over the family, and reads others back. It knows which
    versions each row may have."""
    roamer = wire.Roamer(db, chance=chance)
    may_be: dict[str, set[str | None]] = collections.defaultdict(lambda: {None})
    lost: dict[str, set[str | None]] = collections.defaultdict(set)
    for version in itertools.count():
        if stop.wait(0.15):
            return
        keys, value = [
            f"{row:05d}:row" for row in chance.sample(range(cells.COLD_ROWS), 60)
        ], f"{{row.{version}:1500}}"
        deleting = version % 7 == 6
        asked = (
            roamer.ask("DEL", *keys)
            if deleting
            else roamer.ask("MSET", *itertools.chain(*((key, value) for key in keys)))
        )
        for key in keys if asked["out"] != "refused" else ():
            may_be[key] = {None if deleting else value} | (
                may_be[key] if asked["out"] != "ok" else set()
            )
            lost[key] |= {None if deleting else value} if asked["out"] == "lost" else set()
        keys = [f"{row:05d}:row" for row in chance.sample(range(cells.COLD_ROWS), 150)]
        if (asked := roamer.ask("MGET", *keys))["out"] == "ok":
            wrong = [
                (key, got, sorted(map(str, may_be[key])))
                for key, got in zip(keys, asked["reply"])
                if got not in may_be[key] | lost[key]
            ]
            pen.probe("B3", not wrong, f"rows of {db} as (key, read, right): {wrong[:5]}")


def is_brief(key: str) -> bool:
    """Whether `expire` or `plant_expiring_fields` may have given it only seconds."""
    return ":ttl:" in key or "/fields:" in key


def expire(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """Gives a key a short life, watches it end, and looks at older ones again."""
    roamer = wire.Roamer(db, chance=chance, stay=8)
    keys: list[str] = []
    while not stop.is_set():
        key, life_ms = f"{chance.randrange(cells.COLD_ROWS):05d}:ttl:{len(keys)}", chance.choice(
            (400, 900, 2500)
        )
        keys.append(key)
        if chance.random() < 0.3:  # The key ends with its last field.
            asked = roamer.ask("HSETEX", key, "PX", life_ms, "FIELDS", 2, "f", "v", "g", "v")
        elif chance.random() < 0.5:
            asked = roamer.ask("SET", key, "v", "PX", life_ms)
        else:
            asked = roamer.ask(
                "EVAL",
                (
                    "redis.call('HSET', KEYS[1], 'f', ARGV[1]) return redis.call('PEXPIRE',"
                    " KEYS[1], ARGV[2])"
                ),
                1,
                key,
                "{big:4000}",
                life_ms,
            )
        pen("life", db=db, key=key, seconds=life_ms / 1000, **asked)
        while time.time() < asked["t1"] + life_ms / 1000 + 0.5 and not stop.wait(0.07):
            looked_at = key if chance.random() < 0.8 else chance.choice(keys[-12:])
            if (seen := roamer.ask("EXISTS", looked_at))["out"] == "ok":
                pen("look", db=db, key=looked_at, **seen)


_all_published: dict[str, threading.Event] = {}


def all_published(db: str) -> threading.Event:
    """Set once the last `PUBLISH` has ended, which may be seconds after the load is stopped."""
    return _all_published.setdefault(db, threading.Event())


def publish(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    roamer = wire.Roamer(db, chance=chance, stay=20)
    for number in itertools.count():
        if stop.wait(0.06):
            return all_published(db).set()
        if (asked := roamer.ask("PUBLISH", "news", number))["host"]:
            pen("published", db=db, number=number, **asked)


def subscribe(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """Stays on one host for as long as the connection lasts, and a little past the last message."""

    def nudge(link: wire.Link) -> None:
        all_published(db).wait()
        time.sleep(2.1)
        with contextlib.suppress(OSError):
            link.send(["PING"])

    while not stop.is_set():
        heard, since, host, to_the_end = [], None, chance.choice(wire.HOSTS), False
        with contextlib.suppress(OSError), wire.Link(host, db, timeout=25) as link:
            if not wire.error(
                link.call(*chance.choice((("SUBSCRIBE", "news"), ("PSUBSCRIBE", "ne*"))))
            ):
                since = time.time()
                threading.Thread(target=nudge, args=(link,), daemon=True).start()
                while isinstance(message := link.read(), list) and not (
                    to_the_end := message[0] == "pong"
                ):
                    heard.append(int(message[-1]))
        if since:
            pen("subscribed", db=db, host=host, t0=since, heard=heard, to_the_end=to_the_end)
        time.sleep(0.2)


def marker_recipes(key: bytes, marker: bytes) -> list[tuple[str, list[Command], Command | None]]:
    """(where the marker lies, how it gets there, how it alone is removed)"""
    pad = random.choice(
        ("x", "{pad:3300}")
    )  # Large collections keep their members apart from their keys.
    return [
        ("a value", [["SET", key, marker]], None),
        ("a value", [["SET", key, marker]], None),
        (
            "a large value",
            [["SET", key, wire.spell("{a:90000}") + marker + wire.spell("{b:90000}")]],
            None,
        ),
        (
            "a hash's value",
            [["HSET", key, "f", marker, "g", pad]],
            random.choice((["HDEL", key, "f"], ["HSET", key, "f", "new"])),
        ),
        ("a hash's field", [["HSET", key, marker, "v", "g", pad]], ["HDEL", key, marker]),
        ("a set's member", [["SADD", key, marker, pad]], ["SREM", key, marker]),
        (
            "a list's element",
            [["DEL", key], ["RPUSH", key, pad, marker, pad]],
            ["LREM", key, 0, marker],
        ),
        ("a sorted set's member", [["ZADD", key, 1, marker, 2, pad]], ["ZREM", key, marker]),
        (
            "a stream's entry",
            [["DEL", key], ["XADD", key, "1-1", "f", marker], ["XADD", key, "2-1", "f", pad]],
            ["XDEL", key, "1-1"],
        ),
        (
            "a stream's group",
            [
                ["DEL", key],
                ["XADD", key, "1-1", "f", pad],
                ["XGROUP", "CREATE", key, marker, 0],
                ["XREADGROUP", "GROUP", marker, "c", "STREAMS", key, ">"],
            ],
            ["XGROUP", "DESTROY", key, marker],
        ),
    ]


def plant_markers(
    db: str, chance: random.Random, pen: Pen, stop: Flag, pause_s: float = 0.15,
    place_form: bytes = b"%05d/",
) -> None:
    """Writes markers, and removes each a while later. It gives one up if a request is lost, since
    that may land at any time."""
    roamers, planted = {
        family: wire.Roamer(db, family, chance) for family in (0, MARKER_FAMILY)
    }, []

    def done(family: int, command: Command) -> Any:
        for _ in range(12):
            if (asked := roamers[family].ask(*command))["out"] in ("ok", "lost"):
                return asked["out"] == "ok"
            time.sleep(0.2)

    while not stop.wait(chance.expovariate(1 / pause_s)):
        name, marker = sweeper.new_marker(), sweeper.new_marker()
        place = place_form % chance.randrange(cells.COLD_ROWS)
        key, way = place + name, chance.choice(
            ("DEL", "overwrite", "expiry", "DELRANGE", "FLUSHDB", "RENAME", "removal", "removal")
        )
        what, writes, removal = chance.choice(marker_recipes(key, marker))
        way, family, written = (
            "DEL" if way == "removal" and not removal else way,
            MARKER_FAMILY * (way == "FLUSHDB"),
            time.time(),
        )
        ends: dict[str, Any] = {
            "DEL": ["DEL", key],
            "overwrite": ["SET", key, "new"],
            "expiry": ["PEXPIRE", key, 500],
            "FLUSHDB": ["FLUSHDB"],
            "DELRANGE": ["DELRANGE", key, key + b"\0"],
            "RENAME": ["RENAME", key, place + b"renamed"],
            "removal": removal,
        }
        end = ends[way]
        doomed = {name: "a key's name"} if way not in ("overwrite", "removal") else {}
        doomed |= {marker: what} if way != "RENAME" else {}
        if all(done(family, write) for write in writes):
            planted.append(
                (
                    written + chance.uniform(0, chance.choice((0.1, 2, 10))),
                    written,
                    family,
                    end,
                    way,
                    doomed,
                )
            )
        for one in [one for one in planted if one[0] <= time.time()]:
            planted.remove(one)
            _, written, family, end, way, doomed = one
            if done(family, end):
                for marker, what in doomed.items():
                    pen(
                        "marker",
                        db=db,
                        id=sweeper.name_of(marker),
                        what=what,
                        way=way,
                        written=written,
                        deleted=time.time() + 0.5 * (way == "expiry"),
                    )


def plant_expiring_fields(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """Each is in a hash that stays, and that nobody touches afterwards."""
    roamer = wire.Roamer(db, chance=chance)
    for number in itertools.count():
        if stop.wait(1):
            return
        key, life_s = f"{chance.randrange(cells.COLD_ROWS):05d}/fields:{number}", 1 + number % 8
        name, value = sweeper.new_marker(), sweeper.new_marker()
        roamer.ask("HSET", key, "stays", "v")
        ends = int(time.time()) + life_s
        asked = roamer.ask("HSETEX", key, "EXAT", ends, "FIELDS", 1, name, value)
        if asked["out"] == "ok":
            for marker, what in ((name, "a field's name"), (value, "a field's value")):
                pen("marker", db=db, id=sweeper.name_of(marker), what=what, way="expiry",
                    written=asked["t0"], deleted=max(ends, asked["t1"]))


def plant_rarer_markers(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """In a script's text, and in a message that has a subscriber."""
    while not stop.wait(2):
        script, message, written = sweeper.new_marker(), sweeper.new_marker(), time.time()
        with contextlib.suppress(OSError), wire.Link(
            chance.choice(wire.HOSTS), db
        ) as link, wire.Link(link.host, db) as listener:
            listener.call("SUBSCRIBE", "secrets")
            if link.call("PUBLISH", "secrets", message) == 1:
                pen(
                    "marker",
                    db=db,
                    id=sweeper.name_of(message),
                    what="a message",
                    way="expiry",
                    written=written,
                    deleted=time.time() + 30,
                )
            if not wire.error(
                link.call("SCRIPT", "LOAD", b"return '" + script + b"'")
            ) and not stop.wait(chance.uniform(0, 3)):
                if link.call("SCRIPT", "FLUSH") == "OK":
                    pen(
                        "marker",
                        db=db,
                        id=sweeper.name_of(script),
                        what="a script",
                        way="SCRIPT FLUSH",
                        written=written,
                        deleted=time.time(),
                    )


def flood(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """Bursts of pipelined reads at the primary, hard enough to open desks. Each pipeline ends with
    a read of `tick`."""
    while not stop.wait(chance.uniform(0.5, 3)):
        asked = wire.Roamer(db, chance=chance, timeouts=(1,)).ask(
            "SENTINEL", "GET-MASTER-ADDR-BY-NAME", db
        )
        if asked["out"] != "ok" or not asked["reply"]:
            continue
        # A copy of a host may lead, from the spare machine.
        places = {wire.ADDRESS[host]: host for host in (*wire.HOSTS, wire.TWIN)}
        if (host := places.get(asked["reply"][0])) is None:
            pen.probe("S16", False, f"SENTINEL gave {asked['reply']} for {db}, where no host is")
            continue
        # For each value of `tick`: the first time that it came, and the last that it was asked for.
        seen: dict[int, list[float]] = {}
        reads = 0
        with contextlib.suppress(OSError), contextlib.ExitStack() as links:
            lanes = []
            for _ in range(8):
                rows = [cold_row(chance.randrange(cells.COLD_ROWS)) for _ in range(150)]
                lanes.append(
                    (
                        links.enter_context(wire.Link(host, db, timeout=8)).socket,
                        rows,
                        wire.encode(*(["GET", key] for key, _ in rows), ["GET", "tick"]),
                        b"".join(
                            b"$%d\r\n%s\r\n" % (len(value), value.encode()) for _, value in rows
                        ),
                    )
                )
            end = time.time() + 1.5
            while (sent := time.time()) < end:
                for lane, _, request, _ in lanes:
                    lane.sendall(request)
                for lane, rows, _, right in lanes:
                    if (tick := read_flood_replies(lane, rows, right, db, pen)) is not None:
                        seen.setdefault(tick, [time.time(), sent])[1], reads = (
                            sent,
                            reads + len(rows) + 1,
                        )
        pen(
            "flood",
            db=db,
            host=host,
            reads=reads,
            ticks=[[tick, *times] for tick, times in seen.items()],
        )


def read_flood_replies(
    lane: socket.socket, rows: list[tuple[str, str]], right: bytes, db: str, pen: Pen
) -> int | None:
    """Checks them, and returns the value of `tick` unless that was refused."""
    data = b""
    while True:
        if not (more := lane.recv(65536)):
            raise ConnectionError
        data += more
        if data.startswith(right) and (
            tail := re.fullmatch(rb"\$\d+\r\n(\d+)\r\n", data[len(right):])
        ):
            return int(tail[1])
        if len(replies := re.findall(rb"(?m)^(?:[^$\r\n][^\r\n]*|\$-1)(?=\r\n)", data)) > len(rows):
            break
    for (key, value), got in zip(rows, replies):
        if got != value.encode() and not got.startswith(b"-"):
            pen.probe("B3", False, f"cold row {key} of {db} read as {got[:80]}")
    return (
        None if replies[-1].startswith(b"-") else int(replies[-1]) if replies[-1].isdigit() else -1
    )


def run_all(db: str, loops: list[Loop], seed: int, pen: Pen, stop: Flag) -> None:
    """One process of load. `stop` is shared between processes, so each relays it to an event of its
    own."""

    def guarded(number: int, loop: Loop) -> None:
        try:
            loop(db, random.Random(f"{seed} {db} {number}"), pen, local_stop)
        except Exception:
            pen("mishap", text=traceback.format_exc())

    local_stop = threading.Event()
    pen("load", db=db)  # Opens this process's part of the record, before its threads can race to.
    threads = [threading.Thread(target=guarded, args=one) for one in enumerate(loops)]
    for thread in threads:
        thread.start()
    stop.wait()
    local_stop.set()
    for thread in threads:
        thread.join()


def client(name: str, habit: str, seed: int, pause_s: float) -> Loop:
    return lambda db, _, pen, stop: cells.Client(name, db, habit, seed, pen, pause_s).run(stop)


def few_loops(seed: int) -> list[Loop]:
    """A light load, for a database that is not one of TENANTS."""
    return [count_up, expire, *(client(f"u{i}", "usual", seed, 0.06) for i in range(2))]


def loops_of(db: str, seed: int) -> list[Loop]:
    tenant = TENANTS[db]
    loops: list[Loop] = [count_up, plant_markers]
    if not tenant.clients:
        return loops + [plant_rarer_markers]
    loops += [expire, publish, subscribe, subscribe, client("w", "waiter", seed, 0.1)]
    loops += [plant_expiring_fields]
    loops += [client(f"u{i}", "usual", seed, tenant.pause_s) for i in range(tenant.clients)]
    loops += [client(f"f{i}", "whole", seed, 0.4) for i in range(2)]
    loops += [scatter] * (db == "sliced")
    loops += [client(f"g{i}", "large", seed, 1.0) for i in range(2 * tenant.large)]
    return loops + [edits.edit, edits.dump_and_restore] * (db in edits.DATABASES)
