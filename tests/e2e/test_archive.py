"""The archive, in a real S3 server and in a folder."""

import contextlib
import hmac
import json
import os
import pty
import shutil
import subprocess
import threading
import time

import pytest
import redis

from harness import NEAP, neap, refusal
from tools.local_cluster import wait_until
from tools.seaweedfs import ACCESS, running_seaweedfs

SECRET = b"9f27c1d4-to-be-erased-5be0"


@pytest.fixture
def endpoint(tmp_path_factory, port):
    """That of a SeaweedFS with the bucket "bucket"."""
    if not shutil.which("weed"):
        pytest.skip("SeaweedFS is not installed: see packaging/install-servers")
    with running_seaweedfs(tmp_path_factory.mktemp("weed"), port) as address:
        yield address


def shown(cluster, name):
    return next(row for row in cluster.json("archive", "show")["databases"] if row["name"] == name)


def archived(cluster, name, since):
    """Waits for a moment that has what was written by then, and returns it."""
    def moment():
        row = shown(cluster, name)
        idle = row["behind_s"] == 0 and time.time() > since + 1
        return row["newest"] if idle or (row["newest"] or 0) > since else None
    return wait_until(moment)


@contextlib.contextmanager
def counting(tenant):
    """Raises a counter meanwhile. Gives each value, with when it was asked for and answered."""
    steps, stop = [], threading.Event()

    def count():
        while not stop.wait(0.002):
            with contextlib.suppress(redis.RedisError):
                steps.append((time.time(), tenant.incr("counter"), time.time()))

    thread = threading.Thread(target=count)
    thread.start()
    try:
        wait_until(lambda: len(steps) > 20)
        yield steps
    finally:
        stop.set()
        thread.join()


def is_of_moment(tenant, steps, moment):
    found = int(tenant.get("counter"))
    return all(sent < moment + 0.2 if value <= found else answered > moment - 0.2
               for sent, value, answered in steps)


def test_a_bucket_undoes_a_mistake_after_a_kill_and_outlives_the_site(
        cluster, start_cluster, endpoint, tmp_path):
    """One test, since the server takes long to start."""
    def set_archive(url, run=neap, access=ACCESS, key="key", **options):
        return run("archive", "set", "--to", url, "--endpoint", endpoint, "--every", "1s",
                   "--key-file", tmp_path / key, env=cluster.environment | access, **options)

    tenant, big = cluster.create("acme"), cluster.create("big", "--partitions", 3)
    for key in range(30):
        big.set(key, key)
    wait_until(lambda: set_archive("s3://bucket/neap", check=False).returncode == 0, timeout=180)
    assert "not the key" in set_archive("s3://bucket/neap", refusal, key="other")
    assert "NoSuchBucket" in set_archive("s3://absent", refusal)
    assert "Signature" in set_archive("s3://bucket/neap", refusal,
                                      ACCESS | {"AWS_SECRET_ACCESS_KEY": "wrong"})
    first = {b"key-%d" % i: b"first-%d" % i for i in range(2000)}
    tenant.mset(first)
    moment = archived(cluster, "acme", time.time())
    tenant.flushall()
    tenant.set("later", "yes")
    primary = cluster.json("db", "show", "acme")["primary"]
    cluster.kill(primary)
    killed, survivor = time.time(), next(h for h in cluster.names("host") if h != primary)
    archived(cluster, "acme", killed)
    cluster.up()

    restored = cluster.json("db", "restore", "before", "--from-archive", "acme", "--at", moment)
    assert restored["moment"] == moment
    before = cluster.redis("before", survivor)
    assert before.dbsize() == len(first) and before.mget(first) == list(first.values())
    cluster.run("db", "restore", "after", "--from-archive", "acme")
    assert cluster.redis("after", survivor).keys() == [b"later"]
    assert "2020-01-01T00:00:00Z" in refusal("db", "restore", "x", "--from-archive", "acme", "--at",
                                             "2020-01-01T00:00:00Z", env=cluster.environment)

    said = [cluster.log(name) for name in cluster.names()] + [
        cluster.run(*command, *form, check=False).stdout for form in ([], ["--json"])
        for command in (["archive", "show"], ["status"], ["purges"], ["cluster", "show"])]
    for secret in ("the-key-id", "the-secret-key", (tmp_path / "key").read_text().strip()):
        assert secret not in "".join(said)

    cluster.run("db", "drop", "after", "--yes")
    cluster.run("db", "set", "before", "--password", "changed", "--max-ops", 77777)
    cluster.run("db", "backup", "acme", "--to", tmp_path / "nightly")
    cluster.run("db", "set", "big", "--partitions", 4, "--yes")
    archived(cluster, "before", 0)
    with counting(cluster.redis("acme", survivor)) as steps:
        cluster.redis("before", survivor, password="changed").set("last", "write")
        cluster.redis("big", survivor).set(30, 30)
        since = time.time()
        for name in ("acme", "before", "big"):
            archived(cluster, name, since)
        cluster.kill(*cluster.names())

    new = start_cluster()
    restore = ("archive", "restore", "--all", "--from", "s3://bucket/neap", "--endpoint", endpoint,
               "--key-file", tmp_path / "key", "--json")
    site = json.loads(neap(*restore, env=new.environment | ACCESS).stdout)
    assert [row["name"] for row in new.json("db", "list")] == ["acme", "before", "big"]
    assert [int(new.redis("big").get(key)) for key in range(31)] == list(range(31))
    assert is_of_moment(new.redis("acme"), steps, site["databases"][0]["moment"])
    before = new.redis("before", password="changed")
    assert before.mget([*first, "last"]) == [*first.values(), b"write"]
    assert "77777" in new.neap("db", "show", "before", "--json")
    site = json.loads(neap(*restore, env=new.environment | ACCESS).stdout)
    assert all(row["existed"] for row in site["databases"])
    new.run("db", "backup", "acme", "--to", tmp_path / "nightly")
    assert f"backed up to {site['from']}" in new.neap("db", "purge", "acme")
    new.run("db", "backup", "acme", "--forget", site["from"])
    assert f"backed up to {site['from']}" not in new.neap("db", "purge", "acme")


def test_a_rewind_goes_between_two_writes_from_before_a_kill_and_is_undone(cluster, tmp_path):
    cluster.create("acme")
    primary = cluster.json("db", "show", "acme")["primary"]
    survivor = next(host for host in cluster.names("host") if host != primary)
    tenant = cluster.redis("acme", survivor)
    cluster.run("archive", "set", "--to", tmp_path / "archive", "--key-file", tmp_path / "key")
    archived(cluster, "acme", 0)
    with counting(tenant) as steps:
        wait_until(lambda: steps[-1][0] > steps[10][2] + 0.5)
    tenant.flushall()
    cluster.kill(primary)
    cluster.up()
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")
    tenant.set("later", "yes")

    rewind = ("db", "rewind", "acme", "--to")
    assert "--yes" in refusal(*rewind, "0s", env=cluster.environment, stdin=subprocess.DEVNULL)
    rewound = cluster.json(*rewind, steps[10][2], "--yes")
    assert rewound["moment"] == pytest.approx(steps[10][2], abs=1e-3)
    for host in cluster.names("host"):
        assert is_of_moment(cluster.redis("acme", host), steps, steps[10][2])
    cluster.run(*rewind, rewound["undo_to"], "--yes")
    assert cluster.redis("acme", survivor).keys() == [b"later"]


def test_a_damaged_object_is_mended_and_a_drop_says_if_it_cannot_be_undone(cluster, tmp_path):
    cluster.create("acme")
    cluster.redis("acme").set("key", "value")
    folder = tmp_path / "archive"
    cluster.run("archive", "set", "--to", folder, "--key-file", tmp_path / "key")
    archived(cluster, "acme", 0)
    [part] = folder.glob("*/*/file-*")
    part.write_bytes(part.read_bytes()[:-1])
    assert "1 problem" in refusal("db", "verify", "acme", env=cluster.environment)
    assert cluster.json("db", "verify", "acme")["ok"]

    folder.rename(tmp_path / "away")
    assert "can't be restored" in cluster.json("db", "drop", "acme", "--yes")["caution"]


def test_a_rewound_database_is_the_same_one_in_receipts_and_purges(cluster, tmp_path):
    """Bugs 30.153 and 30.158."""
    def heading(receipt, *command):
        cluster.run("db", *command, "acme", "--receipt", tmp_path / receipt)
        lines = (tmp_path / receipt).read_text().splitlines()
        return next(line for line in lines if line.startswith("Database:"))

    cluster.create("acme")
    cluster.run("archive", "set", "--to", tmp_path / "archive", "--key-file", tmp_path / "key")
    before = heading("before", "purge")
    cluster.run("db", "rewind", "acme", "--to", archived(cluster, "acme", time.time()), "--yes")
    assert heading("after", "purge") == before
    assert [row["name"] for row in cluster.json("purges")] == ["acme"]
    assert heading("last", "drop", "--yes") == before


def test_a_restore_that_was_cut_off_is_finished_after_a_later_snapshot(cluster, tmp_path):
    """Bug 15.100. The repeat says the same if the first run had already finished."""
    tenant = cluster.create("acme", "--compression", "none")
    for key in range(16):
        tenant.set(key, bytes(1 << 20))
    cluster.run("archive", "set", "--to", tmp_path / "archive", "--key-file", tmp_path / "key",
                "--every", "1s")
    archived(cluster, "acme", time.time())
    restore = ("db", "restore", "copy", "--from-archive", "acme")
    with subprocess.Popen([NEAP, *restore], env=cluster.environment) as run:
        wait_until(lambda: len(cluster.json("db", "list")) == 2, every=0)
        run.kill()
    tenant.set("later", "yes")
    archived(cluster, "acme", time.time())
    assert "a whole copy of the archive of acme" in refusal(*restore, env=cluster.environment)
    assert cluster.redis("copy").dbsize() == 16


def decrypted(folder, key_file):
    """All of its objects, read as docs/formats/archive.md says. GCM is CTR from the count of 2."""
    key, contents = bytes.fromhex(key_file.read_text()), b""
    for path in folder.glob("*/*/*"):
        try:
            sealed = path.read_bytes()
        except FileNotFoundError:  # A reservation has just been filled, under another name.
            return decrypted(folder, key_file)
        assert SECRET not in sealed
        own = hmac.digest(key, str(path.relative_to(folder)).partition(".")[0].encode(), "sha256")
        contents += subprocess.run(
            ["openssl", "enc", "-d", "-aes-256-ctr", "-K", own.hex(),
             "-iv", sealed[3:15].hex() + "00000002"],
            input=sealed[15:-16], capture_output=True, check=True).stdout
    return contents


def test_a_receipt_names_the_archive_until_the_value_has_left_it(cluster, tmp_path):
    folder, key = tmp_path / "archive", tmp_path / "key"
    tenant = cluster.create("acme", "--compression", "none")
    tenant.mset({"secret": SECRET, "other": "kept"})
    cluster.run("archive", "set", "--to", folder, "--key-file", key, "--every", "1h")
    archived(cluster, "acme", 0)
    assert SECRET in decrypted(folder, key)
    tenant.delete("secret")
    cluster.run("db", "purge", "acme", "--receipt", tmp_path / "receipt")
    assert f"the archive at {folder} has acme" in (tmp_path / "receipt").read_text()

    assert "has left every copy" in cluster.neap("db", "purge", "acme", "--archive")
    assert SECRET not in decrypted(folder, key) and b"kept" in decrypted(folder, key)
    assert cluster.json("status")["archive"]["late"] == 0

    cluster.run("db", "set", "acme", "--max-ops", 100000)
    assert "--no-archive" not in str(shown(cluster, "acme")["note"])
    cluster.run("db", "set", "acme", "--no-archive")
    assert "--no-archive" in shown(cluster, "acme")["note"]
    cluster.run("db", "drop", "acme", "--yes")
    assert cluster.json("purges")[0]["elsewhere"]["archived"][0]["until"] > time.time() + 6 * 86400
    assert "elsewhere" not in cluster.neap("db", "drop", "acme", "--archive")
    assert {path.parent.name for path in folder.glob("*/*/*")} <= {"usage"}
    assert cluster.json("purges") == []


def test_an_erasure_from_the_archive_asks_at_a_terminal_and_is_in_its_receipt(cluster, tmp_path):
    """Bugs 30.132 and 30.159."""
    folder, key = tmp_path / "archive", tmp_path / "key"
    tenant = cluster.create("acme", "--compression", "none")
    tenant.mset({"secret": SECRET, "other": "kept"})
    cluster.run("archive", "set", "--to", folder, "--key-file", key, "--every", "1h")
    archived(cluster, "acme", 0)
    tenant.delete("secret")

    def answer(text, *words):
        keyboard, terminal = pty.openpty()
        os.write(keyboard, text)
        done = cluster.run("db", *words, "acme", "--archive", stdin=terminal, check=False)
        os.close(keyboard)
        os.close(terminal)
        return done.returncode

    assert answer(b"\n", "purge") == 1 and SECRET in decrypted(folder, key)
    assert answer(b"y\n", "purge", "--receipt", tmp_path / "receipt") == 0
    receipt = (tmp_path / "receipt").read_text()
    assert f"Nor is it in this database's part of the archive at {folder}" in receipt
    assert "what that store keeps of deleted objects" in receipt and "imported from" in receipt

    cluster.run("db", "drop", "acme", "--yes", "--receipt", tmp_path / "dropped")
    assert "not known to have left the archive" in (tmp_path / "dropped").read_text()
    assert answer(b"\n", "drop") == 1 and b"kept" in decrypted(folder, key)
    assert answer(b"", "drop", "--yes") == 0 and b"kept" not in decrypted(folder, key)


def test_a_drop_of_what_was_set_aside_erases_the_archive_and_names_the_rest(
        start_cluster, tmp_path):
    """Bug 30.172."""
    cluster = start_cluster("--hosts", 4)
    folder, key = tmp_path / "archive", tmp_path / "key"
    tenant = cluster.create("acme", "--compression", "none")
    cluster.run("db", "clone", "acme", "staging")
    tenant.set("secret", SECRET)
    cluster.run("archive", "set", "--to", folder, "--key-file", key, "--every", "1s")
    archived(cluster, "acme", 0)
    acme = cluster.json("db", "show", "acme")
    away = next(host for host in acme["in_sync"] if host != acme["primary"])
    cluster.kill(away)
    cluster.run("db", "drop", "acme", "--yes")
    # Hosts remember the drop for a moment, and could tell a rebuild of it.
    clones = cluster.json("db", "show", "staging")["replicas"]
    for host in set(cluster.names("host")) - {away}:
        wait_until(lambda: f"\nneap_host_replicas {int(host in clones)}\n" in cluster.get(host))
    cluster.kill("etcd", "host")
    for member in cluster.nodes("etcd"):
        shutil.rmtree(member["dir"])
    cluster.up()
    rebuilt = wait_until(lambda: cluster.run("catalog", "rebuild", check=False).stdout)
    if "--set-aside" not in rebuilt:
        pytest.skip("a host's log still had the drop")
    assert SECRET in decrypted(folder, key)
    said = cluster.neap("db", "drop", "acme", "--archive", "--yes")
    assert "set aside" in said and "staging" in said
    assert SECRET not in decrypted(folder, key)


def test_a_destroyed_backup_counts_as_gone_on_the_operators_word(cluster, tmp_path):
    cluster.create("acme").set("secret", "x")
    folder = tmp_path / "nightly"
    forget = ("db", "backup", "acme", "--forget", f"{folder}/")
    assert "no backup" in refusal(*forget, env=cluster.environment)
    cluster.run("db", "backup", "acme", "--to", folder)
    assert "still holds" in refusal(*forget, env=cluster.environment)
    (folder / "index").unlink()  # As while the first backup is under way, or if that is killed.
    assert "still holds" in refusal(*forget, env=cluster.environment)
    shutil.rmtree(folder)
    cluster.run(*forget)
    assert "every copy" in cluster.neap("db", "purge", "acme", "--receipt", tmp_path / "receipt")
    assert "On an operator's word" in (tmp_path / "receipt").read_text()
    cluster.run("db", "backup", "acme", "--to", folder)
    assert "was backed up to" in cluster.neap("db", "purge", "acme")
