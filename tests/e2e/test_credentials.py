"""Credentials that are replaced while the cluster serves."""

import contextlib
import json
import os
import shutil
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from harness import NEAP, Cluster, neap, refusal, split_address
from test_serve import MACHINES, all_ready, all_up, init, serving
from tools.local_cluster import wait_until

TOOK_UP = "took up its new credentials"


class Deployment:
    """Machines that have copies of their folders, as real ones do."""

    def __init__(self, folder, port, running, tls):
        self.site, self.machines, self.running = folder / "site", folder / "machines", running
        init(self.site, port)
        shutil.copytree(self.site / "machines", self.machines)
        self.cluster = Cluster(self.site)
        self.flags = ["--tls", "true"] if tls else []
        if tls:
            self.cluster.file.write_text(
                self.cluster.file.read_text().replace('"etcd": [', '"tls": true, "etcd": [', 1))
        self.configs = {config.stem: config for config in self.machines.glob("*/*.toml")}
        self.nodes = {}
        for name in self.configs:
            self.start(name)
        wait_until(lambda: all_up(self.cluster))

    def start(self, name, *flags, **options):
        log = self.running.enter_context(self.configs[name].with_suffix(".log").open("a"))
        flags = [] if name.startswith("etcd") else [*self.flags, *flags]
        self.nodes[name] = self.running.enter_context(
            serving(self.configs[name], *flags, stderr=log, **options))

    def restart(self, name, *flags, **options):
        self.nodes[name].terminate()
        self.nodes[name].wait()
        self.start(name, *flags, **options)

    def said(self, name, words):
        return self.configs[name].with_suffix(".log").read_text().count(words)

    def copy_out(self, *machines):
        for machine in machines or MACHINES:
            nodes = [name for name, config in self.configs.items()
                     if config.parent.name == machine and not name.startswith("etcd")]
            before = {name: self.said(name, TOOK_UP) for name in nodes}
            fresh = self.site / "machines" / machine / "credentials"
            shutil.copytree(fresh, self.machines / machine / "credentials", dirs_exist_ok=True)
            wait_until(lambda: all(self.said(name, TOOK_UP) > before[name] for name in nodes))

    def restart_etcd(self):
        for member in self.cluster.names("etcd"):
            self.restart(member)
            wait_until(lambda: [one["up"] and not one["alarms"]
                                for one in self.cluster.json("status")["etcd"]] == [True] * 3)

    def lose_catalog(self):
        members = self.cluster.names("etcd")
        for member in members:
            self.nodes[member].kill()
            self.nodes[member].wait()
            shutil.rmtree(self.configs[member].parent / "data" / member)
        for member in members:
            self.start(member)

    def doctor(self):
        return self.cluster.run("doctor", check=False).stdout


@pytest.fixture
def deploy(tmp_path, port):
    with contextlib.ExitStack() as running:
        yield lambda tls: Deployment(tmp_path, port, running, tls)


@pytest.mark.parametrize("tls", [True, False])
def test_the_authority_and_secret_are_replaced_and_no_step_comes_too_soon(deploy, tmp_path, tls):
    fleet = deploy(tls)
    cluster, rotate = fleet.cluster, ["credentials", "rotate", "--dir", fleet.site]
    tenant = cluster.create("acme")
    shutil.copytree(fleet.site, tmp_path / "leaked")

    assert "Step 1 of 3" in neap(*rotate).stdout
    fleet.copy_out(*MACHINES[:2])
    assert "cut off etcd" in refusal(*rotate)
    fleet.restart_etcd()
    assert "host-2" in refusal(*rotate)
    assert tenant.incr("count") == 1
    fleet.copy_out(MACHINES[2])
    fleet.restart_etcd()

    assert "Step 2 of 3" in neap(*rotate).stdout
    fleet.copy_out(MACHINES[0])
    assert "cut off" in refusal(*rotate)
    cluster.run("db", "purge", "acme", "--wait")
    fleet.copy_out(*MACHINES[1:])

    assert "Step 3 of 3" in neap(*rotate).stdout
    fleet.copy_out()
    fleet.restart_etcd()
    assert tenant.incr("count") == 2
    assert "no host answers" in Cluster(tmp_path / "leaked").run("status", check=False).stderr

    fleet.restart("host-0")
    wait_until(lambda: all_ready(cluster))
    cluster.run("db", "move", "acme", "--to", "host-0")
    assert cluster.redis("acme", "host-0").incr("count") == 3


def test_no_step_comes_too_soon_while_the_catalog_is_lost(deploy):
    fleet = deploy(True)
    rotate = ["credentials", "rotate", "--dir", fleet.site]
    fleet.cluster.create("acme")
    neap(*rotate)
    # Its machine's member of etcd gets the new files, but it does not take them up.
    fleet.nodes["host-2"].kill()
    for machine in MACHINES:
        shutil.copytree(fleet.site / "machines" / machine / "credentials",
                        fleet.machines / machine / "credentials", dirs_exist_ok=True)
    fleet.lose_catalog()
    wait_until(lambda: "etcd at" not in (why := refusal(*rotate)) and "host-2" in why)


def test_renew_does_not_claim_every_machine_while_the_catalog_is_lost(deploy):
    """Bug 24.41."""
    fleet = deploy(False)
    renew = ["credentials", "renew", "--dir", fleet.site]
    fleet.cluster.create("acme")
    assert "Every machine" in neap(*renew).stdout
    fleet.lose_catalog()
    wait_until(lambda: "was lost" in fleet.cluster.json("status")["catalog"])
    said = neap(*renew).stdout
    assert "Every machine" not in said and "may have been left out" in said
    assert json.loads(neap(*renew, "--json").stdout)["complete"] is False
    fleet.cluster.run("catalog", "rebuild")
    assert "Every machine" in neap(*renew).stdout


@pytest.mark.parametrize("command, done", [("rotate", "Step 1 of 3"), ("renew", "Every machine")])
def test_a_run_that_was_killed_between_key_and_certificate_is_run_again(deploy, command, done):
    """Bug 24.40."""
    fleet = deploy(True)
    shutil.copy(fleet.site / "machines" / MACHINES[0] / "credentials/key.pem",
                fleet.site / "credentials/key.pem")
    assert "key values mismatch" in fleet.cluster.run("status", check=False).stderr
    # A step is refused until every node has registered.
    wait_until(lambda: done in neap("credentials", command, "--dir", fleet.site,
                                    check=False).stdout)
    assert fleet.cluster.json("status")["catalog"] == "ok"


def test_a_renewal_that_is_killed_leaves_no_secret_outside_the_site(tmp_path, port):
    """Bug 30.177."""
    site, scratch = tmp_path / "site", tmp_path / "scratch"
    init(site, port)
    scratch.mkdir()
    before = set(site.rglob("*"))
    etcd = json.loads((site / "cluster.json").read_text())["etcd"][0]
    with socket.create_server(split_address(etcd.rpartition("/")[2])):
        with subprocess.Popen([NEAP, "credentials", "renew", "--dir", site],
                              env={**os.environ, "TMPDIR": str(scratch)}) as command:
            wait_until(lambda: any(scratch.rglob("cert.pem"))
                       or any((site / "authority").rglob("cert.pem")))
            command.kill()
    assert not list(scratch.iterdir())
    neap("credentials", "renew", "--dir", site)
    assert set(site.rglob("*")) == before


def test_a_certificate_that_is_ending_is_named_and_renewed(deploy):
    fleet = deploy(True)
    assert "certificate" not in fleet.doctor()
    neap("credentials", "renew", "--dir", fleet.site, "--valid-for", "20d")
    fleet.copy_out(MACHINES[1])
    assert "A certificate of host-1 ends" in fleet.doctor()

    neap("credentials", "renew", "--dir", fleet.site)
    half = f"{MACHINES[1]}/credentials/key.pem"
    shutil.copy(fleet.site / "machines" / half, fleet.machines / half)
    wait_until(lambda: "host-1 can't use its credentials" in fleet.doctor())
    fleet.copy_out(MACHINES[1])
    assert "certificate" not in fleet.doctor() and "credentials" not in fleet.doctor()


def test_new_credentials_are_taken_up_though_one_read_of_them_failed(deploy, tmp_path):
    fleet = deploy(True)
    folder = fleet.machines / MACHINES[1] / "credentials"
    secret, first, second = folder / "secret", tmp_path / "first", tmp_path / "second"
    for name, config in fleet.configs.items():
        if config.parent == folder.parent and name != "host-1":
            fleet.nodes[name].kill()
    text = secret.read_bytes() + b"\n"
    (tmp_path / "new").write_bytes(text)

    def put_in_place(file):
        os.link(file, tmp_path / "next")
        os.replace(tmp_path / "next", secret)

    os.mkfifo(first), os.mkfifo(second), put_in_place(first)
    with first.open("wb") as seen_to_differ:
        put_in_place(second)
        seen_to_differ.write(text)
    with second.open("wb"):  # It loads nothing from this.
        put_in_place(tmp_path / "new")
    wait_until(lambda: fleet.said("host-1", TOOK_UP))
    assert fleet.said("host-1", "keeping its earlier credentials") == 1


@pytest.mark.release_only  # A sanitizer's runtime must come before any preloaded library.
def test_one_clock_that_leaps_past_the_end_of_the_certificates_stops_nothing(deploy, tmp_path):
    library, leap = tmp_path / "leap.so", tmp_path / "leap"
    source = Path(__file__).with_name("leap.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, source], check=True)
    fleet = deploy(True)
    fleet.restart("host-1", env={**os.environ, "LD_PRELOAD": str(library), "LEAP": str(leap)})
    wait_until(lambda: all_ready(fleet.cluster))
    fleet.cluster.create("acme").set("key", "value")
    fleet.cluster.run("db", "move", "acme", "--to", "host-1")

    leap.touch()
    fleet.cluster.run("db", "purge", "acme", "--wait")
    assert fleet.cluster.json("db", "show", "acme")["primary"] == "host-1"
    assert "clock of host-1" in fleet.doctor()


def test_tenants_are_shown_the_operators_own_certificate_which_makes_no_member(deploy):
    fleet = deploy(True)
    fleet.restart("host-0", "--client-tls", "true")
    host, keys = fleet.cluster.node("host-0"), fleet.machines / MACHINES[0] / "credentials"

    def issue():
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "90",
                        "-subj", "/CN=kv.example", "-addext", "subjectAltName=DNS:kv.example",
                        "-keyout", keys / "tenants-key.pem", "-out", keys / "tenants-cert.pem"],
                       check=True, capture_output=True)
        return ssl.create_default_context(cafile=keys / "tenants-cert.pem")

    def answer(context, address):
        try:
            with context.wrap_socket(socket.create_connection(split_address(address), 10),
                                     server_hostname="kv.example") as link:
                link.sendall(b"PING\r\n")
                return link.recv(100).decode()
        except OSError as error:
            return str(error)

    for _ in range(2):
        tenant = issue()
        wait_until(lambda: "NOAUTH" in answer(tenant, host["client"]))

    tenant.check_hostname, tenant.verify_mode = False, ssl.CERT_NONE
    tenant.load_cert_chain(keys / "tenants-cert.pem", keys / "tenants-key.pem")
    assert "unknown ca" in answer(tenant, host["peer"])


def test_a_machine_that_is_used_again_gets_new_credentials(tmp_path, port):
    def move_etcd(machine):
        neap("etcd", "replace", "etcd-1", "--to", machine, "--dir", tmp_path, "--port", port,
             "--majority-lost")

    def key(machine):
        return (tmp_path / "machines" / machine / "credentials/key.pem").read_text()

    init(tmp_path, port)
    move_etcd("127.0.0.4")
    lost, in_use = key("127.0.0.4"), key(MACHINES[0])
    move_etcd("127.0.0.5")
    move_etcd("127.0.0.4")
    assert key("127.0.0.4") != lost
    assert key(MACHINES[0]) == in_use
