"""A tenant moves in from a real Redis and out again: by files, and by DUMP, RESTORE and MIGRATE."""

import random
import subprocess

import pytest
import redis

from harness import NEAP, PASSWORD, refusal, split_address
from resp import Connection, log_in
from tenants import counter, finish, in_background, live_writes
from tools.local_cluster import wait_until

FAR = 7258118400000


def connect(address, family=0):
    return redis.Redis(*split_address(address), db=family)


def fill(client, seed):
    chance, pipe = random.Random(seed), client.pipeline(transaction=False)
    for size in (1, 20, 200, 3000):
        words = [chance.choice([b"%d" % n, b"w%d" % n, chance.randbytes(90)]) for n in range(size)]
        pipe.set(f"string{size}", b"ab" * size * 20)
        pipe.rpush(f"list{size}", *words)
        pipe.sadd(f"set{size}", *words).sadd(f"numbers{size}", *range(size))
        pipe.hset(f"hash{size}", mapping=dict(zip(words, reversed(words))))
        pipe.zadd(f"zset{size}", {word: chance.choice([1, -0.1, "inf", size]) for word in words})
        stream = f"stream{size}"
        for n, word in enumerate(words):
            pipe.xadd(stream, {"word": word}, id=f"{n + 1}-5")
        pipe.xgroup_create(stream, "group", 0).xgroup_createconsumer(stream, "group", "idle")
        for consumer in ("ann", "bo"):
            pipe.xreadgroup("group", consumer, {stream: ">"}, count=size // 3 + 1)
        pipe.xdel(stream, "1-5").xack(stream, "group", "2-5")
    pipe.execute()
    for key in chance.sample(sorted(client.keys()), 9):
        client.pexpireat(key, FAR)


def contents(client):
    def stream(key):
        info = client.xinfo_stream(key)
        pending = client.xpending_range(key, "group", "-", "+", 10**6)
        return (client.xrange(key), client.xinfo_groups(key),
                [info[name] for name in ("last-generated-id", "max-deleted-entry-id",
                                         "entries-added")],
                [(one["name"], one["pending"]) for one in client.xinfo_consumers(key, "group")],
                [(one["message_id"], one["consumer"], one["times_delivered"]) for one in pending])

    readers = {b"string": client.get, b"hash": client.hgetall, b"set": client.smembers,
               b"list": lambda key: client.lrange(key, 0, -1), b"stream": stream,
               b"zset": lambda key: client.zrange(key, 0, -1, withscores=True)}
    return {key: (readers[client.type(key)](key), client.execute_command("PEXPIRETIME", key))
            for key in client.keys()}


def change(client):
    """What came over must take writes as any other value does."""
    pipe = client.pipeline(transaction=False)
    for size in (20, 200, 3000):
        some = [f"w{n}" for n in range(0, size, 2)]
        pipe.ltrim(f"list{size}", size // 3, -3).lset(f"list{size}", 5, "x" * 900)
        pipe.rpush(f"list{size}", *some).srem(f"set{size}", *some).hdel(f"hash{size}", *some)
        pipe.zadd(f"zset{size}", dict.fromkeys(some, 2)).zremrangebyrank(f"zset{size}", 2, 9)
        pipe.xadd(f"stream{size}", {"a": 1}, id="9999-0").xack(f"stream{size}", "group", "3-5")
    return pipe.execute()


def test_in_by_a_file_through_a_failover_and_out_again(cluster, redis_server, tmp_path):
    sources = [connect(redis_server, family) for family in range(3)]
    fill(sources[0], 1)
    fill(sources[2], 2)
    sources[0].execute_command("FUNCTION", "LOAD",
                               "#!lua name=a\nredis.register_function('f', function() end)")
    sources[0].save()
    file = tmp_path / "dump.rdb"
    done = cluster.json("db", "import", "acme", "--from", file, "--password", PASSWORD)
    assert done["imported"] == {"keys": 56, "expired_keys": 0, "expired_fields": 0,
                                "left_out": {"a library of functions": 1}}
    cluster.kill(done["primary"])
    host = next(name for name in ("host-0", "host-1") if name != done["primary"])
    ours = [cluster.redis("acme", host, family) for family in range(3)]
    assert list(map(contents, ours)) == list(map(contents, sources))
    assert change(ours[2]) == change(sources[2])
    wanted = list(map(contents, sources))
    assert list(map(contents, ours)) == wanted

    assert "--yes" in refusal("db", "export", "acme", "--to", file, "--cluster", cluster.file)
    cluster.restart(done["primary"])
    with live_writes(ours[1]) as writer:
        wait_until(lambda: writer.acknowledged > 0)
        before = writer.acknowledged
        with in_background(cluster, "db", "export", "acme", "--to", file, "--yes") as export:
            finish(export)
        after = writer.acknowledged + 1
    assert sources[0].execute_command("DEBUG", "RELOAD", "NOSAVE")
    assert before <= counter(sources[1]) <= after
    assert [contents(sources[0]), contents(sources[2])] == wanted[::2]
    assert str(file) in cluster.neap("db", "purge", "acme", "--wait")
    assert not list(tmp_path.glob("*part"))


def test_a_file_is_named_until_it_is_gone_and_forgotten(shared_cluster, tmp_path):
    cluster, file = shared_cluster, tmp_path / "moved.rdb"
    cluster.create("first").set("secret", random.randbytes(16) * 2**16)
    cluster.run("db", "export", "first", "--to", file)
    cluster.run("db", "import", "second", "--from", file)
    part = file.rename(f"{file}.neap-part")
    assert str(part) in refusal("db", "backup", "first", "--forget", file, env=cluster.environment)
    part.unlink()
    for name in ("second", "first"):
        assert str(file) in cluster.neap("db", "purge", name, "--wait")
        cluster.run("db", "backup", name, "--forget", file)
        assert "every copy" in cluster.neap("db", "purge", name, "--wait")

    # Another export to there is cut short, having written some of the value.
    cut = subprocess.run(["prlimit", f"--fsize={2**19}", "--core=0", NEAP, "db", "export", "first",
                          "--to", file], env=cluster.environment)
    assert cut.returncode != 0
    assert str(file) in cluster.neap("db", "purge", "first", "--wait")


def test_in_by_a_file_to_partitions(shared_cluster, redis_server, tmp_path):
    theirs = connect(redis_server)
    fill(theirs, 7)
    theirs.save()
    done = shared_cluster.json("db", "import", "spread", "--from", tmp_path / "dump.rdb",
                               "--password", PASSWORD, "--partitions", 20)
    ours = shared_cluster.redis("spread")
    assert (len(done["partitions"]), contents(ours)) == (20, contents(theirs))
    assert change(ours) == change(theirs)


def test_a_damaged_file_makes_no_database(shared_cluster, redis_server, tmp_path):
    fill(connect(redis_server), 1)
    connect(redis_server).save()
    file = tmp_path / "dump.rdb"
    file.write_bytes(file.read_bytes()[:50000])
    assert "at byte 50000, in key" in refusal("db", "import", "cut", "--from", file,
                                              "--cluster", shared_cluster.file)
    assert "cut" not in [one["name"] for one in shared_cluster.json("db", "list")]


def test_in_by_migrate_and_out_by_dump(shared_cluster, redis_server):
    theirs, ours = connect(redis_server), shared_cluster.create("migrated")
    theirs.config_set("sanitize-dump-payload", "yes")
    fill(theirs, 3)
    wanted, target = contents(theirs), ours.get_connection_kwargs()
    theirs.execute_command("MIGRATE", target["host"], target["port"], "", 0, 60000,
                           "AUTH2", "migrated", PASSWORD, "KEYS", *wanted)
    for key, (_, expiry) in wanted.items():
        if expiry > 0:  # MIGRATE sends the time that is left.
            assert 0 <= ours.execute_command("PEXPIRETIME", key) - expiry < 60000
            ours.pexpireat(key, expiry)
    assert (contents(theirs), contents(ours)) == ({}, wanted)
    for key, (_, expiry) in wanted.items():
        theirs.restore(key, max(expiry, 0), ours.dump(key), absttl=True)
    assert contents(theirs) == wanted
    assert change(ours) == change(theirs)
    assert contents(ours) == contents(theirs)


def test_out_by_redis_cli_while_being_written(shared_cluster, redis_server, tmp_path):
    fill(shared_cluster.create("fetched", "--families", "a,b"), 6)
    ours = [shared_cluster.redis("fetched", family=family) for family in range(2)]
    url = "redis://fetched:{password}@{host}:{port}".format(**ours[0].get_connection_kwargs())
    with live_writes(ours[1]) as writer:
        wait_until(lambda: writer.acknowledged > 0)
        before = writer.acknowledged
        subprocess.run(["redis-cli", "-u", url, "--rdb", tmp_path / "dump.rdb"], check=True)
        after = writer.acknowledged + 1
    assert connect(redis_server).execute_command("DEBUG", "RELOAD", "NOSAVE")
    assert before <= counter(connect(redis_server, 1)) <= after
    assert contents(connect(redis_server)) == contents(ours[0])


def test_restore_answers_as_redis_does(shared_cluster, redis_server):
    shared_cluster.create("restored")
    source = connect(redis_server, 1)
    fill(source, 4)
    payloads = [source.dump(key) for key in sorted(source.keys("*[12]0"))]
    payloads += [b"", b"short", payloads[0][:-1] + b"!", b"\x7f" + payloads[0]]
    options = [["REPLACE"]] * 6 + [["IDLETIME", 5], ["IDLETIME", -1], ["FREQ", 7], ["FREQ", 256],
                                   ["FREQ", "x"], ["FREQ"], ["OTHER"]]
    chance, commands = random.Random(5), [["DUMP", "none"], ["DUMP"], ["RESTORE", "a", 0]]
    for _ in range(400):
        key = chance.choice("abc")
        ttl, *unit = chance.choice([[0], [0], [-1], ["x"], [1, "ABSTTL"], [FAR, "ABSTTL"]])
        more = sum(chance.choices(options, k=chance.randrange(3)), unit)
        commands += [["RESTORE", key, ttl, chance.choice(payloads), *more], ["TYPE", key],
                     ["PEXPIRETIME", key]]
    ours, theirs = log_in(shared_cluster, "restored"), Connection(redis_server)
    for command, got, wanted in zip(commands, ours.pipeline(commands), theirs.pipeline(commands)):
        assert got == wanted, command


def test_a_payload_that_unpacks_past_the_limit_changes_nothing(shared_cluster, redis_server):
    theirs, ours = connect(redis_server), shared_cluster.create("bomb")
    theirs.rpush("list", *[b"x" * 2**20] * 40)
    ours.set("list", "kept")
    with pytest.raises(redis.ResponseError, match="the limit is"):
        ours.restore("list", 0, theirs.dump("list"), replace=True)
    assert ours.get("list") == b"kept"


def test_no_exported_group_has_read_more_than_was_added(shared_cluster, redis_server, tmp_path):
    ours, theirs = shared_cluster.create("overread"), connect(redis_server)
    for n in (1, 2, 3):
        ours.xadd("stream", {"a": 1}, id=n)
    for group, read in (("ahead", 5), ("behind", 2)):
        ours.execute_command("XGROUP", "CREATE", "stream", group, 2, "ENTRIESREAD", read)
    shared_cluster.run("db", "export", "overread", "--to", tmp_path / "dump.rdb")
    assert theirs.execute_command("DEBUG", "RELOAD", "NOSAVE")
    theirs.restore("dumped", 0, ours.dump("stream"))
    for key in ("stream", "dumped"):
        assert [group["entries-read"] for group in theirs.xinfo_groups(key)] == [3, 2]


def test_a_file_gets_the_usual_numbers_unless_they_are_named(shared_cluster, redis_server,
                                                             tmp_path):
    connect(redis_server).save()
    flags = ["--from", tmp_path / "dump.rdb", "--password", PASSWORD]
    assert "eviction policy" in shared_cluster.neap("db", "import", "usual", *flags)
    assert shared_cluster.redis("usual", family=15).rpush("queue", "job") == 1
    named = shared_cluster.json("db", "import", "named", *flags, "--families", "a,b")
    assert [family["name"] for family in named["families"]] == ["a", "b"]


def test_the_hidden_family_is_shown_with_no_number(shared_cluster, redis_server, tmp_path):
    connect(redis_server).sadd("large", *range(30000))
    connect(redis_server).save()
    shared_cluster.run("db", "import", "hidden", "--from", tmp_path / "dump.rdb", "--families", "a")
    rows = [line.split()[:2] for line in shared_cluster.neap("db", "show", "hidden").splitlines()]
    assert ["a", "0"] in rows and ["(members)", "-"] in rows
