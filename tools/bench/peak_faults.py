"""How long tenants wait when a fault meets a busy fleet, or when they ask for too much.

Every link has TLS. Requests come at a fixed rate, whatever the answers do. Every answer is checked,
and everything is read back at the end. Pauses are as in availability.py.

Faults strike nine hosts in three zones, and requests go through those that stay up. Crowds and
floods strike one host of three, which leads every database.
"""

import contextlib
import http.client
import json
import math
import os
import signal
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import redis  # type: ignore[import]

from ..check.faults.cluster import MORTAL
from .cluster import Cluster, running_cluster
from .crowd import storm
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import PASSWORD, Load, Outcome, load_on, running_load, tenant_names
from .peers import KVROCKS, VALKEY, running_kvrocks, running_valkey

TENANTS = 900
SHARE_OF_CAPACITY = 0.7
RATE = 20_000
AILING_DISK = Path(__file__).parent.parent / "check" / "faults" / "ailing_disk.c"


def first_host(cluster: Cluster) -> list[str]:
    return cluster.names("host")[:1]


def etcd_leader(cluster: Cluster) -> str:
    credentials = cluster.dir / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    for node in cluster.nodes("etcd"):
        link = http.client.HTTPSConnection(node["client"].removeprefix("https://"),
                                           context=context, timeout=5)
        with contextlib.closing(link):
            link.request("POST", "/v3/maintenance/status", "{}")
            status = json.load(link.getresponse())
        if status["leader"] == status["header"]["member_id"]:
            return str(node["name"])
    raise BenchmarkError("etcd has no leader")


def first_zone(cluster: Cluster) -> list[str]:
    zones = {host["name"]: host["zone"] for host in cluster.json("host", "list")}
    return [name for name, zone in zones.items() if zone == zones[first_host(cluster)[0]]]


def first_zone_and_etcd_leader(cluster: Cluster) -> list[str]:
    return [*first_zone(cluster), etcd_leader(cluster)]


def nine_hosts(setting: Setting) -> contextlib.AbstractContextManager[Cluster]:
    return running_cluster(setting, "--tls", "--hosts", 9, "--zones", 3, "--etcd-members", 3,
                           "--interval", "7d", "--memory", "4GiB")


def seconds_until_calm(hurt: Outcome, usual_p99_ms: float) -> int:
    """Until the first of three seconds in a row whose p99 is within twice the usual."""
    calm = [0 < p99 <= 2 * usual_p99_ms for p99 in hurt["writes"]["p99_ms_each_second"][1:]]
    return next((at for at in range(len(calm)) if all(calm[at:at + 3])), len(calm))


@dataclass
class Peak:
    load: Load
    rate: float

    def suffer(self, fault: Callable[[], object], seconds: int = 15) -> Figures:
        usual_p99_ms = self.load.take("run", seconds=5, rate=self.rate)["writes"]["p99_ms"]
        self.load.begin("run", seconds=1 + seconds, rate=self.rate)
        time.sleep(1)
        fault()
        hurt = self.load.end("run", may_fail=True)
        return {"offered (operations/s)": self.rate,
                "write p99, before (ms)": usual_p99_ms,
                "longest write pause (ms)": hurt["longest_write_pause_ms"],
                "failed requests": hurt["failed"],
                f"until write p99 is within twice that before (s, at most {seconds})":
                    min(seconds, seconds_until_calm(hurt, usual_p99_ms))}


@contextlib.contextmanager
def at_peak(setting: Setting, cluster: Cluster, busy: int = TENANTS,
            idle: int = 0) -> Iterator[Peak]:
    """The capacity is what it serves if each connection sends again as soon as it is answered."""
    names = tenant_names(busy + idle)
    for at in range(0, len(names), 2000):
        cluster.neap("db", "create", *names[at:at + 2000], "--password", PASSWORD)
    zone = first_zone(cluster)
    spared = [host["client"] for host in cluster.nodes("host") if host["name"] not in zone]
    with running_load(setting, spared, "--password", PASSWORD, "--tenants", busy,
                      "--credentials", cluster.dir / "credentials", "--tls",
                      "--size", f"{1024 * setting.scale:.0f}MiB", "--connections", busy + 64,
                      "--threads", 4) as load:
        progress("filling")
        load.take("fill")
        capacity = load.take("run", seconds=5, pipeline=1)["operations_per_s"]
        yield Peak(load, SHARE_OF_CAPACITY * capacity)
        progress("reading everything back")
        load.take("read_back")


def strike(what: str, fault: signal.Signals, choose: Callable[[Cluster], list[str]],
           busy: int = TENANTS, idle: int = 0) -> Case:
    def run(setting: Setting) -> Figures:
        with nine_hosts(setting) as cluster, at_peak(
                setting, cluster, busy, int(idle * setting.scale)) as peak:
            struck = choose(cluster)
            figures = peak.suffer(lambda: cluster.send_signal(fault, *struck))
            cluster.kill(*struck)
        return figures

    run.__doc__ = f"{fault.name} to {what}."
    return run


def slow_zone(setting: Setting) -> Figures:
    """The disks of three hosts of nine come to take 200 ms to sync."""
    with nine_hosts(setting) as cluster:
        library, ailment = cluster.dir.parent / "ailing_disk.so", cluster.dir.parent / "ailment"
        subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, AILING_DISK], check=True)
        cluster.kill(*first_zone(cluster), number=signal.SIGTERM)
        cluster.variables = {"LD_PRELOAD": str(library), "NEAP_AILMENT": str(ailment)}
        cluster.up()
        with at_peak(setting, cluster) as peak:
            figures = peak.suffer(lambda: ailment.write_text(f"200 {cluster.dir}\n"), seconds=30)
            ailment.unlink()
    return figures


def starved(setting: Setting) -> Figures:
    """Eight programs that never rest join the cluster on each of its cores."""
    with nine_hosts(setting) as cluster, at_peak(setting, cluster) as peak, \
            contextlib.ExitStack() as hogs:
        def count_changes() -> float:
            return cluster.metric("elections_total") + cluster.metric("evictions_total")

        def starve() -> None:
            for _ in range(8 * len(os.sched_getaffinity(0))):
                hog = subprocess.Popen([*MORTAL, "sha256sum", "/dev/zero"], start_new_session=True)
                hogs.callback(hogs.enter_context(hog).kill)

        before = count_changes()
        figures = peak.suffer(starve) | {"elections and evictions": count_changes() - before}
    return figures


@contextlib.contextmanager
def one_primary(setting: Setting, tenants: int) -> Iterator[Cluster]:
    """The primaries are pinned, as if every other host were as busy."""
    with running_cluster(setting, "--tls", "--interval", "7d", "--memory", "4GiB") as cluster:
        cluster.neap("db", "create", *tenant_names(tenants), "--password", PASSWORD)
        for name in tenant_names(tenants):
            cluster.neap("db", "move", name, "--to", *first_host(cluster))
        yield cluster


def overload(setting: Setting) -> Figures:
    """One host is offered three times what it serves to clients that wait for their answers."""
    seconds = 10
    with one_primary(setting, 20) as cluster, load_on(
            setting, cluster, "--tenants", 20, "--size", "64MiB", "--connections", 128,
            "--threads", 6) as load:
        load.take("fill")
        capacity = load.take("run", seconds=5, pipeline=256)["operations_per_s"]
        load.begin("run", seconds=seconds, rate=3 * capacity)
        hurt = load.end("run", may_fail=True)
        after = load.take("run", seconds=3, rate=capacity / 20)
        load.take("read_back")
    return {"capacity (operations/s)": capacity,
            "answered within 1 s, over capacity": hurt["within_a_second"] / seconds / capacity,
            "p99 of answers (ms)": hurt["p99_ms"],
            "p99 of refusals (ms)": hurt["refusals"]["p99_ms"],
            "failed requests": hurt["failed"],
            "refusals of the smaller half of the tenants": hurt["quiet_refusals"],
            "p99, just after (ms)": after["p99_ms"]}


JUMPER = ["--tenants", 1, "--size", "256KiB", "--connections", 200, "--threads", 4]


def most_served(load: Load) -> float:
    return float(load.take("run", seconds=5, pipeline=16)["operations_per_s"])


def jumper_on_kvrocks(setting: Setting) -> Figures:
    """It has no TLS and no neighbours. A write counts once both replicas have it."""
    if not KVROCKS:
        return {}
    with running_kvrocks(setting, 2, {"workers": 128}) as master, master.trickle(), \
            running_load(setting, [master.address], *JUMPER, "--wait", 2) as load:
        load.take("fill")
        return {"the same from Kvrocks (operations/s)": most_served(load)}


def jump(setting: Setting) -> Figures:
    """One tenant goes from 20,000 requests a second to 500,000, on new connections and few keys."""
    with one_primary(setting, 21) as cluster, load_on(
            setting, cluster, "--tenants", 20, "--size", "32MiB") as neighbours, load_on(
            setting, cluster, "--first-tenant", 20, *JUMPER) as jumper:
        neighbours.take("fill")
        jumper.take("fill")
        jumper.begin("run", seconds=5, rate=RATE)
        calm = neighbours.take("run", seconds=5, rate=RATE / 4)
        jumper.end("run")
        jumper.take("disconnect")
        neighbours.begin("run", seconds=8, rate=RATE / 4)
        jumper.take("touch")
        jumper.begin("run", seconds=8, rate=25 * RATE)
        hurt = neighbours.end("run")
        jumped = jumper.end("run", may_fail=True)
        most = most_served(jumper)
        jumper.take("read_back")
    return {"neighbours' p99, before (ms)": calm["p99_ms"],
            "neighbours' p99, during (ms)": hurt["p99_ms"],
            "its answers within 1 s (operations/s)": jumped["within_a_second"] / 8,
            "its failed requests": jumped["failed"],
            "what it gets with pipelines of 16 (operations/s)": most} | jumper_on_kvrocks(setting)


def beside(neighbours: Load, work: Callable[[], float]) -> tuple[float, Figures]:
    """Returns the work's own figure, and what the neighbours felt of it."""
    calm = neighbours.take("run", seconds=5, rate=RATE / 20)
    seconds: list[Outcome] = []
    with ThreadPoolExecutor() as background:
        working = background.submit(work)
        while not seconds or not working.done():
            neighbours.begin("run", seconds=1, rate=RATE / 20)
            seconds.append(neighbours.end("run", may_fail=True))
    neighbours.take("read_back")
    return working.result(), {
        "neighbours' p99, before (ms)": calm["p99_ms"],
        "neighbours' p99 in the worst second (ms)": max(one["p99_ms"] for one in seconds),
        "neighbours' failed requests": sum(one["failed"] for one in seconds)}


def crowd(setting: Setting) -> Figures:
    """10,000 clients dial one host at once. Each gives up after 2 s, and dials again."""
    clients = 10_000
    with one_primary(setting, 20) as cluster, load_on(
            setting, cluster, "--tenants", 20, "--size", "32MiB") as neighbours:
        neighbours.take("fill")
        address = cluster.node(*first_host(cluster))["client"]
        users = tenant_names(20) * (clients // 20)
        took_s, figures = beside(neighbours, lambda: storm(address, cluster.authority, users))
        figures["until all are in (s)"] = took_s
        if VALKEY:
            credentials = cluster.dir / "credentials"
            apart = replace(setting, port=setting.port + 98)
            flags = {"tls-port": apart.port + 1, "tls-cert-file": credentials / "cert.pem",
                     "tls-key-file": credentials / "key.pem", "tls-auth-clients": "no",
                     "io-threads": 8, "maxclients": 2 * clients, "tcp-backlog": clients,
                     "max-new-tls-connections-per-cycle": 100,
                     "user": f"crowd on >{PASSWORD}"}
            with running_valkey(apart, 0, flags):
                figures["until all are in Valkey (s)"] = storm(
                    f"127.0.0.1:{apart.port + 1}", cluster.authority, ["crowd"] * clients)
    return figures


def keep_filling(cluster: Cluster, tenant: str) -> float:
    """Goes on for 25 s after it is first refused. Returns the MiB that were taken."""
    host, port = cluster.node(*first_host(cluster))["client"].split(":")
    value_bytes, taken, end = 20_000, 0, math.inf
    with redis.Redis(host, int(port), username=tenant, password=PASSWORD, ssl=True,
                     ssl_ca_certs=cluster.authority) as client:
        while time.monotonic() < end:
            batch = client.pipeline(transaction=False)
            for _ in range(50):
                batch.set(os.urandom(8), os.urandom(value_bytes))
            for reply in batch.execute(raise_on_error=False):
                if reply is True:
                    taken += 1
                elif "short of disk space" in str(reply):
                    end = min(end, time.monotonic() + 25)
                elif not str(reply).startswith(("TRYAGAIN", "outcome unknown")):
                    raise BenchmarkError(f"SET got {reply}")
            time.sleep(0.03)
    return taken * value_bytes / (1 << 20)


def full_disk(setting: Setting) -> Figures:
    """One tenant fills disks of 384 MiB, beside 20 small ones. It needs root."""
    with running_cluster(setting, "--tls", "--interval", "7d", "--memory", "32MiB",
                         "--slice-size", "16MiB") as cluster, contextlib.ExitStack() as mounts:
        cluster.kill("host")
        for host in cluster.nodes("host"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=384m,mode=700", "disk",
                            host["dir"]], check=True)
            mounts.callback(subprocess.check_call, ["umount", "--lazy", host["dir"]])
        cluster.up()
        cluster.neap("db", "create", *tenant_names(21), "--password", PASSWORD)
        with load_on(setting, cluster, "--tenants", 20, "--size", "256KiB") as neighbours:
            neighbours.take("fill")
            taken_mib, figures = beside(neighbours, lambda: keep_filling(cluster, "tenant-20"))
    return figures | {"the large tenant stored (MiB)": taken_mib}


LOADED_HOST = "a host that leads 100 databases with unflushed writes"
ZONE = "three hosts of nine, and etcd's leader"
PEAK_FAULT_CASES = {
    "peak-kill": strike(LOADED_HOST, signal.SIGKILL, first_host),
    "peak-sigterm": strike(LOADED_HOST, signal.SIGTERM, first_host),
    "peak-killed-zone": strike(ZONE, signal.SIGKILL, first_zone_and_etcd_leader),
    "peak-frozen-zone": strike(ZONE, signal.SIGSTOP, first_zone_and_etcd_leader),
    "peak-slow-zone": slow_zone,
    "peak-crowd": crowd,
    "peak-overload": overload,
    "peak-jump": jump,
    "peak-full-disk": full_disk,
    "peak-starved": starved,
    "peak-large-zone": strike("a zone with a copy of 24,000 databases, 1,920 of them busy",
                              signal.SIGKILL, first_zone, busy=1920, idle=22_080),
}
