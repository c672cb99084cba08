"""A tenant moves in from a real Redis while that is being written."""

import concurrent.futures
import contextlib
import itertools
import random
import signal
import subprocess
import threading

import pytest
import redis

from harness import PASSWORD, neap, refusal
from test_moving import FAR, change, connect, contents, fill
from tools.local_cluster import wait_until

SECRET = "the-source's-secret"


def some_commands(chance, n):
    word, size = f"w{chance.randrange(300)}", chance.choice([20, 200, 3000])
    stream = f"stream{size}"
    return [("INCR", "count"), ("INCRBYFLOAT", "float", 0.25), ("APPEND", "text", n % 10),
            ("SETBIT", "bits", n % 999, n % 2), ("SET", word, n, "EX", 10**6),
            ("SET", "brief", n, "PX", 1), ("SET", "renewed", n, "PX", 1), ("PERSIST", "renewed"),
            ("GETEX", word, "PXAT", FAR), ("GETDEL", word), ("RPUSH", f"list{size}", word, n),
            ("LMOVE", f"list{size}", "done", "LEFT", "RIGHT"), ("BLPOP", "done", 0.001),
            ("SADD", f"set{size}", word, n), ("SPOP", f"set{size}", 2),
            ("HINCRBYFLOAT", f"hash{size}", "sum", 0.5), ("HDEL", f"hash{size}", word),
            ("ZADD", f"zset{size}", n, word), ("ZPOPMIN", f"zset{size}"),
            ("ZUNIONSTORE", "union", 2, "zset20", "zset1"), ("COPY", "hash20", "copy", "REPLACE"),
            ("XADD", stream, "MAXLEN", "~", size, "LIMIT", 500, "*", "word", word),
            ("XREADGROUP", "GROUP", "group", "ann", "COUNT", 2, "STREAMS", stream, ">"),
            ("XAUTOCLAIM", stream, "group", "bo", 0, 0, "COUNT", 2),
            ("EVAL", "redis.call('SET', 'time', redis.call('TIME')[2])", 0),
            ("PFADD", "visitors", n), ("GEOADD", "places", n % 180, n % 80, word),
            ("PUBLISH", "news", word)]


@contextlib.contextmanager
def being_written(client, pause):
    def write():
        chance = random.Random(1)
        for n in itertools.takewhile(lambda _: not stop.wait(pause), itertools.count()):
            pipe = client.pipeline(transaction=n % 2 == 0).incr("count")
            for command in some_commands(chance, n):
                if chance.random() < 0.5:
                    pipe.execute_command(*command)
            pipe.execute()
        client.pipeline().set("renewed", "last", px=1).persist("renewed").delete("brief").execute()

    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        try:
            yield
        finally:
            stop.set()
            writing.result()


def replicated(client):
    """Redis 7.0 does not tell its replicas how many entries a group has read."""
    found = contents(client)
    for key, (value, _) in found.items():
        if key.startswith(b"stream"):
            del value[1][0]["entries-read"], value[1][0]["lag"]
    return found


def passes(ours, theirs):
    def count():
        with contextlib.suppress(redis.RedisError):
            return int(ours.get("count") or 0)

    target = int(theirs.get("count") or 0) + 50
    wait_until(lambda: (count() or 0) > target)


# Under a sanitizer Neap is slower than the first of these sources, and would never catch up.
@pytest.mark.parametrize("pause", [pytest.param(0.001, marks=pytest.mark.release_only), 0.03])
def test_in_while_being_written_through_a_failover_and_out_again(cluster, redis_server, tmp_path,
                                                                 pause):
    sources = [connect(redis_server, family) for family in range(3)]
    fill(sources[0], 1)
    sources[0].config_set("repl-backlog-size", "256mb", "repl-diskless-sync-delay", 0)
    sources[0].acl_setuser("mover", enabled=True, passwords=[f"+{SECRET}"],
                           commands=["+info", "+replconf", "+psync"])
    change(sources[0])
    with being_written(sources[0], pause):
        said = neap("db", "import", "acme", "--from", f"redis://mover:@{redis_server}", "--follow",
                    "--password", PASSWORD, env={**cluster.environment, "REDISCLI_AUTH": SECRET})
        shown = cluster.json("db", "show", "acme")
        assert (shown["import"]["source"], shown["import"]["stopped"]) == (redis_server, False)
        host = next(name for name in ("host-0", "host-1") if name != shown["primary"])
        ours = [cluster.redis("acme", host, family) for family in range(3)]
        passes(ours[0], sources[0])
        with pytest.raises(redis.ReadOnlyError):
            ours[0].set("early", 1)
        cluster.kill(shown["primary"])
        fill(sources[2], 2)
        passes(ours[0], sources[0])
        cluster.restart(shown["primary"])
        cluster.run("db", "move", "acme", "--to", shown["primary"])
        passes(ours[0], sources[0])
    printed = [said.stdout, said.stderr, str(shown), cluster.neap("db", "show", "acme")]
    assert "import" not in cluster.json("db", "import", "acme", "--finish")
    wanted = list(map(replicated, sources))
    assert list(map(replicated, ours)) == wanted
    assert SECRET not in "".join([*printed, *map(cluster.log, cluster.names("host"))])
    wait_until(lambda: sources[0].info()["connected_slaves"] == 0)

    cluster.run("db", "export", "acme", "--to", tmp_path / "dump.rdb", "--yes")
    assert sources[0].execute_command("DEBUG", "RELOAD", "NOSAVE")
    assert list(map(replicated, sources)) == wanted
    assert change(ours[2]) == change(sources[2])


def test_a_command_that_neap_lacks_stops_it(shared_cluster, redis_server):
    cluster, theirs = shared_cluster, connect(redis_server)
    theirs.config_set("repl-diskless-sync", "no")
    assert "repl-backlog-size" in cluster.neap("db", "import", "stops", "--password", PASSWORD,
                                               "--from", f"redis://{redis_server}", "--follow")
    theirs.set("before", 1)
    theirs.function_load("#!lua name=a\nredis.register_function('f', function() end)")
    theirs.set("after", 1)
    assert "FUNCTION" in refusal("db", "import", "stops", "--finish", env=cluster.environment)
    wait_until(lambda: "FUNCTION" in cluster.neap("db", "show", "stops"))
    assert "FUNCTION" in cluster.run("doctor", check=False).stdout
    cluster.run("db", "import", "stops", "--finish", "--accept-loss")
    assert cluster.redis("stops").delete("before", "after") == 1


@contextlib.contextmanager
def server(folder, *flags):
    command = ["redis-server", "--bind", "127.0.0.1", "--save", "", "--repl-diskless-sync", "no"]
    with subprocess.Popen([*command, *map(str, flags)], cwd=folder, stdout=subprocess.PIPE,
                          text=True) as process:
        try:
            assert any("Ready to accept connections" in line for line in process.stdout)
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("flags, advice", [
    (["--rename-command", "PSYNC", ""], "--from FILE"),
    (["--cluster-enabled", "yes"], "MIGRATE"),
    (["--requirepass", SECRET], "REDISCLI_AUTH")])
def test_an_unsuitable_source_gets_advice(shared_cluster, tmp_path, port, flags, advice):
    with server(tmp_path, "--port", port, "--cluster-port", port + 1, *flags):
        assert advice in refusal("db", "import", "none", "--from", f"redis://127.0.0.1:{port}",
                                 "--follow", env=shared_cluster.environment)
    assert "none" not in [one["name"] for one in shared_cluster.json("db", "list")]


def self_signed(folder, name):
    cert, key = folder / f"{name}.pem", folder / f"{name}.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj",
                    f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1", "-out", cert,
                    "-keyout", key], check=True, capture_output=True)
    return cert, key


def test_a_source_that_wants_a_certificate_is_shown_one(shared_cluster, tmp_path, port):
    (cert, key), (own, own_key) = self_signed(tmp_path, "old"), self_signed(tmp_path, "client")
    with server(tmp_path, "--port", port, "--tls-port", port + 1, "--tls-cert-file", cert,
                "--tls-key-file", key, "--tls-ca-cert-file", own):
        command = ["db", "import", "mutual", "--password", PASSWORD, "--follow", "--cacert", cert,
                   "--cluster", shared_cluster.file, "--from", f"rediss://127.0.0.1:{port + 1}"]
        assert f"127.0.0.1:{port + 1}" in refusal(*command)
        assert "of that key" in refusal(*command, "--cert", own, "--key", key)
        assert "must be PEM" in refusal(*command, "--cert", own)
        neap(*command, "--cert", own, "--key", own_key)
        redis.Redis("127.0.0.1", port).set("later", 1)
        shared_cluster.run("db", "import", "mutual", "--finish")
    assert shared_cluster.redis("mutual").incr("later") == 2


def test_the_source_must_prove_its_name_and_be_a_primary(shared_cluster, tmp_path, port):
    cluster, (cert, key) = shared_cluster, self_signed(tmp_path, "old")
    with server(tmp_path, "--port", port, "--tls-port", port + 1, "--tls-cert-file", cert,
                "--tls-key-file", key, "--tls-auth-clients", "no", "--requirepass", "a/b"):
        def command(login, host):
            return ["db", "import", "private", "--password", PASSWORD, "--cluster", cluster.file,
                    "--follow", "--from", f"rediss://:{login}@{host}:{port + 1}"]

        assert "not trusted" in refusal(*command("a%2Fb", "127.0.0.1"))
        assert "not trusted" in refusal(*command("a%2Fb", "localhost"), "--cacert", cert)
        wrong = refusal(*command("hush", "127.0.0.1"), "--cacert", cert)
        assert "refused the user name or password" in wrong and "hush" not in wrong
        neap(*command("a%2Fb", "127.0.0.1"), "--cacert", cert)
        theirs = redis.Redis("127.0.0.1", port, password="a/b")
        theirs.set("later", 1)
        theirs.replicaof("127.0.0.1", port + 2)
        assert "become a replica" in refusal("db", "import", "private", "--finish",
                                             env=cluster.environment)
        theirs.replicaof("NO", "ONE")
        cluster.run("db", "import", "private", "--finish")
    assert cluster.redis("private").incr("later") == 2


def follow(cluster, name, port):
    return cluster.neap("db", "import", name, "--password", PASSWORD, "--follow",
                        "--from", f"redis://127.0.0.1:{port}")


def test_an_import_warns_that_min_replicas_to_write_counts_it(shared_cluster, tmp_path, port):
    with server(tmp_path, "--port", port, "--min-replicas-to-write", 1):
        assert "min-replicas-to-write" in follow(shared_cluster, "warned", port)
        shared_cluster.run("db", "import", "warned", "--finish", "--accept-loss")


@pytest.mark.xfail(reason="bug 26.130: Redis counts any replica", raises=AssertionError)
def test_min_replicas_to_write_should_not_count_the_import(shared_cluster, tmp_path, port):
    with server(tmp_path, "--port", port, "--min-replicas-to-write", 1):
        follow(shared_cluster, "counted", port)
        counted = redis.Redis("127.0.0.1", port).info()["min_slaves_good_slaves"]
        shared_cluster.run("db", "import", "counted", "--finish", "--accept-loss")
    assert counted == 0


def test_wait_and_failover_at_the_source_pass_over_the_import(shared_cluster, tmp_path, port):
    theirs, heir = redis.Redis("127.0.0.1", port), redis.Redis("127.0.0.1", port + 1)
    with (server(tmp_path, "--port", port),
          server(tmp_path, "--port", port + 1, "--dbfilename", "heir.rdb") as replica):
        follow(shared_cluster, "passed", port)
        heir.replicaof("127.0.0.1", port)
        theirs.set("key", 1)
        wait_until(lambda: heir.get("key"))
        replica.send_signal(signal.SIGSTOP)
        theirs.set("key", 2)
        theirs.execute_command("FAILOVER")
        wait_until(lambda: shared_cluster.redis("passed").get("key") == b"2")
        assert theirs.wait(1, 1500) == 0
        replica.send_signal(signal.SIGCONT)
        wait_until(lambda: heir.role()[0] == b"master")
        assert heir.incr("key") == 3


@pytest.mark.parametrize("name, flags, numbers, warned", [
    ("plain", ["--databases", 20], 20, []),
    ("wide", ["--databases", 99, "--maxmemory", "1gb", "--maxmemory-policy", "allkeys-lru",
              "--notify-keyspace-events", "Ex", "--user", "ann", "on"], 64,
     ["has 99 SELECT", "allkeys-lru", "sends keyspace", "has users"]),
    ("managed", ["--rename-command", "CONFIG", ""], 16, ["would not say", "may send"])])
def test_empty_numbers_come_over_and_what_does_not_is_named(shared_cluster, tmp_path, port, name,
                                                            flags, numbers, warned):
    with server(tmp_path, "--port", port, *flags):
        done = shared_cluster.json("db", "import", name, "--password", PASSWORD,
                                   "--from", f"redis://127.0.0.1:{port}")
    assert shared_cluster.redis(name, family=numbers - 1).rpush("queue", "job") == 1
    assert len(done["warnings"]) == len(warned)
    assert all(words in warning for words, warning in zip(warned, done["warnings"]))


@pytest.mark.parametrize("flags, reason", [
    ([], "without any password configured"), (["--rename-command", "AUTH", ""], "unknown command")])
def test_a_login_that_fails_otherwise_says_why(shared_cluster, tmp_path, port, flags, reason):
    with server(tmp_path, "--port", port, *flags):
        said = refusal("db", "import", "none", "--from", f"redis://:hush@127.0.0.1:{port}",
                       env=shared_cluster.environment)
    assert reason in said and "hush" not in said
