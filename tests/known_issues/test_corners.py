"""Restarts, migrations and bursts at the worst moment."""

import contextlib
import os
import struct
import subprocess
import time
from pathlib import Path

from cluster import files, neap, purge_bound, search
from open_bugs import open_bug
from rig import Rig, given, within

TRIGGER = not os.environ.get("CONTROL")
EVERY_NODE = -1
CLOCKS = Path(__file__).with_name("clocks.c").read_text()


class Clocked(Rig):
    """A cluster whose clocks can be set while it runs. Operators' commands are on its machine."""

    def __init__(self, **flags):
        super().__init__(**flags)
        self.env = {"LD_PRELOAD": self.scratch + "/clocks.so", "CLOCKS": self.scratch + "/clocks"}
        subprocess.run(
            ["gcc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", self.env["LD_PRELOAD"]],
            input=CLOCKS,
            text=True,
            check=True,
        )
        with open(self.env["CLOCKS"], "wb") as f:
            f.write(bytes(24))

    def set_clocks(self, pid, wall_s=0, others_s=0):
        with open(self.env["CLOCKS"], "r+b") as f:
            f.write(struct.pack("3q", pid, int(wall_s * 1e9), int(others_s * 1e9)))

    def neap(self, *args, **options):
        return neap(*args, env={"NEAP_CLUSTER": self.file, **self.env}, **options)

    @contextlib.contextmanager
    def standing_still(self, host):
        """Pauses the host, and its clocks too unless this is the control."""
        self.pause(host)
        time.sleep(0.02)
        began = time.monotonic()
        yield
        lost = (time.monotonic() - began) * TRIGGER
        self.set_clocks(self.node(host)["pid"], -lost, -lost)
        self.resume(host)


@open_bug("12.64")
def test_purged_through_goes_by_a_fast_clock_that_stood_still():
    """ "`purged_through` never claims too much" (promises.md). The only machine's clock is 15 s
    fast for a rewrite and a later delete. It is then paused for 15 s with its clocks standing
    still, and so is right."""
    with Clocked(interval="7d") as c:
        c.set_clocks(EVERY_NODE, wall_s=15)
        time.sleep(3)
        secret = c.stored_secret("acme")
        time.sleep(1)
        deleted = c.delete("acme", secret)
        c.pause(*c.names())
        time.sleep(15.1)
        c.set_clocks(EVERY_NODE, others_s=-15 * TRIGGER)
        c.resume(*c.names())
        time.sleep(8)
        c.settled("acme")
        claimed, holders = c.show("acme")["purged_through"] or 0, c.holders(secret)
        assert claimed < deleted or not holders, (
            f"with the clock right, purged_through is {claimed - deleted:.0f} s past a delete whose"
            f" value is on {holders}"
        )


def need_a_purge_on_time(first, last):
    """Runs first(c). Once the slice has found its phase, deletes a field just after a rewrite, and
    runs last(c) 5 s before the next is due."""
    interval = 15
    with Rig(workers=6, interval=f"{interval}s") as c:
        secret = os.urandom(12).hex().encode()
        c.create("acme")
        c.ask(
            "acme",
            [("HSET", "hash", n, value) for n, value in enumerate([secret] + [b"kept"] * 2000)],
        )
        first(c)
        c.flush("acme")

        def stored():
            return search(
                [path for host in c.names("host") for path in files(c.folder(host) + "/files")],
                [secret],
            )

        def purged_through():
            return c.show("acme")["purged_through"] or 0

        for _ in range(8):
            before = purged_through()
            given(
                after := within(
                    2 * interval,
                    lambda: (now := purged_through()) > before + 0.3 * interval and now,
                    pause=0.2,
                ),
                "no rewrite came",
            )
            if after - before > 0.95 * interval:
                break
        c.ask("acme", [("HDEL", "hash", 0)])
        deleted = time.time()
        time.sleep(max(0, after + interval - 5 - deleted))
        given(stored(), "the rewrite came early")
        last(c)
        within(60, lambda: not stored(), pause=0.5)
        took = time.time() - deleted
        assert took < purge_bound(interval) + 3, (
            f"a deleted value stayed on disk for {took:.0f} s, where {purge_bound(interval):.0f} s"
            " is promised"
        )
        return f"it went after {took:.0f} s"


def add_24_mib(c):
    c.ask("acme", [("HSET", "hash", f"large-{n}", os.urandom(65536)) for n in range(384)])


def slow_workers(c):
    c.confirmed("pool", "set", "--worker-rate", "1MiB")


@open_bug("8.52", every_time=False)
def test_a_purge_is_late_after_a_burst_on_a_large_hash():
    """A deleted value leaves every disk within the interval and its lateness (promises.md). The
    pool is idle, and takes nearly four times the load. Shortly before the deadline the tenant adds
    24 MiB to a hash."""
    need_a_purge_on_time(slow_workers, lambda c: TRIGGER and add_24_mib(c))


@open_bug("8.52", every_time=False)
def test_a_purge_is_late_when_the_workers_have_just_slowed_down():
    """The same, for a hash that has long been that large, if the workers are slowed to that rate
    shortly before the deadline."""
    need_a_purge_on_time(add_24_mib, lambda c: TRIGGER and slow_workers(c))
