"""Clusters that the real versions 0.1 to 0.4 made are refused, and then migrate whole."""

import base64
import contextlib
import hashlib
import json
import os
import pty
import shutil
import subprocess
import time
from pathlib import Path

import pytest

import harness
import stored
from harness import NEAP, PASSWORD, ROOT, Cluster, neap, refusal
from tools.local_cluster import is_running, wait_until

RELEASE = Path(os.environ.get("NEAP_RELEASE", ROOT / "build" / "release"))
MIGRATED = ["0.1", "0.2", "0.3", "0.4"]
PROGRAMS = {version: RELEASE / version / "neap" for version in [*MIGRATED, "0.5"]}
PROGRAMS["0.1"] = RELEASE / "neap"
COMMAND = "neap upgrade --offline"
DATA = {f"key-{i:04}".encode(): os.urandom(60) * 2 for i in range(4000)}


def only(*versions):
    return pytest.mark.parametrize("version", versions, indirect=True)


class KnownBug(AssertionError):
    """Only the one check that shows an open bug raises this."""


@contextlib.contextmanager
def running(version):
    """The harness runs that release meanwhile."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(harness, "NEAP", str(PROGRAMS[version]))
        yield


@pytest.fixture(params=MIGRATED)
def version(request):
    if not PROGRAMS[request.param].exists():
        stop = pytest.fail if os.environ.get("CI") else pytest.skip
        stop(f"packaging/build-release has not built version {request.param}")
    return request.param


@pytest.fixture
def old(version, tmp_path, port):
    """A running cluster of that version. Half of acme's keys are only in the logs."""
    cluster = Cluster(tmp_path / "cluster")
    try:
        with running(version):
            cluster.up("--port", port, "--workers", 1)
            client = cluster.create("acme")
            client.mset({"deleted": "secret", **{key: DATA[key] for key in list(DATA)[::2]}})
            cluster.run("db", "purge", "acme", "--wait")
            client.mset({key: DATA[key] for key in list(DATA)[1::2]})
            client.delete("deleted")
        yield cluster
    finally:
        cluster.down()
    cluster.check_logs()


def digest(*folders):
    return {path: path.is_file() and hashlib.sha256(path.read_bytes()).digest()
            for folder in folders for path in folder.rglob("*")}


def catalog(cluster):
    items = stored.etcd(cluster, "range", key=b"neap/", range_end=b"neap0")["kvs"]
    return {base64.b64decode(item["key"]): item["mod_revision"] for item in items}


def host_folders(cluster):
    return [cluster.dir / name for name in cluster.names("host")]


def serve(cluster, name):
    return "serve", cluster.node(name)["role"], "--config", cluster.dir / "config" / f"{name}.toml"


def as_on_real_machines(cluster, folder):
    """A cluster file that says nothing of processes or folders."""
    file = json.loads(cluster.file.read_text())
    file["credentials"] = str(cluster.dir / "credentials")
    for node in file["nodes"]:
        del node["dir"], node["pid"], node["started"]
    (folder / "real.json").write_text(json.dumps(file))
    return folder / "real.json"


def check_whole(cluster):
    for host in cluster.names("host"):
        assert cluster.redis("acme", host).mget(["deleted", *DATA]) == [None, *DATA.values()]
        assert (cluster.dir / host / "label").read_text().startswith("format 7\n")
    assert cluster.json("upgrade")["finished"]
    assert cluster.redis("acme").rpush("new kind of key", "value")
    cluster.run("db", "purge", "acme", "--wait")
    cluster.run("db", "verify", "acme")


def test_until_it_is_migrated_nothing_changes_a_byte(old, version, tmp_path):
    assert "is still running" in old.run("upgrade", "--offline", check=False).stderr
    old.kill("host", "worker")
    shutil.rmtree(old.dir / "host-2")
    (old.dir / "host-2").mkdir()
    before = digest(*host_folders(old)), catalog(old)
    for name in ("host-0", "host-2", "worker-0"):
        assert COMMAND in refusal(*serve(old, name))
    for command in (["status"], ["db", "list"], ["db", "create", "other"], ["upgrade"],
                    ["upgrade", "--finish"], ["catalog", "rebuild"],
                    ["host", "remove", "host-2", "--yes"]):
        assert COMMAND in refusal(*command, "--cluster", old.file), command
    assert (digest(*host_folders(old)), catalog(old)) == before

    old.down()
    before = digest(old.dir)
    assert COMMAND in refusal("up", "--dir", old.dir, "--detach", "--interval", "1h")
    assert digest(old.dir) == before

    with running(version):
        old.up()
    assert old.redis("acme").mget(list(DATA)) == list(DATA.values())


def test_a_local_cluster_migrates_whole_and_keeps_its_old_program_out(old, version):
    old.kill("host", "worker", "etcd")
    assert json.loads(neap("upgrade", "--offline", "--dir", old.dir, "--json").stdout) == {
        "format": 7, "newest_format": 7, "finished": True, "migrated": True}
    assert not is_running(old.node("etcd-0")["pid"])
    old.up()
    check_whole(old)
    assert not old.json("upgrade", "--offline")["migrated"]

    old.kill("host-0")
    with running(version):
        assert "format 7" in refusal(*serve(old, "host-0"))


@pytest.mark.release_only
@only("0.2", "0.3", "0.4", pytest.param("0.1", marks=pytest.mark.xfail(
    reason="bug 12.44: nothing makes a host of 0.1 exit", raises=KnownBug, strict=True)))
def test_hosts_that_were_only_paused_for_the_migration_exit(old, version, tmp_path):
    """Bug 12.44. A service manager then starts them from the new package."""
    described, paused = as_on_real_machines(old, tmp_path), ["host-1", "host-2"]
    old.pause(*old.names("host"))
    old.kill("host-0", "worker-0")
    neap("upgrade", "--offline", "--all-stopped", "--cluster", described)
    old.resume(*paused)
    try:
        wait_until(lambda: not any(is_running(old.node(host)["pid"]) for host in paused),
                   20 if version == "0.1" else 60)
    except TimeoutError as error:
        raise KnownBug("they still run") from error
    assert version != "0.2" or all("so this process gives way" in old.log(host) for host in paused)
    with contextlib.ExitStack() as nodes:
        for host in old.names("host"):
            node = nodes.enter_context(subprocess.Popen([NEAP, *serve(old, host)]))
            nodes.callback(node.kill)
        wait_until(lambda: old.json("db", "show", "acme")["state"] == "serving")


@only("0.1", "0.2", "0.4")
def test_on_real_machines_the_operator_vouches_for_silent_nodes(old, tmp_path):
    migrate = ("upgrade", "--offline", "--cluster", as_on_real_machines(old, tmp_path))
    old.kill("host-0", "host-1")
    assert "still answer: host-2, worker-0." in refusal(*migrate, "--all-stopped")
    old.kill("worker-0")
    old.pause("host-2")
    before = catalog(old)
    assert "host-0, host-1, host-2, worker-0. Make sure" in refusal(*migrate)
    assert catalog(old) == before
    old.kill("host-2")
    neap(*migrate, "--all-stopped")

    with contextlib.ExitStack() as nodes:
        for name in old.names("host", "worker"):
            log = nodes.enter_context((old.dir / "logs" / f"{name}.log").open("a"))
            nodes.callback(nodes.enter_context(
                subprocess.Popen([NEAP, *serve(old, name)], stderr=log)).kill)
        wait_until(lambda: old.run("db", "verify", "acme", check=False).returncode == 0, every=0.5)
        check_whole(old)


@only("0.1", "0.2", "0.4")
def test_the_migration_and_the_first_start_can_be_killed(old, tmp_path):
    """tests/admin/migration_test.cc cuts it off after each single write."""
    old.kill("host", "worker")
    command = [NEAP, "upgrade", "--offline", "--dir", old.dir]
    for key in (b"neap/upgraded", b"neap/directory/format"):
        before = catalog(old).get(key)
        with subprocess.Popen(command, stdin=subprocess.DEVNULL) as migration:
            wait_until(lambda: migration.poll() is not None or catalog(old).get(key) != before,
                       every=0)
            migration.kill()
    old.kill("etcd")
    old.run("upgrade", "--offline")

    with subprocess.Popen([NEAP, *serve(old, "etcd-0")], stderr=subprocess.DEVNULL) as etcd:
        try:
            wait_until(lambda: old.run("upgrade", check=False).returncode == 0, every=0.2)
            for name, path in (("host-0", "log"), ("host-1", "label"), ("host-2", "label-spare")):
                def look(watched=old.dir / name / path):
                    return watched.exists() and watched.stat().st_mtime_ns

                before = look()
                with subprocess.Popen([NEAP, *serve(old, name)], stderr=subprocess.DEVNULL) as host:
                    try:
                        wait_until(lambda: look() != before, every=0)
                    finally:
                        host.kill()
        finally:
            etcd.kill()
    old.up()
    check_whole(old)


def test_an_old_disk_and_an_old_backup_turn_up_later(old, version, tmp_path):
    with running(version):
        old.run("db", "backup", "acme", "--to", tmp_path / "backup")
    old.down()
    shutil.copytree(old.dir / "host-0", tmp_path / "old-disk")
    old.run("upgrade", "--offline")
    old.up()
    old.redis("acme").set("later", "value")
    old.kill("host-0")
    shutil.rmtree(old.dir / "host-0")
    shutil.move(tmp_path / "old-disk", old.dir / "host-0")
    old.up()
    assert old.redis("acme").get("later") == b"value"
    old.run("db", "move", "acme", "--to", "host-0")
    assert old.redis("acme").get("later") == b"value"
    check_whole(old)
    old.run("db", "restore", "back", "--from", tmp_path / "backup", "--password", PASSWORD)
    assert old.redis("back").mget(["later", *DATA]) == [None, *DATA.values()]


def test_an_old_cluster_whose_catalog_is_lost_migrates_and_is_rebuilt(old):
    old.down()
    shutil.rmtree(old.dir / "etcd-0")
    assert COMMAND in refusal("up", "--dir", old.dir, "--detach")
    assert "neap catalog rebuild" in old.neap("upgrade", "--offline")
    old.up()
    old.run("catalog", "rebuild")
    old.run("upgrade", "--finish")
    check_whole(old)


@only("0.1", "0.2")
def test_a_purge_does_not_vouch_for_a_host_that_the_old_release_removed(old, version):
    with running(version):
        old.up("--hosts", 4)
        old.kill("host-2")
        old.run("host", "remove", "host-2", "--yes")
    old.down()
    old.run("upgrade", "--offline")
    old.up()
    elsewhere = old.json("db", "purge", "acme", "--wait")["elsewhere"]
    assert elsewhere["unknown"]
    assert elsewhere["removed_hosts"] == ([] if version == "0.1" else ["host-2"])


@only("0.1")
def test_version_01_cannot_run_a_cluster_that_has_been_migrated(old, version):
    """Bug 20.27. It reads no format, and would make backups that purges know nothing of."""
    old.kill("host")
    old.kill("worker")
    on_another_machine = old.file.read_text()
    old.run("upgrade", "--offline")
    with running(version):
        assert "is not a cluster file" in refusal("up", "--dir", old.dir, "--detach")
    migrated = old.file.read_text()
    old.file.write_text(on_another_machine)
    with contextlib.ExitStack() as nodes:
        for host in old.names("host"):
            config = old.dir / "config" / f"{host}.toml"
            command = [PROGRAMS[version], "serve", "host", "--config", config]
            node = nodes.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
            nodes.callback(node.kill)
            assert any("serving" in line for line in node.stderr)
        with running(version):
            assert old.run("db", "create", "later", check=False).returncode == 1
    old.file.write_text(migrated)
    old.up()
    assert old.create("later").incr("count") == 1


@only("0.1")
def test_purges_allow_for_version_01_after_a_migration_without_a_catalog(old, version):
    """Bug 20.27. Then only the cluster file keeps it out, and each machine has its own."""
    with running(version):
        old.down()
    shutil.rmtree(old.node("etcd-0")["dir"])
    on_another_machine = old.file.read_text()
    neap("upgrade", "--offline", "--dir", old.dir)
    with running(version):
        assert "is not a cluster file" in refusal("up", "--dir", old.dir, "--detach")
        old.file.write_text(on_another_machine)
        old.up()
        old.run("catalog", "rebuild")
        old.create("later")
        old.down()
    neap("upgrade", "--offline", "--dir", old.dir)
    old.up()
    assert "every copy" not in old.run("db", "purge", "later", "--wait").stdout


@pytest.mark.release_only
@pytest.mark.xfail(reason="bug 20.27: an empty catalog has nothing that keeps 0.1 out",
                   raises=KnownBug, strict=True)
@only("0.1")
def test_version_01_cannot_run_a_cluster_that_was_migrated_without_a_catalog(old, version):
    with running(version):
        old.down()
    shutil.rmtree(old.node("etcd-0")["dir"])
    on_another_machine = old.file.read_text()
    neap("upgrade", "--offline", "--dir", old.dir)
    old.file.write_text(on_another_machine)
    with running(version):
        neap("up", "--dir", old.dir, "--detach", check=False)
        old.run("catalog", "rebuild", check=False)
        if old.run("db", "create", "later", check=False).returncode == 0:
            raise KnownBug("0.1 created a database")


def begin_queues(cluster):
    """Under version 0.2. The two families store their expiries alike."""
    cluster.create("jobs", "--families", "queues,limits")
    cluster.run("db", "set", "jobs", "--default-ttl", "1h")
    queues, limits = cluster.redis("jobs", family=0), cluster.redis("jobs", family=1)
    wait_until(lambda: queues.set("probe", 1) and queues.ttl("probe") > 0)
    queues.rpush("key", 1)
    limits.rpush("key", 1)
    limits.expire("key", 3600)


def a_push_renews(cluster, database):
    """For each family."""
    def renews(client):
        ends = client.execute_command("PEXPIRETIME", "key")
        time.sleep(0.01)
        assert client.rpush("key", 2) == 2
        return client.execute_command("PEXPIRETIME", "key") > ends

    return [renews(cluster.redis(database, family=family)) for family in range(2)]


@only("0.2")
def test_the_operator_says_whose_old_expiries_are(old, version, tmp_path):
    with running(version):
        begin_queues(old)
        old.run("db", "backup", "jobs", "--to", tmp_path / "backup")
    old.kill("host", "worker")
    before = catalog(old)
    migrate = ("upgrade", "--offline", "--dir", old.dir)
    message = refusal(*migrate)
    assert "jobs/queues, jobs/limits." in message and "--old-expiries" in message
    assert ": jobs/limits." in refusal(*migrate, "--old-expiries", "jobs/queues=family")
    assert "jobs/queus" in refusal(*migrate, "--old-expiries", "tenant,jobs/queus=family")
    assert catalog(old) == before
    neap(*migrate, "--old-expiries", "tenant", "--old-expiries", "jobs/queues=family")
    old.up()
    assert a_push_renews(old, "jobs") == [True, False]
    assert "The old expiries in queues are the family's." in old.neap("db", "show", "jobs")

    restore = ("db", "restore", "back", "--from", tmp_path / "backup", "--cluster", old.file)
    assert "--old-expiries back/queues=family" in refusal(*restore)
    keyboard, terminal = pty.openpty()
    with open(keyboard, "wb", buffering=0) as keys, open(terminal) as stdin:
        keys.write(b"tenant\nfamily\n")
        assert "back/limits has a default TTL of 1h" in neap(*restore, stdin=stdin).stderr
    assert a_push_renews(old, "back") == [False, True]


@only("0.2")
def test_it_asks_too_if_version_03_made_the_last_upgrade(old, version):
    with running(version):
        begin_queues(old)
    old.kill("host", "worker")
    with running("0.3"):
        old.up()
        old.run("upgrade", "--finish")
    old.kill("host", "worker")
    assert "--old-expiries" in refusal("upgrade", "--offline", "--cluster", old.file)
    old.run("upgrade", "--offline", "--old-expiries", "jobs=family,jobs/limits=tenant")
    old.up()
    assert a_push_renews(old, "jobs") == [True, False]
    check_whole(old)


@only("0.3", "0.4")
def test_it_asks_nothing_about_a_later_cluster_and_its_purges_know_every_copy(old, version):
    with running(version):
        begin_queues(old)
    old.down()
    old.run("upgrade", "--offline")
    old.up()
    assert a_push_renews(old, "jobs") == [True, False]
    assert not old.json("db", "purge", "acme", "--wait")["elsewhere"]["unknown"]


@only("0.3", "0.4")
def test_the_way_through_the_last_release_needs_no_migration(old):
    """A host that is given this version too soon names that way, and is taken back."""
    with running("0.5"):
        old.restart("host", "worker")
        old.kill("host-0")
    before = digest(old.dir / "host-0")
    message = refusal(*serve(old, "host-0"))
    assert COMMAND in message and "version 0.5" in message
    assert digest(old.dir / "host-0") == before
    with running("0.5"):
        old.up()
        old.run("upgrade", "--finish")
    old.restart("host", "worker")
    old.run("upgrade", "--finish")
    check_whole(old)
