"""The operator's commands after a slip or a mishap: a copied folder, a lost link, a silent host."""

import shutil
import signal
import socket
import ssl
import subprocess

import pytest

from harness import neap, refusal, split_address
from tenants import fill, in_background
from test_credentials import deploy  # noqa: F401
from test_serve import MACHINES
from tools.local_cluster import is_running, wait_until

pytestmark = pytest.mark.release_only


class KnownBug(AssertionError):
    """Only the one check that shows an open bug raises this."""


def names(cluster):
    return {one["name"] for one in cluster.json("db", "list")}


def shakes_hands(address, authority, name):
    with socket.create_connection(address, 60) as link:
        try:
            ssl.create_default_context(cafile=authority).wrap_socket(
                link, server_hostname=name).close()
        except ssl.SSLCertVerificationError:
            return False
        return True


@pytest.mark.parametrize("started_by_04", [False, True])
def test_up_and_down_on_a_copied_folder_leave_the_original_alone(cluster, tmp_path, started_by_04):
    if started_by_04:
        (cluster.dir / ".neap-place").unlink(missing_ok=True)
    # Data files come and go while the nodes run.
    shutil.copytree(cluster.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("*-[0-9]"))
    assert "is a copy" in refusal("up", "--dir", tmp_path / "copy", "--detach")
    assert "is a copy" in refusal("down", "--dir", tmp_path / "copy")
    assert all(is_running(node["pid"]) for node in cluster.nodes())


def test_a_folder_that_is_renamed_keeps_its_nodes_though_a_copy_takes_its_path(cluster, tmp_path):
    pids, path = [node["pid"] for node in cluster.nodes()], cluster.dir
    cluster.kill("host", "worker")  # A host would notice.
    cluster.pause("etcd-0")
    cluster.dir = path.rename(tmp_path / "moved")
    shutil.copytree(cluster.dir, path, ignore=shutil.ignore_patterns("*-[0-9]"))
    assert "is a copy" in refusal("down", "--dir", path)
    cluster.down()
    assert not any(map(is_running, pids))


def test_a_drain_says_that_a_silent_host_has_erased_nothing(start_cluster):
    cluster = start_cluster("--hosts", 4)
    cluster.create("acme")
    host = cluster.json("db", "show", "acme")["wanted"][1]
    cluster.kill(host)
    said = cluster.run("host", "drain", host).stdout
    assert f"{host} does not answer. What lies there is not erased." in said
    assert cluster.json("host", "drain", host)["not_erased"] == [host]
    cluster.up()
    wait_until(lambda: cluster.json("host", "drain", host)["not_erased"] == [], 120)


def test_verify_finds_bytes_that_were_appended(cluster):
    fill(cluster.create("acme"), 2000)
    cluster.run("db", "purge", "acme", "--wait")
    for file in (cluster.dir / "host-1" / "files").iterdir():
        with file.open("ab") as opened:
            opened.write(b"x")
    done = cluster.run("db", "verify", "acme", check=False)
    assert done.returncode == 1 and "host-1" in done.stdout + done.stderr
    wait_until(lambda: cluster.run("db", "verify", "acme", check=False).returncode == 0, 120)


def test_a_tenants_certificate_whose_link_leads_nowhere_is_kept(start_cluster, tmp_path):
    cluster = start_cluster("--tls")
    volume, trusted = tmp_path / "volume", tmp_path / "trusted.pem"
    volume.mkdir()
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "900",
                    "-subj", "/CN=kv.example", "-addext", "subjectAltName=DNS:kv.example",
                    "-keyout", volume / "key.pem", "-out", volume / "cert.pem"],
                   check=True, capture_output=True)
    shutil.copy(volume / "cert.pem", trusted)
    for name in ("key.pem", "cert.pem"):
        (cluster.dir / "credentials" / f"tenants-{name}").symlink_to(volume / name)

    def shown():
        return shakes_hands(split_address(cluster.node("host-0")["client"]), trusted, "kv.example")

    def reported():
        return "tenants-cert.pem: No such file" in (cluster.dir / "logs/host-0.log").read_text()

    wait_until(shown, 60)
    volume.rename(tmp_path / "unmounted")
    wait_until(lambda: reported() or not shown(), 60)
    assert shown()
    (cluster.dir / "credentials" / "tenants-cert.pem").unlink()
    wait_until(lambda: not shown(), 60)


def test_a_name_that_is_set_aside_creates_none_of_the_others(start_cluster):
    cluster = start_cluster("--hosts", 4)
    cluster.create("acme").set("key", "value")
    # One host misses the drop, the others lose their folders, and the catalog is lost.
    stale, *others = cluster.json("db", "show", "acme")["wanted"][::-1]
    cluster.kill(stale)
    cluster.run("db", "drop", "acme", "--yes")
    cluster.kill("etcd", *others)
    for node in ("etcd-0", *others):
        shutil.rmtree(cluster.dir / node)
    cluster.up()
    cluster.run("catalog", "rebuild", check=False)
    done = cluster.run("db", "create", "bolt", "acme", "cork", check=False)
    assert "a database named 'acme' that the catalog lacks" in done.stderr
    assert names(cluster) <= {"acme"}


def test_etcd_replace_works_once_the_majority_has_come_back(deploy, port):  # noqa: F811
    fleet = deploy(False)
    replace = ("etcd", "replace", "etcd-1", "--to", "127.0.0.4", "--dir", fleet.site,
               "--port", port)

    def members_up():
        return sum(one["up"] and not one["alarms"] for one in fleet.cluster.json("status")["etcd"])

    wait_until(lambda: members_up() == 3, 120, every=1)
    fleet.nodes["etcd-1"].kill()
    fleet.nodes["etcd-1"].wait()
    fleet.nodes["etcd-2"].send_signal(signal.SIGSTOP)
    neap(*replace, "--majority-lost")
    fleet.nodes["etcd-2"].send_signal(signal.SIGCONT)
    wait_until(lambda: members_up() == 2, 120, every=1)

    assert "It joins by itself" in neap(*replace).stdout
    shutil.copytree(fleet.site / "machines/127.0.0.4", fleet.machines / "127.0.0.4")
    fleet.configs["etcd-1"] = fleet.machines / "127.0.0.4/etcd-1.toml"
    fleet.start("etcd-1")
    wait_until(lambda: members_up() == 3, 120, every=1)


@pytest.mark.xfail(reason="bug 21.44: a db create that was killed can't be run again",
                   raises=KnownBug, strict=True)
def test_a_create_that_is_killed_can_be_run_again(cluster):
    wanted = [f"tenant-{number}" for number in range(600)]
    with in_background(cluster, "db", "create", *wanted):
        wait_until(lambda: names(cluster), 120, every=0)
    done = cluster.run("db", "create", *wanted, check=False)
    if done.returncode != 0:
        raise KnownBug(done.stderr)


def test_tenants_can_reach_a_moved_host_over_tls(deploy, port):  # noqa: F811
    """Bug 21.46."""
    fleet, new = deploy(True), "127.0.0.4"
    fleet.restart("host-2", "--client-tls", "true", "--client", f"{new}:{port + 20}",
                  "--http", f"{new}:{port + 21}", "--peer", f"{new}:{port + 22}")
    wait_until(lambda: (f"{new}:{port + 20}", "up") in [
        (host["client"], host["state"]) for host in fleet.cluster.json("host", "list")], 120)
    neap("credentials", "renew", "--dir", fleet.site)
    shutil.copytree(fleet.site / "machines" / new / "credentials",
                    fleet.site / "machines" / MACHINES[2] / "credentials", dirs_exist_ok=True)
    fleet.copy_out(MACHINES[2])
    assert shakes_hands((new, port + 20), fleet.cluster.authority, new)

    neap("credentials", "rotate", "--dir", fleet.site)
    assert len({(fleet.site / "machines" / machine / "credentials/ca.pem").read_text()
                for machine in (new, MACHINES[0])}) == 1
