"""A running cluster of an earlier release is upgraded, taken back and upgraded, under load."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis

from harness import NEAP, PASSWORD, ROOT, split_address
from tools.check.faults.cluster import HOSTS, NODES, WORKERS, Cluster, CommandFailed
from tools.check.faults.network import Loopback
from tools.local_cluster import wait_until

RELEASES = Path(os.environ.get("NEAP_RELEASE", ROOT / "build" / "release"))
LIVE_FORMATS = {"0.5": 5, "0.6": 6}
NEW_FORMAT = 7
BUILD = Path(NEAP).parent
# New commands that a host answers by itself, whatever the format.
NEED_NO_PRIMARY = ("asking", "cluster", "latency", "readonly", "readwrite", "slowlog",
                   "sunsubscribe", "waitaof")
TENANTS = ("acme", "bolt", "cork")
COLD = {f"cold-{i:05}".encode(): os.urandom(60) * 2 for i in range(20_000)}


def settle(cluster):
    def whole():
        with contextlib.suppress(CommandFailed):
            return (cluster.neap("status")["hosts"]["up"] == len(HOSTS)
                    and len(cluster.neap("pool", "show")["workers"]) == len(WORKERS)
                    and not cluster.unsettled())

    wait_until(whole, 120, every=0.2)


def restart(cluster, node, program):
    cluster.send(node, signal.SIGTERM)
    cluster.processes[node].wait(60)
    cluster.start(node, program)
    settle(cluster)


def cold_client(cluster, host=0):
    return redis.Redis(*split_address(cluster.clients[host]), username="cold", password=PASSWORD,
                       socket_timeout=60)


def purge_and_read(cluster, cold, changed):
    """Every replica gets new files, from whichever worker, and all of them are read."""
    with cold_client(cluster) as client:
        cold.update({key: os.urandom(120) for key in list(cold)[changed::10]})
        client.mset({key: cold[key] for key in list(cold)[changed::10]})
        cluster.neap("db", "purge", "cold", "--wait")
        assert client.mget(list(cold)) == list(cold.values())
    for name in ("cold", *TENANTS):
        cluster.neap("db", "verify", name)


@pytest.fixture(params=LIVE_FORMATS)
def release(request):
    return request.param


@pytest.fixture
def old_cluster(tmp_path, port, release):
    if not (RELEASES / release / "neap").exists():
        stop = pytest.fail if os.environ.get("CI") else pytest.skip
        stop(f"packaging/build-release has not built version {release}")
    cluster = Cluster(BUILD, tmp_path, Loopback(), port, RELEASES / release)
    with contextlib.ExitStack() as running:
        for node in NODES:
            cluster.start(node)
            running.callback(cluster.reap, node)
        settle(cluster)
        yield cluster
    cluster.check_logs()


def test_a_loaded_cluster_goes_forward_back_and_forward(old_cluster, tmp_path, release):
    cluster, cold, history = old_cluster, dict(COLD), tmp_path / "history.jsonl"
    old, new = cluster.earlier_program, cluster.program
    cluster.neap("cluster", "set", "--interval", "3s", "--slice-size", "512KiB")
    cluster.neap("db", "create", *TENANTS, "--families", "a,b", "--password", PASSWORD)
    cluster.neap("db", "create", "cold", "--interval", "1h", "--password", PASSWORD)
    with cold_client(cluster) as client:
        client.mset(cold)
    phases = [family["phase"] for family in cluster.neap("db", "show", "acme")["families"]]
    load = [BUILD / "audit", "record", history, "--cluster", cluster.file, "--db", *TENANTS,
            "--password", PASSWORD, "--families", "2", "--think", "20ms", "--for", "1h"]
    with subprocess.Popen(load) as recorder:
        try:
            first = [*HOSTS[:3], WORKERS[0]]
            for node in first:
                restart(cluster, node, new)
            purge_and_read(cluster, cold, 0)
            assert cluster.neap("upgrade")["format"] == LIVE_FORMATS[release]
            waiting = {node["name"] for node in cluster.neap("upgrade")["waiting_for"]}
            assert waiting == {*HOSTS[3:], WORKERS[1]}
            with pytest.raises(CommandFailed, match=f"host-3 runs {release}.0"):
                cluster.neap("upgrade", "--finish")

            for node in first:
                restart(cluster, node, old)
            purge_and_read(cluster, cold, 1)

            for node in (*WORKERS, *HOSTS):
                restart(cluster, node, new)
            assert "neap upgrade --finish" in subprocess.run(
                [new, "doctor", "--cluster", cluster.file], capture_output=True, text=True).stdout
            cluster.reap("worker-1")
            with pytest.raises(CommandFailed, match="worker-1 does not answer"):
                cluster.neap("upgrade", "--finish")
            cluster.start("worker-1", new)
            wait_until(lambda: not cluster.neap("upgrade")["waiting_for"])
            assert cluster.neap("upgrade", "--finish")["format"] == NEW_FORMAT
            purge_and_read(cluster, cold, 2)
            restart(cluster, "host-0", new)
            purge_and_read(cluster, cold, 3)
        finally:
            recorder.terminate()
    assert recorder.returncode == 0
    subprocess.run([BUILD / "audit", "check", history], check=True)
    assert phases == [family["phase"] for family in cluster.neap("db", "show", "acme")["families"]]


def test_an_upgrade_brings_no_rewrite_forward(old_cluster):
    cluster = old_cluster
    cluster.neap("db", "create", *TENANTS, "--families", "a,b,c,d", "--password", PASSWORD)
    for name in TENANTS:
        for family in range(4):
            with redis.Redis(*split_address(cluster.clients[0]), db=family, username=name,
                             password=PASSWORD, socket_timeout=60) as client:
                client.set("key", "value")
        cluster.neap("db", "purge", name, "--wait")

    def schedule():
        return [(family["phase"], family["next_rewrite"])
                for name in TENANTS for family in cluster.neap("db", "show", name)["families"]]

    before = schedule()
    assert all(next_rewrite for _, next_rewrite in before)
    for node in (*WORKERS, *HOSTS):
        restart(cluster, node, cluster.program)
    cluster.neap("upgrade", "--finish")
    settle(cluster)
    # A database that an old host takes over on the way steers more gently for one cycle.
    for (phase, then), (phase_now, now) in zip(before, schedule(), strict=True):
        assert phase_now == phase and then - 1 < now < time.time() + 7 * 86400


@pytest.mark.release_only
def test_a_file_that_is_damaged_everywhere_is_mended_beside_an_earlier_release(old_cluster):
    cluster = old_cluster
    cluster.neap("db", "create", "cold", "--password", PASSWORD)
    with cold_client(cluster) as client:
        client.mset(COLD)
    cluster.neap("db", "purge", "cold", "--wait")
    hosts = cluster.neap("db", "show", "cold")["replicas"]
    for host in hosts[:2]:
        restart(cluster, host, cluster.program)
    for place, host in enumerate(hosts, 1):
        folders = filter(None, (cluster.data(host), cluster.second_folder(host)))
        paths = [path for folder in folders for path in folder.glob("files/*")]
        with max(paths, key=lambda path: path.stat().st_size).open("r+b") as file:
            file.seek(place * 100_000)
            file.write(b"x" * 100)
    wait_until(lambda: cluster.run("db", "verify", "cold").returncode == 0, 120, every=1)
    assert any("cold: repaired file" in cluster.log(host).read_text() for host in hosts[:2])
    for host in hosts[:2]:
        restart(cluster, host, cluster.earlier_program)
    with cold_client(cluster) as client:
        assert client.mget(list(COLD)) == list(COLD.values())


def test_after_the_upgrade_an_earlier_release_does_not_start_even_on_an_empty_folder(old_cluster):
    cluster = old_cluster
    cluster.neap("db", "create", "cold", "--password", PASSWORD)
    for node in (*WORKERS, *HOSTS):
        restart(cluster, node, cluster.program)
    cluster.neap("upgrade", "--finish")
    with cold_client(cluster) as client:
        client.hset("hash", "field", "value")

    host = cluster.neap("db", "show", "cold")["replicas"][-1]
    cluster.start(host, cluster.earlier_program)
    assert cluster.processes[host].wait(60) == 1
    assert f"format {NEW_FORMAT}" in cluster.log(host).read_text().splitlines()[-1]

    shutil.rmtree(cluster.data(host))
    cluster.start(host, cluster.earlier_program)
    assert cluster.processes[host].wait(60) == 1
    assert f"format {NEW_FORMAT}" in cluster.log(host).read_text().splitlines()[-1]
    assert cluster.neap("status")["hosts"]["up"] < len(HOSTS)

    cluster.start(host, cluster.program)
    settle(cluster)
    with cold_client(cluster) as client:
        assert client.hget("hash", "field") == b"value"


def new_requests(old, new):
    """One for each command that the release lacks, and for each new option of one that it has."""
    def arities(client):
        client.response_callbacks.clear()
        return {name.decode(): arity for name, arity, *_ in client.execute_command("COMMAND")}

    known = arities(old)
    return [(name, *["1"] * (abs(arity) - 1))
            for name, arity in arities(new).items() if name not in known] + [
        ("SET", "text", "new", "IFEQ", "old"), ("HSCAN", "hash", 0, "NOVALUES"),
        ("ZRANK", "ranks", "a", "WITHSCORE"), ("ZREVRANK", "ranks", "a", "WITHSCORE"),
        ("MEMORY", "USAGE", "text"), ("CLIENT", "KILL", "ID", 1)]


@pytest.mark.parametrize("release", ["0.5"], indirect=True)  # Nothing is new since 0.6.
def test_until_the_finish_what_is_new_is_refused_clearly_and_spoils_nothing(old_cluster, tmp_path):
    cluster = old_cluster
    cluster.neap("db", "create", "cold", "--password", PASSWORD)
    first, second, third = cluster.neap("db", "show", "cold")["replicas"]
    restart(cluster, third, cluster.program)
    with cold_client(cluster, HOSTS.index(second)) as old, \
            cold_client(cluster, HOSTS.index(third)) as new:
        old.set("text", "old")
        old.hset("hash", "field", "value")
        old.zadd("ranks", {"a": 1})
        requests = new_requests(old, new)
        assert {"hexpire", "pfadd", "geoadd", "dump", "spublish"} <= {name for name, *_ in requests}
        for primary in (first, third):
            cluster.neap("db", "move", "cold", "--to", primary)
            wrong = {}
            for request in requests:
                pipeline = new.pipeline(transaction=False)
                pipeline.set("count", 1).execute_command(*request).incr("count")
                before, reply, after = pipeline.execute(raise_on_error=False)
                refused = "until the cluster's upgrade is finished" in str(reply)
                if (before, after) != (b"OK", 2) or refused == (request[0] in NEED_NO_PRIMARY):
                    wrong[request] = before, reply, after
            assert not wrong, primary

        archive = ("--key-file", tmp_path / "key")
        (tmp_path / "key").write_text("0" * 64)
        for command in (("db", "create", "parted", "--partitions", 2),
                        ("db", "set", "cold", "--partitions", 2, "--yes"),
                        ("db", "set", "cold", "--no-archive", "--yes"),
                        ("db", "backup", "cold", "--forget", tmp_path / "backup", "--yes"),
                        ("db", "rewind", "cold", "--to", int(time.time()), "--yes"),
                        ("db", "restore", "back", "--from-archive", "cold"),
                        ("archive", "set", "--to", tmp_path / "archive", *archive),
                        ("archive", "restore", "--all", "--from", tmp_path / "archive", *archive),
                        ("top",), ("usage",)):
            done = cluster.run(*command)
            needs_archive = "rewind" in command or "--from-archive" in command
            advice = "neap archive set" if needs_archive else "neap upgrade --finish"
            if done.returncode != 1 or advice not in done.stderr:
                wrong[command] = done.stderr
        assert not wrong
        # These two need nothing that the release lacks.
        cluster.neap("db", "export", "cold", "--to", tmp_path / "cold.rdb")
        cluster.neap("db", "import", "moved", "--from", tmp_path / "cold.rdb",
                     "--password", PASSWORD)

    restart(cluster, third, cluster.earlier_program)
    for name in ("cold", "moved"):
        with redis.Redis(*split_address(cluster.clients[0]), username=name, password=PASSWORD,
                         socket_timeout=60) as client:
            assert sorted(client.keys()) == [b"count", b"hash", b"ranks", b"text"]
            assert client.get("text") == b"old"


def test_a_new_cluster_has_nothing_to_upgrade(shared_cluster):
    assert shared_cluster.json("upgrade") == {
        "format": NEW_FORMAT, "newest_format": NEW_FORMAT, "finished": True, "waiting_for": []}
    assert shared_cluster.json("upgrade", "--finish")["finished"]


def test_waiting_clients_are_served_across_versions_and_through_the_finish(old_cluster):
    cluster = old_cluster
    cluster.neap("db", "create", "cold", "--password", PASSWORD)

    def expect_service(meanwhile):
        """Through every host, so whichever versions the forwarder and the primary run."""
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(cold_client(cluster, host))
                       for host in range(len(HOSTS))]
            subscribers = [stack.enter_context(client.pubsub()) for client in clients]
            for subscriber in subscribers:
                subscriber.subscribe("news")
                assert subscriber.get_message(timeout=60)["type"] == "subscribe"
            threads = stack.enter_context(ThreadPoolExecutor(len(clients)))
            pops = [threads.submit(client.blpop, "jobs", 50) for client in clients]
            meanwhile()
            jobs = [str(number).encode() for number in range(len(clients))]
            for client, job in zip(clients, jobs):
                assert client.publish("news", job) == len(subscribers)
                client.rpush("jobs", job)
            assert sorted(pop.result()[1] for pop in pops) == jobs
            for subscriber in subscribers:
                assert [subscriber.get_message(timeout=60)["data"] for _ in jobs] == jobs

    for node in (*WORKERS, *HOSTS[::2]):
        restart(cluster, node, cluster.program)
    replicas = cluster.neap("db", "show", "cold")["replicas"]
    for primary in replicas:
        cluster.neap("db", "move", "cold", "--to", primary)
        expect_service(lambda: None)
    for node in HOSTS[1::2]:
        restart(cluster, node, cluster.program)
    expect_service(lambda: cluster.neap("upgrade", "--finish"))
