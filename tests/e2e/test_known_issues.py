"""Open bugs that fit no other file. The README describes each."""

import pytest

pytestmark = pytest.mark.release_only


@pytest.mark.xfail(reason="bug 8.2: a move waits for a dead host to be replaced", strict=False)
def test_a_drain_ends_though_a_moving_database_lists_a_dead_host(start_cluster):
    cluster = start_cluster("--hosts", 6)
    for name in ("a", "b"):
        cluster.create(name).set("key", "value")
    cluster.run("host", "drain", "host-4")
    cluster.kill("host-0")
    cluster.run("host", "undrain", "host-4")
    cluster.kill("host-5")
    cluster.run("host", "remove", "host-5", "--yes", "--timeout", "20s")
    cluster.run("host", "drain", "host-3", "--timeout", "20s")
