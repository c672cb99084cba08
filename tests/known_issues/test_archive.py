"""Restores, drops and erasures beside a store that is damaged or slow."""

import os
import subprocess
import threading
import time

import resp
from cluster import Cluster, binary, parallel
from open_bugs import CONTROL, open_bug
from store import Store, caught_up, error


def start(c, *words):
    return subprocess.Popen(
        [binary(), *words],
        env={**os.environ, "NEAP_CLUSTER": c.file},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


@open_bug("31.231", every_time=False)
def test_the_writers_of_a_second_killed_rewind_wait_for_too_long():
    """Two commands (HOW=rewind or drop) on databases with the same primary are killed while
    writers are held, 2 s apart. How long do the second's writers wait? CONTROL=1 leaves out the
    first."""
    s, how = (Store(), os.environ.get("HOW", "rewind"))
    with Cluster(interval="20m", workers=1) as c:
        names = [f"t{i}" for i in range(4)]
        c.create(*names)
        for db in names:
            c.fill(db, 20)
        s.attach(c, "--every", "1s")
        for db in names:
            caught_up(c, db)
        primary = {db: c.show(db)["primary"] for db in names}
        one, two = next(
            ((a, b) for a in names for b in names if a < b and primary[a] == primary[b])
        )
        time.sleep(1.5)
        at = "%.3f" % time.time()
        time.sleep(0.5)
        s.delay, waits, killed = (0.25, {}, {})

        def cut(db):
            command = start(
                c, "db", *(("rewind", db, "--to", at) if how == "rewind" else ("drop", db)), "--yes"
            )
            with c.connect(db, timeout=60) as client:
                while True:
                    timer = threading.Timer(
                        0.6, lambda: (killed.setdefault(db, time.time()), command.kill())
                    )
                    timer.start()
                    try:
                        client.call("SET", "w", os.urandom(4).hex())
                    except resp.FAILURES as e:
                        assert db in killed, f"harness: {e}"
                    timer.cancel()
                    if db in killed:
                        break
                    time.sleep(0.05)
            c.ask(db, [("SET", "w", "1")], seconds=60)
            waits[db] = time.time() - killed[db]

        def later(db):
            if db == two and (not CONTROL):
                time.sleep(3)
            cut(db)

        parallel(later, [two] if CONTROL else [one, two])
        print(waits, {k: v - min(killed.values()) for k, v in killed.items()})
        assert (
            max(waits.values()) < 18
        ), f"writers went on {max(waits.values()):.1f} s after the {how} was killed"
        return f"{max(waits.values()):.1f} s"


@open_bug("31.232", every_time=False)
def test_a_mark_that_cannot_be_read_holds_up_an_erasure():
    """Two partitions, the default --keep. The store answers 500 to every GET of one mark, and
    does all else, deletes too. The tenant runs FLUSHDB, and the operator `db purge --archive`
    (HOW=drop: `db drop --archive`). CONTROL=1 cuts that mark short instead."""
    s = Store()
    with Cluster(interval="20m", workers=1) as c:
        c.create("acme", flags=("--partitions", "2"))
        c.fill("acme", 300)
        c.neap("db", "purge", "acme", "--wait")
        s.attach(c, "--every", "1s")
        caught_up(c, "acme")
        c.fill("acme", 20, prefix="a")
        time.sleep(2.5)
        caught_up(c, "acme")
        bad = [k for k in s.objects if "/marks/" in k][0 if os.environ.get("OLDEST") else -1]
        if CONTROL:
            s.objects[bad] = (s.objects[bad][0][:-5], s.objects[bad][1])
        else:
            s.hook = lambda m, k, b, a: (
                error(500, "InternalError") if m == "GET" and k == bad and (k in s.objects) else a()
            )
        old = {k for k in s.objects if "/file-" in k}
        c.ask("acme", [("FLUSHDB",)])
        for _ in range(2):
            words = (
                ("drop", "acme", "--yes") if os.environ.get("HOW") == "drop" else ("purge", "acme")
            )
            done = c.neap("db", *words, "--archive", "--timeout", "20s", check=False)
            print(done.returncode, done.stderr[-220:], flush=True)
            if not done.returncode:
                break
            print("verify:", c.neap("db", "verify", "acme", check=False).returncode)
        left = old & s.objects.keys()
        assert not left, (
            f"--archive exited {done.returncode} twice, and {len(left)} of {len(old)} files of"
            " deleted data stay in the archive"
        )
        return "erased"
