"""Erasures that are claimed, and not done."""

import glob
import os
import re
import subprocess
import time

import pytest

from cluster import Cluster, files, purge_bound, wait_for
from open_bugs import CONTROL, open_bug
from rig import Rig, given, said, within
from store import Store

SMALL = dict(workers=1, interval="7d", memory="128MiB", cache="64MiB")


def archive_on(c, *flags):
    """Returns the store's folder."""
    c.neap("archive", "set", "--to", c.scratch + "/store", "--key-file", c.scratch + "/key", *flags)
    return c.scratch + "/store"


def archived(c, db):
    """Its row in `archive show`."""
    return next(
        (
            row
            for row in c.json("archive", "show")["databases"]
            if row["name"] == db and (not row["dropped"])
        )
    )


def caught_up(c, db, since):
    return wait_for(
        lambda: (row := archived(c, db))["behind_s"] == 0
        and (row["newest"] or 0) >= since
        and (not row["note"])
        and row,
        60,
        f"the archive has {db}",
        pause=0.3,
    )


def archive_on_guards(c):
    """Returns the flags with which `archive restore` reads it."""
    c.neap(
        "archive",
        "set",
        "--to",
        c.scratch + "/store",
        "--key-file",
        c.scratch + "/key",
        "--every",
        "1s",
    )
    return (
        "--from",
        c.scratch + "/store",
        "--key-file",
        c.scratch + "/key",
        "--id",
        os.listdir(c.scratch + "/store")[0],
    )


def await_archive(c, db):
    """Returns a time that the archive has it at."""

    def caught_up():
        row = next(
            (
                row
                for row in c.json("archive", "show")["databases"]
                if row["name"] == db and (not row["dropped"])
            )
        )
        return row["behind_s"] == 0 and row["newest"] and (not row["note"])

    time.sleep(2)
    wait_for(caught_up, 30, f"the archive has {db}", pause=0.3)
    moment = time.time()
    time.sleep(1)
    return f"{moment:.3f}"


def kill_a_follower(c, db):
    shown = c.show(db)
    follower = next((host for host in shown["in_sync"] if host != shown["primary"]))
    c.kill(follower)
    time.sleep(2)
    return follower


def snapshot(c, node):
    """Copies a node's folder as a power loss would leave it. Returns a function that makes it
    go back to that in place, unless this is the control."""
    folder, copy = (c.folder(node), c.scratch + "/copy")
    c.pause(node)
    time.sleep(0.05)
    subprocess.run(["cp", "-a", "--sparse=always", folder, copy], check=True)
    c.resume(node)

    def go_back():
        if not CONTROL:
            subprocess.run(["rm", "-rf", *glob.glob(folder + "/*")], check=True)
            for name in os.listdir(copy):
                os.rename(f"{copy}/{name}", f"{folder}/{name}")

    return go_back


@open_bug("30.43", every_time=False)
def test_an_erasure_from_the_archive_is_forgotten_if_its_command_does_not_stay():
    """`db purge --archive` is killed while it waits for the pool. "The cluster carries out `db
    purge` and `db drop`, whether or not the command stays to watch" (docs/promises.md,
    "Purging"), and a long command "records what it wants in the catalog" (docs/commands.md).
    The hosts are purged, but the archive is not, and the deleted value can be restored for all
    of --keep. With CONTROL=1 the command stays.

    Cause: Purge and Drop, in cli/operate/db.cc, record the archive's part only once the hosts
    have finished theirs."""
    with Rig(interval="20m") as c:
        archive_on(c, "--every", "1s")
        pair = c.stored_secret("acme")
        caught_up(c, "acme", 0)
        time.sleep(2)
        moment = time.time()
        time.sleep(0.5)
        c.delete("acme", pair)
        c.pause(*c.names("worker"))
        purge = c.start("db", "purge", "acme", "--archive")
        time.sleep(2)
        given(purge.poll() is None, "the purge did not wait")
        if not CONTROL:
            purge.kill()
        c.resume(*c.names("worker"))
        purge.communicate(timeout=60)
        given(within(30, lambda: not c.holders(pair)), "the hosts were not purged")
        time.sleep(15)
        done = c.neap(
            "db",
            "restore",
            "before",
            "--from-archive",
            "acme",
            "--at",
            f"{moment:.6f}",
            check=False,
        )
        assert (
            done.returncode or c.attempt("before", "GET", pair[0], family=2) != pair[1]
        ), "15 s after the hosts were purged, the deleted value is restored from the archive"


@open_bug("30.172")
def test_a_drop_of_a_database_that_was_set_aside_ignores_the_archive_and_names_nothing():
    """A database is dropped while one of its hosts is down, and the catalog is lost and
    rebuilt. That host's replica is set aside, and the operator runs `db drop acme --archive`,
    which "erases all of the database, even if it was dropped before" (docs/archive.md). It must
    do that, or fail. And a drop names "whatever may still hold the data" (docs/commands.md). It
    succeeds, leaves the archive as it was, and names neither that nor the clone. With CONTROL=1
    the catalog is not lost.

    Cause: Drop, in cli/operate/db.cc, turns to DropSetAside if the catalog lacks the name. That
    ignores --archive, which the parser refuses only beside --set-aside, and never calls
    LookElsewhere."""
    with Rig(hosts=4, interval="20m") as c:
        source = archive_on_guards(c)
        pair = c.stored_secret("acme")
        c.neap("db", "clone", "acme", "staging")
        await_archive(c, "acme")
        away = kill_a_follower(c, "acme")
        c.neap("db", "drop", "acme", "--yes")
        if not CONTROL:
            c.lose_catalog()
        c.serve(away)
        time.sleep(2)
        if not CONTROL:
            given("--set-aside" in (words := c.rebuild()), words)
        done = c.neap("db", "drop", "acme", "--archive", "--yes", "--timeout", "20s", check=False)
        if done.returncode:
            return "it refuses: " + said(done)
        time.sleep(3)
        c.neap("archive", "restore", "acme", *source, check=False)
        assert (
            c.attempt("acme", "GET", pair[0], family=2) != pair[1]
        ), f"the archive gives the data back, after: {said(done)}"
        assert "staging" in done.stdout, f"it does not name the clone: {said(done)}"


@open_bug("30.50", every_time=False)
def test_a_dropped_database_never_leaves_the_archive_if_the_controller_keeps_changing():
    """A database is dropped, and the catalog is lost and rebuilt. Its objects are to be erased
    "--keep after the controller finds it" (docs/archive.md), and deleted data leaves the
    archive by a deadline (docs/promises.md). Here --keep is 10 s, and the hosts restart every 7
    s, as hosts might once in a week. It is all still there after five times --keep. With
    CONTROL=1 no host restarts.

    Cause: archive::Janitor::SweepStrays counts --keep from when this Janitor first saw the
    folder, in memory. Each new controller, and each `archive set`, starts again."""
    with Rig(interval="20m") as c:
        c.create("acme", "other")
        c.fill("acme", 100)
        folder = c.show("acme")["id"]
        store = archive_on(c, "--every", "1s")
        caught_up(c, "acme", 0)
        c.confirmed("db", "drop", "acme")
        time.sleep(2)
        c.lose_catalog()
        c.rebuild()

        def left():
            return [path for path in files(store) if f"/{folder}/file-" in path]

        given(left(), "the archive does not have it")
        c.neap("archive", "set", "--keep", "10s")
        for _ in range(7):
            time.sleep(7)
            for host in () if CONTROL else c.names("host"):
                c.kill(host)
                c.serve(host)
        assert (
            not left()
        ), f"over 50 s after the rebuild, with --keep 10s, the archive has its {len(left())} files"


@open_bug("30.125", every_time=False)
def test_purges_says_on_time_beside_an_old_disk_whose_host_has_seen_it():
    """`purges` calls a database `unknown` if a silent host may be late, and `late` if it is
    (docs/commands.md, "Purging"). A host's disk goes back to before a delete whose deadline has
    passed. The host starts on it, while the others are paused, and dies again. It holds with
    0.5.

    Cause: lateness goes by each holder's noted time, which nothing lowers any more
    (journal/proved-or-unknown.md)."""
    with Rig(**{**SMALL, "interval": "20s"}) as c:
        secret = c.stored_secret("acme")
        shown = c.settled("acme")
        host = next((host for host in shown["in_sync"] if host != shown["primary"]))
        go_back = snapshot(c, host)
        deleted = c.delete("acme", secret)
        time.sleep(purge_bound(20) + 1)
        c.flush("acme")
        c.neap("purges")
        time.sleep(1)
        given(not c.holders(secret), "the value was not purged")
        c.kill(host)
        go_back()
        others = set(c.names("host")) - {host}
        c.pause(*others)
        c.serve(host)
        time.sleep(3)
        c.kill(host)
        c.resume(*others)
        time.sleep(3)
        report, holders = (c.neap("purges", check=False).stdout, c.holders(secret))
        assert not holders or not re.search("acme .*on time", report), (
            f"{time.time() - deleted - purge_bound(20):.0f} s past its deadline {holders} has the"
            " value, and `purges` says `on time`"
        )


@open_bug("30.173")
def test_a_purge_says_every_copy_though_a_hosts_log_folder_was_not_mounted():
    """A host keeps its folder `log` on a disk of its own, and is started before that is
    mounted. It is refilled from its peers. The old log has a value that the tenant then
    deletes. "A report says 'every copy' only if there is nothing to name and the cluster can
    know that" (docs/commands.md), and `purged_through` "never claims too much"
    (docs/promises.md). The purge says "every copy", and the figure passes the delete. With
    CONTROL=1 it is the folder `files` that is not mounted, which purges do name (docs/disks.md,
    "Former folders").

    Cause: `files-place` notes which folder `files` is. Nothing does so for `log` or
    `checkpoints`, which hold values too, and a log that is missing whole is taken for a damaged
    one."""
    with Rig(interval="20m") as c:
        pair = c.stored_secret("acme") if CONTROL else (c.stored_secret("acme"), c.plant("acme"))[1]
        host = kill_a_follower(c, "acme")
        folder = c.folder(host) + ("/files" if CONTROL else "/log")
        os.rename(folder, c.dir + "/unmounted")
        os.mkdir(folder)
        started = c.serve(host)
        time.sleep(5)
        if started.poll() is not None:
            return "the host refuses to start"
        given("unmounted" in c.holders(pair), "the value is not on that disk")
        deleted = c.delete("acme", pair)
        done = c.neap("db", "purge", "acme", "--wait", "--timeout", "10s", check=False)
        assert (
            "every copy" not in done.stdout
        ), f"the value is on the disk that is not mounted, and it said: {said(done)}"
        assert (
            c.show("acme")["purged_through"] or 0
        ) <= deleted, "purged_through has passed the delete"


@pytest.mark.under_load
@open_bug("31.26", every_time=False)
def test_a_site_is_restored_with_a_database_whose_drop_the_store_missed():
    """A database is dropped while the store is down for a few seconds, and its primary's host
    restarts in that time. WAIT (150) s after the store is back the site is lost. CONTROL=1: no
    host restarts."""
    store = Store()
    with Cluster(interval="20m") as c:
        c.create("acme", "other")
        c.fill("acme", 100)

        def controls(host):
            return "now does placement and repair" in open(f"{c.dir}/logs/{host}.log").read()

        wait_for(lambda: any(map(controls, c.names("host"))), 20, "a controller")
        primary = next((host for host in c.names("host") if not controls(host)))
        c.neap("db", "move", "acme", "--to", primary)
        store.attach(c)
        caught_up(c, "acme")
        caught_up(c, "other")
        time.sleep(3)
        store.down = True
        print(said(c.neap("db", "drop", "acme", "--yes")))
        if not CONTROL:
            c.kill(primary)
            c.up()
        time.sleep(3)
        store.down = False
        time.sleep(int(os.environ.get("WAIT", 150)))
        print("notes of a drop:", [k for k in store.objects if k.endswith("/dropped")])
        c.kill(*c.names())
        with Cluster(interval="20m") as site:
            done = site.neap("archive", "restore", "--all", "--from", *store.place(c), check=False)
            print(done.returncode, done.stdout)
            assert "acme" not in site.neap("db", "list").stdout, "the dropped database is back"
        return "it stays dropped"
