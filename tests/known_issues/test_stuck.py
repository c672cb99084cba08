"""Commands and hosts that never get further."""

import contextlib
import ctypes
import errno
import glob
import os
import random
import shutil
import signal
import subprocess
import time
import urllib.request

import pytest

import resp
from cluster import Cluster, PASSWORD, alive, background, parallel, wait_for
from open_bugs import CONTROL, open_bug
from rig import CREATE, Rig, said, within
from store import Store, caught_up, row

now = time.monotonic


SMALL = dict(workers=1, interval="7d", memory="128MiB", cache="64MiB")


@contextlib.contextmanager
def redis_server(c, program="redis-server", backlog="64mb"):
    address = f"127.0.0.1:{c.port + 230}"
    server = subprocess.Popen(
        [
            program,
            "--bind",
            "127.0.0.1",
            "--port",
            str(c.port + 230),
            "--save",
            "",
            "--dir",
            c.scratch,
            "--repl-diskless-sync-delay",
            "0",
            "--repl-backlog-size",
            backlog,
        ],
        stdout=subprocess.DEVNULL,
    )
    try:
        with wait_for(lambda: resp.Client(address), 10, "Redis starts") as client:
            yield (client, "redis://" + address)
    finally:
        server.kill()
        server.wait()


def attempt():
    with Rig(interval="20m", hosts=5, workers=1) as c:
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
        c.create("acme", flags=("--partitions", 3))
        c.fill("acme", 20)
        time.sleep(2.5)
        pool = {host: c.connect("acme", host) for host in c.names("host")}
        away = c.show("acme:0")["primary"]
        c.pause(away)
        time.sleep(3)
        c.neap("db", "rewind", "acme", "--to", f"{time.time():.6f}", "--yes")
        time.sleep(1)
        if not CONTROL:
            c.kill("etcd-0")
        c.resume(away)
        end = time.time() + 25

        def stuck(host):
            error = None
            while time.time() < end:
                try:
                    pool[host].call("GET", "mark")
                except resp.Error as e:
                    error = str(e)
                except OSError:
                    return None
                time.sleep(0.2)
            return (
                host,
                error,
                "a new connection gets",
                c.attempt("acme", "GET", "mark", host=host),
            )

        left = [one for one in parallel(stuck, pool) if one]
        assert not left, f"{len(left)} of 5 connections are open 25 s later: {left[:1]}"


@pytest.mark.under_load
@open_bug("31.23", every_time=False)
def test_a_store_that_was_full_once_stays_full_of_unfinished_snapshots():
    """The store is full for a while. CONTROL=1: it never is."""
    store, MB = (Store(), 1 << 20)
    with Cluster(interval="10s") as c:
        c.create("acme")
        store.attach(c, "--every", "1s", "--keep", "10s")
        c.fill("acme", 4000, size=1000)
        caught_up(c, "acme")
        most = 0
        for _ in range(40):
            time.sleep(1)
            most = max(most, store.used())
        print(f"usual peak {most / MB:.1f} MiB")
        store.capacity = int(2 * most)
        if not CONTROL:
            for i in range(3):
                c.fill("acme", 8000, size=1000, prefix=f"t{i}", family=1)
                time.sleep(2)
            time.sleep(25)
            c.ask("acme", [("FLUSHDB",)], family=1)
        began = time.time()
        while time.time() - began < 100:
            c.ask("acme", [("INCR", "n")])
            time.sleep(10)
            r = row(c, "acme")
            print(
                (
                    f"{time.time() - began:.0f} s: {store.used() / MB:.1f} of"
                    f" {store.capacity / MB:.1f} MiB, {len(store.objects)} objects;"
                    f" {r['snapshots']} snapshots; behind {r['behind_s']}; {r['note'][-50:]}"
                ),
                flush=True,
            )
        print(said(c.neap("db", "purge", "acme", "--wait", check=False)))
        print(c.neap("doctor", check=False).stdout)
        assert r["behind_s"] < 10, (
            f"100 s after the tenant went back to 4 MB, the archive is still {r['behind_s']:.0f} s"
            f" behind in a store of {store.capacity / MB:.0f} MiB"
        )
        return "holds"


@open_bug("31.27")
def test_a_hung_archive_folder_holds_up_commands_and_a_hosts_exit():
    """The archive's folder hangs, as a hard NFS mount does: a FIFO in the label's place makes
    each open() of it wait. CONTROL=1: it is gone instead."""
    with Rig(interval="20m") as c:
        c.create("acme")
        c.fill("acme", 100)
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
        caught_up(c, "acme")
        moment, primary = (time.time(), c.show("acme")["primary"])
        (label,) = glob.glob(c.scratch + "/store/*/label")
        os.unlink(label)
        if not CONTROL:
            os.mkfifo(label)
        c.fill("acme", 100)
        time.sleep(3)
        commands = {
            "db restore": c.start(
                "db", "restore", "r", "--from-archive", "acme", "--timeout", "5s"
            ),
            "db rewind": c.start(
                "db", "rewind", "acme", "--to", f"{moment:.6f}", "--yes", "--timeout", "5s"
            ),
        }
        pid = c.node(primary)["pid"]
        os.kill(pid, signal.SIGTERM)
        within(
            60,
            lambda: not alive(pid) and all((one.poll() is not None for one in commands.values())),
        )
        hung = [name for name, one in commands.items() if one.poll() is None] + [
            f"{primary} after SIGTERM"
        ] * alive(pid)
        for name, one in commands.items():
            one.kill()
            print(name, "said:", repr(one.communicate()[0][-200:]))
        print(
            "the tenant gets",
            c.attempt("acme", "INCR", "n", host=next((h for h in c.names("host") if h != primary))),
        )
        print(open(f"{c.dir}/logs/{primary}.log").read()[-400:])
        assert not hung, f"still running after 60 s: {hung}"
        return "all ended"


@open_bug("31.40", every_time=False)
def test_slots_that_are_leaving_cannot_be_read_while_the_disks_are_full():
    with Rig(hosts=3, workers=1, interval="7d") as c:
        c.create("big")
        data = c.fill("big", 2000, 100)

        def write(stop):
            with c.connect("big", family=1, timeout=60) as client:
                while not stop.wait(0.001):
                    client.pipeline([("SET", random.random(), "v") for _ in range(8)])

        def ask(*command):
            return c.attempt("big", *command, timeout=30)

        split = c.start("db", "set", "big", "--partitions", 128, "--yes")
        try:
            (
                split.wait(100)
                if CONTROL
                else wait_for(
                    lambda: len(c.show("big").get("partitions") or []) > 2, 20, "splits begin", 0.01
                )
            )
            with background(write, write):
                for round in range(1, 6 if CONTROL else 41):
                    c.break_disk("/files/", CREATE, error=errno.ENOSPC)
                    time.sleep(0.5)
                    if ask("DBSIZE") != len(data) or (CONTROL and round == 5):
                        time.sleep(15)
                        keys = random.sample(list(data), 200)
                        bad = [
                            str(r)
                            for k, r in zip(keys, parallel(lambda k: ask("GET", k), keys, 100))
                            if r != data[k]
                        ]
                        print(
                            [
                                str(r)[:70]
                                for r in parallel(lambda x: ask(*x), [("DBSIZE",), ("KEYS", "x*")])
                            ],
                            c.show("big")["why_unavailable"],
                        )
                        if bad:
                            c.mend_disks()
                            assert False, (
                                f"at filling {round}, after 20 s of full disks, {len(bad)} of 200"
                                f" GETs get {bad[:1]}; with room again {c.kept('big', data)} of"
                                " 2000 keys are there"
                            )
                    c.mend_disks()
                    count = len(c.show("big")["partitions"])
                    within(3, lambda: CONTROL or len(c.show("big")["partitions"]) > count, 0.01)
                    time.sleep(random.uniform(0, 0.05))
        finally:
            split.kill()
        return f"holds through {round} fillings"


@open_bug("31.41", every_time=False)
def test_a_host_whose_only_disk_is_full_forwards_nothing():
    assert (
        ctypes.CDLL(None).unshare(131072) == 0
        and subprocess.run(["mount", "--make-rprivate", "/"]).returncode == 0
    ), "can't mount"
    c = Cluster(hosts=4, workers=1, interval="7d")
    disk = c.dir + "/host-0"
    try:
        os.makedirs(disk)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", disk], check=True
        )
        with c:
            dbs = [f"d{i}" for i in range(8)]
            c.create(*dbs)
            away = next((db for db in dbs if "host-0" not in c.show(db)["replicas"]))
            here = next((db for db in dbs if "host-0" in c.show(db)["replicas"]))
            c.ask(away, [("SET", "k", "v")])
            keys = [os.urandom(500).hex() for _ in range(8000)]
            c.ask(here, [("SET", key, "v") for key in keys])
            c.neap("db", "purge", here, "--wait")

            def hog(stop):
                while not stop.wait(0.005) and (not CONTROL):
                    with contextlib.suppress(OSError), open(
                        disk + "/another-programs-file", "ab", 0
                    ) as f:
                        while f.write(bytes(1 << 18)):
                            pass

            def ask(host):
                try:
                    with c.connect(away, host) as client:
                        return client.call("GET", "k")
                except resp.FAILURES as e:
                    return str(e)

            with background(hog):
                time.sleep(2)
                with c.connect(here, "host-1", timeout=60) as client:
                    for at in range(0, len(keys), 10):
                        client.pipeline([("DEL", key) for key in keys[at:at + 10]])
                time.sleep(20)
                answers = [ask("host-0") for _ in range(3)]
                try:
                    ready = (
                        urllib.request.build_opener(urllib.request.ProxyHandler({}))
                        .open(f"http://{c.node('host-0')['http']}/ready")
                        .status
                    )
                except urllib.error.HTTPError as e:
                    ready = e.code
                shown = c.show(away)
                print(
                    answers,
                    "through host-1:",
                    ask("host-1"),
                    "/ready",
                    ready,
                    shown["replicas"],
                    shown["state"],
                )
                assert b"v" in answers, (
                    "over 20 s later, a GET through host-0 of a database on"
                    f" {shown['replicas']} gets {answers[-1]!r}; /ready says {ready}"
                )
            return "holds"
    finally:
        subprocess.run(["umount", "-l", disk])
        shutil.rmtree(c.scratch, ignore_errors=True)


@open_bug("31.147", every_time=False)
def test_a_pause_during_set_algebra_stops_a_live_import():
    with Rig(interval="7d", workers=1) as c, redis_server(c) as (source, url):
        source.call(
            "EVAL",
            (
                "for i = 1, 300000 do redis.call('SADD', 'a', 'm' .. i) redis.call('SADD', 'b', 'm'"
                " .. i) end"
            ),
            0,
        )
        c.neap(
            "db", "import", "acme", "--from", url, "--follow", "--password", PASSWORD, timeout=120
        )
        source.call("SADD", "b", "x")
        time.sleep(1)
        paused = c.names("host") if os.environ.get("ALL") else [c.settled("acme")["primary"]]

        def pause():
            return (c.pause(*paused), time.sleep(5), c.resume(*paused))

        if CONTROL:
            pause()
        source.call("SDIFFSTORE", "new", "b", "a")
        time.sleep(0.1)
        if not CONTROL:
            pause()
        time.sleep(3)
        done = c.neap("db", "import", "acme", "--finish", "--timeout", "20s", check=False)
        assert not done.returncode, said(done)
        return "holds: " + said(done)


@open_bug("31.154", every_time=False)
def test_old_connections_get_tryagain_after_a_rewind_that_their_host_missed():
    for _ in range(8):
        attempt()
    return "holds"
