"""Whether what clients were told is right: replies, counters, expiry and messages."""
import bisect
import math
import multiprocessing
import re
from typing import Any

from .. import order
from ..record import Event
from .hearing import EXPIRY_SLACK_S, Hearing, brief, grouped


def kinds_of(op: Event) -> str:
    """The promises that an operation puts to the test."""
    names = {command[0] for command in op["cmds"]}
    tests = {
        "B3 W2": True,
        "B1 B2 W1": op.get("final"),
        "C1": op.get("copy") in ("clone", "restore"),
        "C11": op.get("copy") == "archive",
        "C12": op.get("copy") == "import",
        "W44": op.get("dumped"),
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


def histories(hearing: Hearing) -> None:
    for pipeline in grouped(hearing.events["op"], "db", "conn", "t0").values():
        for op in pipeline:
            op["piped"] = len(pipeline) > 1 and not op.get("copy")
    histories = grouped(hearing.events["op"], "db", "cell")
    with multiprocessing.Pool(4) as pool:
        findings = pool.map(explain, histories.values(), chunksize=4)
    for ((db, cell), ops), (finding, fits_if_refusals_applied) in zip(
        histories.items(), findings
    ):
        if finding == "too hard":
            hearing.undecided(" ".join({"W5", *" ".join(map(kinds_of, ops)).split()}),
                              f"{db}, cell {cell}: {len(ops)} operations have too many orders")
            continue
        for op in ops:
            hearing.checked(
                *(
                    (kinds_of(op), "operations")
                    if op["out"] == "ok"
                    else ("W5", "operations " + op["out"])
                )
            )
        if finding:
            op, right = finding
            hearing.broken(
                kinds_of(op) + " W5" * fits_if_refusals_applied,
                (
                    f"{db}, cell {cell}: no order explains {op['form']} {brief(op['cmds'])},"
                    f" sent at {hearing.at(op['t0'])} through {op['host']} on {op['conn']}. It got"
                    f" {brief(op['reply'])}. The nearest order has {brief(right)}"
                ),
            )


def counters(hearing: Hearing) -> None:
    floods = grouped(hearing.events["flood"], "db")
    for db, ticks in grouped(hearing.events["tick"], "db").items():
        answered, last, unknown, lost = [], 0, 0, 0
        for tick in ticks:
            unknown, lost = unknown + (tick["out"] == "unknown"), lost + (tick["out"] == "lost")
            if tick["out"] == "ok":
                if not 0 <= (extra := tick["reply"] - last - 1) <= unknown + lost:
                    hearing.broken(
                        "B1 B3" if extra < 0 else "B2 W5",
                        (
                            f"{db}: at {hearing.at(tick['t0'])} INCR gave {tick['reply']} after "
                            f"{last}, with {unknown + lost} in doubt"
                        ),
                    )
                last, unknown, lost = tick["reply"], 0, max(0, lost - max(0, extra - unknown))
                answered.append(tick)
        hearing.checked("B1 B2 W5", "increments", len(ticks))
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
                hearing.broken(
                    "B3 W17",
                    (
                        f"{db}: at {hearing.at(asked)} {host} read the counter as {value}, when it"
                        f" had been {floor}"
                    ),
                )
        hearing.checked(
            "B3 W17", "reads in floods", sum(flood["reads"] for flood in floods[db])
        )


def expiry(hearing: Hearing) -> None:
    looks = grouped(hearing.events["look"], "db", "key")
    for life in hearing.events["life"]:
        gone, about = (
            False,
            (
                f"{life['db']}: {life['key']} was given {life['seconds']} s at"
                f" {hearing.at(life['t0'])} ({life['out']})"
            ),
        )
        extra_s = hearing.extra_life_s(life["t0"], life["t1"])
        for look in looks[life["db"], life["key"]] if life["out"] != "lost" else ():
            wrong_clock = hearing.faults_during(life["t0"], look["t1"], "wrong clock")
            promises = "W7" + " W20" * bool(wrong_clock)
            end = life["t1"] + life["seconds"] + EXPIRY_SLACK_S + extra_s
            if look["t0"] > end:
                hearing.checked("W27", "late looks" + " past a wrong clock" * bool(wrong_clock))
            hearing.checked(promises, "looks at expiring keys")
            if look["reply"] and (gone or life["out"] == "refused"):
                hearing.broken(
                    promises, f"{about}, was absent, and is there at {hearing.at(look['t0'])}"
                )
            elif look["reply"] and look["t0"] > end:
                hearing.broken(
                    promises + " W27",
                    (
                        f"{about}, answered at {hearing.at(life['t1'])}, and is still there at"
                        f" {hearing.at(look['t0'])}"
                    ),
                )
            elif look["reply"] and look["t0"] > end - extra_s:
                hearing.undecided("W7 W27", f"{about}, perhaps while nothing decided between two "
                                  f"clocks, and is still there at {hearing.at(look['t0'])}")
            elif (
                not look["reply"]
                and life["out"] == "ok"
                and look["t1"] < life["t0"] + life["seconds"] - EXPIRY_SLACK_S
            ):
                hearing.broken(promises, f"{about}, and is gone at {hearing.at(look['t1'])}")
            gone = gone or not look["reply"]


def messages(hearing: Hearing) -> None:
    published = {
        db: {one["number"]: one for one in sent}
        for db, sent in grouped(hearing.events["published"], "db").items()
    }
    for session in hearing.events["subscribed"]:
        sent, heard = published.get(session["db"], {}), session["heard"]
        about = (
            f"{session['db']}: a subscriber at {session['host']} from"
            f" {hearing.at(session['t0'])} to {hearing.at(session['t'])}"
        )
        timely = [number for number in heard if sent.get(number, {}).get("out") != "lost"]
        hearing.checked("W16", "messages heard", len(heard))
        if len(set(heard)) < len(heard) or timely != sorted(timely):
            hearing.broken(
                "W16",
                f"{about} heard messages twice or out of order: "
                + brief([pair for pair in zip(timely, timely[1:]) if pair[0] >= pair[1]]),
            )
        if refused := [
            number
            for number in heard
            if sent.get(number, {}).get("out", "refused") == "refused"
        ]:
            hearing.broken(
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
            hearing.broken(
                "W16",
                (
                    f"{about} missed {len(missed)} messages, sent from"
                    f" {hearing.at(missed[0]['t0'])} to {hearing.at(missed[-1]['t0'])}. PUBLISH"
                    f" answered {brief([one['reply'] for one in missed], 40)}"
                ),
            )
