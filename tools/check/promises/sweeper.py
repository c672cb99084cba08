"""Searches every node's files for markers, again and again, and notes what the cluster claimed just
before.

A marker is 20 random bytes from a range that nothing else in the trial uses, and an end byte. Only
its last 14 name it, because a run file leaves out the start that a key shares with the one before.
"""
import contextlib
import glob
import os
import stat
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any

from . import wire
from .fleet import Fleet
from .record import Event, Flag, Pen

_NAME, _END = 14, 0xFE
_KINDS = bytes(1 if 0xA0 <= byte < 0xE0 else 2 if byte == _END else 0 for byte in range(256))
_SHAPE = b"\1" * _NAME + b"\2"
_RUN_MAGIC = b"neap run 1\n"  # A sealed file lacks it.
# What a claim rested on, as far as the command tells.
TESTIMONIES = ("holders", "away", "primary", "in_sync", "removed_hosts", "former_folders",
               "why_unknown")


def new_marker() -> bytes:
    return bytes(0xA0 + byte % 64 for byte in os.urandom(20)) + bytes([_END])


def name_of(marker: bytes) -> str:
    return marker[-1 - _NAME:-1].hex()


def markers_in(data: bytes) -> set[str]:
    kinds, found, at = data.translate(_KINDS), set(), -1
    while (at := kinds.find(_SHAPE, at + 1)) >= 0:
        found.add(data[at:at + _NAME].hex())
    return found


class Sweeper:
    def __init__(self, fleet: Fleet, pen: Pen) -> None:
        self.fleet, self.pen = fleet, pen
        self.known: dict[tuple[int, int, int, int], set[str]] = {}
        self.sightings: dict[tuple[str, str], list[Any]] = {}
        self.run_files: dict[str, Event] = {}
        self.sealed: set[tuple[int, int]] = set()

    def paths(self, node: str) -> Iterator[str]:
        """Its files, and those that it has removed but still holds open."""
        for root in self.fleet.disks.get(
            node, [f"{self.fleet.scratch}/data/{node}"] * (node in wire.WORKERS)
        ):
            for folder, _, names in os.walk(root + "/neap" * (node in wire.HOSTS)):
                yield from (f"{folder}/{name}" for name in names if not name.startswith("ballast"))
        with contextlib.suppress(OSError), open(f"{self.fleet.scratch}/pids/{node}") as pid:
            for link in glob.glob(f"/proc/{pid.read()}/fd/*"):
                with contextlib.suppress(OSError):
                    if (
                        (name := os.readlink(link)).endswith(" (deleted)")
                        and not name.startswith("/memfd")
                        and "ballast" not in name
                    ):
                        yield link

    def sweep(self) -> None:
        """A sighting's time is from before the file was opened, so the bytes were there at that
        time or later."""
        known, began = {}, time.time()
        for node in wire.HOSTS + wire.WORKERS:
            for path in self.paths(node):
                now = time.time()
                with contextlib.suppress(OSError):
                    if not stat.S_ISREG((info := os.stat(path)).st_mode):
                        continue
                    version = (info.st_dev, info.st_ino, info.st_size, info.st_ctime_ns)
                    if (found := self.known.get(version)) is None:
                        with open(path, "rb") as file:
                            found = markers_in(data := file.read())
                        note = self.sealed.discard if _RUN_MAGIC in data else self.sealed.add
                        note(version[:2])
                    if now - info.st_ctime > 0.1:
                        known[version] = found
                    shown = os.readlink(path) if path.startswith("/proc") else path
                    for marker in found:
                        self.sightings.setdefault((marker, node), [now, 0, ""])[1:] = (
                            now,
                            shown.split("/disks/")[-1],
                        )
                    if "/files/" in path:
                        self.run_files.setdefault(path.split("/disks/")[-1], {"first": now}).update(
                            last=now, sealed=version[:2] in self.sealed)
        self.known = known
        self.pen("sweep", t0=began)

    def flush(self, older_than: float) -> None:
        """Records the last sighting of each marker, and of each run file, that has not been seen
        since."""
        for (marker, node), (first, last, path) in list(self.sightings.items()):
            if last < older_than:
                self.pen(
                    "sighting",
                    id=marker,
                    node=node,
                    first=first,
                    last=self.sightings.pop((marker, node))[1],
                    path=path,
                )
        for path, file in list(self.run_files.items()):
            if file["last"] < older_than:
                self.pen("run file", path=path, **self.run_files.pop(path))

    def ask_claims(self, words: Any) -> None:
        asked, printed = time.time(), self.fleet.ask(*words, limit=3)
        for one in [printed] if isinstance(printed, dict) else printed or []:
            note_claim(self.pen, one, asked, " ".join(words[:2]))

    def run(self, databases: Sequence[str], stop: Flag, urgent: Flag) -> None:
        """`urgent` is set by whoever has just been told that something is purged."""

        def keep_asking() -> None:
            while not stop.is_set():
                for db in databases:
                    for words in (("db", "show", db), ("purges",) if db < "p" else ("db", "list")):
                        self.ask_claims(words)
                        urgent.set()
                        time.sleep(0.25)

        threading.Thread(target=keep_asking, daemon=True).start()
        while not stop.is_set():
            urgent.wait(0.5)
            urgent.clear()
            began = time.time()
            self.sweep()
            self.flush(began - 1)
        self.sweep()
        self.flush(time.time() + 1)


def note_claim(pen: Pen, shown: Event, asked: float, source: str) -> None:
    """From the JSON of a command that describes a database. Before version 0.6 there was no
    `last_proved`, and the figure could rest on a host that had not answered."""
    every_copy = shown.get("every_copy_through") or 0
    archived = [one["purged_through"] or 0
                for one in shown.get("elsewhere", {}).get("archived", ())]
    pen(
        "claim",
        db=shown["name"],
        dropped=shown.get("state") == "dropped",
        through=max(shown.get("purged_through") or 0, every_copy),
        archive_through=max(min(archived, default=0), every_copy),
        t0=asked,
        source=source,
        phases=shown.get("phases"),
        proved="last_proved" in shown,
        last_proved=shown.get("last_proved"),
        testimonies={name: shown[name] for name in TESTIMONIES if name in shown},
    )


def watch_lag(pen: Pen, stop: Flag) -> None:
    """Notes when this machine is so short of CPU that a sleeping process wakes late."""
    while not stop.is_set():
        began = time.time()
        time.sleep(0.02)
        if (late := time.time() - began - 0.02) > 0.03:
            pen("lag", t0=began, seconds=late)


def watch_cpu_waits(fleet: Fleet, pen: Pen, stop: Flag) -> None:
    """A busy host can be short of CPU while a sleeper wakes on time. This excuses nothing."""
    last: dict[int, list[float]] = {}
    while not stop.wait(2):
        for host in wire.HOSTS:
            pid = fleet.processes[host].pid
            with contextlib.suppress(OSError), open(f"/proc/{pid}/schedstat") as file:
                now = [time.time(), *(int(ns) / 1e9 for ns in file.read().split()[:2])]
                if before := last.get(pid):
                    pen("cpu", host=host, t0=before[0], ran=now[1] - before[1],
                        waited=now[2] - before[2])
                last[pid] = now
