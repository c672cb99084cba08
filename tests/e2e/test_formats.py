"""What each version of the formats stored can still be read. stored.py describes the samples."""

import csv
import shutil
from pathlib import Path

import pytest

import stored
from harness import refusal
from harness import PASSWORD
from tools.local_cluster import wait_until

SAMPLES = sorted(Path(__file__).with_name("stored").iterdir())
each_sample = pytest.mark.parametrize("sample", SAMPLES, ids=lambda sample: sample.name)


def check_values(cluster, database, stages):
    for index, family in enumerate(stored.FAMILIES):
        client = cluster.redis(database, family=index)
        flat = client.execute_command("RANGE", "", "z")
        expected = stored.expected(stages, family)
        assert dict(zip(flat[::2], flat[1::2])) == expected
        assert client.mget(list(expected)) == list(expected.values())
        for stage in range(stages):
            assert client.execute_command("EXPIRETIME", f"expiring-{stage}") == stored.YEAR_2200


def check_text(cluster, database):
    flat = cluster.redis(database).execute_command("RANGE", "", "z")
    assert dict(zip(flat[::2], flat[1::2])) == stored.records()


def wait_for_two_copies(cluster):
    wait_until(lambda: all(one["state"] == "serving" and len(one["replicas"]) == 2
                           for one in cluster.json("db", "list")))


@each_sample
def test_a_host_and_its_catalog_open(start_cluster, sample, tmp_path):
    cluster = start_cluster("--hosts", 2, "--workers", 0)
    stored.install(sample, cluster)
    if sample.name[0] in "1234":
        assert "neap upgrade --offline" in refusal("up", "--dir", cluster.dir, "--detach")
        cluster.run("upgrade", "--offline")
    cluster.up()
    wait_for_two_copies(cluster)
    check_values(cluster, "acme", len(stored.STAGES))
    cluster.run("db", "verify", "acme")
    names = {"1": ["acme"], "2": ["acme", "text"]}.get(sample.name, ["acme", "kinds", "text"])
    if (sample / "parts-backup").exists():
        names.insert(2, "parts")
        for age in ("rewritten", "logged"):
            stored.check_growth(cluster.redis("parts"), age)
    assert [(one["name"], one["interval_s"]) for one in cluster.json("db", "list")] == [
        (name, 3000 * 86400) for name in names]
    if "kinds" in names:
        for age in ("rewritten", "logged"):
            stored.check_kinds(cluster.redis("kinds"), age)
    if sample.name != "1":
        check_text(cluster, "text")
    assert cluster.json("db", "show", "acme")["max_ops"] == 1_000_000

    cluster.run("rewrites", "--events", tmp_path / "rewrites.csv")
    rows = csv.DictReader((tmp_path / "rewrites.csv").read_text().splitlines())
    assert {(row["db"], row["cf"]) for row in rows} == {("acme", cf) for cf in stored.FAMILIES}

    cluster.up("--workers", 1)
    cluster.run("upgrade", "--finish")
    cluster.run("db", "purge", "acme", "--wait")
    cluster.restart("host")
    check_values(cluster, "acme", len(stored.STAGES))

    # The second replica has it all.
    wait_for_two_copies(cluster)
    cluster.kill("host-0")
    shutil.rmtree(cluster.dir / "host-0")
    cluster.up()
    wait_for_two_copies(cluster)
    check_values(cluster, "acme", len(stored.STAGES))


@each_sample
def test_a_backup_restores(shared_cluster, sample):
    def restore(name, folder):
        shared_cluster.run("db", "restore", name, "--from", sample / folder, "--password", PASSWORD)

    restore(f"from-{sample.name}", "backup")
    check_values(shared_cluster, f"from-{sample.name}", 3)
    if sample.name != "1":
        restore(f"text-{sample.name}", "text-backup")
        check_text(shared_cluster, f"text-{sample.name}")
    if sample.name not in ("1", "2"):
        name = f"kinds-{sample.name}"
        restore(name, "kinds-backup")
        stored.check_kinds(shared_cluster.redis(name), "rewritten")
    if (sample / "parts-backup").exists():
        restore(f"parts-{sample.name}", "parts-backup")
        stored.check_growth(shared_cluster.redis(f"parts-{sample.name}"), "rewritten")
