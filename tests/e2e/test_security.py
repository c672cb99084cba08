"""Credentials and TLS on each link."""

import json
import shutil
import socket
import ssl

import pytest

from harness import Cluster, running_cluster, split_address
from tools.local_cluster import wait_until


@pytest.fixture(scope="module")
def encrypted(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    with running_cluster(folder, "--tls", "--interval", "2s") as started:
        yield started


def exchange(address, request, context=None):
    """All that the server says before it hangs up."""
    reply = b""
    with socket.create_connection(split_address(address), timeout=30) as plain:
        try:
            link = context.wrap_socket(plain, server_hostname="127.0.0.1") if context else plain
            link.sendall(request)
            while more := link.recv(4096):
                reply += more
        except (ssl.SSLError, ConnectionError):
            pass
    return reply


def test_writes_and_rewrites_work_with_tls_on_every_link(encrypted):
    value = bytes(range(256)) * 4096
    encrypted.create("acme").set("key", value)
    wait_until(lambda: encrypted.json("db", "show", "acme")["families"][0]["bytes"] > 0)
    wait_until(lambda: any('finished_jobs_total{kind="rewrite"} 0\n' not in encrypted.get(worker)
                           for worker in encrypted.names("worker")))
    for host in encrypted.names("host"):
        assert encrypted.redis("acme", host).get("key") == value


def test_a_client_that_closes_its_tls_session_is_answered(encrypted):
    context = ssl.create_default_context(cafile=encrypted.authority)
    address = split_address(encrypted.node("host-0")["client"])
    with socket.create_connection(address, timeout=30) as plain:
        context.wrap_socket(plain, server_hostname="127.0.0.1").unwrap().close()


def test_tls_ports_do_not_answer_in_the_clear(encrypted):
    host = encrypted.node("host-0")
    context = ssl.create_default_context(cafile=encrypted.authority)
    assert exchange(host["client"], b"QUIT\r\n", context) == b"+OK\r\n"
    assert b"OK" not in exchange(host["client"], b"QUIT\r\n")
    assert b"neap" not in exchange(host["http"], b"GET /metrics HTTP/1.0\r\n\r\n")


@pytest.mark.parametrize("name, use, request_, reply", [
    ("host-0", "peer", b"not the greeting\n", b"neap wire"),
    ("worker-0", "peer", b"not the greeting\n", b"neap wire"),
    ("etcd-0", "client", b"GET /version HTTP/1.0\r\n\r\n", b"etcdserver"),
    ("etcd-0", "peer", b"GET /version HTTP/1.0\r\n\r\n", b"etcdserver"),
])
def test_members_ports_need_a_certificate(encrypted, name, use, request_, reply):
    address = encrypted.node(name)[use]
    context = ssl.create_default_context(cafile=encrypted.authority)
    assert exchange(address, request_, context) == b""
    credentials = encrypted.dir / "credentials"
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    assert reply in exchange(address, request_, context)


def test_without_tls_a_peer_port_still_needs_the_secret(shared_cluster):
    reply = exchange(shared_cluster.node("host-0")["peer"], b"neap member 1\n" + bytes(48))
    assert reply.startswith(b"neap member 1\n") and b"neap wire" not in reply


def test_commands_need_this_clusters_credentials(shared_cluster, encrypted, tmp_path):
    record = json.loads(shared_cluster.file.read_text())
    (tmp_path / "cluster.json").write_text(json.dumps({**record, "credentials": "keys"}))
    shutil.copytree(encrypted.dir / "credentials", tmp_path / "keys")
    refused = Cluster(tmp_path).run("db", "create", "acme", check=False)
    assert refused.returncode == 1 and "another cluster's credentials" in refused.stderr

    shutil.copytree(shared_cluster.dir / "credentials", tmp_path / "keys", dirs_exist_ok=True)
    assert Cluster(tmp_path).json("db", "list") == []
