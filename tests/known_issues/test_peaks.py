"""Faults that strike a busy fleet, or a whole zone."""

import contextlib
import ctypes
import http.client
import json
import os
import random
import signal
import ssl
import statistics
import subprocess
import time

import resp
from cluster import Cluster, alive, background, files, parallel, wait_for
from open_bugs import open_bug
from rig import given, within

CLONE_NEWNS = 0x20000


def fleet(c, count):
    names = [f"t{i}" for i in range(count)]
    c.create(*names)
    return names


def led_by(c, host):
    return [db["name"] for db in c.json("db", "list") if db["primary"] == host]


def all_serving(c):
    return all(db["state"] == "serving" for db in c.json("db", "list"))


def leave_unflushed(c, names, host):
    """Gives each database 180,000 small keys. That is too little for any rule to flush them."""
    commands = [
        resp.encode(
            [
                "MSET",
                *(word for i in range(at, at + 1000) for word in (b"key:%08d" % i, b"%020d" % i)),
            ]
        )
        for at in range(0, 180_000, 1000)
    ]

    def fill(db):
        with c.connect(db, host, timeout=60) as client:
            for command in commands:
                client.sock.sendall(command)
                given(client.read() == "OK", "the keys were not taken")

    parallel(fill, names, threads=4)
    time.sleep(3)
    given(sum(files(c.node(host)["dir"] + "/files").values()) < 20 << 20, "they were flushed")


def pauses(c, names, through, fault):
    """Calls fault() while each database is written to through one of those hosts. Returns the
    longest wait of each for an OK."""
    longest = {}

    def writer(db):
        client = c.connect(db, random.choice(through))

        def write(stop):
            while not stop.wait(0.05):
                began = time.monotonic()
                wait_for(
                    lambda: client.call("SET", "probe", 1), 30, f"{db} takes a write", pause=0.01
                )
                longest[db] = max(longest.get(db, 0), time.monotonic() - began)
            client.close()

        return write

    with background(*map(writer, names)):
        time.sleep(1)
        fault()
        time.sleep(2)
    return list(longest.values())


def usual_pause(c, names, host, number):
    def signal_it():
        os.kill(c.node(host)["pid"], number)
        wait_for(lambda: not alive(c.node(host)["pid"]), 60, "the host ends")

    return statistics.median(
        pauses(c, names, [name for name in c.names("host") if name != host], signal_it)
    )


def need_a_short_pause(number, most):
    with Cluster(interval="7d", memory="4GiB") as c:
        fleet(c, 300)
        names = led_by(c, "host-0")
        given(
            (empty := usual_pause(c, names, "host-0", number)) < most,
            f"the pause is {empty:.1f} s even with nothing unflushed",
        )
        c.up()
        given(
            within(60, lambda: all_serving(c) and len(led_by(c, "host-0")) > 90),
            "the host did not get its databases back",
        )
        leave_unflushed(c, names := led_by(c, "host-0"), "host-0")
        full = usual_pause(c, names, "host-0", number)
        assert full < max(
            most, 2 * empty
        ), f"writes paused for {full:.1f} s, and for {empty:.2f} s with nothing unflushed"
        return f"{full:.2f} s, and {empty:.2f} s with nothing unflushed"


@open_bug("13.2", every_time=False)
def test_a_failover_waits_for_unflushed_writes_to_be_replayed():
    """After a host with up to 300 replicas is killed, "its databases serve again in about half a
    second" (promises.md, Service), however much they have written since their last flush. Here
    each of the 100 that it leads has 6 MB. Needs 8 GB of memory and 3 GB of disk."""
    need_a_short_pause(signal.SIGKILL, most=0.75)


@open_bug("13.3", every_time=False)
def test_a_sigterm_waits_for_unflushed_writes_to_be_replayed():
    """In a SIGTERM, "writes pause for about 0.2 s" (promises.md, Service). The databases are those
    of the case above."""
    need_a_short_pause(signal.SIGTERM, most=0.5)


def etcd_leader(c):
    context = ssl.create_default_context(cafile=c.dir + "/credentials/ca.pem")
    context.load_cert_chain(c.dir + "/credentials/cert.pem", c.dir + "/credentials/key.pem")
    for node in c.nodes("etcd"):
        link = http.client.HTTPSConnection(
            node["client"].removeprefix("https://"), context=context, timeout=5
        )
        link.request("POST", "/v3/maintenance/status", "{}")
        status = json.load(link.getresponse())
        if status["leader"] == status["header"]["member_id"]:
            return node["name"]


@open_bug("13.5", every_time=False)
def test_a_zone_that_takes_etcds_leader_with_it_stops_databases_for_5_s():
    """One zone of three is cut off, with etcd's leader in it. etcd has a new one within 2 s, and
    every database has two copies left. So all serve within the 4 s that a request may last. It
    shows in about half of the tries, so there are four."""
    for _ in range(4):
        with Cluster(hosts=9, zones=3, etcd_members=3, interval="7d") as c:
            names, hosts = fleet(c, 300), c.json("host", "list")
            zone = [host["name"] for host in hosts if host["zone"] == hosts[0]["zone"]]
            leader = etcd_leader(c)
            waits = pauses(
                c,
                names,
                [name for name in c.names("host") if name not in zone],
                lambda: c.pause(*zone, leader),
            )
            late = sum(wait > 4 for wait in waits)
            assert not late, (
                f"{late} databases of 300 took no write for over 4 s, and one for"
                f" {max(waits):.1f} s. The quickest half took {statistics.median(waits):.1f} s at"
                " most"
            )


@open_bug("13.6", every_time=False)
def test_a_tenant_that_fills_a_disk_stops_its_neighbours():
    """A tenant with no quota outgrows its hosts' disks, and no other host has room. It is refused,
    but small tenants beside it can still write: "no tenant can use up" what a host shares
    (tenants.md, Sharing a host) should hold for its disk too. Needs root."""
    given(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "it needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with Cluster(
        interval="7d", memory="32MiB", slice_size="16MiB"
    ) as c, contextlib.ExitStack() as mounts:
        c.kill(*c.names("host"))
        for node in c.nodes("host"):
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=384m,mode=700", "disk", node["dir"]],
                check=True,
            )
            mounts.callback(subprocess.run, ["umount", "--lazy", node["dir"]])
        c.up()
        c.create("large")
        names = fleet(c, 20)

        def refused():
            replies = [
                within(0, lambda: c.ask(db, [("SET", os.urandom(8), 1)], seconds=0)) for db in names
            ]
            return replies.count(None)

        given(refused() == 0, "they are refused already")
        full_since = None
        with c.connect("large") as client:
            for _ in range(2000):
                replies = client.pipeline(
                    ("SET", os.urandom(8), os.urandom(20_000)) for _ in range(50)
                )
                if not full_since and "short of disk space" in str(replies[-1]):
                    full_since = time.monotonic()
                if full_since and time.monotonic() - full_since > 25:
                    break
                time.sleep(0.03)
        given(full_since, "the disks did not fill")
        assert not (count := refused()), (
            f"25 s after the large tenant was first refused, so are {count} of 20 that hold a few"
            " bytes each"
        )
