"""A node as its machine sees it: its core files and its standard error."""

import fcntl
import os
import resource
import signal
import subprocess

import pytest

from harness import NEAP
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
