"""Clones, templates, backups and restores, under live writes and with processes dying."""

import json
import shutil

import pytest

from harness import PASSWORD, refusal
from tenants import counter, fill, finish, holds, in_background, live_writes
from tools.local_cluster import wait_until


def phases(cluster, name):
    return [family["phase"] for family in cluster.json("db", "show", name)["families"]]


def names(cluster):
    return [one["name"] for one in cluster.json("db", "list")]


def test_a_clone_is_one_moment_and_then_independent(shared_cluster):
    source = shared_cluster.create("source", "--families", "a,b", "--slice-size", "64KiB")
    data = fill(shared_cluster.redis("source", family=1), 3000)
    with live_writes(source) as writer:
        before = writer.acknowledged
        shared_cluster.run("db", "clone", "source", "clone")
        after = writer.acknowledged + 1
    clone = shared_cluster.redis("clone")
    assert before <= counter(clone) <= after
    assert phases(shared_cluster, "clone") == phases(shared_cluster, "source")

    clone.set("only", "here")
    assert "a whole copy of source" in refusal("db", "clone", "source", "clone",
                                               "--cluster", shared_cluster.file)
    assert clone.get("only") == b"here"
    assert "already" in refusal("db", "clone", "clone", "source", "--cluster", shared_cluster.file)
    assert source.get("only") is None
    shared_cluster.run("db", "drop", "source", "--yes")
    assert holds(shared_cluster.redis("clone", family=1), data)


def test_tenants_from_a_template_have_its_data_and_their_own_phases(shared_cluster):
    data = fill(shared_cluster.create("template", "--families", "a,b"), 500)
    created = shared_cluster.json("db", "create", "t1", "t2", "t3", "--from", "template")
    for one in created:
        assert holds(shared_cluster.redis(one["name"], password=one["password"]), data)
    everyone = [phases(shared_cluster, name) for name in ("template", "t1", "t2", "t3")]
    assert len({phase for each in everyone for phase in each}) == 8


def test_a_backup_is_incremental_and_restores_elsewhere(shared_cluster, cluster, tmp_path):
    client = shared_cluster.create("saved", "--slice-size", "256KiB")
    data = fill(client, 20_000)
    shared_cluster.run("db", "purge", "saved", "--wait")
    with live_writes(client) as writer:
        first = shared_cluster.json("db", "backup", "saved", "--to", tmp_path)
        before = writer.acknowledged
        second = shared_cluster.json("db", "backup", "saved", "--to", tmp_path)
        after = writer.acknowledged + 1
    assert first["copied_bytes"] == first["bytes"] > 2_000_000
    assert 0 < second["copied_bytes"] < second["bytes"] / 2
    assert len(list((tmp_path / "files").iterdir())) == second["files"]

    said = cluster.json("db", "restore", "elsewhere", "--from", tmp_path)
    assert said["password_from"] == "generated"
    restored = cluster.redis("elsewhere", password=said["password"])
    assert before <= counter(restored) <= after
    assert holds(restored, data)
    assert phases(cluster, "elsewhere") == phases(shared_cluster, "saved")
    restored.set("only", "here")
    assert "a whole copy of" in refusal("db", "restore", "elsewhere", "--from", tmp_path,
                                        "--cluster", cluster.file)
    assert restored.get("only") == b"here"
    assert "already" in refusal("db", "restore", "saved", "--from", tmp_path,
                                "--cluster", shared_cluster.file)
    assert "'saved'" in refusal("db", "backup", "elsewhere", "--to", tmp_path,
                                "--cluster", cluster.file)


def test_the_backup_after_a_mistake_needs_a_yes(shared_cluster, tmp_path):
    client = shared_cluster.create("mistaken")
    data = fill(client, 2000)
    shared_cluster.run("db", "backup", "mistaken", "--to", tmp_path)
    client.flushall()
    said = refusal("db", "backup", "mistaken", "--to", tmp_path, "--cluster", shared_cluster.file)
    assert "lost 100% of its family 'default' (2000 of 2000 entries" in said and "--yes" in said
    shared_cluster.run("db", "restore", "mistaken-back", "--from", tmp_path)
    assert holds(shared_cluster.redis("mistaken-back"), data)
    shared_cluster.run("db", "backup", "mistaken", "--to", tmp_path, "--yes")


def test_an_empty_database_can_be_copied_in_every_way(shared_cluster, tmp_path):
    shared_cluster.create("void")
    shared_cluster.run("db", "clone", "void", "void-clone")
    shared_cluster.run("db", "backup", "void", "--to", tmp_path / "new" / "folder")
    shared_cluster.run("db", "restore", "void-back", "--from", tmp_path / "new" / "folder",
                       "--password", "other")
    assert shared_cluster.redis("void-clone").dbsize() == 0
    assert shared_cluster.redis("void-back", password="other").dbsize() == 0


def test_a_url_is_not_taken_for_a_folder(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shared_cluster.create("urls")
    for command in (("backup", "urls", "--to"), ("restore", "never", "--from")):
        assert "URL" in refusal("db", *command, "s3://bucket/x", "--cluster", shared_cluster.file)
    assert not list(tmp_path.iterdir())


def flip(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


HARMS = {"flipped": flip,
         "cut": lambda path: path.write_bytes(path.read_bytes()[:-1]),
         "missing": lambda path: path.unlink()}


@pytest.mark.parametrize("harm", HARMS)
def test_a_damaged_backup_is_refused_by_name(shared_cluster, tmp_path, harm):
    data = fill(shared_cluster.create(harm), 1000)
    folder = tmp_path / "backup"
    shared_cluster.run("db", "backup", harm, "--to", folder)
    shutil.copytree(folder, tmp_path / "other")
    for root, victim in ((folder, next((folder / "files").iterdir())),
                         (tmp_path / "other", tmp_path / "other" / "index")):
        HARMS[harm](victim)
        assert victim.name in refusal("db", "restore", "never", "--from", root,
                                      "--cluster", shared_cluster.file)
        assert "never" not in names(shared_cluster)

    assert shared_cluster.json("db", "backup", harm, "--to", folder)["copied_files"] == 1
    shared_cluster.run("db", "restore", f"{harm}-mended", "--from", folder)
    assert holds(shared_cluster.redis(f"{harm}-mended"), data)


def test_a_clone_that_was_cut_off_is_finished_by_running_it_again(start_cluster):
    cluster = start_cluster()
    data = fill(cluster.create("source"), 1000)
    cluster.pause("host-1", "host-2")
    with in_background(cluster, "db", "clone", "source", "copy"):
        wait_until(lambda: "copy" in names(cluster))
    cluster.restart("host-1", "host-2")
    cluster.run("db", "clone", "source", "copy")
    assert holds(cluster.redis("copy"), data)


def test_a_backup_and_a_restore_outlive_the_hosts_that_they_use(cluster, tmp_path):
    data = fill(cluster.create("acme"), 1000, size=20_000)
    primary = cluster.json("db", "show", "acme")["primary"]
    cluster.pause(primary)
    with in_background(cluster, "db", "backup", "acme", "--to", tmp_path, "--json") as backup:
        wait_until((tmp_path / "files").exists)
        cluster.kill(primary)
        assert json.loads(finish(backup))["bytes"] > 20_000_000

    cluster.kill(next(host for host in cluster.names("host") if host != primary))
    with in_background(cluster, "db", "restore", "back", "--from", tmp_path) as restore:
        wait_until(lambda: "back" in names(cluster))
        cluster.restart(*(node["name"] for node in cluster.nodes("etcd")),
                        *(host["name"] for host in cluster.json("host", "list")
                          if host["state"] == "up"))
        finish(restore)
    assert holds(cluster.redis("back", password=PASSWORD), data)
