"""The schedule on a real cluster: its record, the workers' cap, and a changed interval."""

import csv
import math
import os
import time

from tools.local_cluster import wait_until


def rows_of(cluster, *flags):
    path = cluster.dir.parent / f"{cluster.dir.name}-rewrites.csv"
    cluster.run("rewrites", "--events", path, *flags)
    with open(path, newline="") as file:
        return [{key: value if key in ("db", "cf") else float(value) for key, value in row.items()}
                for row in csv.DictReader(file)]


def wait_for_rows(cluster, count, *flags):
    return wait_until(lambda: len(rows := rows_of(cluster, *flags)) >= count and rows, every=0.3)


def fill(client, megabytes):
    for batch in range(megabytes * 10):
        client.mset({f"key-{batch}-{i}": os.urandom(1000) for i in range(100)})


def test_the_record_is_a_chain_that_survives_kill_9(start_cluster):
    cluster = start_cluster("--interval", "3s")
    began = time.time()
    cluster.create("acme").set("k", "v")
    cluster.create("globex").set("k", "v")
    rows = wait_for_rows(cluster, 3, "--db", "acme")
    assert {(row["db"], row["cf"], row["slice"]) for row in rows} == {("acme", "default", 0)}
    for earlier, later in zip(rows, rows[1:]):
        assert began < earlier["asked"] <= earlier["started"] <= earlier["finished"] < time.time()
        assert later["purged_through"] == earlier["started"]

    cluster.restart(*cluster.names())
    assert rows_of(cluster, "--db", "acme")[:len(rows)] == rows
    assert {row["db"] for row in rows_of(cluster)} == {"acme", "globex"}
    measures = cluster.json("rewrites", "--since", began)
    assert len(measures["demand"]) == 100 * len(measures["waste"])
    assert math.isclose(sum(measures["demand"]), measures["bytes"])

    cluster.kill("host-1")
    assert cluster.json("rewrites")["missing_hosts"] == ["host-1"]
    assert "initech" in cluster.run("rewrites", "--db", "initech", check=False).stderr


def test_rewrites_settle_on_the_phase_that_db_show_gives(start_cluster):
    cluster = start_cluster("--interval", "2s")
    cluster.create("acme").set("k", "v")
    phase = cluster.json("db", "show", "acme")["families"][0]["phase"]

    def settled():
        offsets = [math.remainder(row["asked"] / 2 - phase, 1) for row in rows_of(cluster)[-3:]]
        return len(offsets) == 3 and all(abs(offset) < 0.03 for offset in offsets)

    wait_until(settled, every=0.5)


def test_the_worker_rate_is_a_cap_that_can_be_lifted_while_running(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-rate", "1MiB", "--slice-size", "64MiB")
    assert cluster.json("pool", "show")["worker_rate"] == 2**20
    fill(cluster.create("acme"), 3)
    cluster.run("db", "set", "acme", "--interval", "4s", "--yes")
    row = wait_for_rows(cluster, 1)[0]
    assert row["bytes"] > 3e6
    assert row["finished"] - row["started"] > 0.8 * row["bytes"] / 2**20

    # At this rate the next would take most of an hour.
    cluster.run("pool", "set", "--worker-rate", "1KiB")
    slowed = time.time()
    wait_until(lambda: cluster.json("pool", "show")["workers"][0]["running"] > 0)
    cluster.run("pool", "set", "--worker-rate", 0)
    wait_until(lambda: rows_of(cluster)[-1]["finished"] > slowed, every=0.3)


def test_a_paused_pool_holds_rewrites_back_and_drops_none(start_cluster):
    cluster = start_cluster("--interval", "2s")
    cluster.run("pool", "pause")
    cluster.create("acme").set("k", "v")
    wait_until(lambda: cluster.json("purges", "--late"), every=0.3)
    assert rows_of(cluster) == []
    cluster.run("pool", "resume")
    assert wait_for_rows(cluster, 1)[0]["db"] == "acme"


def test_an_idle_database_follows_a_changed_interval(cluster):
    client = cluster.create("acme")
    client.mset({"kept": 1, "doomed": 2})
    client.delete("doomed")
    deleted = time.time()
    cluster.run("db", "set", "acme", "--interval", "2s", "--yes")
    wait_for_rows(cluster, 2)
    wait_until(lambda: (cluster.json("db", "show", "acme")["purged_through"] or 0) > deleted)

    cluster.run("db", "set", "acme", "--interval", "7d")
    wait_until(lambda: cluster.json("db", "show", "acme")["families"][0]["next_rewrite"]
               > time.time() + 86400)
    assert client.mget("kept", "doomed") == [b"1", None]
