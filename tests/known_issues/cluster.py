"""A throwaway cluster, run through its documented commands and nothing else."""

import concurrent.futures
import contextlib
import csv
import functools
import itertools
import json
import os
import random
import shutil
import signal
import socket
import stat
import subprocess
import sys
import tempfile
import threading
import time

import resp

PASSWORD = "test-password"
FAMILIES = ("a", "b", "c")


class Failed(Exception):
    """What the check checks does not hold."""


def need(condition, message):
    if not condition:
        raise Failed(message)


@functools.cache
def binary():
    return os.path.abspath(os.environ.get("NEAP", "build/neap"))


def neap(*args, check=True, timeout=60, env=None):
    """Runs the CLI and returns a CompletedProcess. Output goes through files: a detached node may
    hold a pipe."""
    words = [str(a) for a in args]
    said = "neap " + " ".join(words[:4])[:60]
    with tempfile.TemporaryFile("w+", errors="replace") as out, tempfile.TemporaryFile(
        "w+", errors="replace"
    ) as err:
        try:
            done = subprocess.run(
                [binary(), *words],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
                timeout=timeout,
                env={**os.environ, **(env or {})},
            )
        except subprocess.TimeoutExpired:
            raise Failed(f"`{said}` took over {timeout} s") from None
        out.seek(0)
        err.seek(0)
        done.stdout, done.stderr = out.read(), err.read()
    need(
        not check or done.returncode == 0,
        f"`{said}` exited {done.returncode}: {(done.stderr or done.stdout)[-120:]}",
    )
    return done


def wait_for(attempt, seconds, what, pause=0.1):
    """Calls attempt() until it returns something true, and returns that. Client errors count as
    "not yet"."""
    deadline, why = time.monotonic() + seconds, ""
    while True:
        try:
            if result := attempt():
                return result
        except resp.FAILURES as e:
            why = f" ({e})"
        need(time.monotonic() < deadline, f"{what}: not within {seconds:g} s{why}")
        time.sleep(pause)


def parallel(function, items, threads=8):
    """[function(item) for item in items], on threads. A failure does not wait for the rest."""
    pool = concurrent.futures.ThreadPoolExecutor(threads)
    try:
        return list(pool.map(function, items))
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


@contextlib.contextmanager
def background(*functions):
    """Runs each function(stop) on a thread during the `with`; `stop` is an Event. Their failures
    are raised after it."""
    stop, pool = threading.Event(), concurrent.futures.ThreadPoolExecutor(len(functions))
    running = [pool.submit(function, stop) for function in functions]
    try:
        yield
    finally:
        stop.set()
        pool.shutdown(wait=False)
    for thread in running:
        thread.result(timeout=60)


def purge_bound(interval_s):
    """Seconds that deleted bytes may stay: the interval, plus the promised lateness."""
    return 1.05 * interval_s + 5


def free_ports(count=250):
    """(first, claim): free loopback ports below the ephemeral range. Other checks keep off while
    `claim` is open."""
    for base in random.SystemRandom().sample(range(10000, 32000, count + 1), 20):
        claim = socket.socket()
        try:
            claim.bind(("127.0.0.1", base))
            for port in range(base + 1, base + count + 1):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return base + 1, claim
        except OSError:
            claim.close()
    raise Failed("no free ports")


def _stat(pid):
    """The fields of /proc/PID/stat from the state on, or None."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat") as f:
        return f.read().rsplit(")", 1)[1].split()


def alive(pid):
    fields = _stat(pid)
    return bool(fields) and (fields[0] not in "ZX" or int(fields[17]) > 1)


def cpu_seconds(pid):
    return sum(map(int, _stat(pid)[11:13])) / os.sysconf("SC_CLK_TCK")


def memory_bytes(pid, field="VmRSS"):
    """A line of /proc/PID/status, such as VmRSS, RssAnon or VmHWM."""
    with open(f"/proc/{pid}/status") as f:
        return next(int(line.split()[1]) * 1024 for line in f if line.startswith(field + ":"))


def open_files(pid):
    """{/proc/PID/fd/N: what it names}"""
    found = {}
    for fd in os.listdir(f"/proc/{pid}/fd") if alive(pid) else ():
        with contextlib.suppress(OSError):
            found[f"/proc/{pid}/fd/{fd}"] = os.readlink(f"/proc/{pid}/fd/{fd}")
    return found


def files(folder):
    """{path: size} of the plain files under a folder that may be changing."""
    found = {}
    for root, _, names in os.walk(folder):
        for path in (os.path.join(root, name) for name in names):
            with contextlib.suppress(OSError):
                if stat.S_ISREG((info := os.lstat(path)).st_mode):
                    found[path] = info.st_size
    return found


def search(paths, markers):
    """{marker: [paths that hold it]}. Markers are random-looking bytes, 16 or more of them."""
    table, found = {}, {}  # any 15 bytes hold one aligned word, so one pass finds every marker
    for marker in markers:
        for skip in range(8):
            table.setdefault(int.from_bytes(marker[skip:skip + 8], sys.byteorder), []).append(
                (marker, skip)
            )
    for path in paths:
        try:
            with open(path, "rb") as f:
                data = f.read().rstrip(b"\0")  # logs are often preallocated
        except OSError:
            continue
        data += bytes(16 - len(data) % 8)
        words = memoryview(data).cast("Q")
        if table.keys().isdisjoint(words):
            continue
        for marker in {
            m
            for at, word in enumerate(words)
            if word in table
            for m, skip in table[word]
            if data.startswith(m, at * 8 - skip)
        }:
            found.setdefault(marker, []).append(path)
    return found


class Cluster:
    """`neap up --detach` in a temporary folder; keywords are its flags. Leaving the `with` ends
    every node."""

    def __init__(self, hosts=3, workers=2, interval="20s", **flags):
        binary()
        self.port, self._claim = free_ports()
        self.scratch = os.path.realpath(
            tempfile.mkdtemp(prefix="neap-known-")
        )  # for the check's own files
        self.dir = os.path.join(self.scratch, "cluster")
        self.file = os.path.join(self.dir, "cluster.json")
        self.flags = dict(hosts=hosts, workers=workers, interval=interval, port=self.port, **flags)
        with open("/proc/uptime") as f:
            self._born = (float(f.read().split()[0]) - 1) * os.sysconf("SC_CLK_TCK")
        self._nodes, self._started = [], {}

    def __enter__(self):
        try:
            self.up(
                *(
                    w
                    for flag, value in self.flags.items()
                    for w in ("--" + flag.replace("_", "-"), value)
                )
            )
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self._refresh()
        self._end(self.processes())
        self._claim.close()
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.scratch, ignore_errors=True)

    def up(self, *flags, check=True, timeout=120):
        """Starts whichever nodes aren't running, and returns once they serve. Resume paused nodes
        first."""
        try:
            return neap("up", "--dir", self.dir, *flags, "--detach", check=check, timeout=timeout)
        finally:
            self._refresh()

    def _refresh(self):
        with contextlib.suppress(OSError, ValueError), open(self.file) as f:
            self._nodes = json.load(f)["nodes"]
        for node in self._nodes:  # start times tell our processes from others that got the same pid
            if (fields := _stat(node.get("pid"))) and int(fields[19]) >= self._born:
                self._started.setdefault(node["pid"], fields[19])

    def processes(self):
        """Pids of what we started and still runs, also those that a failed `up` left out of
        cluster.json."""
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError, TypeError), open(f"/proc/{pid}/cmdline", "rb") as f:
                if (self.scratch + "/").encode() in f.read() and int(
                    (fields := _stat(pid))[19]
                ) >= self._born:
                    if fields[1] == "1" or int(fields[1]) in (
                        os.getpid(),
                        *self._started,
                    ):  # not a person's `tail`
                        self._started.setdefault(pid, fields[19])
        return [pid for pid in list(self._started) if self._signal(pid, 0) and alive(pid)]

    def _signal(self, pid, number):
        if (fields := _stat(pid)) and self._started.get(pid) == fields[19]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
            return True

    def _end(self, pids):
        ours = [pid for pid in pids if self._signal(pid, signal.SIGKILL)]
        wait_for(lambda: not any(map(alive, ours)), 30, "killed nodes end", pause=0.005)

    def nodes(self, role=None):
        """Entries of cluster.json, as of the last up()."""
        return [n for n in self._nodes if role in (None, n["role"])]

    def names(self, role=None):
        return [n["name"] for n in self.nodes(role)]

    def node(self, name):
        return next(n for n in self._nodes if n["name"] == name)

    def kill(self, *names):
        """kill -9, and waits until they are gone. Everything: c.kill(*c.names())."""
        self._end([self.node(name)["pid"] for name in names])

    def pause(self, *names):
        for name in names:
            self._signal(self.node(name)["pid"], signal.SIGSTOP)

    def resume(self, *names):
        for name in names:
            self._signal(self.node(name)["pid"], signal.SIGCONT)

    def neap(self, *args, **options):
        """An operator's command against this cluster."""
        return neap(*args, env={"NEAP_CLUSTER": self.file}, **options)

    def json(self, *args, **options):
        return json.loads(self.neap(*args, "--json", **options).stdout)

    def create(self, *names, families=FAMILIES, flags=()):
        self.neap(
            "db", "create", *names, "--families", ",".join(families), "--password", PASSWORD, *flags
        )

    def show(self, db):
        return self.json("db", "show", db)

    def settled(self, db, seconds=60, copies=3):
        """`db show`, once three replicas are in sync."""

        def attempt():
            done = self.neap("db", "show", db, "--json", check=False)
            return (
                done.returncode == 0
                and len((shown := json.loads(done.stdout))["in_sync"]) >= copies
                and shown
            )

        return wait_for(attempt, seconds, f"{db} has three replicas in sync")

    def rewrites(self, db=None):
        """The rows of `neap rewrites`, as dicts of strings."""
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder:
            self.neap("rewrites", *(("--db", db) if db else ()), "--events", folder + "/events.csv")
            with open(folder + "/events.csv", newline="") as f:
                return list(csv.DictReader(f))

    def connect(self, db, host=None, family=0, password=PASSWORD, **options):
        """A resp.Client through the named host, or a random one."""
        node = self.node(host) if host else random.choice(self.nodes("host"))
        return resp.Client(node["client"], db, password, family, **options)

    def ask(self, db, commands, family=0, host=None, seconds=30, password=PASSWORD):
        """The replies to commands that are safe to repeat, tried until none is an error."""
        commands = list(commands)

        def attempt():
            with self.connect(db, host, family, password, timeout=5) as client:
                return [client.all(commands)]

        return wait_for(attempt, seconds, f"{db} answers")[0]

    def fill(self, db, count, size=200, prefix="k", family=0, host=None):
        """Writes random values, and returns them as {key: value}."""
        data = {b"%s%06d" % (prefix.encode(), i): os.urandom(size) for i in range(count)}
        self.ask(db, (("SET", *pair) for pair in data.items()), family, host)
        return data

    def dump(self, db, family=0, host=None, **options):
        """{key: value} of a family whose keys are printable."""
        data, start = {}, b"!"
        while page := self.ask(db, [("RANGE", start, "~~", "LIMIT", 500)], family, host, **options)[
            0
        ]:
            need(page[0] >= start, f"RANGE of {db} went backwards")
            data.update(zip(page[::2], page[1::2]))
            start = page[-2] + b"\0"
        return data

    def holds(self, db, data, when):
        """Fails unless the first family holds exactly `data`."""
        assert self.dump(db) == data, f"{when}, keys of {db} are lost or wrong"

    def confirmed(self, *args, **options):
        """A command that may count as destructive, and so may need --yes."""
        done = self.neap(*args, **{**options, "check": False})
        if done.returncode and "--yes" in done.stdout + done.stderr:
            return self.neap(*args, "--yes", **options)
        need(
            not done.returncode or not options.get("check", True),
            f"`neap {args[0]} {args[1]}`: {done.stderr[-120:]}",
        )
        return done

    def find(self, markers):
        """{marker: [paths]}, over the cluster's folder and the unlinked files that its nodes hold
        open."""
        unlinked = [
            fd
            for node in self._nodes
            for fd, name in open_files(node["pid"]).items()
            if name.endswith(" (deleted)") and "memfd:" not in name and os.path.isfile(fd)
        ]

        def paths():  # lists again, since a rewrite may move bytes to a new file during the search
            seen = set()
            for _ in range(3):
                yield from (fresh := files(self.dir).keys() - seen)
                seen |= fresh

        return search(itertools.chain(unlinked, paths()), markers)
