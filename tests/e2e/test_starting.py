"""What systemd hears from a node that it starts, and a host that is given the wrong folder."""

import ctypes
import os
import shutil
import socket
import subprocess

import pytest

from harness import NEAP, neap

PR_CAPBSET_DROP = 24
CAP_DAC_OVERRIDE = 1


@pytest.fixture
def machine(tmp_path, port):
    """One machine's files. None of the other nodes runs, so etcd has no quorum."""
    neap("init", "--dir", tmp_path, "--port", port, "--data", "data", "--hosts", "127.0.0.1",
         "--workers", "127.0.0.1", "--etcd", "127.0.0.1,127.0.0.1,127.0.0.1")
    return tmp_path / "machines/127.0.0.1"


def start(machine, node, *flags, **options):
    """As `systemctl start` does. Returns None if it succeeds, or else the node's last words."""
    name = f"neap-test-{os.getpid()}"
    environment = {**os.environ, "NOTIFY_SOCKET": "@" + name}
    command = [NEAP, "serve", node.partition("-")[0], "--config", f"{node}.toml", *flags]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("\0" + name)
        systemd.settimeout(0.1)
        with subprocess.Popen(command, cwd=machine, stderr=subprocess.PIPE, text=True,
                              env=environment, **options) as process:
            while True:
                exited = process.poll() is not None
                try:
                    assert systemd.recv(100) == b"READY=1"
                except TimeoutError:
                    if exited:
                        return process.stderr.read()
                else:
                    process.kill()
                    return None


def without_privileges():
    """Makes root obey permissions, like any other owner of the files."""
    if os.getuid() == 0:
        ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, 0, 0, 0)


@pytest.mark.parametrize("node", ["host-0", "worker-0", "etcd-0"])
def test_a_start_does_not_wait_for_other_nodes(machine, node):
    assert start(machine, node) is None


@pytest.mark.parametrize("node, folder", [("host-0", "."), ("host-0", "log"), ("etcd-0", ".")])
def test_a_node_that_cannot_write_its_folder_fails_to_start(machine, node, folder):
    assert start(machine, node) is None
    (machine / "data" / node / folder).chmod(0o500)
    assert "Permission denied" in start(machine, node, preexec_fn=without_privileges)


def test_a_host_on_the_wrong_folder_fails_to_start(start_cluster):
    ours, theirs = start_cluster("--workers", 0), start_cluster("--workers", 0)
    ours.create("acme").set("key", "value")
    ours.kill("host")
    theirs.down()
    config = ours.dir / "config"
    assert "belongs to host-1, not to host-0" in start(config, "host-0", "--dir", "../host-1")
    assert "belongs to another cluster" in start(config, "host-0", "--dir", theirs.dir / "host-0")
    ours.up()
    assert ours.redis("acme").get("key") == b"value"


def test_replaced_credentials_keep_the_folders(cluster):
    cluster.create("acme").set("key", "value")
    cluster.down()
    shutil.rmtree(cluster.dir / "credentials")
    cluster.up()
    assert cluster.redis("acme").get("key") == b"value"
