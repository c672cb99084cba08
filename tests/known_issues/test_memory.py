"""Loads that take more of a host's memory than it has allowed.

The tests of fixed bugs stay here, since they too need the whole machine.
"""

import contextlib
import os
import re
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest

import resp
from cluster import Cluster, alive, background, binary, memory_bytes, parallel, wait_for
from open_bugs import CONTROL, open_bug, run_alone
from rig import Rig, given, said, within
from tools.bench.harness import BenchmarkError
from tools.bench.memory_group import memory_group

MIB = 1 << 20


SMALL_HOSTS = dict(memory="256MiB", cache="128MiB")


ALLOWED_MIB = int(2.5 * 256 + 2 * 128 + 512 + 32)


now = time.monotonic


def fixed_bug(number):
    """The test must pass. Its text tells what that bug did before it was fixed."""
    def decorate(case):
        def test():
            run_alone(case)

        test.__doc__ = f"bug {number}"
        return test

    return decorate


def peak_mib(c):
    """The most memory that any host has had."""
    assert all((alive(node["pid"]) for node in c.nodes("host"))), "a host has died"
    return max((memory_bytes(node["pid"], "VmHWM") for node in c.nodes("host"))) // MIB


def sparse_bitmap(key, bits=100000000):
    """Makes a value of 12.5 MB that is nearly all zeros."""
    return [("SETBIT", key, 1000, 1), ("SETBIT", key, bits, 1)]


def refusals(replies):
    return [reply for reply in replies if isinstance(reply, resp.Error)]


@contextlib.contextmanager
def neighbour(c, host="host-0"):
    """A quiet tenant writes at that host meanwhile. The list that this gives has how long each
    write took, and its reply."""
    c.create("quiet")
    c.neap("db", "move", "quiet", "--to", host)
    writes = []

    def write(stop):
        with c.connect("quiet", host, timeout=60) as client:
            while not stop.wait(0.01):
                began = now()
                (reply,) = client.pipeline([("INCR", "n")])
                writes.append((now() - began, reply))

    with background(write):
        time.sleep(0.5)
        yield writes


def longest(writes):
    return max((seconds for seconds, _ in writes))


def archive(c, *flags):
    c.neap(
        "archive",
        "set",
        "--to",
        c.scratch + "/archive",
        "--key-file",
        c.scratch + "/archive.key",
        *flags,
    )


def newest(c):
    return c.json("archive", "show")["databases"][0]["newest"]


@pytest.mark.under_load
@fixed_bug("30.90")
def test_many_writers_pass_the_hosts_limit_on_unflushed_writes():
    """96 databases each have one client, which writes sparse bitmaps faster than they are
    flushed and waits for each reply. Writers are slowed from `memory`, and refused from 1.5
    times that (docs/engine.md, "Slowing writers"), so hosts keep within their memory. Each host
    passes twice its allowance in seconds, where this case stops, and goes on to over 5 GB. With
    CONTROL=1 all write to one database.

    Cause: MemoryBudget::Account::pressure spares whoever holds less than the average, and their
    writes raise the average. So all creep up to their own limit of 192 MiB. Throttle::Charge
    slows nobody, since it weighs a patch and not its result."""
    with Cluster(interval="7d", **SMALL_HOSTS) as c:
        names = [f"tenant-{number}" for number in range(96)]
        c.create(*names)

        def writer(db):
            def write(stop):
                with c.connect(db, timeout=60) as client:
                    while not stop.is_set():
                        client.pipeline(sparse_bitmap(os.urandom(8).hex()))

            return write

        with background(*(writer(names[0] if CONTROL else db) for db in names)):
            within(15, lambda: peak_mib(c) > 2 * ALLOWED_MIB, pause=0.1)
        figures = f"a host took {peak_mib(c)} MiB, and is allowed {ALLOWED_MIB}"
        assert peak_mib(c) <= ALLOWED_MIB, figures
        return figures


@pytest.mark.under_load
@fixed_bug("30.85")
def test_a_crowd_that_scans_partitions_takes_a_hosts_memory_and_time():
    """8,000 clients of a tenant with 64 partitions each send one `SCAN 0`, and wait for the
    answer. A tenant that asks for too much waits or gets an error, while its neighbours go on
    (docs/tenants.md, "Sharing a host"). The host takes over 4 GB and falls silent, so a
    neighbour waits for seconds and changes its primary. DBSIZE and SCRIPT LOAD hold it up too.
    With CONTROL=1 the database has no partitions.

    Cause: each such command has 64 requests under way (Coverage::AskAll), which count toward no
    tenant's memory or turns."""
    count, most = (8000, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    given(most >= 20000, "too few files may be opened")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with Cluster(interval="7d", **SMALL_HOSTS) as c, contextlib.ExitStack() as links:
        c.create("app", flags=() if CONTROL else ("--partitions", 64))
        c.fill("app", 20000, 50)
        crowd = [links.enter_context(c.connect("app", "host-0", timeout=90)) for _ in range(count)]
        with neighbour(c) as writes:
            for client in crowd:
                client.send(("SCAN", 0))
            refused = refusals([client.read() for client in crowd])
        allowed = ALLOWED_MIB + count * 64 // 1024
        figures = (
            f"a host took {peak_mib(c)} MiB, and is allowed {allowed}; a neighbour waited"
            f" {longest(writes):.1f} s, and got"
            f" {len(refusals([reply for _, reply in writes]))} errors; {len(refused)} scans were"
            " refused"
        )
        assert peak_mib(c) <= allowed and longest(writes) < 2, figures
        return figures


@pytest.mark.under_load
@fixed_bug("30.85")
def test_one_request_to_all_partitions_takes_gigabytes_of_a_host():
    """A tenant with 64 partitions sends one SCRIPT EXISTS of 60 MB, which is within the limits.
    It may have 256 MiB of the host, and its neighbours go on (docs/tenants.md, "Sharing a
    host"). The host takes 3.8 GB, and a neighbour waits for seconds. KEYS, SCAN and SCRIPT LOAD
    are copied in the same way. With CONTROL=1 the database has no partitions.

    Cause: Coverage::Ask in redis/spanning.cc copies the request for each of up to 64 partitions
    at once, at nobody's expense."""
    with Cluster(interval="7d", **SMALL_HOSTS) as c:
        c.create("app", flags=() if CONTROL else ("--partitions", 64))
        with neighbour(c) as writes:
            Rig.attempt(
                c, "app", "SCRIPT", "EXISTS", *[b"a" * 15000000] * 4, host="host-0", timeout=60
            )
        figures = (
            f"a host took {peak_mib(c)} MiB, and is allowed {ALLOWED_MIB}; a neighbour waited"
            f" {longest(writes):.1f} s"
        )
        assert peak_mib(c) <= ALLOWED_MIB, figures
        return figures


@pytest.mark.under_load
@fixed_bug("30.92")
def test_a_steady_load_leaves_gaps_in_a_sound_archive():
    """One tenant writes about 20 MB a second to hosts with a `memory` of 128 MiB. Nothing
    fails, and the archive is a local folder. Any moment can be restored, since a gap takes "a
    long failure of the store, an unlucky failover or a `db salvage`" (docs/archive.md,
    "Restoring"). Some are refused as in a gap. With CONTROL=1 `memory` is 1 GiB.

    Cause: the log is shipped only every 45 s, or once a flush has handed it to RecentLog.
    Archivist::ReviewReplicas lets go of what is over half of `memory` just before the review
    that would ship it, and a flush comes at just that size."""
    with Cluster(interval="7d", memory="1GiB" if CONTROL else "128MiB", cache="128MiB") as c:
        c.create("app")
        archive(c)
        c.ask("app", [("SET", "first", 1)])
        given(within(30, lambda: newest(c)), "nothing was archived")
        began, written = (time.time(), 0)
        with c.connect("app", c.settled("app")["primary"], timeout=30) as client:
            while time.time() < began + 24:
                client.all((("SET", written % 10000 + i, os.urandom(2000)) for i in range(100)))
                written += 100
                time.sleep(max(0, began + written / 10000 - time.time()))
        given(written > 100000, "the machine is too busy for this load")
        moments = range(int(began) + 2, int(began) + 24)
        outcomes = [
            c.neap(
                "db",
                "restore",
                f"at-{moment}",
                "--from-archive",
                "app",
                "--at",
                moment,
                check=False,
            )
            for moment in moments
        ]
        refused = [said(done) for done in outcomes if done.returncode]
        assert not refused, f"{len(refused)} of {len(moments)} moments were refused: {refused[:1]}"
        return f"all {len(moments)} moments were restored"


@pytest.fixture
def cgroups():
    try:
        with memory_group(1 << 30):
            pass
    except (BenchmarkError, OSError) as error:
        pytest.skip(str(error))


@contextlib.contextmanager
def small_host(c):
    """Starts host-0 again, with default settings and 1 GiB. Gives its process."""
    c.kill("host-0")
    config = Path(c.dir, "config", "host-0.toml")
    config.write_text(re.sub(r"(?m)^(memory|cache) *=.*\n", "", config.read_text()))
    with memory_group(1 << 30) as group, open(f"{c.dir}/logs/host-0.log", "a") as log:
        host = subprocess.Popen(
            ["sh", "-c", 'echo $$ > "$0"/cgroup.procs && exec "$@"', group.folder,
             binary(), "serve", "host", "--config", config], stdout=log, stderr=log)
        try:
            wait_for(lambda: resp.Client(c.node("host-0")["client"]), 30, "host-0 listens")
            yield host
        finally:
            host.kill()
            host.wait()


def led_by(c, host, count):
    """Creates that many databases, and returns their names."""
    names = [f"tenant-{number}" for number in range(count)]
    c.create(*names, families=("a",))
    parallel(lambda db: (c.settled(db), c.neap("db", "move", db, "--to", host)), names)
    return names


# Once $SLOW_FLAG exists, a stored file takes as long to sync as 35 MB would at 200 MB a second.
SLOW_FLUSHES = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
static void lag(int fd) {
  char link[64], path[512] = {0};
  sprintf(link, "/proc/self/fd/%d", fd), readlink(link, path, 511);
  if (strstr(path, "/files/") && !access(getenv("SLOW_FLAG"), F_OK))
    pthread_mutex_lock(&disk), usleep(175000), pthread_mutex_unlock(&disk);
}
int fdatasync(int fd) { return lag(fd), syscall(SYS_fdatasync, fd); }
int fsync(int fd) { return lag(fd), syscall(SYS_fsync, fd); }
"""


def restart_with_slow_flushes(c, *hosts):
    """Each gets a second data folder too. Returns the file that is to start the slowness."""
    c.kill(*hosts)
    for host in hosts:
        os.mkdir(f"{c.dir}/{host}-b")
        config = Path(c.dir, "config", f"{host}.toml")
        config.write_text(
            re.sub(r"(?m)^dir *= *(.*)", rf'dir = [\1, "../{host}-b"]', config.read_text()))
    library, flag = c.scratch + "/slow.so", c.scratch + "/slow"
    subprocess.run(["gcc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", library],
                   input=SLOW_FLUSHES, text=True, check=True)
    os.environ.update(LD_PRELOAD=library, SLOW_FLAG=flag)
    c.up()
    del os.environ["LD_PRELOAD"]
    return Path(flag)


@pytest.mark.under_load
@pytest.mark.usefixtures("cgroups")
@open_bug("32.200", every_time=False)
def test_a_small_follower_lives_through_catching_up():
    """It is paused while 40 tenants each write 35 MB at a large host."""
    with Cluster(interval="7d", workers=1, memory="4GiB", cache="64MiB") as c:
        slowness = restart_with_slow_flushes(c, "host-1", "host-2")
        with small_host(c) as host:
            names = led_by(c, "host-1", 40)
            time.sleep(1)
            parallel(lambda db: c.ask(db, [("SET", "first", 1)]), names)

            def load(db):
                with c.connect(db, "host-1") as client:
                    for number in range(350):
                        client.pipeline([("SET", number, b"x" * 100000)])

            slowness.touch()
            host.send_signal(signal.SIGSTOP)
            parallel(load, names)
            host.send_signal(signal.SIGCONT)
            assert not within(8, host.poll), "the host was killed"


@pytest.mark.under_load
@pytest.mark.usefixtures("cgroups")
@open_bug("32.201")
def test_an_idle_small_host_takes_commands_that_are_within_the_limits():
    with Cluster(interval="7d", workers=1, **SMALL_HOSTS) as c, small_host(c):
        (db,) = led_by(c, "host-0", 1)
        value = os.urandom(15 * MIB)
        for key in "abcd":
            c.ask(db, [("SET", key, value)])
        for command in ("MGET", *"abcd"), ("RPUSH", "list", value, value, value):
            with c.connect(db, "host-0", timeout=20) as client:
                refused = refusals(client.pipeline([command]))
            assert not refused, f"{command[0]} got {refused[0]}"


@pytest.mark.under_load
@pytest.mark.usefixtures("cgroups")
@open_bug("32.202", every_time=False)
def test_a_small_host_lives_through_scans_of_long_keys():
    """48 databases each have 700 keys of 60 KB, and four clients that wait for their answers."""
    with Cluster(interval="7d", workers=1, memory="128MiB", cache="64MiB") as c, \
            small_host(c) as host:
        names = led_by(c, "host-0", 48)

        def load(db):
            for _ in range(700):
                key = os.urandom(8).hex() + "a" * 60000
                c.ask(db, [("SET", key, 1)], host="host-0", seconds=10)

        def scanner(db):
            def scan(stop):
                with contextlib.suppress(*resp.FAILURES), \
                        c.connect(db, "host-0", timeout=10) as client:
                    while not stop.is_set():
                        client.pipeline([("SCAN", 0, "COUNT", 1000)])

            return scan

        parallel(load, names, 4)
        with background(*map(scanner, names * 4)):
            assert not within(12, host.poll), "the host was killed"
