"""Stock clients of a partitioned database: plain ones through any host, and cluster clients."""

import json
import subprocess

import pytest
import redis
from redis.cluster import RedisCluster

from harness import PASSWORD, split_address
from test_stock_clients import tool
from tools.local_cluster import wait_until

KEYS = [f"key:{i:03}".encode() for i in range(300)]


def move_a_primary(cluster, database):
    old = cluster.json("db", "show", database)["partitions"][1]["primary"]
    cluster.run("db", "move", f"{database}:1", "--to", min(set(cluster.names("host")) - {old}))


def increment_all(client):
    pipeline = client.pipeline(transaction=False)
    for key in KEYS:
        pipeline.incr(key)
    return set(pipeline.execute())


def test_a_plain_client_goes_through_a_failover(cluster):
    cluster.create("big", "--partitions", "6")
    wait_until(lambda: cluster.json("db", "show", "big")["state"] == "serving")
    clients = [cluster.redis("big", host) for host in cluster.names("host")]
    assert [increment_all(client) for client in clients] == [{1}, {2}, {3}]
    with pytest.raises(redis.ResponseError, match="same slot"):
        clients[0].mget(KEYS)

    cursor, scanned = clients[0].scan()
    while cursor:
        cursor, page = clients[len(scanned) % 3].scan(cursor)
        scanned += page
    assert scanned == KEYS

    cluster.kill("host-2")
    wait_until(lambda: "host-2" not in {
        host for one in cluster.json("db", "show", "big")["partitions"] for host in one["in_sync"]})
    assert increment_all(clients[0]) == {4}
    assert clients[1].keys() == KEYS and clients[1].dbsize() == len(KEYS)


@pytest.mark.parametrize("database, login, family",
                         [("moved", "/cluster/1", 1), ("forwarded", "", 0)])
def test_redis_py_cluster(shared_cluster, database, login, family):
    shared_cluster.create(database, "--partitions", "6", "--families", "a,b")
    host, port = split_address(shared_cluster.node("host-0")["client"])
    client = RedisCluster(host, port, username=database + login, password=PASSWORD)
    assert len(client.get_primaries()) > 1
    assert increment_all(client) == {1}
    move_a_primary(shared_cluster, database)
    assert increment_all(client) == {2}
    assert client.eval("return redis.call('GET', KEYS[1])", 1, KEYS[7]) == b"2"
    assert shared_cluster.redis(database, family=family).keys() == KEYS
    assert set(client.scan_iter()) == set(KEYS)
    client.flushdb()
    assert not list(client.scan_iter())


def test_redis_cli_can_check_the_cluster_at_any_host(shared_cluster):
    shared_cluster.create("checked")
    for host in shared_cluster.nodes("host"):
        out, _ = tool("redis-cli", shared_cluster, "checked/cluster", "--cluster", "check",
                      host["client"])
        assert "All 16384 slots covered" in out


@pytest.mark.release_only
def test_a_cluster_client_outlasts_the_host_of_a_lone_shard(cluster, node_clients):
    cluster.create("lone", "--partitions", "auto")
    wait_until(lambda: cluster.json("db", "show", "lone")["state"] == "serving")
    primary = cluster.json("db", "show", "lone")["partitions"][0]["primary"]
    with subprocess.Popen(
            ["timeout", "120", "node", "cluster.js", "ioredis", "lone/cluster", PASSWORD,
             cluster.node(primary)["client"]],
            cwd=node_clients, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:
        assert node.stdout.readline()
        cluster.kill(primary)
        assert node.communicate("after\n")[0] == "after 1\n"


def test_redis_benchmark_cluster(shared_cluster):
    client = shared_cluster.create("benchmark", "--partitions", "6")
    out, errors = tool("redis-benchmark", shared_cluster, "benchmark/cluster", "--cluster",
                       "-t", "set,get,incr,mset", "-n", "3200", "-P", "4", "-q")
    assert out.count("requests per second") == 4 and not errors, out + errors
    assert sum(int(client.get(key)) for key in client.keys("counter:*")) >= 3200


@pytest.mark.release_only
@pytest.mark.parametrize("library", ["ioredis", "node-redis"])
def test_node_cluster_client(shared_cluster, node_clients, library):
    shared_cluster.create(library, "--partitions", "6")
    with subprocess.Popen(
            ["timeout", "120", "node", "cluster.js", library, f"{library}/cluster", PASSWORD,
             shared_cluster.node("host-0")["client"]],
            cwd=node_clients, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:
        def increment(label):
            print(label, file=node.stdin, flush=True)
            return node.stdout.readline()

        assert json.loads(node.stdout.readline()) == [1, 2, "2", "hello"]
        assert increment("before") == "before 1\n"
        move_a_primary(shared_cluster, library)
        assert increment("after") == "after 2\n"
