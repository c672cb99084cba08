"""Fixed bug 23.171, whose case needs this folder's rig."""

import shutil
import time

from open_bugs import run_alone
from rig import Rig

SMALL = dict(memory="128MiB", cache="64MiB")


def test_host_remove_does_not_say_to_wipe_a_host_that_a_rebuild_did_without():
    run_alone(rebuild_and_ask)


def rebuild_and_ask():
    with Rig(hosts=6, interval="7d", **SMALL) as c:
        c.create("acme"), c.fill("acme", 30)
        c.kill(*(hosts := c.show("acme")["in_sync"]))
        c.kill("etcd-0"), shutil.rmtree(c.folder("etcd-0"))
        c.serve("etcd-0", role="etcd"), time.sleep(6)
        c.neap("catalog", "rebuild", "--accept-loss", "--yes")
        said = c.neap("host", "remove", hosts[0], check=False).stderr
        assert "Keep its disk" in said and "must wipe" not in said, said
        assert "Keep the disks" in " ".join(c.neap("doctor", check=False).stdout.split())
