"""Operators' and tenants' commands that break what the manual says."""

import os
import socket
import time

from cluster import purge_bound
from open_bugs import open_bug
from rig import Rig, given

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = dict(memory="128MiB", cache="64MiB")
HOURS = ("pool", "set", "--office-hours", "08:00-18:00", "--office-day", "30s")


def small_fleet(c):
    c.create(*(names := [f"t{i}" for i in range(20)]))
    for name in names:
        for family in range(3):
            c.fill(name, 130, 1000, family=family)
        c.flush(name)
    time.sleep(33)  # The purges leave the pool's load after an interval.
    return c.json("status")["pool"]


@open_bug("20.58")
def test_office_hours_that_the_pool_cannot_afford_are_taken():
    """Hours "that would leave the pool too small for the load that it has now" are refused
    (scheduler.md). HoursToSet in cli/operate/pool.cc skips that check if --worker-rate is given
    too, even the one that is in force, or if any worker is down. The control gives the hours alone
    to a whole pool."""
    with Rig(workers=3, interval="30s", slice_size="64KiB", **SMALL) as c:
        cap = ("--worker-rate", int(small_fleet(c)["load_bytes_per_s"] * 1.3 / 3))
        c.neap("pool", "set", *cap)
        time.sleep(2)
        given(
            0.65 < (full := c.json("status")["pool"]["fullness"]) < 1,
            f"the pool's fullness is {full}",
        )
        taken = ["with the same --worker-rate"] * (
            c.neap(*HOURS, *(() if CONTROL else cap), check=False).returncode == 0
        )
        c.neap("pool", "set", "--office-hours", "none")
        if not CONTROL:
            c.kill("worker-2")
        taken += ["with a worker down"] * (c.neap(*HOURS, check=False).returncode == 0)
        assert not taken, (
            f"a pool that is {full:.0%} full was closed for 10 hours of 24, without a word:"
            f" {', and '.join(taken)}"
        )


@open_bug("20.57", every_time=False)
def test_the_pool_that_status_advises_under_office_hours_misses_deadlines():
    """The pool that `status` advises keeps deadlines, and `kept` means that the pool can keep
    them. Load::Steady in insight/pool.cc and WhyAtRisk in insight/health.cc leave office hours
    out. The workers are stopped in those hours, as scheduler.md says. The control has twice the
    advised pool."""
    with Rig(workers=2, interval="30s", slice_size="64KiB", **SMALL) as c:
        c.neap(*HOURS)
        small_fleet(c)
        time.sleep(45)
        advised = c.json("status")["pool"]["bytes_per_s_for_steady_running"]
        c.neap("pool", "set", "--worker-rate", int(advised * (2 if CONTROL else 1) / 2) + 1)
        time.sleep(1)
        state, until = c.json("status")["purge"]["state"], time.monotonic() + 90
        while time.monotonic() < until:
            (c.pause if 10 <= time.time() % 30 < 22.3 else c.resume)(*c.names("worker"))
            time.sleep(0.05)
        c.resume(*c.names("worker"))
        late = max(
            float(row["finished"]) - float(row["purged_through"]) - 30
            for row in c.rewrites()
            if float(row["finished"]) > time.time() - 90
        )
        assert late <= purge_bound(30) - 30, (
            f"on the pool that `status` advised, and called `{state}`, rewrites were {late:.1f} s"
            " late, where 6.5 s is allowed"
        )
        return f"at most {late:.1f} s late"


@open_bug("20.59", every_time=False)
def test_a_worker_that_starts_while_etcd_is_down_ignores_its_cap():
    """`--worker-rate` caps what each worker takes in. A worker that restarts takes jobs at once,
    and WorkerService::FollowRate in cli/serve/worker.cc goes by default settings until it has read
    the catalog. In the control it restarts before etcd stops. Taking no jobs would do too."""
    with Rig(workers=1, interval="4s", slice_size="256KiB", **SMALL) as c:
        c.create("acme")
        c.fill("acme", 10000, 1000)
        c.flush("acme")
        c.neap("pool", "set", "--worker-rate", "512KiB")
        if not CONTROL:
            c.kill("etcd-0")
        c.kill("worker-0")
        c.serve("worker-0", role="worker")
        time.sleep(4)
        c.kill("etcd-0")

        def taken():
            with socket.create_connection(c.node("worker-0")["http"].split(":"), 5) as link:
                link.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
                return sum(
                    float(line.split()[1])
                    for line in link.makefile()
                    if line.startswith("neap_worker_input_bytes_total")
                )

        before, began = taken(), time.monotonic()
        time.sleep(16)
        rate = (taken() - before) / (time.monotonic() - began) / 1024
        assert rate < 512 * 1.3, f"a worker with a cap of 512 KiB/s took in {rate:.0f} KiB/s"
        return f"{rate:.0f} KiB/s"
