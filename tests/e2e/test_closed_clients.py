"""A closed client's slow write must not undo a newer one."""

import time

import pytest


@pytest.mark.release_only
def test_nor_one_that_is_run_again_for_its_large_reply(cluster):
    cluster.create("acme").set("k", "x" * 100_000)
    shown = cluster.json("db", "show", "acme")
    old = cluster.redis("acme", shown["primary"]).connection_pool.get_connection("GETSET")
    new = cluster.redis("acme", shown["primary"])
    backup = next(host for host in shown["replicas"] if host != shown["primary"])
    new.ping()
    cluster.pause(backup)
    old.send_command("GETSET", "k", "old")
    time.sleep(0.6)
    old.disconnect()
    new.set("k", "new")
    time.sleep(2)
    cluster.resume(backup)
    assert new.get("k") == b"new"
