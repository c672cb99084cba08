"""The files that partitions share after a split."""

import contextlib
import ctypes
import os
import random
import shutil
import subprocess
import time

import pytest

import resp
from cluster import Cluster, files
from open_bugs import CONTROL, open_bug
from rig import Rig, given, said, within

now = time.monotonic


CLONE_NEWNS = 131072


MIB = 1 << 20


SMALL_HOSTS = dict(memory="256MiB", cache="128MiB")


@contextlib.contextmanager
def small_disks(mib, **flags):
    """Three hosts, each on a disk of that size in memory, which only this process and its
    children see. Needs root."""
    given(
        ctypes.CDLL(None).unshare(131072) == 0
        and subprocess.run(["mount", "--make-rprivate", "/"]).returncode == 0,
        "can't mount",
    )
    c = Rig(hosts=3, **flags)
    disks = [f"{c.dir}/host-{n}" for n in range(3)]
    try:
        for disk in disks:
            os.makedirs(disk)
            given(
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "tmpfs", disk]
                ).returncode
                == 0,
                "can't mount",
            )
        with c:
            yield (c, lambda: [shutil.disk_usage(disk).free >> 20 for disk in disks])
    finally:
        subprocess.run(["umount", "-l", *disks])
        shutil.rmtree(c.scratch, ignore_errors=True)


def load(c, db, family, mib, seconds_refused):
    """Writes values of 16 KiB, until there are that many MiB or writes have been refused for
    that long. Gives their keys."""
    keys, taken = ([], now())
    with c.connect(db, family=family, timeout=30) as client:
        while len(keys) < mib * 64 and now() - taken < seconds_refused:
            batch = [os.urandom(8).hex() for _ in range(64)]
            replies = client.pipeline([("SET", key, os.urandom(16384)) for key in batch])
            keys += (
                stored := [
                    key for key, reply in zip(batch, replies) if not isinstance(reply, resp.Error)
                ]
            )
            taken = now() if stored == batch else time.sleep(0.5) or taken
    return keys


def partitions(c, db):
    return c.show(db).get("partitions") or []


@contextlib.contextmanager
def small_disks_limits(mib, **flags):
    """A cluster whose hosts each have a disk of that size. Needs root."""
    given(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "it needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with Cluster(**flags) as c, contextlib.ExitStack() as mounts:
        c.kill(*c.names("host"))
        for node in c.nodes("host"):
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "disk", node["dir"]],
                check=True,
            )
            mounts.callback(subprocess.run, ["umount", "--lazy", node["dir"]])
        c.up()
        yield c


def used_mib(c):
    """Of the fullest small disk."""
    return max(
        (
            (disk.f_blocks - disk.f_bfree) * disk.f_frsize // MIB
            for disk in (os.statvfs(node["dir"]) for node in c.nodes("host"))
        )
    )


@pytest.mark.under_load
@open_bug("30.5", every_time=False)
def test_a_disk_that_fills_after_a_split_has_no_room_left_to_purge():
    """On a full disk, databases "take deletes and reclaim their space, unless another program
    takes the room that was kept for that" (docs/promises.md), and a split makes no purge late.
    Here the split is accepted, since there is room for it, and then the tenant writes until it
    is refused. Under CONTROL the partitions rewrite their shared files before that."""
    with small_disks(400, interval="7d", slice_size="16MiB", memory="64MiB") as (c, free):
        c.create("app")
        keys = load(c, "app", 0, 170, 15)
        given(len(keys) >= 170 * 64, "the data did not fit")
        c.flush("app")
        time.sleep(2)
        split = c.neap("db", "set", "app", "--partitions", 8, "--yes", check=False)
        if split.returncode:
            return "holds: " + said(split)
        if CONTROL:
            c.flush("app")
        load(c, "app", 1, 400, 4)
        doomed = random.sample(keys, 50)
        values = [value[:24] for value in c.ask("app", [("GET", key) for key in doomed])]
        c.ask("app", [("DEL", key) for key in doomed])
        purge, began, full = (c.start("db", "purge", "app", "--wait"), now(), free())
        with contextlib.suppress(subprocess.TimeoutExpired):
            purge.wait(40)
        purge.kill()
        took, last = (now() - began, purge.communicate()[0].splitlines()[-1])
        left = len(c.find(values))
        assert not left, (
            f"after {took:.0f} s of `db purge`, {left} of 50 deleted values are on disk; {full} MiB"
            f" were free, and now {free()}: {last}"
        )
        return f"holds: purged in {took:.0f} s, with {full} MiB free"


@pytest.mark.under_load
@open_bug("30.6", every_time=False)
def test_a_disk_that_is_replaced_after_a_split_fills_with_copies_and_is_not_mended():
    """A replica whose disk is emptied is mended unaided, until the database is `serving` and
    `db verify` passes (docs/promises.md, docs/disks.md). The new disk is as large as the old
    one, which was under half full. Under CONTROL the partitions rewrite their shared files
    first."""
    with small_disks(400, interval="7d", slice_size="16MiB", memory="64MiB") as (c, free):
        c.create("app")
        load(c, "app", 0, 140, 15)
        c.flush("app")
        time.sleep(2)
        c.neap("db", "set", "app", "--partitions", 32, "--yes")
        if CONTROL:
            c.flush("app")
        c.kill("host-2")
        subprocess.run(["find", c.folder("host-2"), "-mindepth", "1", "-delete"], check=True)
        c.serve("host-2")
        time.sleep(10)
        mended = within(
            40,
            lambda: c.show("app")["state"] == "serving"
            and c.neap("db", "verify", "app", check=False).returncode == 0,
            2,
        )
        short = sum((len(partition["in_sync"]) < 3 for partition in partitions(c, "app")))
        assert mended, (
            f"after 50 s, {short} of 32 partitions lack a copy; the hosts have {free()} MiB free;"
            f" `doctor` exits {c.neap('doctor', check=False).returncode}, and `why` says:"
            f" {said(c.neap('why', 'app', check=False))}"
        )
        return f"holds, with {free()} MiB free"


@pytest.mark.under_load
@open_bug("30.83", every_time=False)
def test_a_backup_from_after_a_split_fills_the_disks_and_is_not_restored():
    """A database of 58 MiB is split into 32 and backed up, in 58 MiB. Each host has over 800
    MiB free, so the backup can be restored (docs/splitting.md, "Bytes", asks for less than
    twice the size). The restore needs 32 times the size on every host, fills all disks up to
    their reserve, and fails. With CONTROL=1 a purge has the slices rewritten before the backup.
    Needs root.

    Cause: partitions share their parent's files until each has been rewritten, which takes a
    week by default. A restore gives each partition a copy of its own. The archive likewise
    stores one for each, and balancing copies one for each that it moves."""
    with small_disks_limits(1024, interval="7d", slice_size="32MiB", **SMALL_HOSTS) as c:
        c.create("app", families=("a",))
        data = c.fill("app", 60000, 1000)
        c.neap("db", "purge", "app", "--wait")
        c.neap("db", "set", "app", "--partitions", 32, "--yes", timeout=100)
        if CONTROL:
            c.neap("db", "purge", "app", "--wait")
        c.neap("db", "backup", "app", "--to", c.scratch + "/backup")
        size, before = (sum(files(c.scratch + "/backup").values()) // MIB, used_mib(c))
        given(before < 300, "the disks are too full already")
        done = c.neap(
            "db",
            "restore",
            "copy",
            "--from",
            c.scratch + "/backup",
            "--timeout",
            "30s",
            check=False,
            timeout=170,
        )
        figures = f"a backup of {size} MiB took a disk of 1,024 from {before} to {used_mib(c)}"
        assert not done.returncode, f"{figures}, and then: {done.stderr.splitlines()[-1:]}"
        c.holds("copy", data, "after the restore")
        return figures


@pytest.mark.under_load
@open_bug("30.91", every_time=False)
def test_a_partitioned_tenant_fills_the_disks_and_its_small_neighbours_are_refused():
    """A tenant with 256 partitions outgrows its hosts' disks, slowly, beside four that have 3
    MB each. The largest database is refused first, and small ones can still grow a little
    (docs/errands.md, "Full disks"). The small ones are refused first, and stay so, while the
    one of 270 MB goes on growing. With CONTROL=1 it has no partitions. Needs root.

    Cause: FolderLoad::FindLargest and the disk's ceiling go by single replicas, so each
    partition passes for a database of 1 MB."""
    with small_disks_limits(384, interval="7d", memory="32MiB", slice_size="16MiB") as c:
        names = [f"small-{number}" for number in range(4)]
        c.create("large", flags=() if CONTROL else ("--partitions", 256))
        c.create(*names)
        for db in names:
            c.fill(db, 3000, 1000)
            c.neap("db", "purge", db, "--wait")
        full_since, until = (None, now() + 150)
        with c.connect("large", timeout=30) as client:
            while now() < (full_since + 20 if full_since else until):
                replies = client.pipeline(
                    (("SET", os.urandom(8), os.urandom(20000)) for _ in range(50))
                )
                if not full_since and "short of disk space" in str(replies):
                    full_since = now()
                time.sleep(0.05)
        given(full_since, "the disks did not fill")
        time.sleep(5)
        refused = [
            db
            for db in names
            if not within(3, lambda: c.ask(db, [("SET", os.urandom(8), 1)], seconds=0))
        ]
        assert not refused, (
            f"a tenant of {c.show('large')['bytes'] // MIB} MiB has stopped writing, and"
            f" {len(refused)} of 4 neighbours of 3 MiB still get:"
            f" {refused and Rig.attempt(c, refused[0], 'SET', 'new', 1)}"
        )
