"""Holds a record against each promise of PROMISES.md, and prints the verdicts."""
import collections
import re
from collections.abc import Iterator, Sequence

from . import record, saved_list, wire
from .saved_list import Promise
from .verdicts import at_rest, operating, replies, round_trips
from .verdicts.answers import counters, expiry, histories, messages
from .verdicts.billing import bills
from .verdicts.copies import claims_of_the_archive, erasure, moments
from .verdicts.edits import edits
from .verdicts.hearing import Hearing
from .verdicts.ledgers import gaps, last_power_loss, ledgers, rewinds
from .verdicts.live_import import live_import
from .verdicts.observations import apply_rules
from .verdicts.purging import purging
from .verdicts.rewrites import phases, retries, rewrites, schedule
from .verdicts.service import rest, service

RULES = replies.RULES | operating.RULES | at_rest.RULES | round_trips.RULES


def observations(hearing: Hearing) -> None:
    apply_rules(RULES, hearing)


# `rest` comes last, since it draws on what the others have found.
CHECKS = (moments, histories, counters, edits, expiry, messages, bills, purging, erasure,
          claims_of_the_archive, rewrites, phases, schedule, retries, ledgers, gaps, rewinds,
          last_power_loss, live_import, service, observations, rest)


def summary(hearing: Hearing) -> Iterator[str]:
    events, counts = hearing.events, collections.Counter[str]()
    for one in events["count"]:
        counts[one["what"]] += one["n"]
    requests = (
        events["op"] + events["tick"] + events["life"] + events["look"] + events["published"]
        + events["edit"] + events["entry"]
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
    if watched := sum(one["t"] - one["t0"] for one in events["cpu"]):
        waited = sum(one["waited"] for one in events["cpu"])
        yield f"the hosts' loops waited for a core for {waited / watched:.0%} of the time"
    yield f"commonest errors: {refusals.most_common(6)}"


def hear(events: record.Record) -> Hearing:
    hearing = Hearing(events)
    for check in CHECKS:
        check(hearing)
    return hearing


def examples(lines: list[str]) -> str:
    """A few that differ in more than their figures."""
    unlike = {re.sub(r"^an? .*? of |removed by .*? at|[0-9a-f]{16}|[\d.]+", "", line): line
              for line in reversed(lines)}
    return f"{len(set(lines))} times" + "".join(
        f"\n{'':8}{line}" for line in list(unlike.values())[-5:])


def verdict(name: str, promise: Promise, hearings: Sequence[Hearing],
            open_bugs: set[str]) -> tuple[str, str]:
    """On one promise, by all of the trials together, and the grounds for it."""
    counts = sum((hearing.counts[name] for hearing in hearings), collections.Counter[str]())
    counted = "; ".join(f"{n} {what}" for what, n in counts.items())
    bugs = ", ".join(bug for bug in promise.bugs if bug in open_bugs)
    tests = ", ".join(promise.tests)
    if evidence := [line for hearing in hearings for line in hearing.evidence[name]]:
        return "BROKEN", f"(open: {bugs}) " * bool(bugs) + examples(evidence)
    if bugs:
        return "open bug", bugs + f". It did not show in: {counted}" * bool(counted)
    if doubts := [line for hearing in hearings for line in hearing.doubts[name]]:
        return "unchecked", "undecided " + examples(doubts)
    if not promise.cases:
        return "unchecked", "see " + tests
    exercised = {what.split(", ")[0] for what in counts}
    if missing := [case for case in promise.cases if case not in exercised]:
        return "unchecked", "not exercised: " + "; ".join(missing)
    return ("in part", f"{counted}. For the rest, see {tests}") if tests else ("held", counted)


def main(paths: Sequence[str]) -> int:
    hearings, went_wrong = [], False
    for path in paths:
        if not (events := record.read(path))["trial"]:
            print(f"The trial of {path} did not start.")
            return 2
        hearings.append(hearing := hear(events))
        print("", *summary(hearing), sep="\n")
        for mishap in events["mishap"]:
            print("The trial itself failed:", mishap["text"])
        print("" if events["finished"] else "The trial was cut short.\n")
        went_wrong |= bool(events["mishap"] or not events["finished"])
        events.clear()  # A record takes about a gigabyte.
    promises, open_bugs = saved_list.promises(), saved_list.open_bugs()
    tally = collections.defaultdict(list)
    for name, promise in promises.items():
        word, grounds = verdict(name, promise, hearings, open_bugs)
        tally[word].append(name)
        print(f"{name:4}{word:10} {grounds}")
    print("", *(f"{len(names)} {word}: {' '.join(names)}" for word, names in tally.items()),
          sep="\n")
    if others := open_bugs - {bug for promise in promises.values() for bug in promise.bugs}:
        print("open bugs that the list puts under no promise:", ", ".join(sorted(others)))
    return 1 if "BROKEN" in tally else 2 if went_wrong else 0
