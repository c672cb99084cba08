"""Restarts, migrations and bursts at the worst moment."""

import os
import time

from cluster import files, purge_bound, search
from open_bugs import open_bug
from rig import Rig, given, within

TRIGGER = not os.environ.get("CONTROL")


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
