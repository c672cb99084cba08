"""What an operator does when the cluster cannot safely go on alone."""

import json
import collections
import shutil
import signal
from pathlib import Path

from harness import PASSWORD, neap, refusal
from resp import Connection, is_error
from tenants import fill, holds, live_writes, serves
from tools.local_cluster import wait_until


def lose_catalog(cluster):
    """Leaves etcd down, with nothing to start from."""
    etcd, = cluster.nodes("etcd")
    cluster.kill(etcd["name"])
    shutil.rmtree(etcd["dir"])


def even_out_primaries(cluster):
    """Leaves no step for a round of balancing to take, and no database pinned."""
    while True:
        placed = {one["name"]: one["replicas"] for one in cluster.json("db", "list")}
        led = collections.Counter(hosts[0] for hosts in placed.values())
        steps = [(name, host) for name, hosts in placed.items() for host in hosts
                 if led[hosts[0]] > led[host] + 1]
        if not steps:
            return
        name, host = steps[0]
        cluster.run("db", "move", name, "--to", host)
        cluster.run("db", "set", name, "--unpin")


def test_the_fleet_can_be_seen_with_etcd_down(cluster):
    cluster.create("acme")
    cluster.kill(*cluster.names("etcd"))
    status = cluster.json("status")
    assert status["databases"]["serving"] == 1 and status["hosts"]["up"] == 3
    assert "cannot read the catalog" in status["catalog"]
    assert cluster.json("db", "show", "acme")["state"] == "serving"
    assert "catalog" in refusal("db", "create", "more", "--cluster", cluster.file)


def test_a_lost_catalog_is_rebuilt_under_writes(start_cluster):
    cluster = start_cluster("--hosts", 4, "--zones", 4, "--interval", "3h")
    cluster.run("db", "create", *(f"db-{i}" for i in range(20)))
    client = cluster.create("acme")
    data = fill(client, 100)
    even_out_primaries(cluster)
    before = [(one["name"], one["replicas"]) for one in cluster.json("db", "list")]
    with live_writes(client):
        lose_catalog(cluster)
        cluster.up()
        assert "catalog rebuild" in cluster.json("status")["catalog"]
        assert "catalog rebuild" in refusal("db", "create", "acme", "--cluster", cluster.file)
        assert cluster.json("catalog", "rebuild")["databases"] == 21
        assert cluster.json("catalog", "rebuild")["present"] == 21
    assert [(one["name"], one["replicas"]) for one in cluster.json("db", "list")] == before
    assert len({host["zone"] for host in cluster.json("host", "list")}) == 4
    assert cluster.json("cluster", "show")["interval_s"] == 3 * 3600

    cluster.create("newcomer")
    primary, follower, _ = cluster.json("db", "show", "acme")["replicas"]
    cluster.kill(primary)
    assert holds(cluster.redis("acme", follower), data)


def test_after_a_power_loss_that_took_the_catalog_everyone_is_told_the_truth(cluster):
    cluster.create("acme").set("k", "v")
    cluster.kill("host")
    lose_catalog(cluster)
    assert "catalog rebuild" in cluster.run("up", "--dir", cluster.dir, "--detach").stderr
    client = Connection(cluster.node("host-0")["client"])
    assert is_error(client("AUTH", "acme", PASSWORD), "TRYAGAIN")

    cluster.run("catalog", "rebuild")
    wait_until(lambda: serves(cluster.redis("acme")))
    assert cluster.redis("acme").get("k") == b"v"
    wait_until(lambda: is_error(client("AUTH", "nobody", PASSWORD), "WRONGPASS"))


def test_up_does_not_replace_settings_that_were_lost(cluster):
    cluster.run("cluster", "set", "--replace-after", "2h")
    cluster.kill("host")
    lose_catalog(cluster)
    assert "catalog rebuild" in refusal("up", "--dir", cluster.dir, "--detach", "--interval", "1h")
    cluster.up()
    assert "catalog rebuild" in refusal("pool", "pause", "--cluster", cluster.file)
    cluster.run("catalog", "rebuild")
    assert cluster.json("cluster", "show")["replace_after_s"] == 2 * 3600


def test_a_stale_replica_cannot_be_rebuilt_into_power(cluster):
    client = cluster.create("acme")
    client.set("k", "old")
    cluster.kill("host-2")
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "degraded")
    client.set("k", "new")
    cluster.kill("host-0", "host-1")
    lose_catalog(cluster)
    cluster.up()
    cluster.kill("host-0", "host-1")

    done = cluster.run("catalog", "rebuild", check=False)
    assert done.returncode == 1 and "acme stays frozen" in done.stdout
    assert cluster.json("db", "show", "acme")["state"] == "unavailable"
    cluster.up()
    cluster.run("catalog", "rebuild")
    stale = cluster.redis("acme", "host-2")
    wait_until(lambda: serves(stale))
    assert stale.get("k") == b"new"


def test_an_override_rebuilds_without_a_host_which_can_still_return(cluster):
    client = cluster.create("acme")
    client.set("k", "v")
    lose_catalog(cluster)
    cluster.up()
    cluster.kill("host-2")
    assert "--accept-loss" in refusal("catalog", "rebuild", "--cluster", cluster.file)
    assert "--yes" in refusal("catalog", "rebuild", "--accept-loss", "--cluster", cluster.file)
    cluster.run("catalog", "rebuild", "--accept-loss", "--yes")
    wait_until(lambda: serves(client))
    assert client.getset("k", "w") == b"v"
    cluster.up()
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")


def test_the_hosts_that_a_rebuild_did_without_are_named_until_they_are_wiped(start_cluster):
    """Bug 25.3. Their database is in no record, so no row of `purges` stood for it."""
    cluster = start_cluster("--hosts", 6)
    cluster.create("acme").set("k", "secret")
    silent = cluster.json("db", "show", "acme")["replicas"]
    others = sorted(set(cluster.names("host")) - set(silent))
    cluster.run("cluster", "set", "--replace-after", "2h")  # So each host stores the directory.
    cluster.kill(*cluster.names("host"))
    lose_catalog(cluster)
    cluster.up()
    cluster.kill(*silent)
    cluster.run("catalog", "rebuild", "--accept-loss", "--yes")
    for host in silent:
        cluster.run("host", "remove", host, "--yes")

    def named():
        findings = json.loads(cluster.run("doctor", "--json", check=False).stdout)["findings"]
        by_doctor = [name for one in findings if one["topic"] == "removed host"
                     for name in one["names"]]
        warning = cluster.run("purges").stderr
        assert sorted(by_doctor) == [host for host in sorted(silent + others) if host in warning]
        return sorted(by_doctor)

    assert named() == sorted(silent)
    cluster.run("db", "create", "acme")
    said = cluster.neap("db", "purge", "acme", "--wait")
    assert "every copy" not in said and all(host in said for host in silent)
    while silent:
        cluster.run("host", "remove", silent.pop(), "--wiped", "--yes")
        assert named() == sorted(silent)
    assert "every copy" in cluster.neap("db", "purge", "acme", "--wait")


def test_a_disk_that_is_lost_with_the_catalog_is_not_taken_for_a_drop(cluster):
    data = fill(cluster.create("acme"), 100)
    lose_catalog(cluster)  # First, so that host-0 is still listed as in sync.
    cluster.kill("host-0")
    shutil.rmtree(cluster.node("host-0")["dir"])
    cluster.up()
    assert "--revive acme" in cluster.run("catalog", "rebuild", check=False).stdout
    assert "--revive acme" in cluster.neap("purges")
    assert "--revive acme" in refusal("db", "drop", "acme", "--cluster", cluster.file)
    cluster.run("catalog", "rebuild", "--accept-loss", "--revive", "acme", "--yes")
    wait_until(lambda: serves(cluster.redis("acme")))
    assert holds(cluster.redis("acme"), data)


def test_a_drain_outlasts_a_first_rebuild_from_a_host_that_missed_it(start_cluster):
    cluster = start_cluster("--hosts", 4)
    others = ("host-1", "host-2", "host-3")
    cluster.run("cluster", "set", "--replace-after", "2h")  # So each host stores the directory.
    cluster.kill("host-0")
    cluster.run("host", "drain", "host-3")
    cluster.send_signal(signal.SIGSTOP, *others)
    lose_catalog(cluster)
    cluster.up()
    cluster.run("catalog", "rebuild")
    cluster.send_signal(signal.SIGCONT, *others)
    cluster.run("catalog", "rebuild")
    assert [one["name"] for one in cluster.json("host", "list") if one["draining"]] == ["host-3"]


def test_a_setting_that_is_changed_with_every_host_down_outlasts_the_catalog(cluster):
    cluster.kill("host")
    done = cluster.run("cluster", "set", "--replace-after", "2h", check=False)
    lose_catalog(cluster)
    cluster.up()
    cluster.run("catalog", "rebuild")
    assert done.returncode or cluster.json("cluster", "show")["replace_after_s"] == 2 * 3600


def test_a_catalog_restored_from_a_snapshot_is_refused(cluster, tmp_path):
    cluster.create("acme")
    etcd, = cluster.nodes("etcd")
    cluster.kill(etcd["name"])
    shutil.copytree(etcd["dir"], tmp_path / "snapshot")
    cluster.up()
    cluster.run("db", "set", "acme", "--interval", "1h")
    cluster.down()
    shutil.rmtree(etcd["dir"])
    shutil.copytree(tmp_path / "snapshot", etcd["dir"])
    cluster.up()
    wait_until(lambda: "older than" in cluster.json("status")["catalog"])
    assert "snapshot" in refusal("catalog", "rebuild", "--cluster", cluster.file)

    lose_catalog(cluster)
    cluster.up()
    cluster.run("catalog", "rebuild")
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")
    assert cluster.json("db", "show", "acme")["interval_s"] == 3600


def test_the_last_copy_leads_only_when_an_operator_accepts_loss(cluster):
    client = cluster.create("acme")
    data = fill(client, 100)
    assert "serving" in refusal("db", "accept-loss", "acme", "--yes", "--cluster", cluster.file)
    cluster.down()
    for host in ("host-1", "host-2"):
        shutil.rmtree(cluster.node(host)["dir"])
    cluster.up()
    wait_until(lambda: "neap db accept-loss acme" in cluster.run("status").stdout)
    assert "lost for good" in refusal("db", "accept-loss", "acme", "--cluster", cluster.file)

    assert cluster.json("db", "accept-loss", "acme", "--yes")["primary"] == "host-0"
    assert holds(cluster.redis("acme"), data)


def test_no_loss_is_accepted_while_the_replicas_in_sync_may_still_run(cluster):
    """Bug 21.61. To the command, a pause looks like a partition behind which they serve."""
    cluster.create("acme")
    cluster.kill("host-2")
    wait_until(lambda: set(cluster.json("db", "show", "acme")["in_sync"]) == {"host-0", "host-1"})
    cluster.pause("host-0", "host-1")
    cluster.up()
    accept = "db", "accept-loss", "acme", "--yes"
    message = refusal(*accept, "--cluster", cluster.file)
    assert "host-0, host-1" in message and "--all-stopped" in message
    cluster.kill("host-0", "host-1")  # Their ports show that.
    assert "--all-stopped" not in cluster.run(*accept, "--timeout", "1s", check=False).stderr


def test_a_salvage_waits_for_a_folder_of_files_that_was_replaced(cluster, tmp_path):
    """Bug 22.110. It has the only sound copy."""
    data = fill(cluster.create("acme"), 500)
    cluster.run("db", "purge", "acme", "--wait")
    *others, folder = (Path(node["dir"]) for node in cluster.nodes("host"))
    cluster.kill("host")
    for other in others:
        with max((other / "files").iterdir(), key=lambda run: run.stat().st_size).open("r+b") as f:
            f.write(b"\xa5" * 64)
    (folder / "files").rename(aside := folder.with_name("aside"))
    cluster.up()

    def salvage():
        return cluster.run("db", "salvage", "acme", check=False).stderr
    wait_until(lambda: "did not answer" not in salvage())
    assert f"delete {folder}/files-was-replaced" in salvage()
    (folder / "files-was-replaced").rename(tmp_path / "note")
    assert "Add --yes" in salvage()

    cluster.kill("host-2")
    shutil.move(tmp_path / "note", folder / "files-was-replaced")
    shutil.rmtree(folder / "files")
    aside.rename(folder / "files")
    cluster.up()
    wait_until(lambda: cluster.run("db", "verify", "acme", check=False).returncode == 0)
    assert holds(cluster.redis("acme"), data) and not (folder / "files-was-replaced").exists()


def test_a_last_copy_that_missed_a_split_gives_every_partition_its_keys(cluster):
    data = fill(cluster.create("acme"), 100)
    cluster.kill("host-2")
    cluster.run("db", "set", "acme", "--partitions", 3, "--yes")
    cluster.down()
    for host in ("host-0", "host-1"):
        shutil.rmtree(cluster.node(host)["dir"])
    cluster.up()
    wait_until(lambda: "neap db accept-loss acme" in cluster.run("status").stdout)
    assert "older copy" in refusal("db", "accept-loss", "acme", "--cluster", cluster.file)

    cluster.run("db", "accept-loss", "acme", "--yes")
    wait_until(lambda: cluster.json("db", "show", "acme")["state"] == "serving")
    client = cluster.redis("acme")
    assert {key: client.get(key) for key in data} == data


def test_folders_that_are_emptied_under_their_hosts_are_filled_again(cluster):
    client = cluster.create("acme")
    data = fill(client, 100)
    cluster.run("db", "purge", "acme", "--wait")
    client.set("logged", "only")
    for host in cluster.nodes("host"):
        folder = Path(host["dir"])
        for entry in list(folder.iterdir()):
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink(missing_ok=True)
        wait_until(lambda: any(folder.glob("checkpoints/*")) and any(folder.glob("files/*")))
        wait_until(lambda: neap("db", "verify", "acme", "--cluster", cluster.file,
                                check=False).returncode == 0)
    cluster.kill("host")
    cluster.up()
    wait_until(lambda: serves(cluster.redis("acme")))
    assert holds(cluster.redis("acme"), data) and cluster.redis("acme").exists("logged")
