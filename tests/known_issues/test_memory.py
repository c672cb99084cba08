"""Loads that take more of a host's memory than it has allowed."""

import contextlib
import resource
import time

import pytest

import resp
from cluster import Cluster, alive, background, memory_bytes
from open_bugs import CONTROL, open_bug
from rig import Rig, given

MIB = 1 << 20


SMALL_HOSTS = dict(memory="256MiB", cache="128MiB")


ALLOWED_MIB = int(2.5 * 256 + 2 * 128 + 512 + 32)


now = time.monotonic


def peak_mib(c):
    """The most memory that any host has had."""
    assert all((alive(node["pid"]) for node in c.nodes("host"))), "a host has died"
    return max((memory_bytes(node["pid"], "VmHWM") for node in c.nodes("host"))) // MIB


def refusals(replies):
    return [reply for reply in replies if isinstance(reply, resp.Error)]


@contextlib.contextmanager
def neighbour(c, host="host-0"):
    """A quiet tenant writes at that host meanwhile. The list that this gives has how long each
    write took, and its reply."""
    c.create("quiet")
    c.neap("db", "move", "quiet", "--to", host)
    writes = []

    def write(stop):
        with c.connect("quiet", host, timeout=60) as client:
            while not stop.wait(0.01):
                began = now()
                (reply,) = client.pipeline([("INCR", "n")])
                writes.append((now() - began, reply))

    with background(write):
        time.sleep(0.5)
        yield writes


def longest(writes):
    return max((seconds for seconds, _ in writes))


@pytest.mark.under_load
@open_bug("30.85", every_time=False)
def test_a_crowd_that_scans_partitions_takes_a_hosts_memory_and_time():
    """8,000 clients of a tenant with 64 partitions each send one `SCAN 0`, and wait for the
    answer. A tenant that asks for too much waits or gets an error, while its neighbours go on
    (docs/tenants.md, "Sharing a host"). The host takes over 4 GB and falls silent, so a
    neighbour waits for seconds and changes its primary. DBSIZE and SCRIPT LOAD hold it up too.
    With CONTROL=1 the database has no partitions.

    Cause: each such command has 64 requests under way (Coverage::AskAll), which count toward no
    tenant's memory or turns."""
    count, most = (8000, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    given(most >= 20000, "too few files may be opened")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with Cluster(interval="7d", **SMALL_HOSTS) as c, contextlib.ExitStack() as links:
        c.create("app", flags=() if CONTROL else ("--partitions", 64))
        c.fill("app", 20000, 50)
        crowd = [links.enter_context(c.connect("app", "host-0", timeout=90)) for _ in range(count)]
        with neighbour(c) as writes:
            for client in crowd:
                client.send(("SCAN", 0))
            refused = refusals([client.read() for client in crowd])
        allowed = ALLOWED_MIB + count * 64 // 1024
        figures = (
            f"a host took {peak_mib(c)} MiB, and is allowed {allowed}; a neighbour waited"
            f" {longest(writes):.1f} s, and got"
            f" {len(refusals([reply for _, reply in writes]))} errors; {len(refused)} scans were"
            " refused"
        )
        assert peak_mib(c) <= allowed and longest(writes) < 2, figures
        return figures


@pytest.mark.under_load
@open_bug("30.85", every_time=False)
def test_one_request_to_all_partitions_takes_gigabytes_of_a_host():
    """A tenant with 64 partitions sends one SCRIPT EXISTS of 60 MB, which is within the limits.
    It may have 256 MiB of the host, and its neighbours go on (docs/tenants.md, "Sharing a
    host"). The host takes 3.8 GB, and a neighbour waits for seconds. KEYS, SCAN and SCRIPT LOAD
    are copied in the same way. With CONTROL=1 the database has no partitions.

    Cause: Coverage::Ask in redis/spanning.cc copies the request for each of up to 64 partitions
    at once, at nobody's expense."""
    with Cluster(interval="7d", **SMALL_HOSTS) as c:
        c.create("app", flags=() if CONTROL else ("--partitions", 64))
        with neighbour(c) as writes:
            Rig.attempt(
                c, "app", "SCRIPT", "EXISTS", *[b"a" * 15000000] * 4, host="host-0", timeout=60
            )
        figures = (
            f"a host took {peak_mib(c)} MiB, and is allowed {ALLOWED_MIB}; a neighbour waited"
            f" {longest(writes):.1f} s"
        )
        assert peak_mib(c) <= ALLOWED_MIB, figures
        return figures
