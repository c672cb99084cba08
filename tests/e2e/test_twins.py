"""A copy of a host's folder is started while the original is frozen."""

import base64
import contextlib
import shutil
import subprocess

import pytest
import redis

import stored
from harness import NEAP, PASSWORD
from tools.local_cluster import wait_until


def answer(client, *command):
    with contextlib.suppress(redis.RedisError):
        return client.execute_command(*command)


@pytest.mark.release_only
@pytest.mark.xfail(reason="bug 1.15: a copy at the original's own address passes for a restart",
                   strict=False)
def test_a_copy_at_the_same_address_leaves_no_stale_only_replica(start_cluster, tmp_path, port):
    cluster = start_cluster("--hosts", 1, "--replicas", 1, "--workers", 0)
    original, node = cluster.create("acme"), cluster.node("host-0")
    original.set("key", "old")
    cluster.pause("host-0")
    with contextlib.ExitStack() as undo:
        def serve(role, *flags):
            config = cluster.dir / "config" / f"{role}-0.toml"
            process = undo.enter_context(
                subprocess.Popen([NEAP, "serve", role, "--config", config, *flags]))
            undo.callback(process.kill)
            return process

        undo.callback(cluster.resume, "host-0")
        shutil.copytree(node["dir"], tmp_path / "copy")

        # As if its address were a name, which now leads to the copy's machine.
        peer, key = node["peer"].replace("127.0.0.1", "127.0.0.2"), b"neap/start/host-0"
        start = base64.b64decode(stored.etcd(cluster, "range", key=key)["kvs"][0]["value"])
        stored.etcd(cluster, "put", key=key,
                    value=start.replace(node["peer"].encode(), peer.encode()))
        cluster.kill("etcd-0")  # So the original hears of no new address.
        etcd = serve("etcd")
        serve("host", "--dir", tmp_path / "copy", "--peer", peer, "--client", f"127.0.0.1:{port}",
              "--http", f"127.0.0.1:{port + 1}")
        copy = redis.Redis(port=port, username="acme", password=PASSWORD, socket_timeout=10)
        wait_until(lambda: answer(copy, "SET", "key", "new"))

        etcd.kill()
        cluster.resume("host-0")
        assert answer(original, "GET", "key") != b"old"
