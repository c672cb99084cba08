"""Clients that need a value's own bytes: small changes to large strings, and DUMP with RESTORE."""
import hashlib
import random
from typing import Any

from . import cells, wire
from .fleet import until
from .record import Flag, Pen

DATABASES = ("packed", "weekly")  # One is flushed often, and the other replays long logs.
MOST_KEYS, EDITS_OF_A_KEY = 400, 300


class RawRoamer(wire.Roamer):
    def connected(self) -> wire.Link | None:
        if link := super().connected():
            link.raw = True
        return link


def digest(value: bytes | None) -> str | None:
    return None if value is None else f"{len(value)} bytes, {hashlib.sha1(value).hexdigest()}"


def key_of(number: int) -> str:
    return f"{number * 37 % cells.COLD_ROWS:05d}:edited:{number}"


def send(roamer: RawRoamer, pen: Pen, command: list[Any]) -> tuple[str, Any]:
    """Records the command, but for a payload, and returns its outcome and reply."""
    reply = (asked := roamer.ask(*command))["reply"]
    if asked["host"]:
        pen("edit", db=roamer.db, key=command[1],
            command=[word for word in command if not isinstance(word, bytes)],
            **asked | {"reply": digest(reply) if isinstance(reply, bytes) else reply})
    return asked["out"], reply


def edit(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """Each key's only writer. It leaves a key once a write is lost, since that may land at any
    time. RESTORE takes the key back to its last DUMP."""
    roamer = RawRoamer(db, chance=chance)
    for number in range(MOST_KEYS):
        key, size, payload = key_of(number), chance.choice((4000, 40000, 200000)), None
        for step in range(EDITS_OF_A_KEY):
            if stop.wait(0.04):
                return
            text = f"{{e{step}:{chance.choice((16, 16, 300))}}}"
            whole: list[Any] = ["SET", key, f"{{e{step}:{size}}}"]
            at = chance.randrange(size + size // 8)
            commands: list[list[Any]] = [
                ["APPEND", key, text], ["SETRANGE", key, at, text],
                ["SETBIT", key, 8 * at + step % 8, chance.randrange(2)],
                ["EXPIRE", key, cells.LONG_TTL_S], ["GET", key],
                ["GET", key_of(chance.randint(0, number))], ["DUMP", key],
                ["RESTORE", key, 0, payload, "REPLACE"] if payload else whole]
            command = chance.choices(commands, (8, 8, 4, 1, 5, 2, 0.5, 0.5))[0] if step else whole
            out, reply = send(roamer, pen, command)
            if out == "ok" and command[0] == "DUMP":
                payload = reply
            if out == "lost" and command[0] not in ("GET", "DUMP"):
                break


def read_back(db: str, pen: Pen) -> None:
    roamer = RawRoamer(db)
    for key in map(key_of, range(MOST_KEYS)):
        if not until(lambda: send(roamer, pen, ["GET", key])[0] == "ok", 20):
            return pen.probe("B1", False, f"{key} of {db} can't be read at the end")


def dump_and_restore(db: str, chance: random.Random, pen: Pen, stop: Flag) -> None:
    """What the restored key holds goes into the cell's history, as a read made during the DUMP."""
    dumper, reader, serial = RawRoamer(db, chance=chance), wire.Roamer(db, chance=chance), 0
    picker = cells.Client("dumper", db, "usual", chance.randrange(10**6), pen, 0)
    while not stop.wait(0.2):
        cell, serial = picker.pick_cell(), serial + 1
        if (dumped := dumper.ask("DUMP", cell.a))["out"] != "ok":
            continue
        spare = f"restored:{serial}"
        if dumped["reply"] is not None:
            restored = reader.ask("RESTORE", spare, 0, dumped["reply"])
            if wire.error(restored["reply"]).startswith(("ERR DUMP", "ERR Bad data", "BUSYKEY")):
                pen.probe("W44", False, f"RESTORE of {cell.a} of {db} got {restored['reply']}")
            if restored["out"] != "ok":
                continue
        if (read := reader.ask(*cell.read_all(spare)))["out"] == "ok":
            pen("op", db=db, cell=cell.name, form="plain", cmds=[cell.read_all(cell.a)], conn=spare,
                family=0, n=0, dumped=True, **dumped | {"reply": read["reply"]})
        reader.ask("DEL", spare)
