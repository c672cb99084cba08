"""Tenants with very many slices, and tenants whose data keeps dying. All run over TLS."""

import contextlib
import json
import random
import socket
import ssl
import statistics
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from pathlib import Path

from ..local_cluster import wait_until
from .cluster import Cluster, running_cluster
from .growth import memory_mib, require
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import PASSWORD, Load, load_on
from .peers import built
from .usage import file_sizes

TENANT = "tenant-0"
MIB = 1 << 20
COMPRESSION = 2  # Of neap-load's values.
SPLITTING_LIMIT_S = 300
GIVE_UP_S = 60  # A figure of this much means that it never happened.

Command = tuple[bytes, ...]

QUEUED = 100
POP = (b"RANGE", b"m:job:", b"m:job;", b"LIMIT", b"1")


def encode(commands: Iterable[Command]) -> bytes:
    return b"".join(
        b"*%d\r\n" % len(command) + b"".join(b"$%d\r\n%s\r\n" % (len(a), a) for a in command)
        for command in commands)


class Wire:
    """A connection to the tenant's primary that is quick enough to pipeline millions."""

    def __init__(self, cluster: Cluster) -> None:
        primary = cluster.json("db", "show", TENANT)["primary"]
        host, port = cluster.node(primary)["client"].split(":")
        self.socket = ssl.create_default_context(cafile=cluster.authority).wrap_socket(
            socket.create_connection((host, int(port))), server_hostname=host)
        self.replies = self.socket.makefile("rb")
        self.expect([(b"AUTH", TENANT.encode(), PASSWORD.encode())], b"+OK")

    def send(self, commands: Iterable[Command]) -> None:
        self.socket.sendall(encode(commands))

    def receive(self) -> bytes:
        """An array's items come joined by spaces."""
        line = self.replies.readline()[:-2]
        if line.startswith(b"*"):
            return b" ".join(self.receive() for _ in range(int(line[1:])))
        if line.startswith(b"$") and line != b"$-1":
            return self.replies.read(int(line[1:]) + 2)[:-2]
        return line

    def call(self, *command: bytes) -> bytes:
        self.send([command])
        return self.receive()

    def expect(self, commands: Iterable[Command], *replies: bytes, at_once: int = 200) -> None:
        rest = iter(commands)
        while batch := list(islice(rest, at_once)):
            self.send(batch)
            for command, reply in [(command, self.receive()) for command in batch]:
                while reply.startswith(b"-TRYAGAIN"):
                    reply = self.call(*command)
                require(reply in replies, f"{reply!r} to {command[:2]}")


@contextlib.contextmanager
def one_tenant(setting: Setting, *up_flags: object) -> Iterator[Cluster]:
    with running_cluster(setting, "--tls", *up_flags) as cluster:
        cluster.neap("db", "create", TENANT, "--password", PASSWORD, "--families", "default,spare")
        cluster.wait_until_settled()
        yield cluster


def run_sizes(cluster: Cluster) -> list[int]:
    """Of one host's run files, whole or not."""
    return file_sizes(Path(cluster.nodes("host")[0]["dir"]), "files/*")


def slice_count(cluster: Cluster) -> int:
    return int(cluster.json("db", "show", TENANT)["families"][0]["slices"])


def at_rest(cluster: Cluster) -> bool:
    before = sum(run_sizes(cluster))
    time.sleep(1)
    return sum(run_sizes(cluster)) == before


def seconds_until(condition: Callable[[], bool], every: float = 0.2) -> float:
    start = time.monotonic()
    while not condition() and time.monotonic() - start < GIVE_UP_S:
        time.sleep(every)
    return time.monotonic() - start


@contextlib.contextmanager
def sliced(setting: Setting, size: int, slices: int,
           *up_flags: object) -> Iterator[tuple[Cluster, Load]]:
    """A loaded database of about that many slices; with 0, of default ones."""
    size = int(size * setting.window_s / Setting.window_s)
    flags = ["--slice-size", size // COMPRESSION // slices] if slices else []
    with one_tenant(setting, *flags, *up_flags) as cluster, load_on(
            setting, cluster, "--tenants", 1, "--size", size, "--value-bytes", 1000,
            "--connections", 16, "--threads", 2) as load:
        progress(f"filling {slices or 'a few'} slices")
        load.take("fill")
        wait_until(lambda: slice_count(cluster) > slices * 0.7 and at_rest(cluster),
                   SPLITTING_LIMIT_S)
        yield cluster, load


def flat_out(load: Load, seconds: float, meanwhile: Callable[[], None]) -> Figures:
    """Overwrites keys at random."""
    load.begin("run", seconds=seconds, write_share=1, pipeline=16, uniform=True)
    for _ in range(int(seconds)):
        time.sleep(1)
        meanwhile()
    outcome = load.end("run", may_fail=True)
    return {"MB/s": outcome["operations_per_s"] / 1000, "writes refused": outcome["failed"]}


def scattered(setting: Setting) -> Figures:
    """Random overwrites of 3 GB in 3,000 slices, against the same in a few."""
    figures: Figures = {}
    for name, slices in [("a few", 0), ("3,000", 3000)]:
        with sliced(setting, 3_000_000_000, slices) as (cluster, load):
            files = [0]
            speed = flat_out(load, setting.window_s / 3,
                             lambda: files.append(len(run_sizes(cluster))))
            figures |= {f"{name}: {what}": figure for what, figure in speed.items()}
            figures[f"{name}: slices"] = count = slice_count(cluster)
            figures[f"{name}: most files for each slice"] = max(files) / count
            load.take("read_back")
    figures["3,000 over a few"] = figures["3,000: MB/s"] / figures["a few: MB/s"]
    return figures


def reads_again(cluster: Cluster) -> bool:
    try:
        return Wire(cluster).call(b"GET", b"absent") == b"$-1"
    except (OSError, ValueError, BenchmarkError):
        return False


def flush_cpu_ms(cluster: Cluster, flushes: int = 30) -> float:
    """Of all hosts, for a flush of one key and its edit. Clearing a family brings each on."""
    wire = Wire(cluster)
    for count in [2, flushes]:  # The first flush is of all that came before.
        wait_until(lambda: at_rest(cluster))
        before = cluster.cpu_seconds("host"), cluster.metric("flushes_total")
        for _ in range(count):
            wire.expect([(b"SET", b"flushed", b"x"), (b"SELECT", b"1"), (b"SET", b"x", b"x"),
                         (b"FLUSHDB",), (b"SELECT", b"0")], b"+OK")
            time.sleep(0.15)
    cpu_s = cluster.cpu_seconds("host") - before[0]
    return cpu_s * 1000 / (cluster.metric("flushes_total") - before[1])


def many_slices(setting: Setting) -> Figures:
    """What writes, a flush, a failover and a restart cost with 300, 3,000 and 30,000 slices."""
    figures: Figures = {}
    for slices in [300, 3000, 30_000]:
        with sliced(setting, 1_000_000_000, slices) as (cluster, load):
            primary = cluster.json("db", "show", TENANT)["primary"]
            before = cluster.cpu_seconds("host")
            load.begin("run", seconds=10, write_share=1, rate=20_000, uniform=True)
            outcome = load.end("run", may_fail=True)
            row = {"hosts' CPU for a write (us)":
                   (cluster.cpu_seconds("host") - before) * 1e6 / outcome["writes"]["count"],
                   "write p99 (ms)": outcome["writes"]["p99_ms"],
                   "slices in fact": slice_count(cluster),
                   "files": len(run_sizes(cluster)),
                   "hosts' CPU for a small flush (ms)": flush_cpu_ms(cluster),
                   "its checkpoint (KB)": sum(file_sizes(
                       Path(cluster.node(primary)["dir"]), "checkpoints/*")) / 1000}
            load.take("read_back")
            cluster.kill(primary)
            row["failover (s)"] = seconds_until(lambda: reads_again(cluster), every=0.01)
            cluster.kill("host")
            start = time.monotonic()
            cluster.up()
            seconds_until(lambda: reads_again(cluster), every=0.01)
            row["restart to first read (s)"] = time.monotonic() - start
        figures |= {f"{what}, {slices:,} slices": figure for what, figure in row.items()}
    return dict(sorted(figures.items(), key=lambda each: each[0].split(", ")[0]))


def many_files(setting: Setting) -> Figures:
    """A host's memory with 100,000 files and with a few, when every key is read."""
    flags = ["--memory", "64MiB", "--cache", "512MiB"]
    figures: Figures = {}
    many = int(100_000 * setting.window_s / Setting.window_s)
    for name, slices in [("a few", 0), ("many", many)]:
        with sliced(setting, 3_000_000_000, slices, *flags) as (cluster, load):
            load.take("read_back")
            pid = cluster.node(cluster.json("db", "show", TENANT)["primary"])["pid"]
            figures |= {f"{name}: files": len(run_sizes(cluster)),
                        f"{name}: the primary's memory (MiB)": memory_mib(pid, "VmRSS"),
                        f"{name}: its peak (MiB)": memory_mib(pid, "VmHWM"),
                        f"{name}: the least of a host (MiB)": min(
                            memory_mib(host["pid"], "VmRSS") for host in cluster.nodes("host"))}
    return figures


def job(number: int) -> bytes:
    return b"m:job:%012d" % number


def work_queue(wire: Wire, first: int, end: int) -> None:
    """Takes the queue from one head to the other, a hundred jobs to a command."""
    def hundred(mark: bytes) -> list[bytes]:
        return [b"m:job:%s%02d" % (mark * 10, number) for number in range(QUEUED)]

    turn = encode([(b"MSET", *(part for key in hundred(b">") for part in (key, b"payload"))),
                   (b"DEL", *hundred(b"<"))])
    heads = iter(range(first // QUEUED, end // QUEUED))
    while batch := list(islice(heads, 200)):
        wire.socket.sendall(b"".join(
            turn.replace(b">" * 10, b"%010d" % (head + 1)).replace(b"<" * 10, b"%010d" % head)
            for head in batch))
        right, head = b"+OK\r\n:100\r\n" * len(batch), job((batch[-1] + 1) * QUEUED)
        require(wire.replies.read(len(right)) == right and wire.call(*POP) == head + b" payload",
                f"near {head!r}")


def time_pops(wire: Wire, first: int) -> list[float]:
    """In milliseconds, of a hundred jobs that are worked one by one."""
    pops = []
    for number in range(first, first + QUEUED):
        start = time.monotonic()
        head = wire.call(*POP)
        pops.append((time.monotonic() - start) * 1000)
        require(head == job(number) + b" payload", f"the head is {head!r}")
        wire.expect([(b"SET", job(number + QUEUED), b"payload"), (b"DEL", job(number))],
                    b"+OK", b":1")
    return pops


def queue(setting: Setting) -> Figures:
    """Popping a queue of 100 jobs that lies among 400 MB of other keys, as its history grows."""
    figures: Figures = {}
    done, noise = 0, random.Random(setting.seed)
    with one_tenant(setting) as cluster:
        wire = Wire(cluster)
        wire.expect(((b"SET", noise.randbytes(12), noise.randbytes(4000)) for _ in range(100_000)),
                    b"+OK")
        wire.expect(((b"DELRANGE", b"m", b"n"),), b"+OK")
        wire.expect(((b"SET", job(number), b"payload") for number in range(QUEUED)), b"+OK")
        for history in [0, 1_000_000, int(setting.window_s / Setting.window_s * 100) * 1_000_000]:
            progress(f"working {history:,} jobs")
            work_queue(wire, done, history)
            done = max(done, history)
            figures[f"after {history:,} jobs: median pop (ms)"] = statistics.median(
                time_pops(wire, done))
            # A new primary knows nothing of where the dead keys end.
            shown = cluster.json("db", "show", TENANT)
            heir = min({*shown["replicas"]} - {shown["primary"]})
            cluster.neap("db", "move", TENANT, "--to", heir)
            wire = Wire(cluster)
            figures[f"after {history:,} jobs: a new primary's first pop (ms)"] = time_pops(
                wire, done + QUEUED)[0]
            done += 2 * QUEUED
    return figures


def dead_space(setting: Setting) -> Figures:
    """How soon files are under twice the live data plus 32 MiB, after 95% of 1 GiB has died."""
    keys = [b"%08d" % number for number in range(MIB // 8)]
    doomed = [key for number, key in enumerate(keys) if number % 20]
    noise = random.Random(setting.seed)
    ways: dict[str, list[Command]] = {
        "deleted, at its quota": [(b"DEL", key) for key in doomed],
        "overwritten by 1 byte": [(b"SET", key, b"x") for key in doomed],
        "deleted by range": [(b"DELRANGE", first + b"+", end) for first, end
                             in zip(keys[::20], [*keys[20::20], b"z"])],
        "expired": []}
    figures = {}
    for way, commands in ways.items():
        with one_tenant(setting) as cluster:
            wire, end = Wire(cluster), time.time() + 20
            life = () if commands else (b"PXAT", b"%d" % (end * 1000))
            wire.expect(((b"SET", key, noise.randbytes(8192), *(life if number % 20 else ()))
                         for number, key in enumerate(keys)), b"+OK")
            if "quota" in way:
                cluster.neap("db", "set", TENANT, "--max-bytes", "512MiB")
            wire.expect(commands, b"+OK", b":1")
            time.sleep(0 if commands else max(0, end - time.time()))
            start = time.monotonic()
            if "quota" in way:
                figures[f"{way}: writes resume (s)"] = seconds_until(
                    lambda: wire.call(b"SET", keys[1], b"x") == b"+OK")
            seconds_until(lambda: sum(run_sizes(cluster)) < (2 * 1024 / 20 + 32) * MIB)
            figures[f"{way}: space is back (s)"] = min(time.monotonic() - start, GIVE_UP_S)
            for key in keys[::200]:
                require(len(wire.call(b"GET", key)) == 8192, f"{key!r} is lost")
    return figures


def retention(setting: Setting) -> Figures:
    """The pool's input for series that live for 0.15 of an interval. Nothing is timed."""
    names = {"pool": "pool's input for each byte sent", "written": "written for each byte sent",
             "runs": "runs in a slice", "space": "files over live data"}
    program = built(setting, "retention")
    figures: Figures = {}
    for memtables in [8, 16, 48]:
        outcome = json.loads(subprocess.check_output([program, str(memtables), str(setting.seed)]))
        figures |= {f"{memtables} memtables alive: {names[key]}": outcome[key] for key in names}
    return figures


LARGE_TENANT_CASES: dict[str, Case] = {
    "scattered": scattered, "many-slices": many_slices, "many-files": many_files, "queue": queue,
    "dead-space": dead_space, "retention": retention}
