"""Shows that the judge can fail: each forgery changes a saved record as one kind of bug would, and
must add evidence against its promise."""
import collections
import copy
from collections.abc import Callable, Iterable
from typing import Any

from . import record
from .record import Event, Record
from .verdicts.answers import counters, expiry, histories, messages
from .verdicts.billing import bills
from .verdicts.copies import erasure, moments
from .verdicts.edits import edits
from .verdicts.hearing import Hearing, grouped
from .verdicts.ledgers import gaps, last_power_loss, ledgers, rewinds
from .verdicts.live_import import live_import
from .verdicts.purging import purging
from .verdicts.rewrites import phases, retries, rewrites, schedule
from .verdicts.service import rest, service

Forge = Callable[[Record], None]
Check = Callable[[Hearing], None]
FORGERIES: list[tuple[str, Check, Forge]] = []


def forgery(promise: str, check: Check) -> Callable[[Forge], Forge]:
    def register(function: Forge) -> Forge:
        FORGERIES.append((promise, check, function))
        return function

    return register


def quiet_cell(events: Record, wanted: Callable[..., Any]) -> Any:
    """Keeps only the history of one cell that has no writes in doubt, and returns what wanted(its
    operations) found there."""
    for ops in grouped(events["op"], "db", "cell").values():
        if all(op["out"] == "ok" for op in ops) and (found := wanted(ops)):
            events["op"] = ops
            return found
    raise LookupError


def first(events: Iterable[Event], test: Callable[..., Any] = lambda event: True) -> Any:
    return next(filter(test, events))


def increments(ops: list[Event]) -> list[Event]:
    return [op for op in ops if op["form"] == "plain" and op["cmds"][0][0] == "INCRBY"]


def counter_read_after_an_increment(ops: list[Event]) -> Any:
    """(increment, read), where the read began after it and shows it."""
    return next(
        (
            (write, read)
            for write in increments(ops)
            for read in ops
            if read["cmds"] == [["GET", write["cmds"][0][1]]]
            and read["form"] == "plain"
            and read["t0"] > write["t1"]
            and read["reply"] == str(write["reply"])
            and write["reply"] != write["cmds"][0][2]
        ),
        None,
    )


@forgery("B3", histories)
def a_stale_read(events: Record) -> None:
    write, read = quiet_cell(events, counter_read_after_an_increment)
    read["reply"] = str(write["reply"] - write["cmds"][0][2])


@forgery("W5", histories)
def a_refused_write_that_applied(events: Record) -> None:
    quiet_cell(events, counter_read_after_an_increment)[0].update(
        out="refused", reply={"err": "TRYAGAIN"}
    )


@forgery("B3", histories)
def a_write_that_landed_after_its_outcome_was_called_unknown(events: Record) -> None:
    write, _ = quiet_cell(
        events,
        lambda ops: (pair := counter_read_after_an_increment(ops))
        and len(increments(ops)) > 3
        and pair,
    )
    began = min(op["t0"] for op in events["op"])
    write.update(out="unknown", t0=began - 2, t1=began - 1, conn="another")


@forgery("B1", histories)
def a_family_lost_by_the_end(events: Record) -> None:
    read = quiet_cell(
        events,
        lambda ops: next(
            (op for op in ops if op.get("final") and isinstance(op["reply"][7], str)), None
        ),
    )
    read["reply"] = [None if i == 7 else reply for i, reply in enumerate(read["reply"])]


@forgery("W3", histories)
def half_of_a_transaction(events: Record) -> None:
    def its_increment_is_seen(ops: list[Event]) -> Any:
        final = next((op for op in ops if op.get("final")), None)
        return final and next(
            (
                op
                for op in ops
                if op["form"] == "multi"
                and op["cmds"][0][0] == "INCRBY"
                and op["reply"][0] != op["cmds"][0][2]
            ),
            None,
        )

    op = quiet_cell(events, its_increment_is_seen)
    op["reply"] = [op["reply"][0] - op["cmds"][0][2], *op["reply"][1:]]


@forgery("W9", histories)
def an_exec_that_ignored_its_watch(events: Record) -> None:
    def a_commit(ops: list[Event]) -> Any:
        return next((op for op in ops if op["form"] == "watched" and op["reply"]), None)

    commit = quiet_cell(events, a_commit)
    watch = max(
        (
            op
            for op in events["op"]
            if op["form"] == "watch" and op["conn"] == commit["conn"] and op["n"] < commit["n"]
        ),
        key=lambda op: int(op["n"]),
    )
    key, moment = watch["cmds"][0][1], (watch["t1"] + commit["t0"]) / 2
    events["op"] = [
        watch,
        {**commit, "cmds": [["DEL", key]], "reply": [1]},
        {
            **watch,
            "form": "plain",
            "cmds": [["SET", key, "v"]],
            "conn": "another",
            "t0": moment,
            "t1": moment,
        },
    ]


@forgery("W5", counters)
def an_increment_applied_twice(events: Record) -> None:
    events["flood"], events["tick"] = (
        [],
        [tick for tick in events["tick"] if tick["db"] == "quiet"][:5],
    )
    events["tick"][-1]["reply"] += 1


@forgery("W17", counters)
def a_stale_read_at_a_desk(events: Record) -> None:
    first(events["flood"], lambda flood: len(flood["ticks"]) > 9)["ticks"][-1][0] -= 3


@forgery("W7", expiry)
def a_key_that_expired_early(events: Record) -> None:
    life = first(events["life"], lambda life: life["out"] == "ok" and life["seconds"] > 2)
    first(events["look"], lambda look: (look["db"], look["key"]) == (life["db"], life["key"]))[
        "reply"
    ] = 0


@forgery("W16", messages)
def a_missed_message(events: Record) -> None:
    del first(events["subscribed"], lambda session: len(session["heard"]) > 20)["heard"][5:10]


def linger(events: Record, marker: Event, until: float) -> None:
    events["sighting"].append(
        dict(id=marker["id"], node="worker-0", first=0, last=until, path="a worker's file")
    )


@forgery("P3", purging)
def a_false_claim(events: Record) -> None:
    marker = first(
        events["marker"], lambda marker: marker["db"] == "quiet" and marker["way"] == "DEL"
    )
    linger(
        events,
        marker,
        first(
            events["claim"],
            lambda claim: claim["db"] == "quiet" and claim["through"] > marker["deleted"] + 1,
        )["t"]
        + 0.01,
    )


@forgery("P5", purging)
def a_drop_that_left_data(events: Record) -> None:
    marker = first(events["marker"], lambda marker: marker["way"] == "db drop")
    linger(
        events,
        marker,
        first(events["dropped"], lambda drop: drop["db"] == marker["db"] and not drop["but"])["t"]
        + 0.01,
    )


@forgery("B9", purging)
def a_missed_deadline(events: Record) -> None:
    linger(
        events,
        first(events["marker"], lambda marker: marker["db"] == "quiet"),
        events["end of the wait"][0]["t"],
    )


@forgery("P1", purging)
def a_deadline_missed_while_a_fault_lasted(events: Record) -> None:
    window = first(events["steadfast"])
    linger(events, first(events["marker"], lambda marker: marker["db"] == "quiet"), window["t"])


@forgery("B4", rewrites)
def a_file_that_was_never_rewritten(events: Record) -> None:
    events["run file"].append(
        dict(
            path="host-0a/neap/files/0",
            first=events["trial"][0]["t"],
            last=events["end of the wait"][0]["t"],
        )
    )


@forgery("B8", phases)
def a_phase_that_moved(events: Record) -> None:
    first(reversed(events["claim"]), lambda claim: claim.get("phases") and claim["db"] == "hot")[
        "phases"
    ]["a"] += 0.01


@forgery("B7", schedule)
def rewrites_that_keep_coming_early(events: Record) -> None:
    watch = events["schedule"][0]
    watch["rewrites"] = [
        (watch["t"] - (watch["t"] - moment) * 0.9, db) for moment, db in watch["rewrites"]
    ]


@forgery("B10", schedule)
def a_herd_that_the_capped_pool_smoothed(events: Record) -> None:
    """Half of the fleet asks as soon as it returns. The files' times stay as they were."""
    watch = first(events["schedule"], lambda watch: watch["after"] == "a power loss")
    herd = list(watch["phases"])[::2]
    watch["asks"] = sorted(
        [[watch["t0"], db] for db in herd] + [ask for ask in watch["asks"] if ask[1] not in herd]
    )


@forgery("S9", service)
def a_slow_recovery(events: Record) -> None:
    first(events["recovery"], lambda one: one["seconds"])["seconds"] = 21


@forgery("W43", edits)
def a_patch_that_was_lost(events: Record) -> None:
    history = [one for one in events["edit"] if one["db"] == "weekly"]
    write = next(one for one, read in zip(history, history[1:])
                 if one["command"][0] == "SETRANGE" and read["command"] == ["GET", one["key"]]
                 and one["out"] == read["out"] == "ok")
    write["command"][3] = write["command"][3].replace("e", "f")


@forgery("C11", moments)
def a_misdated_snapshot(events: Record) -> None:
    events["fault"] = []
    first(events["unarchived"])["moment"] -= 30


@forgery("C14", ledgers)
def a_restore_that_stops_short(events: Record) -> None:
    events["fault"], restored = [], events["ledger restored"][-1]
    restored["numbers"] = sorted(restored["numbers"])[:-20]


@forgery("C14", ledgers)
def a_restore_that_goes_too_far(events: Record) -> None:
    events["fault"], restored = [], events["ledger restored"][-1]
    restored["numbers"] += [one["number"] for one in events["entry"]
                            if one["db"] == restored["source"] and one["out"] == "ok"]


@forgery("C14", ledgers)
def a_restore_that_skips_a_write(events: Record) -> None:
    restored = events["ledger restored"][-1]
    entries = grouped(events["entry"], "db", "out")[restored["source"], "ok"]
    restored["numbers"].remove(entries[0]["number"])


@forgery("C14", gaps)
def a_gap_with_no_cause(events: Record) -> None:
    events["fault"] = []
    events["command"].append(dict(words=["--at", "0"], said="its log has a gap at that time"))


@forgery("C15", ledgers)
def an_old_mark(events: Record) -> None:
    events["fault"] = []
    restored = first(events["ledger restored"], lambda one: one["marks_every"])
    events["ledger restored"].append(restored | {"at": restored["at"] + 30})


@forgery("W47", live_import)
def half_of_an_imported_transaction(events: Record) -> None:
    events["glimpse"][-1]["counts"][0] += 1


@forgery("W47", live_import)
def a_key_that_the_import_lacks(events: Record) -> None:
    first(events["import compared"])["copy"].popitem()


@forgery("C16", rewinds)
def an_undo_that_undoes_nothing(events: Record) -> None:
    rewind = first(events["rewound"], lambda one: len(set(one["undone"]) - set(one["numbers"])) > 9)
    rewind["undone"] = rewind["numbers"]


@forgery("C17", last_power_loss)
def a_site_that_comes_back_stale(events: Record) -> None:
    read = first(events["ledger read"], lambda one: one["lost_at"])
    read["numbers"] = sorted(read["numbers"])[:-100]


@forgery("B11", retries)
def retries_in_a_herd(events: Record) -> None:
    watch = first(events["retries"])
    watch["rewrites"] = [watch["t"] + (one - watch["t"]) / 10 for one in watch["rewrites"]]


@forgery("P18", erasure)
def a_value_left_in_the_archive(events: Record) -> None:
    marker = first(events["marker"], lambda marker: marker["db"] == "quiet")
    first(events["archive searched"])["found"][marker["id"]] = "an object"


@forgery("M7", bills)
def requests_billed_twice(events: Record) -> None:
    events["bill"][-1]["requests"] *= 2


@forgery("S12", rest)
def a_crash(events: Record) -> None:
    events["exit"].append(dict(node="host-0", code=-11, t=0, excused=False))


def main(path: str) -> int:
    def evidence(events: Record, check: Check, promise: str) -> int:
        check(hearing := Hearing(events))
        return len(hearing.evidence[promise])

    def fresh() -> Record:
        """The judge and the forgeries change what they are given."""
        return collections.defaultdict(
            list,
            {
                kind: (
                    [dict(one) for one in some]
                    if kind in ("op", "sighting", "run file")
                    else copy.deepcopy(some)
                )
                for kind, some in saved.items()
            },
        )

    saved, missed = record.read(path), 0
    for promise, check, forge in FORGERIES:
        before, events = 0 if check is histories else evidence(fresh(), check, promise), fresh()
        try:
            forge(events)
            verdict = "noticed" if evidence(events, check, promise) > before else "MISSED"
        except (LookupError, StopIteration):
            verdict = "no place for it in this record"
        missed += verdict == "MISSED"
        print(f"{promise:4}{forge.__name__.replace('_', ' ')}: {verdict}", flush=True)
    return 1 if missed else 0
