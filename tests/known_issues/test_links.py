"""Slow, cut and distant links between hosts."""

import functools
import http.client
import json
import os
import random
import ssl
import time

import resp
from cluster import background, parallel
from open_bugs import open_bug
from rig import Rig

CONTROL = bool(os.environ.get("CONTROL"))


def longest_pauses(c, names, host, fault, seconds=4):
    """For each database, the longest time in which it took no write through that host."""
    longest = dict.fromkeys(names, 0)

    def write(name, stop):
        with c.connect(name, host) as client:
            last = time.monotonic()
            while not stop.is_set():
                (reply,) = client.pipeline([("INCR", "n")])
                longest[name] = max(longest[name], time.monotonic() - last)
                last = last if isinstance(reply, resp.Error) else time.monotonic()
                time.sleep(0.01)

    with background(*(functools.partial(write, name) for name in names)):
        time.sleep(1 + random.random())
        fault()
        time.sleep(seconds)
    return list(longest.values())


def etcd_followers(c):
    context = ssl.create_default_context(cafile=c.dir + "/credentials/ca.pem")
    context.load_cert_chain(c.dir + "/credentials/cert.pem", c.dir + "/credentials/key.pem")

    def follows(node):
        link = http.client.HTTPSConnection(node["client"], context=context, timeout=5)
        link.request("POST", "/v3/maintenance/status", "{}")
        return (status := json.load(link.getresponse()))["leader"] != status["header"]["member_id"]

    return [node["name"] for node in c.nodes("etcd") if follows(node)]


@open_bug("20.49", every_time=False)
def test_a_failover_waits_for_an_etcd_follower_that_froze_with_the_host():
    """After a host freezes its databases serve "within 1.5 s", unless "etcd has no leader"
    (promises.md). Its machine also has a member of etcd, which does not lead. A backup sends its
    swap down an idle line to that one, and EtcdGateway::OnceFrozen gives it 0.8 s. It shows in
    about half of the tries. In the control only the host freezes."""
    for _ in range(6):
        with Rig(etcd_members=3, interval="7d", workers=1) as c:
            c.create(*(names := [f"d{i}" for i in range(12)]))
            parallel(c.settled, names)
            frozen = ["host-0"] + etcd_followers(c)[: not CONTROL]
            pause = max(longest_pauses(c, names, "host-1", lambda: c.pause(*frozen)))
            assert (
                pause < 1.75
            ), f"a database took no write for {pause:.2f} s, though etcd kept its leader"
