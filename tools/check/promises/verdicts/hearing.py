"""What every check shares: the record, what it says of faults and deadlines, and the findings."""
import bisect
import collections
import math
import re
from collections.abc import Iterable
from typing import Any

from ..record import Event, Record
from ..wire import HOSTS

EXPIRY_SLACK_S = 0.2  # How exact expiry is.


def grouped(events: Iterable[Event], *keys: str) -> dict[Any, list[Event]]:
    groups = collections.defaultdict(list)
    for event in events:
        group = event[keys[0]] if len(keys) == 1 else tuple(event[key] for key in keys)
        groups[group].append(event)
    return groups


def brief(value: Any, most: int = 260) -> str:
    text = str(value)
    return text if len(text) <= most else text[:most] + "..."


class Hearing:
    def __init__(self, events: Record) -> None:
        trial = events["trial"][0]
        self.events = events
        self.began = trial["t"]
        self.intervals = collections.defaultdict(lambda: trial["interval"],
                                                 trial.get("intervals", {}))
        self.counts: dict[str, collections.Counter[str]] = collections.defaultdict(
            collections.Counter)
        self.evidence: dict[str, list[str]] = collections.defaultdict(list)
        self.doubts: dict[str, list[str]] = collections.defaultdict(list)

    def checked(self, promises: str, what: str, n: int = 1) -> None:
        """`what` is a case of the saved list. Figures may follow it, after a comma."""
        for promise in promises.split():
            self.counts[promise][what] += n

    def broken(self, promises: str, evidence: str) -> None:
        for promise in promises.split():
            self.evidence[promise].append(evidence)

    def undecided(self, promises: str, why: str) -> None:
        for promise in promises.split():
            self.doubts[promise].append(why)

    def late(self, promises: str, begin: float, end: float, evidence: str) -> None:
        """The promises about time end when hosts are short of CPU."""
        if self.starved(begin, end):
            self.undecided(promises, evidence + ", on a machine that was short of CPU")
        else:
            self.broken(promises, evidence)

    def hold_to(self, deadline: float, promises: str, last_seen: float, about: str) -> None:
        """Something on a disk has gone in time only if a search had missed it by then."""
        sweeps = self.events["sweep"]
        missed = bisect.bisect(sweeps, last_seen, key=lambda sweep: float(sweep["t0"]))
        if last_seen > deadline:
            self.broken(promises, f"{about}, though it was due by {self.at(deadline)}")
        elif missed < len(sweeps) and sweeps[missed]["t"] > deadline:
            self.undecided(promises, f"{about}, and came due before the next search had ended")

    def at(self, moment: float) -> str:
        return f"{moment - self.began:.2f} s"

    def faults_during(self, begin: float, end: float, kind: str = "") -> list[Event]:
        return [
            fault
            for fault in self.events["fault"]
            if fault["t0"] <= end and begin <= fault["t"] and kind in fault["kind"]
        ]

    def starved(self, begin: float, end: float) -> bool:
        return bool(
            sum(
                lag["seconds"]
                for lag in self.events["lag"]
                if lag["t0"] <= end and begin <= lag["t"]
            )
            > 0.1
        )

    def deadline_s(self, db: str) -> float:
        return 1.05 * float(self.intervals[db]) + 5

    def all_serving_after(self, moment: float) -> float:
        return next((one["t"] for one in self.events["serving"] if one["t"] >= moment), math.inf)

    def extra_life_s(self, begin: float, end: float) -> float:
        """For a time to live that began then. It may be a minute too long if nothing decides
        between two clocks, which takes a wrong one and a fault that hides the others."""
        hiding = (fault["t0"] <= end and begin <= self.all_serving_after(fault["t"])
                  for fault in self.events["fault"]
                  if fault["links"] or (set(fault["nodes"]) & set(HOSTS)
                                        and fault["kind"] != "full disk"))
        return 60 if self.faults_during(begin, end, "wrong clock") and any(hiding) else 0

    def database_ids(self) -> dict[str, str]:
        """A run file's name begins with its database's id, which is the one that most of that
        database's markers lie under."""
        databases = {one["id"]: one["db"] for one in self.events["marker"]}
        prefixes: dict[Any, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        for sighting in self.events["sighting"]:
            prefixes[databases.get(sighting["id"])].update(
                re.findall("/files/([0-9a-f]{16})", sighting["path"])
            )
        return {db: seen.most_common(1)[0][0] for db, seen in prefixes.items() if db and seen} | {
            witness["db"]: witness["id"] for witness in self.events["witness"]}
