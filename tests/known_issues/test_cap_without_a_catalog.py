"""Bug 23.170, which docs/known-issues.md describes."""

import os
import shutil
import socket
import time

from open_bugs import open_bug
from rig import Rig

CONTROL = bool(os.environ.get("CONTROL"))
SMALL = dict(memory="128MiB", cache="64MiB")


@open_bug("23.170", every_time=False)
def test_a_worker_that_starts_beside_an_empty_etcd_keeps_its_cap():
    with Rig(workers=1, interval="4s", slice_size="256KiB", **SMALL) as c:
        c.create("acme"), c.fill("acme", 10000, 1000), c.flush("acme")
        c.neap("pool", "set", "--worker-rate", "512KiB"), time.sleep(1)
        c.kill("etcd-0")
        if not CONTROL:
            shutil.rmtree(c.folder("etcd-0")), c.serve("etcd-0", role="etcd"), time.sleep(4)
        c.kill("worker-0"), c.serve("worker-0", role="worker"), time.sleep(4)

        def taken():
            with socket.create_connection(c.node("worker-0")["http"].split(":"), 5) as link:
                link.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
                return sum(float(line.split()[1]) for line in link.makefile()
                           if line.startswith("neap_worker_input_bytes_total"))

        before = taken()
        time.sleep(10)
        rate = (taken() - before) / 10 / 1024
        assert rate < 512 * 1.3, f"a worker with a cap of 512 KiB/s took in {rate:.0f} KiB/s"
