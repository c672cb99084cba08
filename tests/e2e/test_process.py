"""A node as its machine sees it: its core files, its descriptors and its standard error."""

import contextlib
import fcntl
import os
import resource
import signal
import subprocess

import pytest

from harness import NEAP, PASSWORD
from resp import Connection
from tenants import serves
from tools.local_cluster import wait_until


def serve(cluster, name, **options):
    """Starts a node of the cluster by hand."""
    config, = cluster.dir.rglob(f"{name}.toml")
    return subprocess.Popen([NEAP, "serve", cluster.node(name)["role"], "--config", config],
                            **options)


def ready(cluster, name):
    try:
        return cluster.get(name, "/ready")
    except OSError:
        return False


def allow_cores():
    resource.setrlimit(resource.RLIMIT_CORE, (resource.getrlimit(resource.RLIMIT_CORE)[1],) * 2)


@pytest.mark.parametrize("name", ["host-0", "worker-0"])
def test_a_node_that_aborts_leaves_no_core(cluster, tmp_path, name):
    cluster.kill(name)
    with serve(cluster, name, cwd=tmp_path, preexec_fn=allow_cores, env={}) as node:
        try:
            wait_until(lambda: ready(cluster, name))
        finally:
            node.send_signal(signal.SIGABRT)
        assert os.waitid(os.P_PID, node.pid, os.WEXITED | os.WNOWAIT).si_code != os.CLD_DUMPED
    assert not list(tmp_path.iterdir())


def test_idle_connections_leave_a_host_the_files_that_it_needs(cluster):
    cluster.create("crowd")
    quiet = cluster.create("quiet")
    cluster.kill("host-0")
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    host = serve(cluster, "host-0", stderr=subprocess.DEVNULL,
                 preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)))
    with contextlib.ExitStack() as held:
        held.callback(host.kill)
        wait_until(lambda: ready(cluster, "host-0"))
        cluster.run("db", "move", "quiet", "--to", "host-0")
        for number in range(2400):
            address = cluster.node("host-0")["client" if number % 4 else "http"]
            client = held.enter_context(contextlib.closing(Connection(address)))
            if number % 2:
                client("AUTH", "crowd", PASSWORD)
        for _ in range(1500):
            held.enter_context(contextlib.closing(Connection(cluster.node("host-0")["peer"])))

        assert quiet.set("k", "v") and cluster.get("host-0")
        cluster.run("db", "purge", "quiet", "--wait")
        assert quiet.get("k") == b"v"
        finding, = (one for one in cluster.json("why", "crowd")["findings"] if one["names"])
        assert finding["topic"] == "tenant_connections"


def test_hosts_serve_and_stop_while_nobody_reads_their_logs(cluster):
    cluster.create("acme").set("k", "v")
    cluster.kill("host")
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    hosts = {name: serve(cluster, name, stderr=writer) for name in cluster.names("host")}
    try:
        wait_until(lambda: all(ready(cluster, name) for name in hosts))
        wait_until(lambda: serves(cluster.redis("acme")))
        hosts.pop(cluster.json("db", "show", "acme")["primary"]).kill()
        for name in hosts:
            wait_until(lambda: serves(cluster.redis("acme", name)))
        for host in hosts.values():
            host.send_signal(signal.SIGINT)
            assert host.wait(60) == 0
    finally:
        for host in hosts.values():
            host.kill()
        os.close(reader)
        os.close(writer)
