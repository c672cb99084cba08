"""One host is much slower than its peers, or is slow at the worst moment."""

import ctypes
import os
import random
import select
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import resp
from cluster import background
from open_bugs import open_bug
from rig import Rig, given, within
from wired import CONTROL, Wired, database


def typical(client, seconds):
    """The median time of a write, and the errors."""
    times, errors, until = [], [], time.monotonic() + seconds
    while (began := time.monotonic()) < until:
        errors += [str(r) for r in client.pipeline([("INCR", "n")]) if isinstance(r, resp.Error)]
        times.append(time.monotonic() - began)
        time.sleep(0.05)
    return statistics.median(times), errors


def writer(c, host):
    def write(stop):
        with c.connect("acme", host, timeout=30) as client:
            while not stop.is_set():
                typical(client, 0.1)

    return write


@open_bug("21.2", every_time=False)
def test_a_very_slow_backup_comes_back_and_stops_its_database():
    with Wired(hosts=4) as c:
        primary, slow, _ = database(c)
        with background(writer(c, primary)), c.connect("acme", primary, timeout=30) as client:
            time.sleep(8)
            for step in range(
                1, 4 if CONTROL else 12
            ):  # To 0.6 s or 2.2 s each way, as a queue grows.
                c.slow(slow, 0.2 * step)
                time.sleep(1)
            given(within(5, lambda: slow not in c.show("acme")["in_sync"]), "it did not step aside")
            time.sleep(30)
            took, errors = typical(client, 6)
            doctor = c.neap("doctor", check=False).returncode
        assert took < 0.5 and not errors, (
            f"30 s later a write at the sound primary takes {took:.1f} s, doctor exits {doctor}:"
            f" {errors[:1]}"
        )


@open_bug("21.3", every_time=False)
def test_a_very_slow_primary_never_hands_over():
    with Wired(hosts=4) as c:
        slow, _, other = database(c)
        with background(writer(c, other)), c.connect("acme", other, timeout=30) as client:
            time.sleep(8)
            c.slow(slow, 0.35)
            time.sleep(1)
            c.slow(slow, 0.35 if CONTROL else 0.7)
            time.sleep(25)
            took, errors = typical(client, 6)
            leads = c.show("acme")["primary"] == slow
        assert took < 0.5 and not errors, (
            f"25 s later it {'still leads' if leads else 'has gone'}, and a write takes"
            f" {took:.1f} s: {errors[:1]}"
        )


@open_bug("21.4", every_time=False)
def test_writes_wait_for_ever_for_a_joiner_that_has_stepped_aside():
    for _ in range(3):
        with Wired(hosts=4) as c:
            slow, _, other = database(c)
            with background(writer(c, other)), c.connect("acme", other, timeout=30) as client:
                time.sleep(8)
                c.slow(
                    slow, 0.3 if CONTROL else 0.6
                )  # At 0.6 s its links drop once, and it is deposed.
                time.sleep(20)
                took, _ = typical(client, 5)
                given(slow not in c.show("acme")["in_sync"], "it is in sync")
            assert (
                took < 0.5
            ), f"20 s later a write takes {took:.1f} s, though the slow host is not in sync"


SLOW_SYNC = Path(__file__).with_name("slow_sync.c").read_text()


@open_bug("21.5", every_time=False)
def test_a_quiet_tenant_waits_for_a_slow_disk_for_good():
    tempfile.tempdir = "/dev/shm"
    c = Rig(interval="7d", workers=1, hosts=4)
    c.env = {"LD_PRELOAD": c.scratch + "/slow.so", "SLOW": c.scratch + "/slow"}
    subprocess.run(
        ["gcc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", c.env["LD_PRELOAD"]],
        input=SLOW_SYNC,
        text=True,
        check=True,
    )
    with c:
        primary, slow, _ = database(c)
        with c.connect("acme", primary) as client:

            def work(seconds, gap):
                """Reads all the time, and writes after each gap. Returns what the last write
                took."""
                until = time.monotonic() + seconds
                while (began := time.monotonic()) < until:
                    client.call("INCR", "n")
                    took = time.monotonic() - began
                    while time.monotonic() < began + took + gap:
                        client.call("GET", "n")
                        time.sleep(0.05)
                return took

            work(8, 0.05)
            open(f"{c.env['SLOW']}.{c.node(slow)['pid']}", "w").close()
            took = work(50, 0.05 if CONTROL else 7)
        assert (
            took < 0.4
        ), f"45 s after a backup's disk became slow, a write still takes {took:.2f} s"


BIND = Path(__file__).with_name("bind.c").read_text()


def narrow(c, host):
    """10 Mbit/s each way."""
    port, commands = c.node(host)["peer"].split(":")[1], ["qdisc add dev lo root handle 1: htb"]
    for n, (address, side) in enumerate((("src", "sport"), ("dst", "dport")), 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{n} htb rate 1gbit quantum 1500",
            (
                f"qdisc add dev lo parent 1:{n} tbf rate"
                f" {'1gbit burst 1m' if CONTROL else '10mbit burst 10k'} latency 20ms"
            ),
            (
                "filter add dev lo parent 1: protocol ip u32 match ip"
                f" {address} 127.0.1.{int(host[5:]) + 1} flowid 1:{n}"
            ),
            (
                f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid"
                f" 1:{n}"
            ),
        ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def late_writes(member):
    """(seconds, reply) of the writes from 15 to 60 s after that member's link became narrow. A
    tenant writes up to 6 MB/s."""
    tempfile.tempdir = "/dev/shm"
    given(ctypes.CDLL(None).unshare(0x40000000) == 0, "it needs root")
    subprocess.run("ip link set lo up mtu 1500 gso_max_size 1500".split(), check=True)
    c = Rig(hosts=4, interval="7d", workers=1)
    c.env = {"LD_PRELOAD": c.scratch + "/bind.so"}
    subprocess.run(
        ["gcc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", c.env["LD_PRELOAD"]],
        input=BIND,
        text=True,
        check=True,
    )
    with c:
        members, writes = database(c), []

        def write(stop):
            with c.connect("acme", members[2], timeout=30) as client:
                while not stop.wait(0.1):
                    began = time.monotonic()
                    (reply,) = client.pipeline([("SET", random.randrange(100), os.urandom(30000))])
                    writes.append((time.monotonic() - began, reply))

        with background(*[write] * 20):
            time.sleep(8)
            narrow(c, members[member])
            time.sleep(15)
            writes.clear()
            time.sleep(45)
        return writes


@open_bug("21.7", every_time=False)
def test_a_replica_that_is_far_behind_is_waited_for():
    writes = late_writes(0)
    errors = [reply for _, reply in writes if reply != "OK"]
    assert not errors, f"{len(errors)} of {len(writes)} writes failed: {errors and errors[-1]}"


@open_bug("21.8", every_time=False)
def test_a_backup_on_a_narrow_link_slows_every_write():
    took = statistics.median(seconds for seconds, _ in late_writes(1))
    assert took < 0.15, f"15 to 60 s later the median write takes {took:.2f} s"


ETCD = "host-3"


@open_bug("21.9", every_time=False)
def test_a_database_stops_if_etcd_dies_during_a_handover():
    c = Wired()
    c.env["ETCD_TOO"] = "1"  # Each host reaches etcd through the proxy for a fourth host.
    with c:
        primary, heir, _ = database(c)
        with c.connect("acme", primary) as client:
            c.delay(heir, ETCD, 0.6)  # This only widens the window.
            move = c.start("db", "move", "acme", "--to", heir)
            while client.send(("GET", "k")) or select.select([client.sock], [], [], 0.3)[0]:
                client.read()
                given(move.poll() is None, "the handover was not seen")
            time.sleep(CONTROL)
            c.kill("etcd-0")
            move.kill()
            client.read()
            time.sleep(20)
            got = client.pipeline([("GET", "k")])
        assert got == [None], f"20 s after etcd died, with every host up, GET gets: {got[0]}"
