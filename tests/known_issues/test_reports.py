"""Reports and replies that are wrong."""

import binascii
import contextlib
import glob
import hashlib
import itertools
import os
import re
import time

import resp
from cluster import Cluster, PASSWORD, files
from open_bugs import CONTROL, open_bug
from rig import Rig, given, said, within

SMALL = dict(interval="20m", memory="64MiB", cache="64MiB")


def rewind_until_its_swap(c, db, moment, victims):
    """Kills `victims` just before the deciding swap. It reads the log of this cluster's own
    etcd, only to time that."""
    wal = os.open(
        sorted(glob.glob(c.folder("etcd-0") + "/**/*.wal", recursive=True))[-1], os.O_RDONLY
    )
    at, id = (len(os.pread(wal, 8 << 20, 0).rstrip(b"\x00")), c.show(db)["id"].encode())
    last = b"rewind-" + id
    command = c.start("db", "rewind", db, "--to", moment, "--yes")
    for word in (b"rewind-" + id, b"neap/db/" + id, last):
        while word not in (new := os.pread(wal, 32768, at)) and command.poll() is None:
            at += max(0, len(new.rstrip(b"\x00")) - 64)
            time.sleep(0.0002)
        at += len(new.rstrip(b"\x00"))
    c.pause(*victims)
    c.kill(*victims)
    time.sleep(4)
    command.kill()
    command.communicate()
    return "rewind-" + id.decode()


def key_in(partition, prefix="k"):
    """A key of that entry of `db show`."""
    return next(
        (
            key
            for key in (f"{prefix}{n}" for n in itertools.count())
            if any(
                (
                    first <= binascii.crc_hqx(key.encode(), 0) % 16384 <= last
                    for first, last in partition["slots"]
                )
            )
        )
    )


@open_bug("30.47")
def test_an_export_for_valkey_after_a_salvage_is_in_a_form_that_valkey_refuses():
    """A hash has fields that expire, and `db salvage` gives up the first block of its members.
    `db export --for-valkey` must write a file that Valkey 9 loads, or say what it needs
    (docs/moving.md, "Out, by a file"). It succeeds, says nothing, and writes the form of Redis
    7.4. With CONTROL=1 a purge comes first.

    Cause: HasExpiringFields, in admin/rdb_export.cc, finds hashes through the entry that names
    their key, which only the next rewrite puts back. rdb::Writer::BeginExpiringHash then falls
    back on Redis's form, or fails if a MiB has been written."""
    with Rig(interval="20m") as c:
        c.create("acme")
        c.ask(
            "acme",
            [
                ("HSETEX", "tokens", "EX", 10**6, "FIELDS", 1, f"field{i}", "v" * 100)
                for i in range(2000)
            ],
        )
        c.flush("acme")
        c.kill(*c.names("host"))
        for host in c.names("host"):
            sizes = files(c.folder(host) + "/files")
            with open(max(sizes, key=sizes.get), "r+b") as f:
                f.seek(100)
                f.write(b"damaged!")
        c.up()
        c.settled("acme")
        c.neap("db", "salvage", "acme", "--yes")
        given(
            1000 < c.ask("acme", [("HLEN", "tokens")])[0] < 2000,
            "the salvage took no fields, or too many",
        )
        if CONTROL:
            c.flush("acme")
        done = c.neap("db", "export", "acme", "--to", c.scratch + "/dump.rdb", "--for-valkey")
        with open(c.scratch + "/dump.rdb", "rb") as f:
            header = f.read(9)
        assert (
            header != b"REDIS0012"
        ), f"the file begins with REDIS0012, which Valkey can't load: {said(done)}"


@open_bug("30.29")
def test_a_block_whose_evalsha_finds_no_script_commits_the_rest():
    """The manual says: "If an EVALSHA inside MULTI finds no script, the block is discarded with
    NOSCRIPT and the connection is closed" (docs/tenants.md, "Scripts"). A client loads a
    script, another flushes it, and the first calls it in a block. The block's other write
    commits, and the connection stays open. Redis does the same, so the manual may be what is
    wrong. CONTROL=1 flushes nothing.

    Cause: QueueScriptCall, in redis/sent_scripts.cc, checks only scripts that this connection
    has sent by EVAL, or by SCRIPT LOAD in a block, since the last SCRIPT FLUSH that its host
    saw."""
    with Cluster(hosts=3, workers=1, interval="20m") as c:
        c.create("app")
        with c.connect("app", "host-0") as client:
            sha = client.call("SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])")
            if not CONTROL:
                c.ask("app", [("SCRIPT", "FLUSH")], host="host-1")
            with contextlib.suppress(OSError):
                client.pipeline(
                    [("MULTI",), ("DECR", "from"), ("EVALSHA", sha, 1, "to"), ("EXEC",)]
                )
        left, came = c.ask("app", [("MGET", "from", "to")])[0]
        assert (left is None) == (
            came is None
        ), f"half of the block committed: from is {left}, and to is {came}"


@open_bug("30.30")
def test_info_keyspace_counts_a_hash_whose_fields_expire_as_a_key_with_a_ttl():
    """`keyspace` has `expires` and `avg_ttl` "as in Redis" (CHANGELOG.md). A hash whose fields
    all expire has no TTL of its own, and TTL says so. Valkey 9.1 counts no such key. CONTROL=1
    gives the field no expiry.

    Cause: the census takes the expiry of the head's entry, which is then that of its last
    field, without WithKeysExpiry."""
    with Cluster(hosts=3, workers=1, interval="20m") as c:
        c.create("app")
        _, ttl, info = c.ask(
            "app",
            [
                ("HSETEX", "user", *(() if CONTROL else ("EX", 3600)), "FIELDS", 1, "token", "abc"),
                ("TTL", "user"),
                ("INFO", "keyspace"),
            ],
        )
        assert (
            ttl == -1 and b"keys=1,expires=0," in info
        ), f"TTL gives {ttl}, and INFO {info.split()[-1].decode()}"


@open_bug("31.210", every_time=False)
def test_evalsha_says_noscript_after_a_flush_beside_a_partition_at_its_quota():
    with Cluster(hosts=3, workers=1, interval="20m") as c:
        c.create("big", flags=["--partitions", 4, "--max-bytes", "16MiB"])
        keys = [
            next(
                (
                    k
                    for k in map("k{}".format, itertools.count())
                    if any(
                        (a <= binascii.crc_hqx(k.encode(), 0) % 16384 <= b for a, b in p["slots"])
                    )
                )
            )
            for p in c.show("big")["partitions"]
        ]
        with c.connect("big", timeout=30) as client:
            for n in range(0 if CONTROL else 5000):
                if client.pipeline([("SET", "{%s}%d" % (keys[2], n), os.urandom(20000))]) != ["OK"]:
                    break
            assert client.call("SCRIPT", "FLUSH") == "OK", "no flush"
            c.neap("db", "set", "big", "--max-bytes", "1GiB")
            time.sleep(3 + float(os.environ.get("LATER", 0)))
            text = "return 7"
            sha = hashlib.sha1(text.encode()).hexdigest()
            client.call("EVAL", text, 1, keys[2])
            exists, *got = client.pipeline(
                [("SCRIPT", "EXISTS", sha), *(("EVALSHA", sha, 1, key) for key in keys)]
            )
            assert got == [7] * 4, (
                f"SCRIPT EXISTS says {exists}, and EVALSHA in the four partitions"
                f" {[str(g)[:8] for g in got]}"
            )
    return "holds"


@open_bug("31.222", every_time=False)
def test_a_dropped_database_comes_back_as_a_rewinds_copy_after_two_lost_catalogs():
    for _ in range(5):
        with Rig(interval="20m", hosts=6, workers=1) as c:
            c.neap(
                "archive",
                "set",
                "--to",
                c.scratch + "/store",
                "--key-file",
                c.scratch + "/key",
                "--every",
                "1s",
            )
            c.create("acme")
            c.fill("acme", 20)
            time.sleep(2.5)
            moment, old = (f"{time.time():.6f}", c.show("acme")["replicas"])
            rest = [host for host in c.names("host") if host not in old]
            time.sleep(0.5)
            copy = rewind_until_its_swap(c, "acme", moment, old)
            listed = c.neap("db", "list").stdout
            if (
                re.search("^acme ", listed, re.M)
                or copy not in listed
                or set(c.show(copy)["replicas"]) & set(old)
            ):
                print("the fault missed the swap; again", flush=True)
                continue
            c.kill(*rest)
            c.lose_catalog()
            for host in old:
                c.serve(host)
            time.sleep(2)
            print(c.rebuild())
            if not within(10, lambda: c.attempt("acme", "DBSIZE", host=old[0]) == 20):
                print("the original had heard of the swap; again", flush=True)
                continue
            later = c.fill("acme", 100, prefix="later", host=old[0])
            c.neap("db", "set", "acme", "--password", "the-new-password")
            time.sleep(3)
            after = f"{time.time():.6f}"
            time.sleep(2)
            c.neap("db", "drop", "acme", "--yes", "--timeout", "20s")
            if not os.environ.get("CONTROL"):
                c.lose_catalog()
            for host in rest:
                c.serve(host)
            time.sleep(2)
            print(c.rebuild())
            time.sleep(6)
            print(c.neap("db", "list").stdout)
            size = c.attempt("acme", "DBSIZE", host=old[0])
            if not isinstance(size, int):
                return "holds"
            restored = c.neap(
                "db",
                "restore",
                "past",
                "--from-archive",
                "acme",
                "--at",
                after,
                "--timeout",
                "10s",
                check=False,
            )
            print(said(restored))
            assert False, (
                "a dropped database serves again, to its replaced password, with"
                f" {c.kept('acme', later)} of 100 confirmed writes. A restore to after them exits"
                f" {restored.returncode}, with {c.kept('past', later, 3)}"
            )
    given(False, "the fault never met the swap")


@open_bug("30.27", every_time=False)
def test_after_a_move_a_cluster_client_hears_each_sharded_message_twice():
    """This client does what ioredis 6.2 does with `shardedSubscribers: true`, which
    docs/partitions.md recommends. It sends SSUBSCRIBE to the shard that has the channel's slot,
    and again to the new one when the map changes. Redis Cluster ends the old subscription, with
    a `sunsubscribe`. A message is heard once. After a move it hears every message twice, for as
    long as it stays connected. The real ioredis does too. It and node-redis send SUNSUBSCRIBE
    to the new shard only, and so go on hearing. CONTROL=1 moves nothing.

    Cause: Subscribe, in redis/subscription_commands.cc, treats a cluster client as any other.
    Nothing ends its subscription when the slot leaves this host, though CLUSTER SLOTS has it
    subscribe elsewhere."""
    with Cluster(hosts=3, workers=1, interval="20m") as c:
        c.create("big", flags=["--partitions", 4])
        partitions = c.show("big")["partitions"]
        for number, partition in enumerate(partitions):
            c.neap("db", "move", partition["name"], "--to", f"host-{number % 2}")
        channel = key_in(partitions[2], "news")
        slot, subscribers = (binascii.crc_hqx(channel.encode(), 0) % 16384, {})

        def follow_the_map():
            entry = next(
                (
                    each
                    for each in c.ask("big/cluster", [("CLUSTER", "SLOTS")])[0]
                    if each[0] <= slot <= each[1]
                )
            )
            if (address := "%s:%d" % (entry[2][0].decode(), entry[2][1])) not in subscribers:
                subscribers[address] = resp.Client(address, "big/cluster", PASSWORD, timeout=1)
                subscribers[address].call("SSUBSCRIBE", channel)

        follow_the_map()
        if not CONTROL:
            c.neap("db", "move", partitions[2]["name"], "--to", "host-1")
        time.sleep(5)
        follow_the_map()
        given(CONTROL or len(subscribers) == 2, "the map did not change")
        c.ask("big", [("SPUBLISH", channel, n) for n in range(20)])
        heard = 0
        for subscriber in subscribers.values():
            with contextlib.suppress(OSError):
                while True:
                    heard += subscriber.read()[0] == b"smessage"
        assert (
            heard == 20
        ), f"20 messages were published 5 s after the move, and the client heard {heard}"
