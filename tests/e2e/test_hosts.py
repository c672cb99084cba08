"""Moving databases; draining, removing, replacing and adding hosts."""

import contextlib
import shutil

import pytest

from harness import refusal
from tenants import fill, finish, holds, in_background, live_writes
from tools.local_cluster import wait_until


def hosts(cluster):
    return {host["name"]: host for host in cluster.json("host", "list")}


def all_serving(cluster):
    return all(one["state"] == "serving" for one in cluster.json("db", "list"))


def test_a_move_under_writes_fails_no_request(start_cluster):
    cluster = start_cluster("--hosts", 5)
    client = cluster.create("acme")
    data = fill(client, 5000)
    with live_writes(cluster.redis("acme")):
        for host in cluster.names("host") * 2:
            moved = cluster.json("db", "move", "acme", "--to", host)
            assert moved["primary"] == host
            assert len(moved["in_sync"]) == 3 and moved["pinned"]
    assert holds(client, data)
    wait_until(lambda: len(cluster.json("db", "show", "acme")["holders"]) == 3)


def test_a_move_to_a_host_that_cannot_take_it_changes_nothing(start_cluster):
    cluster = start_cluster("--hosts", 4)
    cluster.create("acme")
    before = cluster.json("db", "show", "acme")["wanted"]
    spare, = set(cluster.names("host")) - set(before)
    cluster.kill(spare)
    for host in (spare, "nowhere", "worker-0"):
        assert host in refusal("db", "move", "acme", "--to", host, "--cluster", cluster.file)
    assert cluster.json("db", "show", "acme")["wanted"] == before


def test_a_rolling_restart_under_writes_fails_no_request(cluster):
    names = [f"db-{i}" for i in range(6)]
    data = {name: fill(cluster.create(name), 500) for name in names}
    counts = dict.fromkeys(names, 0)
    for host, gateway in (("host-0", "host-1"), ("host-1", "host-2"), ("host-2", "host-0")):
        clients = {name: cluster.redis(name, gateway) for name in names}
        with contextlib.ExitStack() as writing:
            writers = {name: writing.enter_context(live_writes(client, counts[name]))
                       for name, client in clients.items()}
            cluster.terminate(host, "worker-0")
            assert all(host not in one["in_sync"] for one in cluster.json("db", "list"))
            cluster.up()
            wait_until(lambda: all_serving(cluster))
        counts = {name: writer.acknowledged for name, writer in writers.items()}
        assert all(holds(clients[name], data[name]) for name in names)


def test_drain_undrain_and_remove_under_writes(start_cluster):
    cluster = start_cluster("--hosts", 4)
    cluster.run("db", "create", *(f"other-{i}" for i in range(20)))
    client = cluster.create("acme")
    data = fill(client, 2000)
    cluster.run("db", "purge", "acme", "--wait")
    cluster.run("db", "move", "acme", "--to", "host-3")
    with live_writes(cluster.redis("acme")):
        cluster.run("host", "drain", "host-3")
        assert hosts(cluster)["host-3"]["state"] == "drained"
        assert list((cluster.dir / "host-3" / "files").iterdir()) == []
        assert "Add a host" in refusal("host", "drain", "host-2", "--cluster", cluster.file)

        cluster.run("host", "undrain", "host-3")
        wait_until(lambda: hosts(cluster)["host-3"]["replicas"] >= 14)

        assert "--yes" in refusal("host", "remove", "host-3", "--cluster", cluster.file)
        for _ in range(2):
            cluster.run("host", "remove", "host-3", "--yes")
    assert list(hosts(cluster)) == ["host-0", "host-1", "host-2"]
    assert holds(client, data)


def test_up_brings_a_removed_host_back_only_once_it_is_wiped(start_cluster):
    cluster = start_cluster("--hosts", 4)
    cluster.run("host", "remove", "host-3", "--yes")
    cluster.down()
    assert "host-3 was removed" in cluster.run("up", "--dir", cluster.dir, "--detach").stderr
    assert list(hosts(cluster)) == ["host-0", "host-1", "host-2"]

    shutil.rmtree(cluster.node("host-3")["dir"])
    cluster.up()
    assert hosts(cluster)["host-3"]["state"] == "up"


def test_a_drain_outlives_the_controller_and_the_catalog(start_cluster):
    cluster = start_cluster("--hosts", 5)
    cluster.run("db", "create", *(f"db-{i}" for i in range(100)))
    with in_background(cluster, "host", "drain", "host-4") as drain:
        wait_until(lambda: hosts(cluster)["host-4"]["draining"])
        cluster.restart(*cluster.names())
        finish(drain)
    assert hosts(cluster)["host-4"]["replicas"] == 0
    wait_until(lambda: all_serving(cluster))


def test_a_lost_host_is_replaced_and_holds_old_data_until_removed(start_cluster):
    cluster = start_cluster("--hosts", 4, "--replace-after", "1h")
    cluster.run("db", "create", *(f"db-{i}" for i in range(12)))
    cluster.kill("host-0")
    assert cluster.json("cluster", "set", "--replace-after", "1s")["replace_after_s"] == 1
    wait_until(lambda: hosts(cluster)["host-0"]["replicas"] == 0 and all_serving(cluster))
    assert sum(row["away"] == ["host-0"] for row in cluster.json("purges")) == 9

    assert "destroy its disk" in refusal("host", "remove", "host-0", "--cluster", cluster.file)
    cluster.run("host", "remove", "host-0", "--yes")
    assert not any(row["away"] for row in cluster.json("purges"))


def test_blocked_writes_get_a_new_replica_without_the_delay(start_cluster):
    cluster = start_cluster("--hosts", 5)
    cluster.create("acme").set("k", "v")
    first, second, survivor = cluster.json("db", "show", "acme")["replicas"]
    cluster.kill(first, second)
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "degraded")
    assert cluster.redis("acme", survivor).getset("k", "w") == b"v"


def test_added_hosts_take_their_share_of_bytes_in_their_zones(start_cluster):
    cluster = start_cluster("--zones", 3)
    cluster.run("db", "create", *(f"small-{i}" for i in range(24)))
    for i in range(6):
        fill(cluster.create(f"large-{i}"), 100, size=10_000)
        cluster.run("db", "purge", f"large-{i}", "--wait")
    cluster.run("db", "move", "large-0", "--to", "host-1")
    cluster.up("--hosts", 6, "--zones", 3)

    def even():
        return all(13 <= host["replicas"] <= 17 and 2.5e6 < host["bytes"] < 3.5e6
                   and 4 <= host["primaries"] <= 6 for host in hosts(cluster).values())

    wait_until(lambda: even() and all_serving(cluster), every=0.3)
    zones = {name: host["zone"] for name, host in hosts(cluster).items()}
    assert all(len({zones[host] for host in one["replicas"]}) == 3
               for one in cluster.json("db", "list"))
    assert cluster.json("db", "show", "large-0")["primary"] == "host-1"


@pytest.mark.release_only
def test_a_drain_ends_though_a_moving_database_lists_a_dead_host(start_cluster):
    cluster = start_cluster("--hosts", 6)
    for name in ("a", "b"):
        cluster.create(name).set("key", "value")
    cluster.run("host", "drain", "host-4")
    cluster.kill("host-0")
    cluster.run("host", "undrain", "host-4")
    cluster.kill("host-5")
    cluster.run("host", "remove", "host-5", "--yes", "--timeout", "20s")
    cluster.run("host", "drain", "host-3", "--timeout", "20s")
