"""Faults that strike a busy fleet."""

import os
import random
import signal
import statistics
import time

import resp
from cluster import Cluster, alive, background, files, parallel, wait_for
from open_bugs import open_bug
from rig import given, within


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


@open_bug("13.2", every_time=False)
def test_a_failover_waits_for_replays_if_the_heirs_have_few_cores():
    """After a host with up to 300 replicas is killed, "its databases serve again in about half a
    second" (promises.md, Service), however much they have written since their last flush. Here
    each of the 100 that it leads has 6 MB. Needs 8 GB of memory and 3 GB of disk."""
    number, most = signal.SIGKILL, 0.75
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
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
