"""The audit's judge, on records that are doctored to lie just past each promise."""

import pytest

from audit_records import INTERVAL_S, event, hear, verdict
from tools.check.promises import judge, order, saved_list

DELETED = 10
DUE = DELETED + 1.05 * INTERVAL_S + 5
CATCH_UP_S = 0.6 * INTERVAL_S + 5


def fault(kind, *nodes, t0=1, t=2, links=()):
    return event("fault", t, kind=kind, nodes=nodes, t0=t0, links=links)


def failover(promise, seconds, unsure_s=0):
    return event("failover", 9, promise=promise, host="host-0", t0=1, unsure_s=unsure_s,
                 seconds={"a": 0.1, "b": seconds})


def op(n, cell, command, reply):
    return event("op", n, db="a", cell=cell, conn="c", host="host-0", family=0, n=n, t0=n,
                 t1=n + 0.5, form="plain", cmds=[command], out="ok", reply=reply)


def marker_seen_until(last, missed_s=0.05):
    """On host-0, in a database that is on the first three hosts."""
    path = "host-{}a/neap/files/0123456789abcdef-{}".format
    return [event("marker", DELETED, db="a", id="m", what="a value", way="DEL", written=9,
                  deleted=DELETED),
            event("sighting", last, id="m", node="host-0", first=9, last=last, path=path(0, 0)),
            *(event("run file", at + 10, path=path(host, at), first=at, last=at + 10)
              for host in range(3) for at in range(0, 90, 10)),
            *(event("tick", at, db="a", t0=at, t1=at, out="ok", reply=at) for at in range(1, 90)),
            event("sweep", last + missed_s, t0=last + 0.01), event("sweep", 90, t0=90),
            event("serving", 80)]


def claim(at, through=0, last_proved=None, proved=True):
    history = last_proved and dict(zip(("at", "purged_through"), last_proved))
    return event("claim", at + 0.1, db="a", t0=at, through=through, source="db show", phases=None,
                 proved=proved, last_proved=history)


def test_a_proved_figure_covers_a_disk_that_has_gone_back_before_its_host_starts():
    def broken(made):
        return verdict("P3", *marker_seen_until(25), made, event("started", 30, host="host-0"),
                       event("rolling back", 20, host="host-0")) == "BROKEN"

    assert broken(claim(21, through=15))
    assert broken(claim(23, last_proved=(21, 15)))
    assert not broken(claim(19, through=15))
    assert not broken(claim(21, last_proved=(19, 15)))
    assert not broken(claim(21, through=15, proved=False))


def test_what_was_last_proved_may_not_fall():
    first = claim(20, last_proved=(20, 15))
    assert verdict("P17", first, claim(21, last_proved=(20, 15))) == "held"
    assert verdict("P17", first, claim(21, last_proved=(18, 14))) == "BROKEN"
    assert verdict("P17", first, claim(21)) == "BROKEN"


def test_unless_a_rewind_has_given_the_name_to_another_database():
    rewind = event("command", 22, t0=21, words=["db", "rewind", "a"], code=0, said="")
    new, older = claim(23, last_proved=(23, 14)), claim(24, last_proved=(18, 13))
    history = rewind, claim(20, last_proved=(20, 15)), new
    assert verdict("P17", *history, older | dict(dropped=True)) == "held"
    assert verdict("P17", *history, older) == "BROKEN"


@pytest.mark.parametrize("promise, said", [
    ("P21", lambda through: claim(20) | dict(archive_through=through)),
    ("P22", lambda through: event("erased", 20, db="a", through=through, dropped=False))])
def test_what_is_said_to_have_left_the_archive_must_not_be_found_in_it(promise, said):
    def judged(through, found_until):
        searches = (event("archive read", at + 1, t0=at, found={"m": "log"} if at <= found_until
                          else {}) for at in (15, 25))
        return verdict(promise, marker_seen_until(12)[0], said(through), *searches)

    assert judged(DELETED + 1, found_until=15) == "held"
    assert judged(DELETED + 1, found_until=25) == "BROKEN"
    assert judged(DELETED - 1, found_until=25) == "unchecked"


@pytest.mark.parametrize("promise, kind", [
    ("W8", "bits flipped in run files"), ("W22", "disk emptied"), ("W26", "machine paused"),
    ("S8", "full disk"), ("W20", "wrong clock"), ("W1", "power loss"), ("B5", "pool killed")])
def test_a_fault_alone_checks_nothing(promise, kind):
    assert verdict(promise, fault(kind, "host-0")) == "unchecked"


def test_one_history_that_cannot_be_decided_leaves_its_promises_unchecked(monkeypatch):
    ops = [op(1, "short", ["SET", "k", "v"], "OK"),
           *(op(n, "long", ["SET", "k", str(n)], "OK") for n in range(2, 12))]
    assert verdict("W2", *ops) == "held"
    monkeypatch.setattr(order, "MOST_STEPS", 5)
    assert verdict("W2", *ops) == "unchecked"


def test_a_promise_is_not_held_beside_an_open_bug_or_a_part_that_is_left_to_tests():
    write = op(1, "cell", ["SET", "k", "v"], "OK")
    assert verdict("W2", write, open_bugs=["22.1"]) == "open bug"
    assert verdict("W2", write, op(2, "cell", ["GET", "k"], None), open_bugs=["22.1"]) == "BROKEN"
    assert verdict("S1", failover("S1", 0.4)) == "in part"
    assert verdict("B6") == "unchecked"


def test_every_case_must_be_exercised_by_one_of_the_trials():
    trials = [hear(event("observation", case=case, facts=dict(struck=True, wrong=[])))
              for case in ("reads after a disk was emptied", "reads after a disk went back")]
    promise = saved_list.promises()["W22"]
    assert judge.verdict("W22", promise, trials[:1], set())[0] == "unchecked"
    assert judge.verdict("W22", promise, trials, set())[0] == "held"


@pytest.mark.parametrize("promise, figure", [("S1", 0.5), ("S2", 1.5), ("S3", 5), ("S19", 4.5)])
def test_a_failover_is_judged_by_the_promised_figure(promise, figure):
    late = failover(promise, figure + 0.01)
    assert verdict(promise, failover(promise, figure)) in ("held", "in part")
    assert verdict(promise, late) == verdict(promise, failover(promise, None)) == "BROKEN"
    in_time, lag = failover(promise, 0.2), event("lag", 3, t0=2, seconds=1)
    assert verdict(promise, in_time, late, lag) == "unchecked"
    assert verdict(promise, in_time, failover(promise, figure, unsure_s=0.1)) == "unchecked"


def test_so_is_the_pause_in_a_handover():
    def pause(seconds):
        return event("pause", db="a", what="SIGTERM", t0=0, t1=seconds, out="ok", reply="OK")

    assert hear(pause(0.2)).counts["S5"] == {"pauses in SIGTERM": 1}
    assert verdict("S5", pause(0.21)) == "BROKEN"


def test_a_key_may_outlive_its_end_only_if_nothing_could_decide_as_its_life_began():
    def alive_at(moment, *faults):
        life = event("life", db="a", key="k", seconds=1, t0=10, t1=10, out="ok")
        look = event("look", db="a", key="k", t0=moment, t1=moment, reply=1)
        return verdict("W7", life, look, *faults)

    clock, kill = fault("wrong clock", "clock", t0=9, t=12), fault("kill -9", "host-1", t0=9, t=12)
    assert alive_at(11.1, clock) == "held"
    assert alive_at(11.3, clock) == "BROKEN"
    assert alive_at(11.3, clock | dict(t0=10.5), kill) == "BROKEN"
    assert alive_at(11.3, clock, kill) == "unchecked"
    assert alive_at(71.3, clock, kill) == "BROKEN"


@pytest.mark.parametrize("other", [
    fault("kill -9", "host-4"), fault("etcd killed", "etcd-0", "etcd-1", "etcd-2"),
    fault("wrong clock", "clock"), fault("kill -9", "worker-0"), fault("greedy tenant", "host-0"),
    fault("two-way cut", "host-0", links=[["host-0", "host-4"]])], ids=lambda one: one["kind"])
def test_a_fault_that_is_no_outage_of_a_database_puts_off_no_deadline(other):
    other = other | dict(t0=DUE - 2, t=DUE - 1)
    assert hear(other, *marker_seen_until(DUE - 0.1)).counts["P1"] == {"markers": 1}
    assert verdict("P1", other, *marker_seen_until(DUE + 0.1)) == "BROKEN"
    old = event("run file", path="host-0a/neap/files/0123456789abcdef-x", first=DELETED,
                last=DUE + 0.1)
    assert verdict("B4", other, old, *marker_seen_until(DELETED)) == "BROKEN"


@pytest.mark.parametrize("outage", [
    fault("kill -9", "host-0"), fault("pool killed", "worker-0", "worker-1"),
    fault("two-way cut", "host-1", links=[["host-1", "host-2"]])], ids=lambda one: one["kind"])
def test_an_outage_puts_it_off_until_that_database_has_caught_up(outage):
    outage, caught_up = outage | dict(t0=DUE - 2, t=DUE - 1), DUE - 1 + CATCH_UP_S
    assert verdict("P2", outage, *marker_seen_until(caught_up - 0.1)) == "held"
    assert verdict("P2", outage, *marker_seen_until(caught_up + 0.1)) == "BROKEN"
    too_late = outage | dict(t0=DUE + 1, t=DUE + 2)
    assert verdict("P1", too_late, *marker_seen_until(DUE + 3)) == "BROKEN"


def test_a_deadline_that_falls_between_two_searches_is_undecided():
    assert not hear(*marker_seen_until(DUE - 1, missed_s=0.9)).doubts["B9"]
    assert verdict("B9", *marker_seen_until(DUE - 1, missed_s=1.1)) == "unchecked"


def test_a_slow_backup_puts_off_no_deadline():
    window = event("steadfast", 60, what="a is backed up", but=None, promises="B9 P1 C8", t0=5)
    assert verdict("C8", window, *marker_seen_until(DUE - 0.1)) == "in part"
    assert verdict("C8", window, *marker_seen_until(DUE + 0.1)) == "BROKEN"
    assert verdict("C8", window, *marker_seen_until(DUE - 1, missed_s=1.1)) == "unchecked"


def test_only_a_sealed_file_may_stay_for_it():
    backup = fault("slow backup", "a", t0=5, t=60)
    file = event("run file", path="host-0a/neap/files/0123456789abcdef-x", first=10, last=59)
    of_a = [one for one in marker_seen_until(DELETED) if one["e"] in ("marker", "sighting")]
    assert verdict("B4", *of_a, backup, file | dict(sealed=True)) == "held"
    assert verdict("B4", *of_a, backup, file | dict(sealed=False)) == "BROKEN"
    assert verdict("B4", *of_a, backup, file | dict(sealed=True, last=90)) == "BROKEN"
    assert verdict("B4", *of_a, backup | dict(nodes=["b"]), file | dict(sealed=True)) == "BROKEN"
