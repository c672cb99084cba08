"""Whether any marker outlasted a claim of purging, or its deadline."""
import math
import re
from collections.abc import Iterator

from ..record import Event
from ..wire import ETCD
from .hearing import EXPIRY_SLACK_S, Hearing, grouped
from .outages import Outages, nodes_of

CLOCK_SLACK_S = 0.1  # How far a database's time may be from a backup's clock.


def kind_of(marker: Event) -> str:
    return (
        " P9"
        if marker["what"] in ("a script", "a message")
        else " P8" * bool(re.search("hash|set|list|stream", marker["what"]))
    )


def histories(claims: list[Event]) -> Iterator[Event]:
    """Each `last_proved`, as a claim about the disks as they were at its time."""
    seen = set()
    for claim in claims:
        if (last := claim.get("last_proved")) and (key := (claim["db"], last["at"])) not in seen:
            seen.add(key)
            yield claim | dict(through=last["purged_through"], t0=min(last["at"], claim["t0"]),
                               source=claim["source"] + ", in last_proved,")


class Claims:
    """What `db show`, `db purge` and `db drop` said had gone."""

    def __init__(self, hearing: Hearing) -> None:
        self.events = hearing.events
        self.purges = grouped(sorted([*self.events["claim"], *histories(self.events["claim"])],
                                     key=lambda one: float(one["t"])), "db")
        self.drops = grouped(self.events["dropped"], "db")
        self.copies = grouped(self.events["copying"], "source")
        self.copied = {one["db"]: one["t1"] for one in self.events["copied"]}
        self.ids = hearing.database_ids()

    def void_before(self, sighting: Event, proved: bool = False) -> float:
        """No claim covers a disk that goes back afterwards. One that is `proved` covers it from
        then on, and others once its host has started."""
        host = sighting["node"]
        back: float = max((one["t"] for one in self.events["rolling back"]
                           if one["host"] == host and one["t"] <= sighting["last"]), default=0)
        if proved or not back:
            return back
        return next((one["t"] for one in self.events["started"]
                     if one["host"] == host and one["t"] > back), math.inf)

    def against(self, db: str, deleted: float, sighting: Event) -> Event | None:
        """The first that the sighting refutes."""
        since = {proved: self.void_before(sighting, proved) for proved in (False, True)}
        return next((one for one in self.purges[db] + self.drops[db]
                     if since[one.get("proved", False)] <= one["t0"]
                     and one["t"] <= sighting["last"]
                     and (sighting["node"] not in one["but"] if "but" in one
                          else deleted + CLOCK_SLACK_S < one["through"])), None)

    def may_be_in_a_copy(self, sighting: Event, marker: Event) -> bool:
        """A copy keeps its own data."""
        db, deleted = marker["db"], marker["deleted"] or math.inf
        return f"/files/{self.ids.get(db)}" not in sighting["path"] and any(
            copy["t"] <= sighting["last"]
            and marker["written"] < self.copied.get(copy["db"], math.inf)
            and not self.against(copy["db"], deleted if deleted < copy["moment_from"] else math.inf,
                                 sighting)
            for copy in self.copies[db])


def purging(hearing: Hearing) -> None:
    events, claims, outages = hearing.events, Claims(hearing), Outages(hearing)
    markers = {one["id"]: one for one in events["marker"]}
    sightings = [(one, markers[one["id"]]) for one in events["sighting"] if one["id"] in markers]
    for marker in markers.values():
        if marker["way"] == "expiry":
            marker["deleted"] += EXPIRY_SLACK_S + hearing.extra_life_s(
                marker["written"], marker["t"])
    own = [pair for pair in sightings if not claims.may_be_in_a_copy(*pair)]
    for sighting, marker in own:
        judge_sighting(hearing, claims, outages, sighting, marker)
    for window in events["steadfast"]:
        steadfast(hearing, window, [pair for pair in sightings if pair[0]["node"] != window["but"]])
    count_markers(hearing, claims, outages, own)
    for db, made in grouped(events["claim"], "db").items():
        never_falls(hearing, db, made)


def never_falls(hearing: Hearing, db: str, claims: list[Event]) -> None:
    """Of two reports, one after the other, and not to `null` either. With etcd away a report may
    have an older record, and a lost catalog may take the latest notes with it. After a drop or a
    rewind the name may be another database's, and `purges` may list several dropped ones of it."""
    renamings = [one for one in hearing.events["command"]
                 if one["words"][:3] in (["db", "rewind", db], ["db", "drop", db])]
    earlier: Event | None = None
    for later in (one for one in claims if one.get("proved") and not one.get("dropped")):
        after = (later["last_proved"] or {}).get("purged_through", -math.inf)
        if earlier and earlier["t"] < later["t0"]:
            hearing.checked("P17", "readings")
            unsure = any(nodes_of(fault) & {"catalog", "clock", *ETCD}
                         for fault in hearing.faults_during(earlier["t0"], later["t"]))
            # One that was killed may be finished by the cluster.
            unsure |= any(one["t0"] <= later["t"] and (one["code"] != 0 or earlier["t0"] < one["t"])
                          for one in renamings)
            if after < (before := earlier["last_proved"]["purged_through"]) and not unsure:
                hearing.broken("P17", f"`last_proved` of {db} fell from {hearing.at(before)} to"
                               f" {hearing.at(after)} at {hearing.at(later['t'])}")
        if later["last_proved"]:
            earlier = later


def judge_sighting(hearing: Hearing, claims: Claims, outages: Outages, sighting: Event,
                   marker: Event) -> None:
    db, deleted, last = marker["db"], marker["deleted"] or math.inf, sighting["last"]
    about = (f"{marker['what']} of {db}, removed by {marker['way']} at"
             f" {hearing.at(marker['deleted'] or marker['t'])}, is in {sighting['path']} at"
             f" {hearing.at(last)}")
    if claim := claims.against(db, deleted, sighting):
        promise = "P5" if "but" in claim else "P4" if claim["source"] == "db purge" else "P3"
        said = (f"it was purged through {hearing.at(claim['through'])}" if "through" in claim
                else "it was erased there")
        if claim.get("testimonies"):
            said += f", by {claim['testimonies']}"
        if last - 60 < claims.void_before(sighting):
            said += ". That host had started on an old disk"
        hearing.broken(promise + kind_of(marker), (
            f"{about}, though at {hearing.at(claim['t'])} `{claim.get('source', 'db drop')}`"
            f" said {said}"))
    due = min([deleted] + [one["t0"] for one in claims.drops[db]]) + hearing.deadline_s(db)
    deadline = outages.deadline(db, sighting["node"], due, sighting["first"])
    hearing.hold_to(deadline, ("B9 P1" if deadline == due else "B9 P2") + kind_of(marker), last,
                    about)


def steadfast(hearing: Hearing, window: Event, sightings: list[tuple[Event, Event]]) -> None:
    """Deadlines on the sound hosts, while one fault lasts. Its failover is an outage."""
    for sighting, marker in sightings:
        db, last = marker["db"], min(sighting["last"], window["t"])
        due = max((marker["deleted"] or math.inf) + hearing.deadline_s(db),
                  window["t0"] + 0.6 * hearing.intervals[db] + 5)
        if sighting["first"] <= due < window["t"]:
            hearing.hold_to(due, window["promises"] + kind_of(marker), last, (
                f"while {window['what']}, {marker['what']} of {db} is in {sighting['path']} at "
                f"{hearing.at(last)}"))
        if window["t0"] < sighting["last"] and due < window["t"]:
            hearing.checked(window["promises"], "deadlines while a fault lasted")


def count_markers(hearing: Hearing, claims: Claims, outages: Outages,
                  seen: list[tuple[Event, Event]]) -> None:
    """A marker tests a promise only if it was once on a disk, and the promise came to cover it."""
    what = "markers"
    watched_until = max((one["t0"] for one in hearing.events["sweep"]), default=0)
    latest: dict[tuple[str, str], float] = {}
    for claim in hearing.events["claim"]:
        key = "P4" if claim["source"] == "db purge" else "P3", claim["db"]
        latest[key] = max(latest.get(key, 0), claim["through"])
    for marker, node in {one["id"]: (one, sighting["node"]) for sighting, one in seen}.values():
        db, deleted = marker["db"], marker["deleted"] or math.inf
        for promise in ("P3", "P4"):
            if deleted < latest.get((promise, db), 0):
                hearing.checked(promise, what)
        if claims.drops[db]:
            hearing.checked("P5 P6", what)
        due = deleted + hearing.deadline_s(db)
        if (deadline := outages.deadline(db, node, due, due)) < watched_until:
            hearing.checked(("B9 P1" if deadline == due else "B9 P2") + kind_of(marker), what)
    hearing.checked("P3", "claims", sum(bool(one["through"]) for one in hearing.events["claim"]))
