"""Blocked clients that wait for very many keys."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster
from open_bugs import open_bug


@open_bug("22.42", every_time=False)
def test_waking_wide_waits_holds_up_the_host():
    """Whatever one tenant's blocked clients do, the host answers a PING within 0.1 s of its loop's
    own processor time."""
    with Cluster(interval="7d") as c, ThreadPoolExecutor(30) as pool:
        c.create("quiet", "loud")
        host = c.settled("loud")["primary"]
        keys, end = range(16_384), time.time() + 10
        loop = Path(f"/proc/{c.node(host)['pid']}/schedstat")

        def worked_s():
            return int(loop.read_text().split()[0]) / 1e9

        def repeat(*commands):
            with c.connect("loud", host, timeout=60) as client:
                while time.time() < end:
                    client.pipeline(commands)

        read = [("XREAD", "BLOCK", 2000, "STREAMS", *keys, *["$"] * len(keys))]
        script = "for i=0,16383 do redis.call('xadd',i,'*','a',1) end"
        write = [("BLPOP", "pause", 1), ("EVAL", script, 0), ("DEL", *keys)]
        loud = [pool.submit(repeat, *work) for work in [write] + [read] * 29]
        longest = 0
        with c.connect("quiet", host, timeout=60) as neighbour:
            while time.time() < end:
                began = worked_s()
                time.sleep(0.005)
                neighbour.call("PING")
                longest = max(longest, worked_s() - began)
        for each in loud:
            each.result()
        assert longest < 0.1, f"a PING waited for {longest:.2f} s of work"
