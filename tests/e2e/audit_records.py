"""Small records of a trial, for the tests of the audit's judge."""

import collections

from tools.check.promises import judge, saved_list

INTERVAL_S = 20


def event(kind, t=1, /, **facts):
    return {"e": kind, "t": t, **facts}


def hear(*events):
    record = collections.defaultdict(list)
    for one in [event("trial", 0, interval=INTERVAL_S), *events]:
        record[one["e"]].append(dict(one))
    return judge.hear(record)


def verdict(name, *events, open_bugs=()):
    return judge.verdict(name, saved_list.promises()[name], [hear(*events)], set(open_bugs))[0]
