"""Changing many databases at once, their families and TTLs, zones, and the fleet as a scenario."""

import json

import pytest
import redis

from harness import PASSWORD, refusal
from tenants import fill, holds, live_writes
from tools.local_cluster import wait_until


def refused(cluster, *words):
    return refusal(*words, "--cluster", cluster.file)


def test_every_database_is_changed_at_once(cluster):
    names = [f"db-{i}" for i in range(40)]
    cluster.neap("db", "create", *(name + "\r" for name in names))
    cluster.neap("db", "create", "logs", "--families", "default,events")
    cluster.neap("db", "drop", names.pop() + "\r", "--yes")

    done = cluster.json("db", "set", "--all", "--interval", "2w", "--max-bytes", "8gb")
    assert done == {"changed": 40, "lacking": [], "failed": {}}
    assert {one["interval_s"] for one in cluster.json("db", "list")} == {14 * 86400}
    assert cluster.json("db", "show", "db-7")["max_bytes"] == 8 * 10**9

    done = cluster.json("db", "set", "--all", "--family", "events", "--default-ttl", "1w")
    assert done["changed"] == 1 and sorted(done["lacking"]) == sorted(names)
    partly = cluster.run("db", "set", "--all", "--max-ttl", "1d", "--json", check=False)
    assert partly.returncode == 1
    assert json.loads(partly.stdout)["changed"] == 39
    assert "over its longest" in json.loads(partly.stdout)["failed"]["logs"]

    assert "--all" in refused(cluster, "db", "set", "--interval", "1d")
    assert "--password" in refused(cluster, "db", "set", "--all", "--password", "same")
    assert "interval must be" in refused(cluster, "db", "set", "--all", "--interval", "1ms")
    assert "'nope'" in refused(cluster, "db", "set", "--all", "--family", "nope", "--max-ttl", "1d")


def test_a_family_is_added_under_writes_and_outlives_restarts(cluster):
    first = cluster.create("acme")
    data = fill(first, 200)
    members = {f"field-{i}".encode(): b"x" * 100 for i in range(2000)}
    first.hset("table", mapping=members)
    cluster.kill("host-2")
    with live_writes(cluster.redis("acme", "host-1")):
        shown = cluster.json("db", "set", "acme", "--add-family", "events,extra")
    assert [family["name"] for family in shown["families"]] == ["default", "events", "extra"]
    events = cluster.redis("acme", family=1)
    added = fill(events, 200, prefix="event")
    assert events.dbsize() == 200 and cluster.redis("acme", family=2).dbsize() == 0
    events.hset("table", mapping=members)
    assert first.set("moved", 1) and first.move("moved", 2)
    assert cluster.redis("acme", family=2).get("moved") == b"1"
    with events.pipeline() as block:
        block.watch("watched")
        cluster.redis("acme", family=1).set("watched", 1)
        block.multi()
        block.set("watched", 2)
        with pytest.raises(redis.WatchError):
            block.execute()
    with pytest.raises(redis.ResponseError, match="out of range"):
        cluster.redis("acme", family=3).ping()

    assert len(cluster.json("db", "set", "acme", "--add-family", "events")["families"]) == 3
    assert "column family" in refused(cluster, "db", "set", "acme", "--add-family", "a b")
    cluster.up()
    cluster.neap("db", "move", "acme", "--to", "host-2")
    cluster.neap("db", "purge", "acme", "--wait")
    cluster.neap("db", "clone", "acme", "copy")
    cluster.restart(*cluster.names("host"))
    for name in ("acme", "copy"):
        assert holds(cluster.redis(name), data) and holds(cluster.redis(name, family=1), added)
        assert all(cluster.redis(name, family=n).hgetall("table") == members for n in (0, 1))


def test_a_family_has_a_default_and_a_longest_ttl(cluster):
    plain = cluster.create("acme", "--families", "plain,kept")
    kept = cluster.redis("acme", family=1)
    kept.set("earlier", 1)
    shown = cluster.json("db", "set", "acme", "--family", "kept", "--default-ttl", "1h",
                         "--max-ttl", "1d")
    assert [(one["default_ttl_s"], one["max_ttl_s"]) for one in shown["families"]] == [
        (0, 0), (3600, 86400)]
    assert "kept has a longest TTL of 1d" in cluster.neap("db", "show", "acme")

    plain.set("none", 1)
    kept.set("none", 1)
    kept.incr("counter")
    kept.hset("table", mapping={f"field-{i}": "x" * 100 for i in range(2000)})
    kept.set("large", b"x" * 3_000_000)
    kept.set("short", 1, ex=1000)
    kept.set("long", 1, ex=10**6)
    kept.set("renewed", 1)
    kept.expire("renewed", 10**6)
    kept.set("persisted", 1, ex=1000)
    kept.persist("persisted")
    assert plain.ttl("none") == kept.ttl("earlier") == -1
    for key, ttl in dict(none=3600, counter=3600, large=3600, table=3600, short=1000, long=86400,
                         renewed=86400, persisted=3600).items():
        assert ttl - 300 < kept.ttl(key) <= ttl, key

    assert "over its longest" in refused(cluster, "db", "set", "acme", "--max-ttl", "1m")
    assert "'nope'" in refused(cluster, "db", "set", "acme", "--family", "nope", "--max-ttl", "1m")
    cluster.neap("db", "set", "acme", "--default-ttl", "0", "--max-ttl", "100ms")
    plain.set("brief", 1)
    wait_until(lambda: plain.get("brief") is None)


def test_draining_a_zone_asks_before_it_doubles_copies_in_another(start_cluster):
    cluster = start_cluster("--hosts", 6, "--zones", 3)
    data = fill(cluster.create("acme"), 200)
    cluster.neap("db", "create", "bolt", "cork", "--password", PASSWORD)
    hosts = cluster.json("host", "list")
    first, last = (host["name"] for host in hosts if host["zone"] == "zone-0")

    assert "two copies of 3 databases" in refused(cluster, "host", "drain", "--zone", "zone-0")
    assert not any(host["draining"] for host in cluster.json("host", "list"))
    assert cluster.json("host", "drain", first)["two_copies_in_one_zone"] == 0
    assert "two copies" in refused(cluster, "host", "drain", last)
    assert "two copies" in refused(cluster, "host", "remove", last)
    assert "'mars'" in refused(cluster, "host", "drain", "--zone", "mars")

    assert cluster.json("host", "drain", "--zone", "zone-0", "--yes")["two_copies_in_one_zone"] == 3
    assert "Add a host" in refused(cluster, "host", "drain", "--zone", "zone-1", "--yes")
    assert sum(host["draining"] for host in cluster.json("host", "list")) == 2
    assert holds(cluster.redis("acme"), data)
    cluster.neap("host", "undrain", "--zone", "zone-0")
    assert not any(host["draining"] for host in cluster.json("host", "list"))


def test_the_live_fleet_is_tried_in_the_simulator(start_cluster, tmp_path):
    cluster = start_cluster("--slice-size", "16KiB", "--worker-rate", "1MiB")
    scenario, events = tmp_path / "fleet.json", tmp_path / "events.csv"
    assert "no database" in refused(cluster, "forecast", "--scenario", scenario)
    fill(cluster.create("acme"), 2000)
    cluster.neap("db", "purge", "acme", "--wait")
    cluster.neap("db", "clone", "acme", "copy")
    cluster.neap("db", "set", "copy", "--interval", "1w")

    def agree():
        """False while a split or a rewrite comes between the two looks."""
        forecast = cluster.json("forecast", "--scenario", scenario)
        simulated = cluster.json("simulate", scenario, "--events", events)
        start = json.loads(scenario.read_text())["start_s"]
        rows = [line.split(",") for line in events.read_text().splitlines()[1:]]
        for name in ("acme", "copy"):
            family, = cluster.json("db", "show", name)["families"]
            asked = [float(row[5]) for row in rows if row[0] == name]
            if abs(start + min(asked) * forecast["interval_s"] - family["next_rewrite"]) > 5:
                return False
        return simulated["fleet_bytes"] == sum(one["bytes"] - one["unflushed_bytes"]
                                               for one in cluster.json("db", "list"))

    wait_until(agree)
    outage = [{"at": 2, "kind": "pool_capacity", "factor": 0, "for": 1}]
    scenario.write_text(json.dumps(json.loads(scenario.read_text()) | {"events": outage}))
    assert "neap simulate" in cluster.neap("forecast", "--scenario", scenario)
    assert max(cluster.json("simulate", scenario)["lateness"]) > 0.5

    notes = tmp_path / "notes.txt"
    notes.write_text("mine")
    assert "not a scenario" in refused(cluster, "forecast", "--scenario", notes)
    assert notes.read_text() == "mine"
