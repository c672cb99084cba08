"""Members of etcd that come back with empty folders."""

import contextlib
import shutil
import subprocess

import pytest

from harness import NEAP
from tools.local_cluster import wait_until

MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--etcd-members", 3, "--workers", 0)


@pytest.fixture
def serve(cluster):
    """Starts one member as systemd would, whatever the others are doing."""
    with contextlib.ExitStack() as running:
        def start(name):
            log = running.enter_context((cluster.dir / "logs" / f"{name}.log").open("a"))
            config = cluster.dir / "config" / f"{name}.toml"
            process = running.enter_context(subprocess.Popen(
                [NEAP, "serve", "etcd", "--config", config], stdout=log, stderr=log))
            running.callback(process.kill)
        yield start


def catalog_state(cluster):
    return cluster.json("status")["catalog"]


def test_an_empty_member_does_not_elect_one_that_is_behind(cluster, serve):
    cluster.kill("etcd-2")
    cluster.create("acme")
    cluster.kill("etcd-0", "etcd-1")
    shutil.rmtree(cluster.node("etcd-0")["dir"])
    serve("etcd-0")
    wait_until(lambda: "etcd-0 has no data" in cluster.log("etcd-0"))
    serve("etcd-2")
    assert "cannot read the catalog" in catalog_state(cluster)

    serve("etcd-1")
    wait_until(lambda: "cannot read" not in catalog_state(cluster))
    cluster.run("db", "set", "acme", "--interval", "1h")


def test_members_that_are_all_empty_begin_an_etcd_that_hosts_can_tell(cluster, serve):
    cluster.create("acme")
    cluster.kill(*MEMBERS)
    for member in MEMBERS:
        shutil.rmtree(cluster.node(member)["dir"])
        serve(member)
    wait_until(lambda: "its cluster id was" in cluster.log("host-0"))
    assert cluster.json("catalog", "rebuild")["databases"] == 1
