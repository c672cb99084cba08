"""Whether a restore has just the writes from before the time that was asked for."""
from ..copies import EVERY_S, MOMENT_SLACK_S
from ..record import Event
from .hearing import Hearing, brief, grouped

LONGEST_GAP_S = 10


def ledgers(hearing: Hearing) -> None:
    entries = grouped(hearing.events["entry"], "db")
    for copy in hearing.events["ledger restored"]:
        numbers, written = set(copy["numbers"]), entries[copy["source"]]
        about = f"{copy['db']}, asked for {hearing.at(copy['at'])},"
        if strays := numbers - {one["number"] for one in written if one["out"] != "refused"}:
            hearing.broken("C14", f"{about} has writes that were never made: {brief(strays)}")
        held = [one for one in written if one["number"] in numbers]
        lacking = [one for one in written if one["out"] == "ok" and one["number"] not in numbers]
        last_sent = held[-1]["t0"] if held else hearing.began
        first_lacking = lacking[0]["t1"] if lacking else copy["t"]
        if first_lacking < last_sent:
            hearing.broken("C14", f"{about} is not one moment: it has a write sent at "
                           f"{hearing.at(last_sent)}, and lacks one of {hearing.at(first_lacking)}")
        else:
            hearing.checked("C14", "writes in restores", len(held))
            judge_time(hearing, copy, last_sent, first_lacking)


def judge_time(hearing: Hearing, copy: Event, last_sent: float, first_lacking: float) -> None:
    at, moment, every = copy["at"], copy["moment"], copy["marks_every"]
    about = (f"{copy['db']}, asked for {hearing.at(at)} and said to be of {hearing.at(moment)}, has"
             f" a write sent at {hearing.at(last_sent)}, and lacks one acknowledged at"
             f" {hearing.at(first_lacking)}")
    promised = moment if every else at
    true = last_sent - MOMENT_SLACK_S <= promised <= first_lacking + MOMENT_SLACK_S
    recent = at - (every or 0) <= first_lacking + MOMENT_SLACK_S
    span = min(last_sent, moment), max(first_lacking, at)
    if moment > at + 1e-3 or abs(moment - promised) > MOMENT_SLACK_S:
        hearing.broken("C14", about)
    elif not (true and recent) and hearing.faults_during(*span, "wrong clock"):
        hearing.checked("C14", "restores that a wrong clock misdated")
    elif not true:
        hearing.broken("C14", about)
    else:
        hearing.checked("C14", "restores")
        hearing.checked("C14", "of them to a time in a fault", bool(hearing.faults_during(at, at)))
        hearing.checked("C15", "restores", bool(every))
        if not recent:
            hearing.broken("C15", about + ", on a starved machine" * hearing.starved(moment, at))


def gaps(hearing: Hearing) -> None:
    """Only a fault makes a gap in a log. Marks also have one if archiving is slow."""
    refused = {(float(one["words"][one["words"].index(flag) + 1]), "marks of" in one["said"])
               for one in hearing.events["command"] if "a gap at" in one["said"]
               for flag in ("--at", "--to") if flag in one["words"]}
    for at, marks in refused:
        calm = not hearing.faults_during(at - LONGEST_GAP_S, at + LONGEST_GAP_S)
        hearing.checked("C14", f"times in a gap of {'marks' if marks else 'a log'}")
        if calm and not (marks and hearing.starved(at - LONGEST_GAP_S, at)):
            hearing.broken("C14", f"{hearing.at(at)} is in a gap, though no fault was near")


def rewinds(hearing: Hearing) -> None:
    entries = grouped(hearing.events["entry"], "db")
    for rewind in hearing.events["rewound"]:
        db, moment, undo_to = rewind["db"], rewind["moment"], rewind["undo_to"]
        rewound, undone = set(rewind["numbers"]), set(rewind["undone"])
        saved = [one for one in entries[db] if one["out"] == "ok"]
        misdated = hearing.faults_during(entries[db][0]["t0"], rewind["t"], "wrong clock")
        wrong = [one["number"] for one in saved if (
            moment + MOMENT_SLACK_S < one["t0"] and one["t1"] < rewind["t0"]
            if one["number"] in rewound else one["t1"] < moment - MOMENT_SLACK_S)]
        if wrong and not misdated:
            hearing.broken("C16", f"{db}, rewound to {hearing.at(moment)}, errs in {brief(wrong)}")
        lost = [one["number"] for one in saved if one["number"] not in rewound | undone]
        hearing.checked("C16", "rewinds that were undone")
        if lost:
            hearing.broken("C16", f"neither {db}'s rewind to {hearing.at(moment)} nor its undo to "
                           f"{hearing.at(undo_to)} has {brief(lost)}")


def last_power_loss(hearing: Hearing) -> None:
    """What the cluster kept through it, and what the archive alone gave a new one."""
    entries = grouped(hearing.events["entry"], "db", "out")
    for read in hearing.events["ledger read"]:
        promise, numbers = "C17" if read["lost_at"] else "B1", set(read["numbers"])
        due = read["lost_at"] - EVERY_S - MOMENT_SLACK_S if read["lost_at"] else read["t"]
        saved = [one for one in entries[read["db"], "ok"] if one["t1"] < due]
        hearing.checked(promise, "writes of the ledgers", len(saved))
        if lost := [one["t1"] for one in saved if one["number"] not in numbers]:
            hearing.broken(promise, f"{read['db']} lacks {len(lost)} writes from before "
                           f"{hearing.at(due)}, the first of {hearing.at(lost[0])}")
