"""Bug 23.171, which the README describes."""

import os
import shutil
import time

from open_bugs import open_bug
from rig import Rig

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = dict(memory="128MiB", cache="64MiB")


@open_bug("23.171", every_time=False)
def test_host_remove_does_not_say_to_wipe_a_host_that_a_rebuild_did_without():
    with Rig(hosts=6, interval="7d", **SMALL) as c:
        c.create("acme"), c.fill("acme", 30)
        c.kill(*(hosts := c.show("acme")["in_sync"]))
        if not CONTROL:
            c.kill("etcd-0"), shutil.rmtree(c.folder("etcd-0"))
            c.serve("etcd-0", role="etcd"), time.sleep(6)
            c.neap("catalog", "rebuild", "--accept-loss", "--yes")
        said = c.neap("host", "remove", hosts[0], check=False).stderr
        assert "must wipe" not in said, said
