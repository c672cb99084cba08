"""A replica that leaves does not take the last sound copy of a file with it."""

from pathlib import Path

import pytest

from tenants import fill, holds
from tools.local_cluster import wait_until


def files(cluster, host):
    return list(Path(cluster.node(host)["dir"]).glob("files/*"))


def spoil(cluster, host):
    assert files(cluster, host)
    for path in files(cluster, host):
        with path.open("r+b") as file:
            file.seek(100)
            file.write(b"x" * 2000)


@pytest.mark.release_only
def test_a_follower_that_was_replaced_while_it_was_frozen(start_cluster):
    cluster = start_cluster("--hosts", 4, "--interval", "7d")
    data = fill(cluster.create("acme"), 1000)
    cluster.run("db", "purge", "acme", "--wait")
    frozen = cluster.json("db", "show", "acme")["replicas"][-1]
    members = [host for host in cluster.names("host") if host != frozen]
    cluster.pause(frozen)
    try:
        cluster.run("cluster", "set", "--replace-after", "5s")
        wait_until(lambda: sorted(cluster.json("db", "show", "acme")["in_sync"]) == members)
        for host in members:
            spoil(cluster, host)
    finally:
        cluster.resume(frozen)
    wait_until(lambda: not files(cluster, frozen))
    wait_until(lambda: cluster.run("db", "verify", "acme", check=False).returncode == 0)
    assert holds(cluster.redis("acme", members[0]), data)
