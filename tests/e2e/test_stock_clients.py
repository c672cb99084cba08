"""Stock clients and tools work unchanged, and follow a failover through SENTINEL."""

import contextlib
import json
import subprocess

import pytest
import redis
from redis.sentinel import Sentinel

from harness import PASSWORD, split_address
from resp import encode, log_in
from tools.local_cluster import wait_until


def tool(program, cluster, database, *args, **options):
    host, port = split_address(cluster.node("host-1")["client"])
    done = subprocess.run(
        [program, "-h", host, "-p", str(port), "--user", database, "-a", PASSWORD, *args],
        capture_output=True, timeout=300, check=True, **options)
    return done.stdout.decode(), done.stderr.decode()


def primary_of(cluster, database):
    return wait_until(lambda: cluster.json("db", "show", database)["primary"])


def create_with_three_in_sync(cluster, database, *flags):
    cluster.create(database, *flags).set("first", "write")
    wait_until(lambda: len(cluster.json("db", "show", database)["in_sync"]) == 3)


def test_redis_cli(shared_cluster):
    shared_cluster.create("cli", "--families", "a,b")

    def cli(*args, **options):
        return tool("redis-cli", shared_cluster, "cli", *args, **options)[0]

    assert cli("-n", "1", "SET", "k", "v") == "OK\n"
    assert cli("-3", "-n", "1", "GET", "k") == "v\n"
    load = b"".join(encode("SET", f"key:{i}", i) for i in range(5000))
    assert "errors: 0, replies: 5000" in cli("--pipe", input=load)
    assert len(set(cli("--scan", "--pattern", "key:*").split())) == 5000
    assert "Sampled 5000 keys" in cli("--bigkeys")


def test_redis_benchmark(shared_cluster):
    client = shared_cluster.create("benchmark")
    out, errors = tool("redis-benchmark", shared_cluster, "benchmark",
                       "-t", "ping,set,get,incr,mset", "-n", "3200", "-P", "4", "-q")
    assert out.count("requests per second") == 6 and not errors, out + errors
    assert int(client.get("counter:__rand_int__")) >= 3200


def test_redis_py(shared_cluster):
    shared_cluster.create("python", "--families", "a,b")
    address = shared_cluster.node("host-2")["client"]
    client = redis.from_url(f"redis://python:{PASSWORD}@{address}/1", client_name="app")
    assert client.mset({f"key:{i}": i for i in range(100)})
    assert client.pipeline().incr("key:7").expire("key:7", 9).get("key:7").execute() == [8, 1, b"8"]
    assert len(set(client.scan_iter("key:?"))) == 10
    assert client.info()["role"] == "master"
    assert client.command()["get"]["arity"] == 2

    other = redis.from_url(f"redis://:python%3A{PASSWORD}@{address}/1")
    with client.pipeline() as guarded, pytest.raises(redis.WatchError):
        guarded.watch("key:1")
        other.set("key:1", 1)
        guarded.multi()
        guarded.delete("key:1").execute()
    with pytest.raises(redis.ResponseError, match="no functions"):
        client.fcall("greet", 0)


def test_redis_py_follows_a_failover(cluster):
    create_with_three_in_sync(cluster, "acme")
    login = dict(username="acme", password=PASSWORD, socket_timeout=2)
    addresses = [split_address(node["client"]) for node in cluster.nodes("host")]
    sentinel = Sentinel(addresses, sentinel_kwargs=login, **login)
    client = sentinel.master_for("acme")
    assert client.incr("n") == 1

    old = cluster.node(primary_of(cluster, "acme"))
    assert sentinel.discover_master("acme") == split_address(old["client"])
    listener = log_in(cluster, "acme", min(set(cluster.names("host")) - {old["name"]}))
    listener("SUBSCRIBE", "+switch-master")
    cluster.kill(old["name"])

    def increment():
        with contextlib.suppress(redis.ConnectionError):
            return client.incr("n")

    assert wait_until(increment) == 2
    new = cluster.node(primary_of(cluster, "acme"))
    assert sentinel.discover_master("acme") == split_address(new["client"])
    switch = f"acme {old['client']} {new['client']}".replace(":", " ")
    assert listener.read()[1][2] == ("$", switch.encode())


@pytest.mark.release_only
@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("library", ["ioredis", "node-redis"])
@pytest.mark.parametrize("sentinel", ["first", "last"])
def test_node_client_follows_a_failover(cluster, node_clients, library, fault, sentinel):
    create_with_three_in_sync(cluster, "acme", "--families", "a,b")
    old = primary_of(cluster, "acme")
    # The client must either give up its sentinel too, or hear of the failover from it.
    hosts = sorted(cluster.nodes("host"), key=lambda node: node["name"] == old,
                   reverse=sentinel == "first")
    addresses = [node["client"] for node in hosts]
    with subprocess.Popen(
            ["timeout", "60", "node", "follow.js", library, "acme", PASSWORD, *addresses],
            cwd=node_clients, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:
        def increment(key):
            print(key, file=node.stdin, flush=True)
            return node.stdout.readline()

        assert json.loads(node.stdout.readline()) == [1, "héllo", None]
        assert increment("n") == "1\n"
        getattr(cluster, fault)(old)
        assert increment("n") == "2\n"
        if fault == "pause":
            cluster.kill(old)
