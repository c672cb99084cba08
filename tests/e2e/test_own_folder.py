"""Folders that are moved or misnamed, and folders that are in use for something else."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
import redis

from harness import neap, refusal
from test_serve import all_ready, serving
from tools.local_cluster import is_running, wait_until


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def plant(folder, name):
    (folder / name).parent.mkdir(parents=True, exist_ok=True)
    (folder / name).write_text("my own")
    return contents(folder)


def stop_with_the_only_copy(cluster):
    """Stops the hosts, and empties host-1, so that no peer makes up for what host-0 loses."""
    cluster.kill("host")
    for part in ("log", "checkpoints", "files"):
        shutil.rmtree(cluster.dir / "host-1" / part)


def what_host_0_has(cluster):
    cluster.run("db", "accept-loss", "acme", "--on", "host-0", "--yes")
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")
    return cluster.redis("acme")


def test_a_folder_that_arrives_under_a_running_host_is_left_whole(start_cluster, tmp_path):
    cluster = start_cluster("--hosts", 2)
    cluster.create("acme").set("key", "value")
    folder = Path(cluster.node("host-0")["dir"])
    stop_with_the_only_copy(cluster)
    late = shutil.move(folder, folder.with_name("late"))
    cluster.up()
    assert "no longer finds its data folder" in cluster.run("doctor", check=False).stdout

    before = sorted(contents(late).values())
    cluster.pause("host-0")
    folder.rename(folder.with_name("bare"))
    late.rename(folder)
    cluster.resume("host-0")
    wait_until(lambda: not is_running(cluster.node("host-0")["pid"]))
    assert "is no longer the folder that was opened" in cluster.log("host-0")
    assert sorted(contents(folder).values()) == before

    cluster.up()
    assert what_host_0_has(cluster).get("key") == b"value"
    # Nothing tells host-1 that its old `files` was deleted, and not moved aside.
    assert cluster.json("db", "show", "acme")["purged_through"] is None
    for part in ("files", "log", "checkpoints"):
        (cluster.dir / "host-1" / f"{part}-was-replaced").unlink()
    wait_until(lambda: cluster.json("db", "show", "acme")["purged_through"])
    assert "every copy" in cluster.neap("db", "purge", "acme", "--wait")


@pytest.mark.parametrize("part", ["log", "checkpoints"])
def test_a_purge_names_a_host_whose_log_is_not_mounted(cluster, tmp_path, part):
    """Bug 30.173."""
    cluster.create("acme").set("secret", "x")
    folder = Path(cluster.node("host-1")["dir"])
    wait_until((folder / f"{part}-place").exists)
    cluster.kill("host-1")
    shutil.move(folder / part, tmp_path / "unmounted")
    (folder / part).mkdir()
    cluster.up()
    assert "host-1 has had its folder" in cluster.neap("db", "purge", "acme", "--wait")
    assert cluster.json("db", "show", "acme")["purged_through"] is None

    (folder / f"{part}-was-replaced").unlink()
    wait_until(lambda: "every copy" in cluster.neap("db", "purge", "acme", "--wait"))


@pytest.mark.parametrize("in_place", [True, False])
def test_files_that_are_copied_in_before_their_label_are_left_whole(start_cluster, in_place):
    cluster = start_cluster("--hosts", 2, "--workers", 0)
    cluster.create("acme").set("key", "value")
    folder = Path(cluster.node("host-0")["dir"])
    stop_with_the_only_copy(cluster)
    late = shutil.move(folder, folder.with_name("late"))
    cluster.up()
    busy = cluster.create("busy")

    cluster.pause("host-0")
    files = {folder / path.relative_to(late): content for path, content in contents(late).items()
             if path.parent.name in ("log", "checkpoints", "files")}
    for path, content in files.items():
        if not in_place:
            path.unlink(missing_ok=True)
        path.write_bytes(content)
    # The span is empty, so under the name of the host's own it is the very same file.
    files = {path: content for path, content in files.items() if content}
    cluster.resume("host-0")
    with contextlib.suppress(redis.RedisError):
        for _ in range(100):
            busy.set("key", os.urandom(4096))
    wait_until(lambda: not is_running(cluster.node("host-0")["pid"]))
    assert files.items() <= contents(folder).items()

    # Nor does a start that comes before the copying has ended touch them.
    assert "files were copied into" in refusal("serve", "host", "--config",
                                               cluster.dir / "config/host-0.toml")
    assert files.items() <= contents(folder).items()
    shutil.rmtree(folder)
    shutil.copytree(late, folder)
    cluster.run("up", "--dir", cluster.dir, "--detach", check=False)  # `busy` has gone for good.
    assert what_host_0_has(cluster).get("key") == b"value"


@pytest.mark.release_only
@pytest.mark.xfail(reason="bug 12.120: two folders give their segments the same names",
                   strict=True, raises=AssertionError)
def test_a_file_that_is_copied_in_just_before_the_hosts_write_is_left_whole(
        start_cluster, tmp_path):
    cluster = start_cluster("--hosts", 2, "--workers", 0)
    client = cluster.create("acme")
    cluster.run("db", "move", "acme", "--to", "host-0")
    shim, hold, held = tmp_path / "write.so", tmp_path / "hold", tmp_path / "held"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim,
                    Path(__file__).with_name("held_write.c")], check=True)
    cluster.kill("host-0")
    env = os.environ | {"LD_PRELOAD": str(shim), "HOLD": str(hold), "HELD": str(held)}
    with serving(cluster.dir / "config/host-0.toml", env=env) as host:
        wait_until(lambda: all_ready(cluster))
        client.set("key", "value")
        hold.touch()
        writer = client.connection_pool.get_connection("SET")
        writer.send_command("SET", "key", "another")
        wait_until(held.exists)
        own = held.read_bytes()
        stranger = own[:8] + os.urandom(len(own) - 8)
        held.write_bytes(stranger)
        hold.unlink()
        host.wait(timeout=60)
    assert "this host did not write" in (held.resolve().parents[1] /
                                         "files-were-copied-in").read_text()
    spoiled = held.read_bytes() != stranger
    assert not spoiled


@pytest.mark.parametrize("late", ["log", "checkpoints"])
def test_a_host_that_starts_in_the_middle_of_a_move_loses_none_of_it(start_cluster, late):
    cluster = start_cluster("--hosts", 2)
    cluster.create("acme")
    peer = cluster.dir / "host-1"
    cluster.kill("host-1")
    before_the_writes = shutil.copytree(peer, cluster.dir / "older")
    cluster.up()
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")
    client = cluster.redis("acme")
    client.set("flushed", "value")
    cluster.run("db", "purge", "acme", "--wait")
    client.set("logged", "value")
    folder = Path(cluster.node("host-0")["dir"])
    stop_with_the_only_copy(cluster)
    for part in ("log", "checkpoints", "files"):  # A witness, so host-0 needs no override.
        shutil.copytree(before_the_writes / part, peer / part)
    rest = shutil.move(folder / late, folder.with_name("rest"))
    arrived = {path: content for path, content in contents(folder).items()
               if path.parent.name in ("log", "checkpoints", "files")}
    started = time.time()
    time.sleep(0.1)  # Files are dated by a coarse clock.
    cluster.run("up", "--dir", cluster.dir, "--detach", check=False)
    said = cluster.run("db", "purge", "acme", "--wait", "--timeout", "5s", check=False)
    assert "found its log incomplete" in said.stderr

    # As the manual has it.
    cluster.kill("host-0")
    for path in rest.iterdir():
        path.rename(folder / late / path.name)
    if any(folder.glob("log-set-aside/*-*")):
        next(folder.glob("log/*-*")).unlink()
    for path in list((folder / "log").iterdir()):
        if path.stat().st_mtime > started:
            path.unlink()
    for path in folder.glob("log-set-aside/*"):
        if not (folder / "log" / path.name).exists():
            path.rename(folder / "log" / path.name)
    for path in folder.glob("checkpoints-set-aside/*"):
        path.rename(folder / "checkpoints" / path.name)
    for path in list((folder / "checkpoints").iterdir()):
        if path.stat().st_mtime > started and path.stat().st_size > 0:
            path.unlink()
    assert arrived.items() <= contents(folder).items()
    cluster.up()
    assert cluster.redis("acme").mget("flushed", "logged") == [b"value", b"value"]


def test_a_folder_whose_log_was_whole_needs_only_the_rest_of_its_files(start_cluster):
    """Bug 20.43. The manual's steps 2 to 5 would ruin that log."""
    manual = (Path(__file__).parents[2] / "docs/disks.md").read_text()
    assert "`checkpoints-set-aside` has a file, the log was whole: go to step 6" in manual
    cluster = start_cluster("--hosts", 2)
    client = cluster.create("acme")
    client.set("flushed", "value")
    cluster.run("db", "purge", "acme", "--wait")
    client.set("logged", "value")
    folder = Path(cluster.node("host-0")["dir"])
    stop_with_the_only_copy(cluster)
    rest = shutil.move(folder / "files", folder.with_name("rest"))
    cluster.up()

    cluster.kill("host-0")
    for path in rest.iterdir():
        path.rename(folder / "files" / path.name)
    assert not any(folder.glob("*-set-aside/*"))
    cluster.up()
    assert what_host_0_has(cluster).mget("flushed", "logged") == [b"value", b"value"]


def test_a_folder_whose_labels_came_last_is_put_together_without_them(start_cluster, tmp_path):
    """Bug 22.63, and the manual's step 6."""
    cluster = start_cluster("--hosts", 2)
    cluster.create("acme").set("key", "value")
    folder = Path(cluster.node("host-0")["dir"])
    stop_with_the_only_copy(cluster)
    late = [Path(shutil.move(label, tmp_path)) for label in list(folder.glob("label*"))]
    cluster.up()
    assert what_host_0_has(cluster).get("key") == b"value"

    cluster.kill("host-0")
    for label in late:
        shutil.copy(label, folder)
    assert "no longer finds its data folder" in cluster.log("host-0")
    for label in list(folder.glob("label*")):
        label.unlink()
    stop_with_the_only_copy(cluster)
    cluster.up()
    assert what_host_0_has(cluster).get("key") == b"value"


def test_the_original_of_a_copied_folder_is_named_until_it_is_given_up(start_cluster):
    cluster = start_cluster("--hosts", 2)
    cluster.create("acme").set("key", "value")
    folder = Path(cluster.node("host-0")["dir"])
    cluster.kill("host-0")
    shutil.copytree(shutil.move(folder, folder.with_name("original")), folder)
    cluster.up()
    named, = cluster.json("db", "purge", "acme", "--wait")["elsewhere"]["former_folders"]
    assert f"--give-up-folder {named['id']}" in cluster.log("host-0")

    cluster.kill("host-0")
    with serving(cluster.dir / "config/host-0.toml", "--give-up-folder", named["id"]):
        wait_until(lambda: all_ready(cluster))
        assert "every copy" in cluster.neap("db", "purge", "acme", "--wait")


def test_two_folders_joined_by_a_comma_are_refused(tmp_path, port):
    neap("init", "--dir", tmp_path, "--port", port, "--data", "data", "--hosts", "127.0.0.1",
         "--workers", "127.0.0.1", "--etcd", "127.0.0.1")
    said = refusal("serve", "host", "--config", tmp_path / "machines/127.0.0.1/host-0.toml",
                   "--dir", f"{tmp_path}/a,{tmp_path}/b", timeout=30)
    assert "--dir A B" in said and not (tmp_path / "a,").exists()


def test_up_leaves_a_strangers_credentials_and_settings_alone(tmp_path, port):
    for number, name in enumerate(("credentials/key.pem", "config/etcd-0.toml")):
        folder = tmp_path / str(number)
        before = plant(folder, name)
        try:
            assert "is not Neap's" in refusal("up", "--dir", folder, "--port", port, "--detach")
        finally:
            neap("down", "--dir", folder, check=False)
        assert before.items() <= contents(folder).items()


def test_up_takes_no_strangers_certificate_for_its_own(tmp_path, port):
    plant(tmp_path, "credentials/cert.pem")
    before = plant(tmp_path, "config/etcd-0.toml")
    assert "is not Neap's" in refusal("up", "--dir", tmp_path, "--port", port, "--detach")
    assert before.items() <= contents(tmp_path).items()


def test_init_leaves_a_strangers_keys_alone(tmp_path):
    machines = ["--hosts", "127.0.0.1", "--workers", "127.0.0.1", "--etcd", "127.0.0.1"]
    for number, name in enumerate(("credentials/key.pem", "authority/ca-key.pem",
                                   "machines/127.0.0.1/credentials/key.pem")):
        folder = tmp_path / str(number)
        before = plant(folder, name)
        assert "is not Neap's" in refusal("init", "--dir", folder, *machines)
        assert contents(folder) == before

    before = plant(tmp_path / "shared", "notes.txt")
    neap("init", "--dir", tmp_path / "shared", *machines)
    (tmp_path / "shared/cluster.json").unlink()  # As if it had been cut off.
    neap("init", "--dir", tmp_path / "shared", *machines)
    assert before.items() <= contents(tmp_path / "shared").items()


def test_a_backup_leaves_a_strangers_files_alone(shared_cluster, tmp_path):
    shared_cluster.create("acme").set("key", "value")
    for number, name in enumerate(("owner", "files/video.mp4.part", "files/3fa91c07be5d2e48")):
        folder = tmp_path / str(number)
        before = plant(folder, name)
        done = shared_cluster.run("db", "backup", "acme", "--to", folder, check=False)
        assert done.returncode == 1 and name in done.stderr
        assert contents(folder) == before

    before = plant(tmp_path / "shared", "files/report.pdf")
    shared_cluster.run("db", "backup", "acme", "--to", tmp_path / "shared")
    assert before.items() <= contents(tmp_path / "shared").items()
