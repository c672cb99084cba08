"""Creating, inspecting, changing and dropping databases."""

import csv
import io
import json
import os
import pty
import subprocess
import time

import pytest
import redis

from harness import NEAP, PASSWORD, neap, refusal
from tenants import fill, holds, live_writes
from tools.local_cluster import wait_until


def refused(cluster, *args):
    return refusal(*args, "--cluster", cluster.file)


def accepts(cluster, name, password):
    """Whether every host lets the password in. They must all agree."""
    answers = set()
    for host in cluster.names("host"):
        try:
            answers.add(cluster.redis(name, host, password=password).ping())
        except redis.RedisError:
            answers.add(False)
    assert len(answers) == 1
    return answers.pop()


def test_show_has_the_promised_fields(shared_cluster):
    started = time.time()
    shared_cluster.create("shown", "--families", "a,b,c", "--interval", "20m")
    fill(shared_cluster.redis("shown", family=1), 100)
    shared_cluster.run("db", "purge", "shown", "--wait")

    shown = shared_cluster.json("db", "show", "shown")
    assert sorted(shown["replicas"]) == sorted(shown["in_sync"]) == shared_cluster.names("host")
    assert shown["primary"] in shown["replicas"]
    assert started <= shown["purged_through"] <= time.time()
    assert shown["interval_s"] == 1200
    assert [(f["name"], f["slices"], f["bytes"] > 10_000) for f in shown["families"]] == [
        ("a", 0, False), ("b", 1, True), ("c", 0, False)]
    assert len({f["phase"] for f in shown["families"] if 0 <= f["phase"] < 1}) == 3
    assert "purged through" in shared_cluster.run("db", "show", "shown").stdout


def test_many_at_once_serve_with_their_own_passwords_and_are_spread_evenly(start_cluster):
    cluster = start_cluster("--hosts", 6, "--zones", 3)
    names = [f"tenant-{i:03}" for i in range(600)]
    created = cluster.json("db", "create", *names)
    assert len({one["password"] for one in created}) == len(names)
    for one in created[::50]:
        assert cluster.redis(one["name"], password=one["password"]).set("k", "v")
    assert not accepts(cluster, names[0], created[1]["password"])

    listed = cluster.json("db", "list")
    assert [one["name"] for one in listed] == names
    assert {one["state"] for one in listed} == {"serving"}
    hosts = {host["name"]: host for host in cluster.json("host", "list")}
    assert all(len({hosts[name]["zone"] for name in one["replicas"]}) == 3 for one in listed)
    assert all(290 <= host["replicas"] <= 310 for host in hosts.values())
    assert all(90 <= host["primaries"] <= 110 for host in hosts.values())


@pytest.mark.parametrize("args, named", [
    (["fresh", "a/b"], "a/b"),
    (["fresh", "fresh"], "named twice"),
    (["fresh", "--families", "a,a"], "named twice"),
    (["fresh", "--families", "a,,b"], "--families"),
    (["fresh", "--interval", "7"], "--interval"),
    (["fresh", "--interval", "0"], "interval"),
    (["fresh", "--slice-size", "1"], "slice size"),
    (["fresh", "--password", ""], "password"),
    (["fresh", "--from", "nobody"], "nobody"),
    (["fresh", "--colour"], "--colour"),
])
def test_a_bad_request_is_named_and_creates_nothing(shared_cluster, args, named):
    assert named in refused(shared_cluster, "db", "create", *args)
    assert "fresh" in refused(shared_cluster, "db", "show", "fresh")


def test_a_taken_name_changes_nothing(shared_cluster):
    shared_cluster.create("taken").set("k", "v")
    assert "'taken'" in refused(shared_cluster, "db", "create", "beside", "taken")
    refused(shared_cluster, "db", "show", "beside")
    created = shared_cluster.json("db", "create", "beside", "taken", "--if-not-exists")
    assert [one["existed"] for one in created] == [False, True]
    assert shared_cluster.redis("taken").get("k") == b"v"


def test_settings_change_under_writes(shared_cluster):
    client = shared_cluster.create("tuned")
    data = fill(client, 3000)
    with live_writes(shared_cluster.redis("tuned")):
        shared_cluster.run("db", "set", "tuned", "--interval", "2s", "--slice-size", "64KiB",
                           "--compression", "zstd", "--yes")
        wait_until(lambda: shared_cluster.json("db", "show", "tuned")["families"][0]["slices"] > 2)
    assert holds(client, data)
    assert "something to set" in refused(shared_cluster, "db", "set", "tuned")


def test_a_password_changes_with_an_overlap(shared_cluster):
    shared_cluster.create("rekeyed")
    shared_cluster.run("db", "set", "rekeyed", "--password", "second", "--overlap", "1h")
    assert accepts(shared_cluster, "rekeyed", PASSWORD)
    assert accepts(shared_cluster, "rekeyed", "second")
    third = shared_cluster.json("db", "set", "rekeyed", "--generate-password")["password"]
    assert [accepts(shared_cluster, "rekeyed", p) for p in (PASSWORD, "second", third)] == [
        False, False, True]
    assert "--overlap" in refused(shared_cluster, "db", "set", "rekeyed", "--overlap", "1h",
                                  "--interval", "1d")


def test_drop_needs_consent_and_frees_the_name(shared_cluster):
    client = shared_cluster.create("doomed")
    client.set("k", "v")
    assert "--yes" in refused(shared_cluster, "db", "drop", "doomed")

    def answer(text):
        keyboard, terminal = pty.openpty()
        os.write(keyboard, text)
        done = shared_cluster.run("db", "drop", "doomed", stdin=terminal, check=False)
        os.close(keyboard)
        os.close(terminal)
        return done.returncode

    assert answer(b"\n") == 1
    assert client.get("k") == b"v"
    assert answer(b"y\n") == 0
    with pytest.raises(redis.RedisError):
        client.get("k")
    assert "doomed" not in [one["name"] for one in shared_cluster.json("db", "list")]
    shared_cluster.run("db", "drop", "doomed", "--yes")
    assert shared_cluster.create("doomed").get("k") is None


def test_verify_names_a_damaged_file_which_is_then_repaired(shared_cluster):
    client = shared_cluster.create("checked")
    data = fill(client, 20, size=50_000)
    shared_cluster.run("db", "purge", "checked", "--wait")
    report = shared_cluster.json("db", "verify", "checked")
    assert report["ok"] and len(report["replicas"]) == 3

    value = next(iter(data.values()))[1000:1100]
    victim, = [path for path in (shared_cluster.dir / "host-1" / "files").iterdir()
               if value in path.read_bytes()]
    with victim.open("r+b") as file:
        file.seek(500_000)
        file.write(b"rot")
    done = shared_cluster.run("db", "verify", "checked", check=False)
    assert done.returncode == 1 and victim.name in done.stdout
    wait_until(lambda: shared_cluster.run("db", "verify", "checked", check=False).returncode == 0)
    assert holds(client, data)


def test_a_paused_pool_makes_purges_late_and_says_so(start_cluster):
    cluster = start_cluster("--interval", "1s")
    assert cluster.json("pool", "pause")["paused"]
    wait_until(lambda: cluster.json("pool", "show")["paused"])
    cluster.create("idle")
    cluster.create("held").set("k", "v")
    late, = wait_until(lambda: cluster.json("purges", "--late"), every=0.5)
    assert late["name"] == "held" and "paused" in late["why"]
    rows = list(csv.DictReader(io.StringIO(cluster.run("purges", "--csv").stdout)))
    assert [(row["name"], row["state"]) for row in rows] == [("held", "late"), ("idle", "on time")]
    assert "1 late" in cluster.run("status").stdout

    cluster.run("pool", "set", "--worker-rate", "50MiB")
    cluster.run("pool", "resume")
    wait_until(lambda: not cluster.json("purges", "--late"))
    pool = cluster.json("pool", "show")
    assert pool["worker_rate"] == 50 << 20
    assert sum(worker["rewrites"] for worker in pool["workers"]) > 0


def test_a_host_that_is_away_leaves_purged_through_unknown(cluster):
    client = cluster.create("acme")
    client.set("k", "secret")
    cluster.run("db", "purge", "acme", "--wait")
    cluster.kill("host-2")
    deleted = time.time()
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "degraded")
    assert client.delete("k")

    assert "host-2 is away" in refused(cluster, "db", "purge", "acme", "--wait", "--timeout", "2s")
    shown = cluster.json("db", "show", "acme")
    assert (shown["purged_through"], shown["why_unknown"]) == (None, "host-2 is away")
    assert shown["last_proved"]["purged_through"] <= shown["last_proved"]["at"] < deleted
    row, = csv.DictReader(io.StringIO(cluster.run("purges", "--csv").stdout))
    assert row["purged_through"] == ""
    assert float(row["last_proved_through"]) == shown["last_proved"]["purged_through"]
    assert cluster.json("purges")[0]["away"] == ["host-2"]
    cluster.up()
    assert cluster.json("db", "purge", "acme", "--wait")["purged_through"] > deleted


def test_commands_say_how_to_find_the_cluster(tmp_path):
    assert "NEAP_CLUSTER" in refusal("status", env={})
    assert "nowhere.json" in refusal("db", "list", "--cluster", tmp_path / "nowhere.json")
    assert "accept-loss" in neap("db", "--help").stdout


@pytest.mark.parametrize("command", [
    "db backup pathless --to", "db restore other --from", "rewrites --events", "down --dir",
    "up --detach --dir", "init --etcd a --hosts a --workers a --dir", "serve host --config",
    "serve host --dir", "simulate scenario.json --plot",
])
def test_an_empty_path_is_refused(shared_cluster, tmp_path, command):
    shared_cluster.run("db", "create", "pathless", "--if-not-exists")
    assert "the path is empty" in refusal(*command.split(), "", cwd=tmp_path,
                                          env={"NEAP_CLUSTER": str(shared_cluster.file)})
    assert not list(tmp_path.iterdir())


def test_a_password_that_could_not_be_printed_is_a_failure(shared_cluster):
    with open("/dev/full", "w") as full:
        done = subprocess.run([NEAP, "db", "create", "unseen", "--cluster", shared_cluster.file],
                              stdout=full, stderr=subprocess.PIPE, text=True)
    assert done.returncode == 1 and "output" in done.stderr


def test_the_common_flags_may_come_before_the_command(shared_cluster):
    for flags in (["--cluster", shared_cluster.file], [f"--cluster={shared_cluster.file}"]):
        assert len(json.loads(neap(*flags, "--json", "host", "list").stdout)) == 3
