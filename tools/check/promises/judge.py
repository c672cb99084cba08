"""Holds a record against each promise of PROMISES.md, and prints the verdicts."""
import collections
import os
import re
from collections.abc import Iterator

from . import record, wire
from .verdicts.answers import counters, expiry, histories, messages
from .verdicts.hearing import Hearing
from .verdicts.purging import purging
from .verdicts.rewrites import phases, rewrites, schedule
from .verdicts.service import rest, service

# `rest` comes last, since it draws on what the others have found.
CHECKS = (histories, counters, expiry, messages, purging, rewrites, phases, schedule, service, rest)


def summary(hearing: Hearing) -> Iterator[str]:
    events, counts = hearing.events, collections.Counter[str]()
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
        f" {hearing.at(max(one[-1]['t'] for one in events.values() if one))}"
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


def promises() -> dict[str, str]:
    """{id: what checks it}, from the list."""
    with open(os.path.dirname(os.path.realpath(__file__)) + "/PROMISES.md") as text:
        return dict(re.findall(r"(?m)^\| ([A-Z]\d+) \|.*\| (.*) \|$", text.read()))


def main(path: str) -> int:
    if not (events := record.read(path))["trial"]:
        print("The trial did not start.")
        return 2
    hearing = Hearing(events)
    for check in CHECKS:
        check(hearing)
    print("", *summary(hearing), "", sep="\n")
    tally = collections.Counter[str]()
    for promise, checker in promises().items():
        counts = ", ".join(f"{n} {what}" for what, n in hearing.counts[promise].items() if n)
        if evidence := list(dict.fromkeys(hearing.evidence[promise])):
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
    broken = [promise for promise, evidence in hearing.evidence.items() if evidence]
    print(
        f"\n{dict(tally)}"
        + f"; broken: {' '.join(broken)}" * bool(broken)
        + "; the trial was cut short" * (not events["finished"])
    )
    return 1 if broken else 2 if events["mishap"] or not events["finished"] else 0
