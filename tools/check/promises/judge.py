"""Holds a record against each promise of PROMISES.md, and prints the verdicts."""
import bisect
import collections
import math
import multiprocessing
import os
import re
from collections.abc import Iterable, Iterator
from typing import Any

from . import order, record, wire
from .record import Event, Record

CLOCK_SLACK_S, EXPIRY_SLACK_S = (
    0.1,
    0.2,
)  # How far a database's time may be from a backup's clock; how exact expiry is.
FAILOVER_S = {
    "S1": 0.75,
    "S2": 1.5,
    "S19": 4.5,
    "S3": 7.5,
}  # "About" is taken to allow half as much again.


class Verdicts:
    def __init__(self) -> None:
        self.counts: dict[str, collections.Counter[str]] = collections.defaultdict(
            collections.Counter
        )
        self.evidence: dict[str, list[str]] = collections.defaultdict(list)

    def checked(self, promises: str, what: str, n: int = 1) -> None:
        for promise in promises.split():
            self.counts[promise][what] += n

    def broken(self, promises: str, evidence: str) -> None:
        for promise in promises.split():
            self.evidence[promise].append(evidence)


def grouped(events: Iterable[Event], *keys: str) -> dict[Any, list[Event]]:
    groups = collections.defaultdict(list)
    for event in events:
        groups[event[keys[0]] if len(keys) == 1 else tuple(event[key] for key in keys)].append(
            event
        )
    return groups


def brief(value: Any, most: int = 260) -> str:
    text = str(value)
    return text if len(text) <= most else text[:most] + "..."


def kinds_of(op: Event) -> str:
    """The promises that an operation puts to the test."""
    names = {command[0] for command in op["cmds"]}
    tests = {
        "B3 W2": True,
        "B1 B2 W1": op.get("final"),
        "C1": op.get("copy"),
        "W3": op["form"] in ("multi", "watched"),
        "W4": op.get("piped"),
        "W9": op["form"] == "watched",
        "W10": "script" in op["form"],
        "W11": "script" in op["form"] and op["n"] % 2,
        "W12": names & {"RANGE", "KEYS", "DELRANGE", "FLUSHDB"},
        "W13": op["cell"].startswith("large"),
        "W14": any(
            re.match("[HZXL]|S(ADD|REM|MOVE|MEM|UNION|CARD|ISM)|RP", name) for name in names
        ),
        "W15": names & {"BLPOP", "BLMOVE", "BZPOPMIN"},
        "W19": names & {"RENAME", "COPY", "MOVE"},
    }
    return " ".join(promises for promises, applies in tests.items() if applies)


def kind_of(marker: Event) -> str:
    return (
        " P9"
        if marker["what"] in ("a script", "a message")
        else " P8" * bool(re.search("hash|set|list|stream", marker["what"]))
    )


class Judge:
    def __init__(self, events: Record) -> None:
        self.events, self.verdicts = events, Verdicts()
        trial = events["trial"][0]
        self.began, self.intervals = trial["t"], collections.defaultdict(
            lambda: trial["interval"], trial.get("intervals", {})
        )
        self.checks = [
            self.histories,
            self.counters,
            self.expiry,
            self.messages,
            self.purging,
            self.rewrites,
            self.phases,
            self.schedule,
            self.service,
            self.rest,
        ]

    def at(self, moment: float) -> str:
        return f"{moment - self.began:.2f} s"

    def faults_during(self, begin: float, end: float, kind: str = "") -> list[Event]:
        return [
            fault
            for fault in self.events["fault"]
            if fault["t0"] <= end and begin <= fault["t"] and kind in fault["kind"]
        ]

    def starved(self, begin: float, end: float) -> bool:
        """The promises about time end when hosts are short of CPU."""
        return bool(
            sum(
                lag["seconds"]
                for lag in self.events["lag"]
                if lag["t0"] <= end and begin <= lag["t"]
            )
            > 0.1
        )

    def histories(self) -> None:
        for pipeline in grouped(self.events["op"], "db", "conn", "t0").values():
            for op in pipeline:
                op["piped"] = len(pipeline) > 1 and not op.get("copy")
        histories = grouped(self.events["op"], "db", "cell")
        with multiprocessing.Pool(4) as pool:
            findings = pool.map(explain, histories.values(), chunksize=4)
        for ((db, cell), ops), (finding, fits_if_refusals_applied) in zip(
            histories.items(), findings
        ):
            if finding == "too hard":
                self.verdicts.checked(
                    "W2", "operations in cells that were too hard to decide", len(ops)
                )
                continue
            for op in ops:
                self.verdicts.checked(
                    *(
                        (kinds_of(op), "operations")
                        if op["out"] == "ok"
                        else ("W5", "operations " + op["out"])
                    )
                )
            if finding:
                op, right = finding
                self.verdicts.broken(
                    kinds_of(op) + " W5" * fits_if_refusals_applied,
                    (
                        f"{db}, cell {cell}: no order explains {op['form']} {brief(op['cmds'])},"
                        f" sent at {self.at(op['t0'])} through {op['host']} on {op['conn']}. It got"
                        f" {brief(op['reply'])}. The nearest order has {brief(right)}"
                    ),
                )

    def counters(self) -> None:
        floods = grouped(self.events["flood"], "db")
        for db, ticks in grouped(self.events["tick"], "db").items():
            answered, last, unknown, lost = [], 0, 0, 0
            for tick in ticks:
                unknown, lost = unknown + (tick["out"] == "unknown"), lost + (tick["out"] == "lost")
                if tick["out"] == "ok":
                    if not 0 <= (extra := tick["reply"] - last - 1) <= unknown + lost:
                        self.verdicts.broken(
                            "B1 B3" if extra < 0 else "B2 W5",
                            (
                                f"{db}: at {self.at(tick['t0'])} INCR gave {tick['reply']} after "
                                f"{last}, with {unknown + lost} in doubt"
                            ),
                        )
                    last, unknown, lost = tick["reply"], 0, max(0, lost - max(0, extra - unknown))
                    answered.append(tick)
            self.verdicts.checked("B1 B2 W5", "increments", len(ticks))
            reads = [(flood["host"], *tick) for flood in floods[db] for tick in flood["ticks"]]
            known = sorted(
                [(tick["t1"], tick["reply"]) for tick in answered]
                + [(came, value) for _, value, came, _ in reads]
            )
            floors, sent = [-1], [tick["t0"] for tick in answered]
            for _, value in known:
                floors.append(max(value, floors[-1]))
            for host, value, came, asked in reads:
                later = answered[bisect.bisect(sent, came):][:1]
                if value < (floor := floors[bisect.bisect(known, (asked,))]) or (
                    later and value >= later[0]["reply"]
                ):
                    self.verdicts.broken(
                        "B3 W17",
                        (
                            f"{db}: at {self.at(asked)} {host} read the counter as {value}, when it"
                            f" had been {floor}"
                        ),
                    )
            self.verdicts.checked(
                "B3 W17", "reads in floods", sum(flood["reads"] for flood in floods[db])
            )

    def expiry(self) -> None:
        looks = grouped(self.events["look"], "db", "key")
        for life in self.events["life"]:
            gone, about = (
                False,
                (
                    f"{life['db']}: {life['key']} was given {life['seconds']} s at"
                    f" {self.at(life['t0'])} ({life['out']})"
                ),
            )
            for look in looks[life["db"], life["key"]] if life["out"] != "lost" else ():
                wrong_clock = self.faults_during(life["t0"], look["t1"], "wrong clock")
                promises = "W7" + " W20" * bool(wrong_clock)
                self.verdicts.checked(promises, "looks at expiring keys")
                if look["reply"] and (gone or life["out"] == "refused"):
                    self.verdicts.broken(
                        promises, f"{about}, was absent, and is there at {self.at(look['t0'])}"
                    )
                elif look["reply"] and look["t0"] > life["t1"] + life[
                    "seconds"
                ] + EXPIRY_SLACK_S + 60 * bool(wrong_clock):
                    self.verdicts.broken(
                        promises,
                        (
                            f"{about}, answered at {self.at(life['t1'])}, and is still there at"
                            f" {self.at(look['t0'])}"
                        ),
                    )
                elif (
                    not look["reply"]
                    and life["out"] == "ok"
                    and look["t1"] < life["t0"] + life["seconds"] - EXPIRY_SLACK_S
                ):
                    self.verdicts.broken(promises, f"{about}, and is gone at {self.at(look['t1'])}")
                gone = gone or not look["reply"]

    def messages(self) -> None:
        published = {
            db: {one["number"]: one for one in sent}
            for db, sent in grouped(self.events["published"], "db").items()
        }
        for session in self.events["subscribed"]:
            sent, heard = published.get(session["db"], {}), session["heard"]
            about = (
                f"{session['db']}: a subscriber at {session['host']} from"
                f" {self.at(session['t0'])} to {self.at(session['t'])}"
            )
            timely = [number for number in heard if sent.get(number, {}).get("out") != "lost"]
            self.verdicts.checked("W16", "messages heard", len(heard))
            if len(set(heard)) < len(heard) or timely != sorted(timely):
                self.verdicts.broken(
                    "W16",
                    f"{about} heard messages twice or out of order: "
                    + brief([pair for pair in zip(timely, timely[1:]) if pair[0] >= pair[1]]),
                )
            if refused := [
                number
                for number in heard
                if sent.get(number, {}).get("out", "refused") == "refused"
            ]:
                self.verdicts.broken(
                    "W16 W5", f"{about} heard {brief(refused)}, which had been refused"
                )
            last, heard = math.inf if session["to_the_end"] else max(timely, default=-1), set(heard)
            if missed := [
                one
                for one in sent.values()
                if one["out"] == "ok"
                and one["t0"] > session["t0"]
                and one["number"] < last
                and one["number"] not in heard
            ]:
                self.verdicts.broken(
                    "W16",
                    (
                        f"{about} missed {len(missed)} messages, sent from"
                        f" {self.at(missed[0]['t0'])} to {self.at(missed[-1]['t0'])}. PUBLISH"
                        f" answered {brief([one['reply'] for one in missed], 40)}"
                    ),
                )

    def deadline_s(self, db: str) -> float:
        return 1.05 * float(self.intervals[db]) + 5

    def excused_until(self, db: str, moment: float) -> float:
        """When the database's catch-up ends that follows the last fault before this moment."""
        ends = [fault["t"] for fault in self.events["fault"] if fault["t0"] <= moment]
        returned = (
            next((one["t"] for one in self.events["serving"] if one["t"] >= max(ends)), math.inf)
            if ends
            else 0
        )
        return float(returned + 0.6 * self.intervals[db] + 5)

    def database_ids(self) -> dict[str, str]:
        """A run file's name begins with its database's id, which is the one that most of that
        database's markers lie under."""
        databases = {one["id"]: one["db"] for one in self.events["marker"]}
        prefixes: dict[Any, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        for sighting in self.events["sighting"]:
            prefixes[databases.get(sighting["id"])].update(
                re.findall("/files/([0-9a-f]{16})", sighting["path"])
            )
        return {db: seen.most_common(1)[0][0] for db, seen in prefixes.items() if db and seen}

    def purging(self) -> None:
        events = self.events
        markers, claims, drops = (
            {one["id"]: one for one in events["marker"]},
            grouped(events["claim"], "db"),
            grouped(events["dropped"], "db"),
        )
        copies, watched_until = grouped(events["copying"], "source"), max(
            (one["t0"] for one in events["sweep"]), default=0
        )
        copied = {one["db"]: one["t1"] for one in events["copied"]}
        sightings, ids = [
            (one, markers[one["id"]]) for one in events["sighting"] if one["id"] in markers
        ], self.database_ids()
        for marker in markers.values():
            if marker["way"] == "expiry":
                marker["deleted"] += EXPIRY_SLACK_S + 60 * bool(
                    self.faults_during(marker["written"], marker["t"], "wrong clock")
                )

        def void_before(sighting: Event) -> float:
            """A claim does not cover a disk that has gone back, unless it is made once its host has
            started."""
            back = max(
                (
                    one["t"]
                    for one in events["rolling back"]
                    if one["host"] == sighting["node"] and one["t"] <= sighting["last"]
                ),
                default=0,
            )
            return back and next(
                (
                    one["t"]
                    for one in events["started"]
                    if one["host"] == sighting["node"] and one["t"] > back
                ),
                math.inf,
            )

        def claim_against(db: str, deleted: float, sighting: Event) -> Event | None:
            since = void_before(sighting)
            return next(
                (
                    one
                    for one in claims[db] + drops[db]
                    if since <= one["t0"]
                    and one["t"] <= sighting["last"]
                    and (
                        sighting["node"] not in one["but"]
                        if "but" in one
                        else deleted + CLOCK_SLACK_S < one["through"]
                    )
                ),
                None,
            )

        for sighting, marker in sightings:
            db, deleted = marker["db"], marker["deleted"] or math.inf
            about = (
                f"{marker['what']} of {db}, removed by {marker['way']} at"
                f" {self.at(marker['deleted'] or marker['t'])}, is in {sighting['path']} at"
                f" {self.at(sighting['last'])}"
            )
            if f"/files/{ids.get(db)}" not in sighting["path"] and any(
                copy["t"] <= sighting["last"]
                and marker["written"] < copied.get(copy["db"], math.inf)
                and not claim_against(
                    copy["db"], deleted if deleted < copy["moment_from"] else math.inf, sighting
                )
                for copy in copies[db]
            ):
                continue  # It may be in a copy, which keeps its own data.
            if claim := claim_against(db, deleted, sighting):
                promise = (
                    "P5" if "but" in claim else "P4" if claim["source"] == "db purge" else "P3"
                )
                self.verdicts.broken(
                    promise + kind_of(marker),
                    f"{about}, though at {self.at(claim['t'])} `{claim.get('source', 'db drop')}`"
                    " said "
                    + (
                        f"it was purged through {self.at(claim['through'])}"
                        if "through" in claim
                        else "it was erased there"
                    )
                    + ". That host had started on an old disk"
                    * (sighting["last"] - 60 < void_before(sighting)),
                )
            due = min([deleted] + [one["t0"] for one in drops[db]]) + self.deadline_s(db)
            if sighting["last"] > due and sighting["last"] > (
                excuse := self.excused_until(db, sighting["last"])
            ):
                self.verdicts.broken(
                    ("B9 P1" if due > excuse else "B9 P2") + kind_of(marker),
                    f"{about}, though it was due by {self.at(max(due, excuse))}",
                )

        for window in events["steadfast"]:
            self.steadfast(window, [pair for pair in sightings if pair[0]["node"] != window["but"]])

        seen = {marker["id"] for _, marker in sightings}
        latest = {
            source: {
                db: max(
                    [0]
                    + [
                        one["through"]
                        for one in made
                        if (one["source"] == "db purge") == (source == "P4")
                    ]
                )
                for db, made in claims.items()
            }
            for source in ("P3", "P4")
        }
        for marker in (markers[name] for name in seen):
            deleted, what = marker["deleted"] or math.inf, "markers that had been seen on disk"
            self.verdicts.checked(
                " ".join(
                    promise for promise in latest if deleted < latest[promise].get(marker["db"], 0)
                ),
                what,
            )
            self.verdicts.checked("P5 P6" * bool(drops[marker["db"]]), what)
            if (
                max(
                    due := deleted + self.deadline_s(marker["db"]),
                    excuse := self.excused_until(marker["db"], watched_until),
                )
                < watched_until
            ):
                self.verdicts.checked(
                    ("B9 P1" if due > excuse else "B9 P2") + kind_of(marker), what
                )
        self.verdicts.checked("P3", "claims", len(events["claim"]))

    def steadfast(self, window: Event, sightings: list[tuple[Event, Event]]) -> None:
        """Deadlines on the sound hosts, while one fault lasts. Its failover is an outage."""
        for sighting, marker in sightings:
            db, last = marker["db"], min(sighting["last"], window["t"])
            due = max((marker["deleted"] or math.inf) + self.deadline_s(db),
                      window["t0"] + 0.6 * self.intervals[db] + 5)
            if last > due >= sighting["first"]:
                self.verdicts.broken("B9 P1" + kind_of(marker), (
                    f"while {window['what']}, {marker['what']} of {db} is in {sighting['path']} at "
                    f"{self.at(last)}, though it was due by {self.at(due)}"))
            elif window["t0"] < sighting["last"] and due < window["t"]:
                self.verdicts.checked("P1", "sightings that ended in time while a fault lasted")

    def rewrites(self) -> None:
        names = {prefix: db for db, prefix in self.database_ids().items()}
        for witness in self.events["witness"]:
            names[witness["id"]], self.intervals[witness["db"]] = witness["db"], witness["interval"]
        for file in self.events["run file"]:
            db = names.get(os.path.basename(file["path"])[:16], "a copy")
            self.verdicts.checked("B4 W6", "run files watched")
            if file["last"] > file["first"] + self.deadline_s(db) and file[
                "last"
            ] > self.excused_until(db, file["last"]):
                self.verdicts.broken(
                    "B4 B5",
                    (
                        f"{file['path']} of {db} was there from {self.at(file['first'])} to"
                        f" {self.at(file['last'])}"
                    ),
                )
        for end in self.events["end of the wait"]:
            self.verdicts.checked("B5", "refusals", (end["rewrites"] or {}).get("refusals", 0))

    def phases(self) -> None:
        sources = {one["db"]: one["source"] for one in self.events["copying"]}
        first: dict[tuple[str, str], float] = {}
        for claim in (claim for claim in self.events["claim"] if claim.get("phases")):
            self.verdicts.checked(
                "B8", "readings of copies" if claim["db"] in sources else "readings"
            )
            if any(
                first.setdefault((sources.get(claim["db"], claim["db"]), family), phase) != phase
                for family, phase in claim["phases"].items()
            ):
                self.verdicts.broken(
                    "B8", f"{claim['db']} has the phases {claim['phases']} at {self.at(claim['t'])}"
                )

    def schedule(self) -> None:
        for watch in self.events["schedule"]:
            interval, times, after = (
                watch["interval"],
                collections.defaultdict(list),
                f"after {watch['after']}",
            )
            for moment, db in watch["rewrites"]:
                times[db].append(moment)
            cycles = [
                (db, end, end - begin)
                for db in watch["phases"]
                for begin, end in zip(times[db], times[db][1:] + [watch["t"]])
            ]
            for db, end, length in cycles:
                if end - length > watch["t0"] and length > 1.05 * interval + 5:
                    self.verdicts.broken(
                        "B4", f"{after}, {db} went {length:.1f} s without a rewrite"
                    )
            settled = [cycle for cycle in cycles if watch["settled"] < cycle[1] < watch["t"]]
            waste = sum(max(0, 1 - length / interval) for _, _, length in settled) / max(
                1, len(settled)
            )
            self.verdicts.checked("B7", f"rewrites {after}, with {waste:.2%} wasted", len(settled))
            if waste >= 0.02:
                self.verdicts.broken("B7", f"{after}, settled rewrites waste {waste:.2%}")
            # A rewrite may be late, so each database is judged by its best.
            off = {
                db: min(
                    [
                        abs((end / interval - phase + 0.5) % 1 - 0.5)
                        for one, end, _ in settled
                        if one == db
                    ]
                    + [1]
                )
                for db, phase in watch["phases"].items()
            }
            self.verdicts.checked("B8 B12 B13", f"idle databases on their phases {after}", len(off))
            if astray := {db: round(share, 3) for db, share in off.items() if share > 0.05}:
                self.verdicts.broken(
                    "B8 B12 B13",
                    (
                        f"{after}, these shares of an interval still part rewrites from their"
                        f" phases: {brief(astray)}"
                    ),
                )
            returns = sorted(
                next((moment for moment in times[db] if moment > watch["t0"]), math.inf)
                - watch["t0"]
                for db in watch["phases"]
            )
            if watch["after"] == "a power loss":
                asks = list(
                    {db: moment for moment, db in reversed(watch["asks"])}.values()
                )  # A capped pool would smooth the files' times.
                crowd = max(
                    (
                        sum(begin <= other < begin + interval / 10 for other in asks)
                        for begin in asks
                    ),
                    default=0,
                ) / len(returns)
                if len(asks) < len(returns):
                    self.verdicts.broken(
                        "B10",
                        (
                            f"`neap rewrites` shows a catch-up of only {len(asks)} of"
                            f" {len(returns)} databases"
                        ),
                    )
                self.verdicts.checked(
                    "B10",
                    f"overdue databases, at most {crowd:.0%} of them in a tenth of an interval",
                    len(returns),
                )
                # Twice the average is 20%, and so few are lumpy. This tells only a herd from none.
                if crowd > 0.45:
                    self.verdicts.broken(
                        "B10",
                        (
                            f"{crowd:.0%} of the databases asked for their rewrites within a tenth"
                            " of an interval"
                        ),
                    )
                if returns[-1] > 0.6 * interval + 5:
                    self.verdicts.broken(
                        "P2",
                        f"an idle database was rewritten only {returns[-1]:.1f} s after its return",
                    )

    def outlived_its_host(self, request: Event) -> bool:
        """Whether its connection had lain idle since before its host was last stopped."""
        stops = [fault["t"] for fault in self.faults_during(0, request["t0"])
                 if request["host"] in fault["nodes"] and fault["kind"] in ("SIGTERM", "kill -9")]
        return any(op["conn"] == request.get("conn") and op["db"] == request["db"]
                   and op["t0"] < max(stops, default=0) for op in self.events["op"])

    def service(self) -> None:
        for one in self.events["failover"]:
            if (
                max(seconds or math.inf for seconds in [*one["seconds"].values(), 1e-9])
                <= FAILOVER_S[one["promise"]]
            ):
                self.verdicts.checked(
                    one["promise"], f"times, the last in {max([0, *one['seconds'].values()]):.2f} s"
                )
            elif not self.starved(one["t0"], one["t"]):
                self.verdicts.broken(
                    one["promise"],
                    (
                        f"{one['host']} failed at {self.at(one['t0'])}, and writes waited"
                        f" {one['seconds']}"
                    ),
                )
        for window in self.events["harmless"]:
            requests = [
                one
                for one in self.events["op"] + self.events["tick"] + self.events["published"]
                if window["t0"] <= one["t0"]
                and one["t1"] <= window["t"]
                and one["host"] != window["but"]
                and not (one["out"] == "lost" and self.outlived_its_host(one))
            ]
            if not (failed := [one for one in requests if one["out"] != "ok"]):
                self.verdicts.checked(window["promise"], "requests", len(requests))
            elif not self.starved(window["t0"], window["t"]):
                self.verdicts.broken(
                    window["promise"],
                    (
                        f"during {window['what']} from {self.at(window['t0'])}, {len(failed)} of"
                        f" {len(requests)} requests failed, the first at"
                        f" {self.at(failed[0]['t0'])} with {failed[0]['reply']}:"
                        f" {brief(failed[0].get('cmds'), 80)}"
                    ),
                )
        for one in self.events["recovery"]:
            if one["seconds"] and one["seconds"] <= 20:
                self.verdicts.checked("S9", "recoveries")
            elif (
                one["victim"]
                and "can show that it has every" in (one["why"] or "")
                and len(set(one["in_sync"]) - {one["victim"]}) < 2
            ):
                self.verdicts.checked("S9", "cases that rightly needed an operator")
            else:
                self.verdicts.broken(
                    "S9",
                    f"after {one['after']}, which ended at {self.at(one['t0'])}, {one['db']} "
                    + (
                        f"took {one['seconds']:.1f} s"
                        if one["seconds"]
                        else f"did not serve: {one['why']}"
                    ),
                )

    def rest(self) -> None:
        for one in self.events["probe"]:
            self.verdicts.checked(one["promise"], "probes")
            if not one["ok"]:
                self.verdicts.broken(
                    one["promise"], f"at {self.at(one['t'])}: {brief(one['what'], 900)}"
                )
        for one in self.events["exit"]:
            if not one["excused"]:
                self.verdicts.broken(
                    "S12",
                    (
                        f"{one['node']} ended with {one['code']} at {self.at(one['t'])}:"
                        f" {one.get('last', 'after SIGTERM')}"
                    ),
                )
        for one in self.events["command"]:
            if one["code"] not in (0, 1, None):
                self.verdicts.broken(
                    "S12",
                    f"`neap {' '.join(one['words'])}` ended with {one['code']}: {one['said']}",
                )
        self.verdicts.checked("S12", "commands", len(self.events["command"]))
        for fault in self.events["fault"]:
            self.verdicts.checked("B1 S12", "faults")
            self.verdicts.checked(
                "W1" * ("power" in fault["kind"])
                + " B2 B5" * bool(re.search("worker|pool", fault["kind"])),
                "faults",
            )
            self.verdicts.checked(
                "W8" * bool(re.search("flipped|damaged", fault["kind"]))
                + " W22" * bool(re.search("disk (emptied|rolled)", fault["kind"]))
                + " S8" * ("full" in fault["kind"])
                + " W20" * ("clock" in fault["kind"]),
                "faults",
            )
        for one in self.events["count"]:
            if one["what"].startswith("reads at desks"):
                self.verdicts.checked("W17", one["what"], one["n"])
        for wrong in self.verdicts.evidence.get("B3", []):
            self.verdicts.broken("W8" * ("garbled" in wrong), wrong)
        if self.verdicts.evidence.get("B1") or self.verdicts.evidence.get(
            "B3"
        ):  # These rest on the same histories.
            for promise in ("B1", "B2", "W1", "W8", "W22"):
                self.verdicts.counts.pop(promise, None)

    def summary(self) -> Iterator[str]:
        events, counts = self.events, collections.Counter[str]()
        for one in events["count"]:
            counts[one["what"]] += one["n"]
        requests = (
            events["op"] + events["tick"] + events["life"] + events["look"] + events["published"]
        )
        refusals = collections.Counter(
            re.sub(
                r"\d+|\b(hot|sliced|packed|plain|dense|weekly|quiet)\b",
                "_",
                wire.error(one["reply"]),
            )[:90]
            for one in requests
            if one["out"] in ("refused", "unknown")
        )
        yield (
            f"seed {events['trial'][0]['seed']}:"
            f" {self.at(max(one[-1]['t'] for one in events.values() if one))}"
        )
        yield (
            f"requests: {len(requests)},"
            f" {dict(collections.Counter(one['out'] for one in requests))}, and"
            f" {sum(one['reads'] for one in events['flood'])} in floods"
        )
        yield (
            f"faults: {len(events['fault'])},"
            f" {dict(collections.Counter(one['kind'] for one in events['fault']))}"
        )
        yield (
            f"markers: {len(events['marker'])}; searches of all disks: {len(events['sweep'])}; also"
            f" {dict(counts)}"
        )
        yield f"commonest errors: {refusals.most_common(6)}"


def explain(ops: list[Event]) -> tuple[Any, bool]:
    """What `order` finds, and whether the history would be sound if refused requests had been
    allowed to apply."""
    try:
        finding = order.explain(ops)
    except order.TooHard:
        return "too hard", False
    try:
        return finding, bool(finding) and not order.explain(
            [{**op, "out": op["out"].replace("refused", "unknown")} for op in ops]
        )
    except order.TooHard:
        return finding, False


def promises() -> dict[str, str]:
    """{id: what checks it}, from the list."""
    with open(os.path.dirname(os.path.realpath(__file__)) + "/PROMISES.md") as text:
        return dict(re.findall(r"(?m)^\| ([A-Z]\d+) \|.*\| (.*) \|$", text.read()))


def main(path: str) -> int:
    if not (events := record.read(path))["trial"]:
        print("The trial did not start.")
        return 2
    judge = Judge(events)
    for check in judge.checks:
        check()
    print("", *judge.summary(), "", sep="\n")
    verdicts, tally = judge.verdicts, collections.Counter[str]()
    for promise, checker in promises().items():
        counts = ", ".join(f"{n} {what}" for what, n in verdicts.counts[promise].items() if n)
        if evidence := list(dict.fromkeys(verdicts.evidence[promise])):
            unlike = {
                re.sub(r"^an? .*? of |removed by .*? at|[0-9a-f]{16}|[\d.]+", "", line): line
                for line in reversed(evidence)
            }
            verdict, detail = "BROKEN", f"{len(evidence)} times" + "".join(
                f"\n{'':8}{line}" for line in list(unlike.values())[-5:]
            )
        else:
            verdict, detail = (
                ("held", counts)
                if counts
                else (
                    "not checked",
                    "not by this seed" if checker.startswith("run") else "see " + checker,
                )
            )
        tally[verdict] += 1
        print(f"{promise:4}{verdict:12} {detail}")
    for mishap in events["mishap"]:
        print("\nThe trial itself failed:", mishap["text"])
    broken = [promise for promise, evidence in verdicts.evidence.items() if evidence]
    print(
        f"\n{dict(tally)}"
        + f"; broken: {' '.join(broken)}" * bool(broken)
        + "; the trial was cut short" * (not events["finished"])
    )
    return 1 if broken else 2 if events["mishap"] or not events["finished"] else 0
