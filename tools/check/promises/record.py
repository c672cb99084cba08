"""The record of a trial: one JSON object to a line, each with its kind in `e`. Times are Unix
seconds."""
import collections
import glob
import gzip
import json
import os
import threading
import time
from operator import itemgetter
from typing import Any, Protocol

Event = dict[str, Any]
Record = dict[str, list[Event]]


class Flag(Protocol):
    """An event of `threading`, or of `multiprocessing`."""

    def set(self) -> None:
        ...

    def clear(self) -> None:
        ...

    def is_set(self) -> bool:
        ...

    def wait(self, timeout: float | None = None) -> bool:
        ...


class Pen:
    """Writes the record. Each process has a part of its own, and `bind` joins them."""

    def __init__(self, folder: str) -> None:
        self.folder, self.began, self.owner = folder, time.time(), 0

    def __call__(self, kind: str, /, **facts: Any) -> None:
        if self.owner != os.getpid():
            self.owner, self.lock = os.getpid(), threading.Lock()
            self.part = open(f"{self.folder}/part-{self.owner}", "a", buffering=1)
        line = json.dumps({"e": kind, "t": time.time(), **facts}, separators=(",", ":"))
        with self.lock:
            self.part.write(line + "\n")

    def say(self, text: str) -> None:
        self("note", text=text)
        print(f"{time.time() - self.began:6.1f} {text}", flush=True)

    def probe(self, promise: str, ok: object, what: str, case: str = "probes") -> None:
        """A small experiment whose outcome needs nothing else from the record."""
        self("probe", promise=promise, ok=bool(ok), what=what, case=case)
        if not ok:
            self.say(f"!! {promise}: {what}")

    def observe(self, case: str, **facts: Any) -> None:
        """What a drill saw, for the rule of that name in verdicts/."""
        self("observation", case=case, facts=facts)

    def bind(self, path: str) -> None:
        with gzip.open(path, "wt", compresslevel=1) as whole:
            for part in sorted(glob.glob(self.folder + "/part-*")):
                with open(part) as lines:
                    whole.writelines(line for line in lines if line.endswith("\n"))


def read(path: str) -> Record:
    """{kind: its events, oldest first}"""
    events = collections.defaultdict(list)
    with gzip.open(path, "rt") as lines:
        for event in sorted(map(json.loads, lines), key=itemgetter("t")):
            events[event["e"]].append(event)
    return events
