"""A host with two data folders, one of whose disks hangs before the host can even open it."""

import os
import subprocess
from pathlib import Path

import pytest

from test_serve import serving
from tools.local_cluster import wait_until


@pytest.mark.long
@pytest.mark.release_only
@pytest.mark.parametrize("folder", ["stuck", "remote"])
def test_the_other_folder_serves(cluster, tmp_path, folder):
    cluster.create("acme").set("key", "value")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "disk.so",
                    Path(__file__).with_name("stuck_disk.c")], check=True)
    cluster.kill("host-0")
    wait_until(lambda: "host-0" not in cluster.json("db", "show", "acme")["in_sync"])
    folders = ["--dir", cluster.node("host-0")["dir"], tmp_path / folder]
    with serving(cluster.dir / "config/host-0.toml", *folders,
                 env=os.environ | {"LD_PRELOAD": str(tmp_path / "disk.so")}):
        wait_until(lambda: "host-0" in cluster.json("db", "show", "acme")["in_sync"],
                   timeout=150, every=2)
