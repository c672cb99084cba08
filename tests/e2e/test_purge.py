"""Deleted data leaves every byte under every node's folder, and `purged_through` is truthful."""

import contextlib
import os
import time
from pathlib import Path

import pytest

from tenants import fill, holds, live_writes
from tools.local_cluster import is_running, wait_until


def marker():
    """Random bytes, which no compression disguises."""
    return os.urandom(48)


def contents(cluster):
    """Every file of the cluster, its diagnostic logs too, and every one unlinked but still open."""
    paths = [path for path in cluster.dir.rglob("*") if path.is_file()]
    for node in cluster.nodes():
        if is_running(node["pid"]):
            for link in Path(f"/proc/{node['pid']}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(link).endswith(" (deleted)"):
                        paths.append(link)
    for path in paths:
        with contextlib.suppress(OSError):
            yield path.read_bytes()


def found(cluster, markers):
    """The names of those on some disk. A key's start may be shared with its neighbour's."""
    return {name for content in contents(cluster)
            for name, value in markers.items() if value[8:] in content}


class Deletions:
    """Markers as keys and values, each to be removed in its own way."""

    WAYS = ("delete", "overwrite", "expiry", "range", "flush")

    def __init__(self, cluster, name):
        self.main, self.other = (cluster.redis(name, family=family) for family in (0, 1))
        self.keys = {way: way.encode() + marker() for way in self.WAYS}
        values = {way: marker() for way in self.WAYS}
        for way in self.WAYS:
            (self.other if way == "flush" else self.main).set(self.keys[way], values[way])
        self.markers = {f"{way} value": values[way] for way in self.WAYS}
        self.markers |= {f"{way} key": self.keys[way][-48:] for way in self.WAYS
                         if way != "overwrite"}

    def carry_out(self):
        """Returns a time by which all of them had happened."""
        self.main.pexpire(self.keys["expiry"], 1)
        self.main.delete(self.keys["delete"])
        self.main.set(self.keys["overwrite"], "new")
        self.main.execute_command("DELRANGE", "range", "rangf")
        self.other.flushdb()
        wait_until(lambda: not self.main.exists(self.keys["expiry"]))
        return time.time()


@pytest.mark.parametrize("compression", ["none", "lz4", "zstd"])
def test_an_erasure_request_clears_files_and_logs(shared_cluster, compression):
    cluster, name = shared_cluster, f"erased-{compression}"
    client = cluster.create(name, "--families", "a,b", "--compression", compression)
    kept = fill(client, 50, size=4000)
    in_files = Deletions(cluster, name)
    cluster.run("db", "purge", name, "--wait")
    assert found(cluster, in_files.markers) == set(in_files.markers)
    in_logs = Deletions(cluster, name)
    assert found(cluster, in_logs.markers) == set(in_logs.markers)

    with live_writes(cluster.redis(name)):
        in_files.carry_out()
        deleted = in_logs.carry_out()
        assert cluster.json("db", "show", name)["purged_through"] < deleted
        cluster.run("db", "purge", name, "--wait")
        assert found(cluster, in_files.markers) == found(cluster, in_logs.markers) == set()
    assert cluster.json("db", "show", name)["purged_through"] >= deleted
    assert holds(client, kept)


@pytest.mark.parametrize("compression", ["none", "lz4"])
@pytest.mark.parametrize("event", ["idle", "hot", "move", "failover"])
def test_deletions_have_gone_once_purged_through_passes_them(start_cluster, compression, event):
    cluster = start_cluster("--hosts", 4, "--interval", "3s", "--compression", compression)
    client = cluster.create("acme", "--families", "a,b")
    cluster.run("db", "move", "acme", "--to", "host-3")
    kept = fill(client, 50, size=4000)
    deletions = Deletions(cluster, "acme")
    wait_until(lambda: found(cluster, deletions.markers) == set(deletions.markers))

    with live_writes(cluster.redis("acme")) if event == "hot" else contextlib.nullcontext():
        deleted = deletions.carry_out()
        if event == "move":
            spare, = set(cluster.names("host")) - set(cluster.json("db", "show", "acme")["wanted"])
            cluster.run("db", "move", "acme", "--to", spare)
        elif event == "failover":
            cluster.kill("host-3")
            wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "degraded")
            cluster.up()
        wait_until(lambda: cluster.json("db", "show", "acme")["purged_through"] >= deleted)
        assert found(cluster, deletions.markers) == set()
    assert holds(client, kept)


def test_a_dropped_database_leaves_an_absent_host_when_it_returns(cluster):
    cluster.create("acme", "--families", "a,b")
    markers = Deletions(cluster, "acme").markers
    cluster.run("db", "purge", "acme", "--wait")
    cluster.kill("host-2")
    assert cluster.json("db", "drop", "acme", "--yes")["still_held_by"] == ["host-2"]
    assert found(cluster, markers) == set(markers)
    assert [(row["state"], row["away"]) for row in cluster.json("purges")] == [
        ("dropped", ["host-2"])]

    cluster.up()
    cluster.run("db", "purge", "acme", "--wait")
    assert found(cluster, markers) == set()
    wait_until(lambda: cluster.json("purges") == [])


def test_phases_and_purged_through_survive_every_journey(start_cluster, tmp_path):
    cluster = start_cluster("--hosts", 4, "--interval", "3000d")
    fill(cluster.create("acme", "--families", "a,b"), 100)
    cluster.run("db", "purge", "acme", "--wait")

    def schedule(name):
        shown = cluster.json("db", "show", name)
        return shown["purged_through"], [family["phase"] for family in shown["families"]]

    def next_rewrite(name):
        return cluster.json("db", "show", name)["families"][0]["next_rewrite"]

    before, due = schedule("acme"), next_rewrite("acme")
    cluster.run("db", "clone", "acme", "clone")
    cluster.run("db", "backup", "acme", "--to", tmp_path)
    cluster.run("db", "restore", "restored", "--from", tmp_path)
    for host in cluster.names("host"):
        cluster.run("db", "move", "acme", "--to", host)
    cluster.kill("host-3")
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "degraded")
    assert schedule("acme") == before
    cluster.restart(*(name for name in cluster.names() if name != "host-3"))
    for name in ("acme", "clone", "restored"):
        wait_until(lambda: schedule(name) == before and next_rewrite(name))
        # The scheduler steers by the part of the cycle that was left when the database resumed.
        assert next_rewrite(name) == pytest.approx(due, abs=time.time() - before[0])
