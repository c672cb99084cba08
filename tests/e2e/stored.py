"""Samples of everything that a release stores: hosts' folders, the catalog and a backup.

When a format gets a new version, add a sample beside the old ones, which must never change:

    PYTHONPATH=. /usr/bin/python3 tests/e2e/stored.py tests/e2e/stored/7

Version 0.1 wrote "1", 0.2 wrote "2-released", and so on to "6-released". Builds on the way to
a release wrote "2", "3", "5" and "6".
"""

import base64
import http.client
import json
import re
import shutil
import ssl
import sys
import tempfile
from hashlib import sha256
from pathlib import Path

from harness import running_cluster, split_address
from tools.local_cluster import wait_until

FOLDERS = {"host-0": "host", "host-1": "second-host"}  # Up to format 5, only the first.
FAMILIES = ("a", "b")
YEAR_2200 = 7_258_118_400
MEMBERS = [f"member-{i:03}".encode() for i in range(300)]

# Where each stage's writes are in a sample. Its backup has the first three.
STAGES = ("rewritten, zstd", "flushed, lz4", "flushed, none", "a checkpoint", "the log")


def commands(stage, family):
    """Every kind of write, over the keys of the stages before."""
    for i in range(0, 120, stage + 1):
        label = f"{family} of stage {stage}, number {i}: "
        yield "SET", f"key-{i:03}", (label + sha256(label.encode()).hexdigest()) * (i % 3)
    yield "SET", f"expiring-{stage}", family, "EXAT", YEAR_2200
    yield "DEL", f"key-{stage:03}"
    yield "DELRANGE", f"key-0{stage + 1}0", f"key-0{stage + 1}5"


def expected(stages, family):
    data = {}
    for stage in range(stages):
        for verb, key, *rest in commands(stage, family):
            if verb == "SET":
                data[key] = rest[0]
            elif verb == "DEL":
                data.pop(key, None)
            else:
                data = {name: value for name, value in data.items() if not key <= name < rest[0]}
    return {key.encode(): value.encode() for key, value in data.items()}


def records():
    """From format 2, the database "text" has these: a rewritten run with symbols, and a flush."""
    digests = (sha256(bytes([i % 256, i // 256])).hexdigest() for i in range(4000))
    return {f"key-{i:04}".encode(): (digest * 2 if i % 20 == 0 else json.dumps(
        {"id": digest[:10], "state": "active", "region": "eu-west-1", "seen": i})).encode()
        for i, digest in enumerate(digests)}


def write_kinds(client, age):
    """From "2-released" on, the database "kinds" has these twice: "rewritten" and "logged"."""
    client.hset(f"{age}-hash", mapping={member: member[::-1] for member in MEMBERS})
    client.hset(f"{age}-small", "field", "value")
    client.rpush(f"{age}-list", *MEMBERS)
    client.sadd(f"{age}-set", *MEMBERS)
    client.zadd(f"{age}-sorted", {member: -i for i, member in enumerate(MEMBERS)})
    client.xadd(f"{age}-stream", {"field": "value"}, id="7-1")


def check_kinds(client, age):
    assert client.hgetall(f"{age}-hash") == {member: member[::-1] for member in MEMBERS}
    assert client.hgetall(f"{age}-small") == {b"field": b"value"}
    assert client.lrange(f"{age}-list", 0, -1) == MEMBERS
    assert client.smembers(f"{age}-set") == set(MEMBERS)
    assert client.zrange(f"{age}-sorted", 0, -1) == MEMBERS[::-1]
    assert client.xrange(f"{age}-stream") == [(b"7-1", {b"field": b"value"})]


def write_growth(client, age):
    """From format 6, the database "parts" has two partitions, and these at both ages. Each small
    change to a value that is still in memory is logged as a patch."""
    for i in range(40):
        client.set(f"{age}-{i}", i)
    client.set(f"{age}-text", b"".join(MEMBERS))
    client.append(f"{age}-text", "!")
    client.hset(f"{age}-fields", mapping={member: member for member in MEMBERS[:20]})
    client.hset(f"{age}-fields", "late", "value")
    client.execute_command("HEXPIREAT", f"{age}-fields", YEAR_2200, "FIELDS", 1, MEMBERS[0])


def check_growth(client, age):
    assert [client.get(f"{age}-{i}") for i in range(40)] == [b"%d" % i for i in range(40)]
    assert client.get(f"{age}-text") == b"".join(MEMBERS) + b"!"
    assert client.hgetall(f"{age}-fields") == {b"late": b"value", **{
        member: member for member in MEMBERS[:20]}}
    assert client.execute_command(
        "HEXPIRETIME", f"{age}-fields", "FIELDS", 2, *MEMBERS[:2]) == [YEAR_2200, -1]


def etcd(cluster, call, **fields):
    """A call to etcd's JSON gateway, with fields that are bytes."""
    context = ssl.create_default_context(cafile=cluster.authority)
    credentials = cluster.dir / "credentials"
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    connection = http.client.HTTPSConnection(*split_address(cluster.node("etcd-0")["client"]),
                                             context=context, timeout=60)
    body = {name: base64.b64encode(value).decode() for name, value in fields.items()}
    connection.request("POST", f"/v3/kv/{call}", json.dumps(body))
    with connection.getresponse() as response:
        assert response.status == 200, response.read()
        return json.load(response)


def readdress(value, address):
    """A sample's ports may be anyone's by now. Each address follows its length."""
    own = bytes([len(address)]) + address.encode()
    return re.sub(rb"\x0e127\.0\.0\.1:\d{4}|\x0f127\.0\.0\.1:\d{5}", lambda _: own, value)


def install(sample, cluster):
    """Gives an empty cluster of two hosts the sample's folders and catalog. Only etcd then runs.
    If the sample has one host, so has the cluster, as `neap up` could make it up to version 0.5."""
    cluster.kill("host")
    for name, folder in FOLDERS.items():
        shutil.rmtree(cluster.dir / name)
        if (sample / folder).exists():
            shutil.copytree(sample / folder, cluster.dir / name)
        else:
            listed = json.loads(cluster.file.read_text())
            listed["nodes"].remove(cluster.node(name))
            cluster.file.write_text(json.dumps(listed))
            (cluster.dir / "config" / f"{name}.toml").unlink()
    if (sample / "secret").exists():  # A labelled folder belongs to the cluster that has this.
        shutil.copyfile(sample / "secret", cluster.dir / "credentials" / "secret")
    etcd(cluster, "deleterange", key=b"neap/", range_end=b"neap0")
    for key, value in json.loads((sample / "catalog.json").read_text()).items():
        host = cluster.node("host-1" if key.endswith("/host-1") else "host-0")
        etcd(cluster, "put", key=key.encode(), value=readdress(bytes.fromhex(value), host["peer"]))
    for file in (cluster.file, *cluster.dir.glob("config/host-*.toml")):
        file.write_text(re.sub(r"(first_format\W+)\d", rf"\g<1>{sample.name[0]}", file.read_text()))


def write_stages(cluster, backup):
    def write(stage):
        for index, family in enumerate(FAMILIES):
            client = cluster.redis("acme", family=index)
            for command in commands(stage, family):
                client.execute_command(*command)

    cluster.create("acme", "--families", ",".join(FAMILIES), "--slice-size", "4KiB",
                   "--compression", "zstd", "--interval", "1s")
    write(0)
    wait_until(lambda: cluster.json("rewrites")["rewrites"] >= 4)
    cluster.run("db", "set", "acme", "--interval", "3000d", "--max-ops", 1_000_000)
    cluster.run("db", "purge", "acme", "--wait")
    text = cluster.create("text", "--slice-size", "128KiB", "--interval", "3000d")
    text.mset({key: value for key, value in records().items() if value.startswith(b"{")})
    cluster.run("db", "purge", "text", "--wait")
    kinds = cluster.create("kinds", "--interval", "3000d")
    write_kinds(kinds, "rewritten")
    cluster.run("db", "purge", "kinds", "--wait")
    cluster.run("db", "backup", "kinds", "--to", backup.with_name("kinds-backup"))
    parts = cluster.create("parts", "--partitions", 2, "--interval", "3000d")
    write_growth(parts, "rewritten")
    cluster.run("db", "purge", "parts", "--wait")
    cluster.run("db", "backup", "parts", "--to", backup.with_name("parts-backup"))
    # With no worker, nothing merges the flushes that follow.
    cluster.kill("worker-0")
    cluster.run("host", "remove", "worker-0", "--yes")
    for stage, compression in ((1, "lz4"), (2, "none")):
        cluster.run("db", "set", "acme", "--compression", compression)
        write(stage)
        cluster.run("db", "backup", "acme", "--to", backup)  # It flushes.
    text.mset({key: value for key, value in records().items() if not value.startswith(b"{")})
    cluster.run("db", "backup", "text", "--to", backup.with_name("text-backup"))
    write(3)
    cluster.create("dropped").set("key", "value")
    cluster.run("db", "drop", "dropped", "--yes")  # It has every database checkpointed.
    write(4)
    write_kinds(kinds, "logged")
    write_growth(parts, "logged")


def make(sample):
    with tempfile.TemporaryDirectory() as folder, \
            running_cluster(Path(folder), "--hosts", 2, "--workers", 1) as cluster:
        backups = Path(folder) / "backups"  # The catalog notes where they were made.
        write_stages(cluster, backups / "backup")
        shutil.copytree(backups, sample)
        cluster.kill("host")
        for name, copy in FOLDERS.items():
            shutil.copytree(cluster.dir / name, sample / copy,
                            ignore=shutil.ignore_patterns("ballast*"))
        shutil.copyfile(cluster.dir / "credentials" / "secret", sample / "secret")
        catalog = {base64.b64decode(item["key"]).decode():
                   base64.b64decode(item.get("value", "")).hex()
                   for item in etcd(cluster, "range", key=b"neap/", range_end=b"neap0")["kvs"]}
        (sample / "catalog.json").write_text(json.dumps(catalog, indent=2) + "\n")


if __name__ == "__main__":
    make(Path(sys.argv[1]))
