"""Upgrades that are cut off."""

import contextlib
import errno
import os
import signal
import subprocess
import time

import cluster
from cluster import alive, wait_for
from open_bugs import open_bug
from rig import CREATE, Rig, given

CONTROL = bool(os.environ.get("CONTROL"))
RELEASES = {
    "0.1": os.environ.get("NEAP_01", "build/release/neap"),
    "0.2": os.environ.get("NEAP_02", "build/release/0.2/neap"),
    "0.3": os.environ.get("NEAP_03", "build/release/0.3/neap"),
    "new": os.environ.get("NEAP") or "build/neap",
}


def use(release):
    """Commands and nodes that start from now on are of that release."""
    given(os.path.exists(RELEASES[release]), f"it needs {RELEASES[release]}")
    os.environ["NEAP"] = RELEASES[release]
    cluster.binary.cache_clear()


def restart(c, name):
    """SIGTERM, and a start on the release in use."""
    os.kill(pid := c.node(name)["pid"], signal.SIGTERM)
    wait_for(lambda: not alive(pid), 30, f"{name} stops")
    return c.serve(name, role=c.node(name)["role"])


def roll(c, db):
    for name in c.names("worker") + c.names("host"):
        restart(c, name)
        time.sleep(1)
        c.settled(db)


@open_bug("20.11")
def test_upgrade_says_that_nodes_can_go_back_after_a_finish_that_failed():
    """While `neap upgrade` says that a node can go back to 0.3, it can (deploying.md, Stopping and
    upgrading)."""
    use("0.3")
    with Rig(interval="7d") as c:
        c.create("acme")
        c.fill("acme", 100)
        use("new")
        roll(c, "acme")
        if not CONTROL:  # one host's disk is full for a moment
            c.break_disk(c.folder("host-2") + "/log/", CREATE, error=errno.ENOSPC)
            c.neap("upgrade", "--finish", "--timeout", "3s", check=False)
            c.mend_disks()
        shown = c.neap("upgrade").stdout
        if "can still go back" not in shown:
            return "it says: " + shown
        use("0.3")
        old = restart(c, "host-0")
        with contextlib.suppress(subprocess.TimeoutExpired):
            old.wait(5)
        assert old.poll() is None, (
            "`neap upgrade` says that a node can still go back, but 0.3 exits: "
            + open(f"{c.dir}/logs/host-0.log").readlines()[-1]
        )
