"""A host with two data folders, one of which is swapped for an empty one."""

import contextlib
import shutil
import subprocess
import time

import pytest
import redis

from harness import NEAP, PASSWORD
from tools.local_cluster import wait_until

NAMES = [f"db-{number}" for number in range(4)]


@contextlib.contextmanager
def serving(cluster, *flags, hosts=3, program=NEAP):
    config = cluster.dir / "config" / "host-0.toml"
    with subprocess.Popen([program, "serve", "host", "--config", config, *flags]) as host:
        try:
            wait_until(lambda: cluster.json("status")["hosts"]["up"] == hosts)
            yield
        finally:
            host.terminate()


def states(cluster):
    return sorted(one["state"] for one in cluster.json("db", "list"))


def test_a_missing_folder_is_away_until_it_is_given_up(cluster, tmp_path):
    folders = ["--dir", cluster.node("host-0")["dir"], tmp_path / "second"]
    cluster.terminate("host-0")
    with serving(cluster, *folders):
        label = tmp_path / "second" / "label"
        wait_until(lambda: label.exists() and "listed" in label.read_text())
        wait_until(lambda: cluster.get("host-0").count('in_use="true"') == 2)
        cluster.run("db", "create", *NAMES, "--password", PASSWORD)
        for name in NAMES:
            cluster.redis(name).set("key", name)
        assert f'folder="{tmp_path}/second",in_use="true"}} 2' in cluster.get("host-0")
    lost = label.read_text().split("\nfolder ")[1].split()[0]
    (tmp_path / "second").rename(tmp_path / "unmounted")

    with serving(cluster, *folders):
        wait_until(lambda: states(cluster).count("serving") == 2)
        assert [cluster.redis(name).get("key").decode() for name in NAMES] == NAMES
        short = next(one["name"] for one in cluster.json("db", "list") if one["state"] != "serving")
        for command in (["status"], ["doctor"], ["why", short]):
            said = " ".join(cluster.run(*command, check=False).stdout.split())
            assert "host-0 is doing without its data folder" in said and lost in said, command
        assert "neap_host_disk_failing 1" in cluster.get("host-0")

    with serving(cluster, *folders, "--give-up-folder", lost):
        wait_until(lambda: states(cluster) == ["serving"] * len(NAMES))


def needed_second_folder(cluster, second):
    """Leaves host-0 stopped, with two databases in `second` that can't serve without it."""
    folders = ["--dir", cluster.node("host-0")["dir"], second]
    cluster.terminate("host-0")
    with serving(cluster, *folders):
        wait_until(lambda: cluster.get("host-0").count('in_use="true"') == 2)
        cluster.run("db", "create", *NAMES, "--password", PASSWORD)
        for name in NAMES:
            cluster.redis(name).set("key", name)
        cluster.terminate("host-2")
    return folders


def readable(cluster):
    count = 0
    for name in NAMES:
        with contextlib.suppress(redis.RedisError):
            count += cluster.redis(name, "host-1").get("key") == name.encode()
    return count


@pytest.mark.release_only
def test_a_folder_that_could_not_be_opened_is_taken_back_once_a_database_needs_it(
    cluster, tmp_path
):
    second = tmp_path / "second"
    folders = needed_second_folder(cluster, second)
    second.rename(tmp_path / "aside")
    second.symlink_to(second)
    program = shutil.copy(NEAP, tmp_path / "neap")

    with serving(cluster, *folders, hosts=2, program=program):
        wait_until(lambda: readable(cluster) == 2, timeout=120)
        # The host starts itself again, though a package has replaced its program meanwhile.
        shutil.copy(NEAP, tmp_path / "neap.new").rename(program)
        second.unlink()
        (tmp_path / "aside").rename(second)
        wait_until(lambda: readable(cluster) == len(NAMES), timeout=120)


@pytest.mark.release_only
def test_a_host_does_not_keep_restarting_for_a_folder_that_files_were_copied_into(
    cluster, tmp_path, capfd
):
    second = tmp_path / "second"
    folders = needed_second_folder(cluster, second)
    note = second / "files-were-copied-in"
    note.touch()

    with serving(cluster, *folders, hosts=2):
        wait_until(lambda: readable(cluster) == 2, timeout=120)
        time.sleep(15)  # Twice as long as it takes to find that a folder opens.
        assert "works again" not in capfd.readouterr().err
        note.unlink()
        wait_until(lambda: readable(cluster) == len(NAMES), timeout=120)
        assert "works again" in capfd.readouterr().err
