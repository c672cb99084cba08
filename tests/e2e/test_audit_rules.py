"""Each of the audit's rules passes what a sound cluster shows, and notices each doctored fact."""

from audit_records import event, hear, verdict
from tools.check.promises.judge import RULES

TRYAGAIN, ERROR = {"err": "TRYAGAIN no primary"}, {"err": "ERR refused"}
SHOWN = dict(interval_s=9, slice_bytes=8, compression="none", max_bytes=7, max_ops=0,
             phases={"a": 0.5}, families=[dict(name="a", default_ttl_s=1, max_ttl_s=2)])
READS = dict(struck=True, wrong=[]), dict(wrong=[[["GET", "k"], "old"]])
REFUSED = dict(reply=TRYAGAIN, astray=[0]), dict(astray=[1])
SAME_KEYS = dict(keys=9, differing=[]), dict(differing=["0/k"])
UNCHANGED = dict(code=1, before=["a"], after=["a"]), dict(code=0), dict(after=["a", "b"])


def told(*times):
    return dict(writes=[dict(out="ok", t0=5, t1=5.1, reply=time.split()) for time in times])


def listed(*changes):
    same = dict(disordered=False, new=[], gone=[])
    return dict(lists=[same | one for one in changes], may_end=["brief"])


# For each case: sound facts, and then changes to them of which each breaks the promise.
SAMPLES = {
    "reads of a damaged file": READS,
    "reads after a disk was emptied": READS,
    "reads after a disk went back": READS,
    "reads after a standstill": READS,
    "replies after a standstill": (dict(command=["GET", "k"], right="new", reply="new"),
                                   dict(reply="old")),
    "16 MiB cut off": (dict(size=8, first="OK", second=ERROR, bits=[8]),
                       dict(bits=[12]), dict(second="OK")),
    "counts beside a writer": (
        dict(here=4, elsewhere=1, sizes=[4, 4], infos=["db0:keys=4 db1:keys=1"]),
        dict(sizes=[4, 5]), dict(infos=["db0:keys=5 db1:keys=1"])),
    "writes that tell the time": (told("5 0", "5 9"), told("5 9", "5 0"), told("4 700000")),
    "SCAN beside a writer": (dict(still=["b", "c"], scanned=["a", "b", "c"]),
                             dict(scanned=["c", "b"]), dict(scanned=["b", "b", "c"]),
                             dict(scanned=["b"])),
    "lists at rest": (listed({}, dict(gone=["brief"]), dict(gone=["brief"])),
                      listed(dict(gone=["lasting"])), listed(dict(gone=["brief"]), {}),
                      listed(dict(new=["k"])), listed(dict(disordered=True))),
    "counts at rest": (dict(counts=[5, 5, 4, 4]), dict(counts=[5, 4, 5, 5]),
                       dict(counts=[5, 6, 5, 5]), dict(counts=[5, 5, None, 5])),
    "an only clock put right": (
        dict(while_fast=[None], after=[None], life_s=9, given=dict(out="ok", t0=1, t1=1),
             left=dict(out="ok", t0=7, t1=7, reply=3000)),
        dict(after=["v"]), dict(life_s=9.3), dict(life_s=8.7)),
    "a foreign cursor": (dict(reply=ERROR), dict(reply=["0", []])),
    "a cursor of another host": (dict(reply=["7", ["b"]], following=["b"]),
                                 dict(reply=["7", ["a"]]), dict(reply=["0", []])),
    "cursors across hosts and restarts": (
        dict(command="SSCAN", members=["a", "b"], pages=[["7", ["b"]], ["0", ["a"]]]),
        dict(pages=[["7", ["b"]], ERROR]), dict(pages=[["7", ["b"]], ["0", []]]),
        dict(pages=[["7", ["b"]], ["0", ["b", "a"]]])),
    "a push that expires at once": (dict(pushed=[1, 1], reply=["q", "job"]), dict(reply=None)),
    "a wait with no primary": (dict(left_s=2, reply=TRYAGAIN), dict(reply=None)),
    "scripts past a limit": (dict(script="", reply=ERROR, left=0), dict(reply=1), dict(left=1)),
    "a group's lag": (dict(added=9, read=4, deleted=[1, 7], reply=[["name", "g", "lag", 4]]),
                      dict(reply=[["lag", 5]]), dict(reply=[["lag", None]])),
    "WAIT": (dict(before=["a", "b"], reply=1, after=["a", "b"]), dict(reply=2)),
    "CLIENT LIST": (dict(names=["a", "b"], reply="name=a\nid=0 incomplete=1"),
                    dict(reply="name=a")),
    "a refused SELECT": REFUSED,
    "a refused AUTH": REFUSED,
    "a refused EXEC": REFUSED,
    "a closed client's write held up": (dict(forwarded=True, newer="OK", left=["newer"]),
                                        dict(left=["old"])),
    "commands at a quota": (dict(growth=ERROR, rest=[0, 120, 1, "1", "2", ["jobs", "3"]]),
                            dict(growth="OK"), dict(rest=[0, 120, 1, "1", ERROR, ["jobs", "2"]])),
    "SENTINEL about another": (dict(other="hot", masters=[["name", "own"]], address=None),
                               dict(masters=[["name", "hot"]]), dict(address=["a", "7400"])),
    "a silent member": (dict(seconds=10.01), dict(seconds=11)),
    "a silent client": (dict(seconds=60.01), dict(seconds=61)),
    "a backup after FLUSHDB": UNCHANGED,
    "another's backup": UNCHANGED,
    "a namesake's backup": UNCHANGED,
    "a backup's permissions": (dict(mode=0o40700), dict(mode=0o40750)),
    "the damaged file named": (dict(name="f1", complaint="f1 is damaged"), dict(complaint="no")),
    "settings of copies": (
        dict(way="clone", source=SHOWN, copy=SHOWN, login=True), dict(login=False),
        dict(way="create"), dict(copy=SHOWN | dict(max_bytes=0)),
        dict(copy=SHOWN | dict(families=[])), dict(copy=SHOWN | dict(phases={"a": 0.1}))),
    "a restore's password": (dict(said="original", old=False, new=True),
                             dict(old=True), dict(said=None)),
    "a finished copy repeated": (dict(code=1, complaint="it is whole", login=True),
                                 dict(code=0), dict(complaint=""), dict(login=False)),
    "a purge that nobody watches": (dict(before=["f"], after=[]), dict(after=["f"])),
    "a purge beside a clone and a backup": (dict(copies=["a", "b"], printed="a b", receipt="a b"),
                                            dict(printed="a"), dict(receipt="b")),
    "receipts": (dict(sound=[0, 0], altered=[1, 4]), dict(sound=[0, 4]), dict(altered=[0, 4])),
    "exit codes": (dict(right=2, code=2, printed=False, complaint="no such flag"),
                   dict(code=1), dict(complaint=""), dict(right=0, code=0)),
    "a drop without --yes": UNCHANGED,
    "bad and taken names": UNCHANGED,
    "unexpanded paths and URLs": UNCHANGED,
    "db verify beside a dead replica": (dict(code=1), dict(code=0)),
    "etcd empty": (dict(words=["purges"], code=0), dict(code=1)),
    "status and doctor beside a dead host": (dict(status=0, doctor=1),
                                             dict(status=1), dict(doctor=0)),
    "metrics": (dict(tenants=["acme"], text="neap_up 1"), dict(text='neap_up{db="acme"} 1')),
    "a database from the start": SAME_KEYS,
    "every type through a split": SAME_KEYS,
    "a rewind to before a split": SAME_KEYS,
    "every type through an undo": SAME_KEYS,
    "an export in Redis": SAME_KEYS,
    "an import to partitions": SAME_KEYS,
    "a dropped database restored": SAME_KEYS,
    "keys of two slots": (dict(replies=[{"err": "CROSSSLOT"}], changed=False),
                          dict(replies=["OK"]), dict(replies=[ERROR]), dict(changed=True)),
    "settings through a rewind": (dict(before=["id", 3], after=["id", 3]), dict(after=["id", 1])),
    "a damaged file": (dict(code=1, created=False), dict(code=0), dict(created=True)),
    "a purge beside an export and the archive": (dict(copies=["a", "b"], printed="a b"),
                                                 dict(printed="a")),
    "damaged objects": (dict(damaged=2, code=1, named=True, created=False),
                        dict(code=0), dict(named=False), dict(created=True)),
    "log lines": (dict(lines=['{"level":"info"}']), dict(lines=['{"level":'])),
}


def seen(case, facts):
    return event("observation", case=case, facts=facts)


def test_every_rule_passes_its_sound_sample():
    hearing = hear(*(seen(case, SAMPLES[case][0]) for case in RULES))
    assert not any(hearing.evidence.values())
    assert [case for case, rule in RULES.items() if not hearing.counts[rule.promises][case]] == []


def test_every_doctored_fact_breaks_its_promise():
    assert [(case, change) for case, (sound, *changes) in SAMPLES.items() for change in changes
            if verdict(RULES[case].promises, seen(case, sound | change)) != "BROKEN"] == []


def test_what_did_not_put_a_promise_to_the_test_leaves_it_unchecked():
    case = "reads of a damaged file"
    assert verdict("W8", seen(case, dict(struck=True, wrong=[]))) == "held"
    assert verdict("W8", seen(case, dict(struck=False, wrong=[]))) == "unchecked"
    assert verdict("W8", seen(case, dict(struck=True, wrong=None))) == "unchecked"
