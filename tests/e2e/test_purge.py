"""Deleted data leaves every byte under every node's folder, and `purged_through` is truthful."""

import contextlib
import os
import time
from pathlib import Path

import pytest

from resp import OK, is_error, log_in
from tenants import fill, holds, live_writes, serves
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
        assert 0 < purged_through(cluster, name) < deleted
        cluster.run("db", "purge", name, "--wait")
        assert found(cluster, in_files.markers) == found(cluster, in_logs.markers) == set()
    shown = cluster.json("db", "show", name)
    assert min(shown["purged_through"], shown["last_proved"]["purged_through"]) >= deleted
    assert holds(client, kept)


def purged_through(cluster, name):
    return cluster.json("db", "show", name)["purged_through"] or 0


def move(cluster):
    spare, = set(cluster.names("host")) - set(cluster.json("db", "show", "acme")["wanted"])
    cluster.run("db", "move", "acme", "--to", spare)


def fail_over(cluster):
    cluster.kill("host-3")
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "degraded")
    cluster.up()


def evict(cluster):
    """A host stays away until it has been replaced, and returns to a database that has left it."""
    cluster.pause("host-3")
    cluster.run("cluster", "set", "--replace-after", "1s")
    wait_until(lambda: "host-3" not in cluster.json("db", "show", "acme")["replicas"])
    assert [row["away"] for row in cluster.json("purges")] == [["host-3"]]
    cluster.run("cluster", "set", "--replace-after", "1h")
    cluster.restart("host-3")


EVENTS = {"idle": None, "hot": None, "move": move, "failover": fail_over, "eviction": evict}


@pytest.mark.parametrize("compression", ["none", "lz4"])
@pytest.mark.parametrize("event", EVENTS)
def test_deletions_have_gone_once_purged_through_passes_them(start_cluster, compression, event):
    cluster = start_cluster("--hosts", 4, "--interval", "3s", "--compression", compression)
    client = cluster.create("acme", "--families", "a,b")
    cluster.run("db", "move", "acme", "--to", "host-3")
    kept = fill(client, 50, size=4000)
    in_files = Deletions(cluster, "acme")
    cluster.run("db", "purge", "acme", "--wait")
    in_logs = Deletions(cluster, "acme")
    for deletions in (in_files, in_logs):
        wait_until(lambda: found(cluster, deletions.markers) == set(deletions.markers))

    with live_writes(cluster.redis("acme")) if event == "hot" else contextlib.nullcontext():
        in_files.carry_out()
        deleted = in_logs.carry_out()
        if EVENTS[event]:
            EVENTS[event](cluster)
        wait_until(lambda: purged_through(cluster, "acme") >= deleted)
        assert found(cluster, in_files.markers) == found(cluster, in_logs.markers) == set()
    assert holds(client, kept)


@pytest.mark.release_only
def test_an_idle_database_is_clean_30_s_into_a_20_s_interval(start_cluster):
    """Nothing so much as asks after the database meanwhile."""
    cluster = start_cluster("--interval", "20s")
    client = cluster.create("acme", "--families", "a,b")
    kept = fill(client, 500)
    deletions = Deletions(cluster, "acme")
    assert found(cluster, deletions.markers) == set(deletions.markers)
    deletions.carry_out()
    wait_until(lambda: not found(cluster, deletions.markers), timeout=30, every=1)
    assert holds(client, kept)


@pytest.mark.release_only
def test_a_long_erasure_lets_other_tenants_rewrite(start_cluster):
    cluster = start_cluster("--workers", 1, "--slots", 2, "--slice-size", "128KiB")
    fill(cluster.create("large"), 2000, size=10_000)
    cluster.run("db", "purge", "large", "--wait")
    fill(cluster.create("small", "--interval", "2s"), 10)

    # At this rate the erasure would fill the pool for five minutes.
    cluster.run("pool", "set", "--worker-rate", "64KiB")
    asked = time.time()
    cluster.run("db", "purge", "large")
    wait_until(lambda: purged_through(cluster, "small") > asked + 4)
    assert 0 < purged_through(cluster, "large") < asked


def test_what_a_refused_command_said_is_in_no_log(start_cluster):
    """These markers are text, which a diagnostic log would not disguise by escaping it."""
    cluster = start_cluster("--compression", "none")
    cluster.create("acme")
    markers = {name: os.urandom(24).hex().encode() for name in ("key", "value", "password")}
    key, value, password = markers.values()
    for host in cluster.names("host"):
        client = log_in(cluster, "acme", host)
        assert client("SET", key, value) == OK
        for command in (["INCR", key], ["SET", key, value, value], [key, value],
                        ["HSET", key, key, value], ["SET", key * 2000, value],
                        ["AUTH", key, password], ["AUTH", "acme", password]):
            assert is_error(client(*command), "")
        client.socket.sendall(b"*2\r\n$%s\r\n%s\r\n" % (key, value))
        assert is_error(client.read(), "ERR Protocol error")
    assert found(cluster, markers) == {"key", "value"}

    cluster.restart(cluster.json("db", "show", "acme")["primary"])
    client = cluster.redis("acme")
    wait_until(lambda: serves(client))
    client.delete(key)
    cluster.run("db", "purge", "acme", "--wait")
    assert found(cluster, markers) == set()


def test_the_search_sees_a_file_that_is_unlinked_but_open(cluster):
    markers = {"planted": marker()}
    log = cluster.dir / "logs" / "worker-0.log"
    with log.open("ab") as planted:
        planted.write(markers["planted"])
    log.unlink()
    log.touch()
    assert found(cluster, markers) == {"planted"}


@pytest.mark.parametrize("compression", ["none", "lz4"])
def test_a_dropped_database_leaves_an_absent_host_when_it_returns(cluster, compression):
    cluster.create("acme", "--families", "a,b", "--compression", compression)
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


def test_what_a_purge_does_not_reach_is_named(start_cluster):
    cluster = start_cluster("--hosts", 4)
    fill(cluster.create("acme"), 10)
    assert "every copy" in cluster.neap("db", "purge", "acme", "--wait")
    lost = cluster.json("db", "show", "acme")["wanted"][-1]
    cluster.kill(lost)
    cluster.run("host", "remove", lost, "--yes")
    cluster.run("db", "clone", "acme", "staging")
    said = cluster.neap("db", "purge", "acme", "--wait")
    assert "every copy" not in said and "staging" in said and lost in said
    row, = (row for row in cluster.json("purges") if row["name"] == "acme")
    assert (row["elsewhere"]["copies"], row["elsewhere"]["removed_hosts"]) == (["staging"], [lost])

    cluster.run("host", "remove", lost, "--wiped", "--yes")
    cluster.run("db", "drop", "staging", "--yes")
    assert "every copy" in cluster.neap("db", "purge", "acme", "--wait")


def test_a_purge_that_cannot_finish_gives_up_and_names_the_hosts(cluster):
    fill(cluster.create("acme"), 10)
    cluster.kill("host-1", "host-2")
    done = cluster.run("db", "purge", "acme", "--wait", "--timeout", "3s", check=False, timeout=60)
    assert done.returncode == 1 and "host-1 is away" in done.stderr


def test_with_every_host_dead_what_is_unknown_reads_as_unknown(cluster):
    fill(cluster.create("acme"), 10)
    cluster.kill(*cluster.names("host"))
    status = cluster.json("status")
    assert status["databases"]["bytes"] is None and status["pool"]["fullness"] is None
    assert "size unknown" in cluster.neap("status")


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
    proof = cluster.json("db", "show", "acme")["last_proved"]
    cluster.run("db", "clone", "acme", "clone")
    cluster.run("db", "backup", "acme", "--to", tmp_path)
    cluster.run("db", "restore", "restored", "--from", tmp_path)
    for host in cluster.names("host"):
        cluster.run("db", "move", "acme", "--to", host)
    cluster.kill("host-3")
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "degraded")
    assert schedule("acme") == (None, before[1]) and proof["purged_through"] == before[0]
    assert cluster.json("db", "show", "acme")["last_proved"] == proof
    cluster.restart(*(name for name in cluster.names() if name != "host-3"))
    for name in ("acme", "clone", "restored"):
        now_due = wait_until(lambda: schedule(name) == before and next_rewrite(name))
        # The scheduler steers by the part of the cycle that was left when the database resumed.
        # That can only bring it nearer the deadline, and by less than the part that had gone.
        assert due <= now_due <= due + (time.time() - before[0])
