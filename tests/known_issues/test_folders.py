"""A host with several data folders."""

import os
import re
import signal
import time

from cluster import alive, files, search, wait_for
from open_bugs import open_bug
from rig import CREATE, OPEN, READ, Rig, SYNC, WRITE, given, within

CONTROL = bool(os.environ.get("CONTROL"))


def stop(c, host):
    c._signal(pid := c.node(host)["pid"], signal.SIGTERM)
    wait_for(lambda: not alive(pid), 30, f"{host} stops")


def edit(c, host, pattern, replacement):
    with open(path := f"{c.dir}/config/{host}.toml") as f:
        text, count = re.subn(pattern, replacement, f.read())
    given(count == 1, f"{host}'s file has no {pattern}")
    with open(path, "w") as f:
        f.write(text)


def database(c, copies=3):
    """Creates acme, and returns its primary and its backups."""
    c.create("acme")
    shown = c.settled("acme", copies=copies)
    return shown["primary"], *(host for host in shown["in_sync"] if host != shown["primary"])


@open_bug("20.44")
def test_a_host_disowns_the_folder_that_it_last_ran_on():
    """ "Once faults stop, every database serves within 20 s, with no operator", if two replicas
    that were in sync have restarted with their disks (promises.md). One of a host's folders has
    lost both label files, and the other gives errors at its start. It reads no label, so it gives
    the first a new id, and is in sync there. At its next start the other's label does not list
    that id, so Volumes::Open gives the folder up. The host may instead decline it from the first.
    In the control the labels stay."""
    with Rig(interval="7d", workers=1) as c:
        stop(c, "host-1")
        folders = [c.folder("host-1"), c.scratch + "/second-disk"]
        os.mkdir(folders[1])
        edit(c, "host-1", r"(?m)^dir = .*", f"dir = {folders}")
        c.serve("host-1")
        time.sleep(3)
        database(c)
        c.ask("acme", [("SET", "marker", marker := os.urandom(16).hex().encode())])
        stop(c, "host-1")
        idle, used = sorted(folders, key=lambda folder: bool(search(files(folder), [marker])))
        if not CONTROL:
            os.remove(used + "/label")
            os.remove(used + "/label-spare")
        c.break_disk(idle + "/", OPEN | READ | WRITE | CREATE | SYNC)
        c.fill("acme", 1, host="host-0")
        c.serve("host-1")
        time.sleep(3)
        if not within(30, lambda: len(c.show("acme")["in_sync"]) == 3):
            return given(not CONTROL, "host-1 is not in sync") or "host-1 did not take the folder"
        c.neap("db", "verify", "acme")
        c.kill("host-2")
        data = c.fill("acme", 50, host="host-0")
        given(sorted(c.show("acme")["in_sync"]) == ["host-0", "host-1"], "other hosts are in sync")
        c.kill("host-0", "host-1")
        c.mend_disks()
        for host in c.names("host"):
            c.serve(host)
        assert c.kept("acme", data, 40) == len(
            data
        ), f"40 s after all hosts were back with working disks: {c.attempt('acme', 'GET', 'k')}"
