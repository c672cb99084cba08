"""The nodes, each a process with a network namespace and disks of its own, and the levers that make
them fail.

This runs inside the namespaces that __main__.py makes, so its mounts, links, firewall rules and
processes all end with it. """
import concurrent.futures
import contextlib
import glob
import json
import mmap
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from . import names
from .delays import DelayLine, device_of
from .record import Pen
from .wire import ADDRESS, ETCD, HOSTS, NODES, OUTSIDE, TWIN, WORKERS

WRITE, SYNC, READ, RENAME, UNLINK, CREATE, SYNC_FOLDER = (
    1 << bit for bit in range(7)
)  # As in shim.c.
FAIL, DONE_ANYWAY, STALL, LAG = range(1, 5)
TWO_DISKS = HOSTS[3:]
RESTLESS = HOSTS[
    1::2
]  # These keep moving connections to desks and back. The others open desks only under load.
DISK_SIZE = "512m"


def shell(*words: str, lines: Sequence[str] = ()) -> None:
    subprocess.run(words, input="\n".join(lines) + "\n", text=True, check=True)


def until(attempt: Callable[..., Any], seconds: float, pause: float = 0.1) -> Any:
    """What attempt() returns, as soon as that is true, or else at the end."""
    end = time.time() + seconds
    while not (result := attempt()) and time.time() < end:
        time.sleep(pause)
    return result


def side_by_side(function: Callable[[Any], Any], items: Sequence[Any]) -> list[Any]:
    with concurrent.futures.ThreadPoolExecutor(max(1, len(items))) as pool:
        return list(pool.map(function, items))


class Knobs:
    """One host's side of shim.c."""

    RULES = 48
    SPANS = RULES + 8 * 128
    NAMES = SPANS + 2048 * 40
    END = NAMES + 2048 * 512

    def __init__(self, path: str, sync_us: int) -> None:
        self.path, self.lock = path, threading.Lock()
        os.makedirs(path + ".saved")
        with open(path, "w+b") as file:
            file.truncate(self.END)
            self.bytes = mmap.mmap(file.fileno(), self.END)
        struct.pack_into("q", self.bytes, 8, sync_us)

    def skew(self, seconds: int) -> None:
        self.bytes[:8] = struct.pack("q", seconds)

    def lose_time(self, lost_ns: int, wall_too: bool) -> None:
        """Only while the host is frozen."""
        stood_ns, = struct.unpack_from("q", self.bytes, 32)
        self.bytes[32:48] = struct.pack("2q", stood_ns + lost_ns, lost_ns * wall_too)

    def regain_wall_time(self) -> None:
        self.bytes[40:48] = bytes(8)

    def hits(self) -> int:
        return int(struct.unpack_from("q", self.bytes, 16)[0])

    @contextlib.contextmanager
    def rule(self, path: str, calls: int, how: int, share: float = 1.0) -> Iterator[None]:
        with self.lock:
            at = next(
                at
                for at in range(self.RULES, self.SPANS, 128)
                if self.bytes[at:at + 4] == bytes(4)
            )
            self.bytes[at + 4:at + 128] = struct.pack(
                "2i116s", how, int(share * 1000), path.encode()
            )
            self.bytes[at:at + 4] = struct.pack("i", calls)
        try:
            yield
        finally:
            self.bytes[at:at + 4] = bytes(4)

    def _take(self, begin: int, end: int, layout: str) -> Iterator[tuple[Any, ...]]:
        table, self.bytes[begin:end] = self.bytes[begin:end], bytes(end - begin)
        return struct.iter_unpack(layout, table)

    def take_unsynced(self) -> list[tuple[int, ...]]:
        return [span[:4] for span in self._take(self.SPANS, self.NAMES, "5q") if span[0]]

    def take_unsynced_names(self) -> list[names.Change]:
        def text(field: bytes) -> str:
            return field.partition(b"\0")[0].decode()

        return [names.Change(turn, kind, inode, before, text(path), text(source),
                             f"{self.path}.saved/{slot}")
                for slot, (turn, kind, inode, before, path, source)
                in enumerate(self._take(self.NAMES, self.END, "4q240s240s")) if turn > 0]


def drop_unsynced(knobs: Knobs, folders: Sequence[str], chance: random.Random, pen: Pen) -> None:
    """What a power loss does to a dead host's files: all or some of the bytes that no sync covered
    turn back into zeros, and such names go back to what they were."""
    paths = {}
    for folder in folders:
        for path in glob.glob(folder + "/*") + glob.glob(folder + "/*/*"):
            paths[(info := os.stat(path)).st_dev, info.st_ino] = path
    share, dropped = chance.choice((1, 1, 0.5)), 0
    for size, device, inode, at in knobs.take_unsynced():
        if (path := paths.get((device, inode), "")) and chance.random() < share:
            torn = chance.choice((0, 0, chance.randrange(size))) // 512 * 512
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                zeros = bytes(max(0, min(size, os.path.getsize(path) - at) - torn))
                dropped += os.pwrite(file.fileno(), zeros, at + torn) > 0
    pen("count", what="unsynced writes dropped", n=dropped)
    pen("count", what="unsynced names dropped", n=names.lose(knobs.take_unsynced_names(), chance))


def build_shim(path: str) -> None:
    source = os.path.dirname(os.path.abspath(__file__)) + "/shim.c"
    shell("gcc", "-O1", "-shared", "-fPIC", source, "-o", path)


class Fleet:
    def __init__(
        self, program: str, scratch: str, logs: str, pen: Pen, memory: str, sync_us: int,
        earlier_program: str | None = None,
    ) -> None:
        self.earlier_program = earlier_program or program
        self.on_earlier_program = set(NODES) if earlier_program else set()
        self.program, self.scratch, self.logs, self.pen = program, scratch, logs, pen
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.meant_to_run: set[str] = set()
        self.to_give_up: dict[str, set[str]] = {}  # Ids of folders, at each host's next start.
        self.cuts: list[tuple[str, str, int]] = []
        self.lock = threading.RLock()
        self.excused_until = dict.fromkeys(
            NODES, 0.0
        )  # A host may exit if all of its folders fail.
        self.disks = {
            host: [f"{scratch}/disks/{host}{letter}" for letter in "ab"[:1 + (host in TWO_DISKS)]]
            for host in HOSTS
        }
        self.knobs = {host: Knobs(f"{scratch}/{host}.knobs", sync_us) for host in HOSTS}
        os.makedirs(f"{scratch}/pids")
        for disk in sum(self.disks.values(), []):
            os.makedirs(disk)
            shell("mount", "-t", "tmpfs", "-o", "size=" + DISK_SIZE, "disk", disk)
        build_shim(scratch + "/shim.so")
        self.delay_line = DelayLine()
        self._wire_up()
        subprocess.run(
            [
                self.earlier_program,
                "init",
                "--dir",
                scratch + "/setup",
                "--data",
                scratch + "/data",
                "--no-client-tls",
                "--memory",
                memory,
                "--cache",
                "4MiB",
                "--hosts",
                ",".join(f"{ADDRESS[host]}@{host}" for host in HOSTS),
                "--workers",
                ",".join(ADDRESS[node] for node in WORKERS),
                "--etcd",
                ",".join(ADDRESS[node] for node in ETCD),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def _wire_up(self) -> None:
        shell(
            "ip",
            "-batch",
            "-",
            lines=[
                "link set lo up",
                "link add switch address 02:00:00:00:07:fe up type bridge",
                f"address add {OUTSIDE}/24 dev switch",
            ],
        )
        for node in ADDRESS:
            open(net := f"{self.scratch}/{node}.net", "w").close()
            shell("unshare", "--net=" + net, "true")
            shell(
                "ip",
                "-batch",
                "-",
                lines=[
                    f"link add {node} type veth peer name wire netns {net}",
                    f"link set {node} master switch up",
                ],
            )
            shell(
                *self._on(node),
                "ip",
                "-batch",
                "-",
                lines=[
                    "link set lo up",
                    "link set wire up",
                    f"address add {ADDRESS[node]}/24 dev wire",
                ],
            )
        for node in NODES:
            device = device_of(node)
            shell("ip", "link", "set", device, "netns", f"{self.scratch}/{node}.net")
            shell(*self._on(node), "ip", "link", "set", device, "up", "txqueuelen", "10000")
            # A packet may come by one device, and its answer leave by the other.
            shell(*self._on(node), "sh", "-c",
                  "for one in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$one; done")

    def _on(self, node: str) -> list[str]:
        return ["nsenter", f"--net={self.scratch}/{node}.net"]

    def folders(self, host: str) -> list[str]:
        return [disk + "/neap" for disk in self.disks[host]]

    def member_folder(self, member: str) -> str:
        return f"{self.scratch}/data/{member}"

    def deaths(self, host: str) -> int:
        """How many times in a row it has died, by its own count."""
        with contextlib.suppress(OSError, ValueError), open(
            self.folders(host)[0] + "/starts"
        ) as file:
            return int(file.read()) - 1
        return 0

    def files(self, host: str, kind: str = "files", name: str = "*") -> list[str]:
        return [path for one in self.folders(host) for path in glob.glob(f"{one}/{kind}/{name}")]

    # Processes

    def serving_words(self, node: str, machine: str, setup: str = "setup") -> list[str]:
        program = self.earlier_program if node in self.on_earlier_program else self.program
        config = f"{self.scratch}/{setup}/machines/{ADDRESS[node]}/{node}.toml"
        return [*self._on(machine), program, "serve", node.split("-")[0], "--config", config]

    def spawn(self, words: list[str], log_name: str,
              knobs: Knobs | None) -> subprocess.Popen[bytes]:
        environment = dict(os.environ, GOMAXPROCS="2", NEAP_DUMPABLE="true")
        if knobs:
            environment.update(LD_PRELOAD=self.scratch + "/shim.so", KNOBS=knobs.path,
                               ASAN_OPTIONS="verify_asan_link_order=0:detect_leaks=0")
        with open(f"{self.logs}/{log_name}.log", "ab") as log:
            return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                    env=environment, start_new_session=True)

    def _serve(self, node: str, machine: str, *flags: str) -> subprocess.Popen[bytes]:
        if node in HOSTS:
            flags += ("--cores", "3", "--restless", str(node in RESTLESS).lower())
        return self.spawn([*self.serving_words(node, machine), *flags], machine,
                          self.knobs.get(machine))

    def start(self, *nodes: str) -> None:
        for node in nodes:
            flags = ["--slots", "8"] if node in WORKERS else []
            for folder in self.to_give_up.pop(node, ()):
                flags += ["--give-up-folder", folder]
            flags += ["--dir", *self.folders(node)] if node in HOSTS else []
            with self.lock:
                self.kill(node)
                if node in HOSTS:  # Other faults may have changed its folders since.
                    self.knobs[node].take_unsynced_names()
                self.processes[node] = self._serve(node, node, *flags)
                self.meant_to_run.add(node)
                with open(f"{self.scratch}/pids/{node}", "w") as file:
                    file.write(str(self.processes[node].pid))

    @contextlib.contextmanager
    def twin_of(self, host: str) -> Iterator[None]:
        """Runs a copy of a frozen host's folders, under its name, on the spare machine."""
        copies = [shutil.copytree(folder, f"{self.scratch}/twin/{number}")
                  for number, folder in enumerate(self.folders(host))]
        places = [f"--{flag}={ADDRESS[TWIN]}:{7400 + number}"
                  for number, flag in enumerate(("client", "http", "peer"))]
        with self._serve(host, TWIN, *places, "--dir", *copies) as twin:
            try:
                yield
            finally:
                twin.kill()
        shutil.rmtree(self.scratch + "/twin")

    def signal(self, number: int, *nodes: str) -> None:
        with self.lock:
            if number in (signal.SIGKILL, signal.SIGTERM):
                self.meant_to_run -= set(nodes)
            for node in self.processes.keys() & nodes:
                self.processes[node].send_signal(number)

    def kill(self, *nodes: str) -> None:
        self.signal(signal.SIGKILL, *nodes)
        for node in self.processes.keys() & nodes:
            self.processes[node].wait()

    def stop(self, node: str) -> None:
        """SIGTERM, and a wait for the end."""
        self.signal(signal.SIGTERM, node)
        until(lambda: self.processes[node].poll() is not None, 45, 0.02)
        if (code := self.processes[node].poll()) not in (0, -signal.SIGTERM):
            self.pen(
                "exit",
                node=node,
                code=code,
                asked=True,
                excused=time.time() < self.excused_until[node],
            )
        self.kill(node)

    def freeze(self, node: str) -> None:
        """Returns once all of its threads have stopped."""

        def stopped() -> bool:
            with contextlib.suppress(OSError):
                return all(
                    open(path).read().rsplit(")", 1)[1].split()[0] in "TZ"
                    for path in glob.glob(f"/proc/{self.processes[node].pid}/task/*/stat")
                )
            return False

        self.signal(signal.SIGSTOP, node)
        until(stopped, 5, 0.002)

    def supervise(self) -> None:
        """Notes any node that ends by itself, and starts it again, as systemd would."""
        quiet_until = dict.fromkeys(NODES, 0.0)
        while True:
            time.sleep(0.5)
            with self.lock:
                for node in list(self.meant_to_run):
                    if (code := self.processes[node].poll()) is not None:
                        with open(f"{self.logs}/{node}.log", errors="replace") as log:
                            last = "".join(log.readlines()[-1:]).strip()[-300:]
                        self.pen(
                            "exit",
                            node=node,
                            code=code,
                            last=last,
                            excused=code == 1 and time.time() < self.excused_until[node],
                        )
                        if time.time() > quiet_until[node]:  # One that refuses to start repeats.
                            self.pen.say(f"{node} ended by itself with {code}: {last}")
                        quiet_until[node] = time.time() + 3
                        self.start(node)

    # Links

    @contextlib.contextmanager
    def delay(self, links: list[tuple[str, str]], seconds: float) -> Iterator[None]:
        """Holds back what the first node of each pair sends to the second."""

        def route(verb: str) -> None:
            for node in {sender for sender, _ in links}:
                shell(*self._on(node), "ip", "-batch", "-", lines=[
                    f"route {verb} {ADDRESS[receiver]} dev {device_of(node)} src {ADDRESS[node]}"
                    for sender, receiver in links if sender == node])

        for link in links:
            self.delay_line.seconds[link].value = seconds
        delivered = self.delay_line.delivered.value
        route("add")
        try:
            yield
        finally:
            route("del")
            self.pen("count", what="packets delayed", n=self.delay_line.delivered.value - delivered)

    @contextlib.contextmanager
    def cut(self, links: list[tuple[str, str]], percent: int) -> Iterator[None]:
        """Drops that much of what the first node of each pair sends to the second. Clients and
        operators still reach both."""
        lossy = [(*link, percent) for link in links]

        def apply(added: list[tuple[str, str, int]], removed: list[tuple[str, str, int]]) -> None:
            with self.lock:
                self.cuts += added
                for link in removed:
                    self.cuts.remove(link)
                for node in {receiver for _, receiver, _ in lossy}:
                    drops = "".join(
                        f"ip saddr {ADDRESS[sender]} numgen random mod 100 <= {share - 1} drop; "
                        for sender, receiver, share in self.cuts
                        if receiver == node
                    )
                    shell(
                        *self._on(node),
                        "nft",
                        "-f",
                        "-",
                        lines=[
                            "flush ruleset",
                            "table ip cuts { chain arrivals { type filter hook input priority 0; "
                            + drops
                            + "}; }",
                        ],
                    )

        apply(lossy, [])
        try:
            yield
        finally:
            apply([], lossy)

    def forget_connections(self, *nodes: str) -> None:
        """As a machine does that loses power. The kernel would go on sending for a dead process."""
        for node in nodes:
            subprocess.run([*self._on(node), "ss", "--kill", "--tcp"], capture_output=True)

    # Asking

    def command(self, *words: Any, setup: str = "setup") -> list[str]:
        program = self.earlier_program if self.on_earlier_program else self.program
        cluster = f"--cluster={self.scratch}/{setup}/cluster.json"
        return [program, *map(str, words), "--json", cluster]

    def neap(self, *words: Any, limit: float = 60,
             slip: bool = False) -> tuple[int | None, Any, str]:
        """Runs an operator's command, and kills it after `limit` seconds. Returns its exit code,
        its JSON and its complaint. A `slip` is wrong on purpose."""
        began = time.time()
        try:
            done = subprocess.run(
                self.command(*words),
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=limit,
            )
            code, printed, complaint = done.returncode, done.stdout, done.stderr.strip()[-400:]
        except subprocess.TimeoutExpired:
            code, printed, complaint = None, "", f"killed after {limit:.2f} s"
        self.pen(
            "command",
            words=list(map(str, words)),
            t0=began,
            code=code,
            slip=slip,
            said=complaint if code != 0 else "",
        )
        try:
            return code, json.loads(printed), complaint
        except ValueError:
            return code, None, complaint

    def ask(self, *words: Any, limit: float = 60) -> Any:
        """The JSON of a command that succeeded, or None."""
        code, printed, _ = self.neap(*words, limit=limit)
        return (printed if printed is not None else {}) if code == 0 else None

    def must(self, *words: Any) -> Any:
        """The JSON of a command that a drill can't do without."""
        code, printed, complaint = self.neap(*words)
        if code != 0:
            raise RuntimeError(f"{words} exits {code}: {complaint}")
        return printed

    def etcd_is_whole(self) -> bool:
        members = (self.ask("status") or {}).get("etcd", [])
        return len(members) == len(ETCD) and all(member["up"] for member in members)

    def http(self, node: str, path: str) -> str:
        with contextlib.suppress(OSError), socket.create_connection(
            (ADDRESS[node], 7400 + (node not in WORKERS)), 1
        ) as link:
            link.sendall(f"GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n".encode())
            return link.makefile("rb").read().decode("latin-1")
        return ""

    def ready(self, node: str) -> bool:
        return " 200 " in self.http(node, "/ready")[:20]

    def metric(self, node: str, name: str) -> float:
        return sum(
            map(
                float,
                re.findall(
                    rf"(?m)^neap_[a-z]+_{name}(?:{{.*}})? (\S+)", self.http(node, "/metrics")
                ),
            )
        )
