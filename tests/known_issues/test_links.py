"""Slow, cut and distant links between hosts."""

import functools
import http.client
import json
import os
import random
import signal
import ssl
import statistics
import time

import resp
from cluster import background, parallel
from open_bugs import open_bug
from rig import Rig, given
from wired import CONTROL, RATE, Wired, database


@open_bug("20.47", every_time=False)
def test_a_slow_host_that_forwards_writes_slows_every_client():
    """ "Writes stop waiting for a host that becomes much slower than its peers, within about 5 s"
    (promises.md). That goes for a client of the sound primary, even if other clients write through
    the slow host. CallBacks::Await has every request wait for a round trip to each host that has a
    write under way. In the control those clients only read."""
    with Wired() as c:
        primary, slow, _ = database(c)

        def through_it(stop):
            with c.connect("acme", slow) as client:
                while not stop.is_set():
                    client.pipeline([("GET", "theirs") if CONTROL else ("SET", "theirs", 1)])
                    time.sleep(random.random() / 20)

        def typical(seconds, *command):
            times, until = [], time.monotonic() + seconds
            while (began := time.monotonic()) < until:
                client.call(*command)
                times.append(time.monotonic() - began)
                time.sleep(0.1)
            return statistics.median(times) * 1000

        with background(*[through_it] * 8), c.connect("acme", primary) as client:
            before = typical(8, "SET", "mine", 1)
            c.slow(slow, 0.1)
            typical(12, "SET", "mine", 1)
            given(
                slow not in (shown := c.show("acme"))["in_sync"] and shown["primary"] == primary,
                "the slow host did not step aside",
            )
            writes, reads = typical(8, "SET", "mine", 1), typical(4, "GET", "mine")
        figures = (
            f"SET at the primary takes {writes:.0f} ms and GET {reads:.0f} ms; SET took"
            f" {before:.0f} ms before"
        )
        assert (
            writes < before + 100
        ), f"12 to 24 s after a host became slow, and though it is out of sync, {figures}"
        return figures


@open_bug("20.46", every_time=False)
def test_sigterm_fails_forwarded_writes_that_wait_for_their_rate():
    """ "A move, a drain or a SIGTERM fails no request that is sent through another host"
    (promises.md). At `--max-ops`, Router::RunHere has a request sleep for up to 0.5 s, where no
    handover sees it. Host::HandOver waits only 0.4 s, and not for forwarded requests, so the host
    exits with them. The control has the same limit, and moves the database instead."""
    with Rig(interval="7d", workers=1) as c:
        primary, other, heir = database(c)
        c.neap("db", "set", "acme", "--max-ops", 50)
        errors = []

        def write(stop):
            with c.connect("acme", other) as client:
                while not stop.is_set():
                    errors.extend(
                        reply
                        for reply in client.pipeline([("INCR", "n")])
                        if isinstance(reply, resp.Error)
                    )

        with background(*[write] * 24):
            time.sleep(3)
            given(not errors, f"the limit refuses writes: {errors[:1]}")
            if CONTROL:
                c.neap("db", "move", "acme", "--to", heir)
            else:
                c._signal(c.node(primary)["pid"], signal.SIGTERM)
            time.sleep(4)
        assert (
            not errors
        ), f"{len(errors)} writes through another host failed: {errors and errors[0]}"


@open_bug("20.35", every_time=False)
def test_a_large_write_never_gets_through_another_host_at_100_mbit():
    """A value may have 16 MiB, and any host takes a tenant's commands (tenants.md). At 100 Mbit/s
    it takes 1.3 s to reach the primary. Router::SendTo sends it in one frame, with the link's
    heartbeats behind it, so Links::Tend drops the link as silent. The write is refused as late,
    and sent again, until its time is up. In the control it is sent to the primary."""
    with Wired() as c:
        primary, other, _ = database(c)
        RATE.value = 12.5e6
        got = c.attempt(
            "acme", "SET", "k", os.urandom(16 << 20), host=primary if CONTROL else other
        )
        assert (
            got == "OK" or isinstance(got, resp.Error) and "outcome unknown" not in str(got)
        ), f"with every host sound, a SET of 16 MiB got {got}"
        return f"it got {got}"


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
