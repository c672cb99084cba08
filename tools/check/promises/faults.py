"""The faults of docs/promises.md. Those of `Mishaps` overlap freely. Those of `Damage` strike one
host, and only when all is well."""
import collections
import contextlib
import glob
import itertools
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from .fleet import (
    CREATE,
    DONE_ANYWAY,
    FAIL,
    LAG,
    READ,
    RENAME,
    STALL,
    SYNC,
    SYNC_FOLDER,
    TWO_DISKS,
    UNLINK,
    WRITE,
    Fleet,
    drop_unsynced,
    shell,
    until,
)
from .record import Pen
from .wire import ETCD, HOSTS, NODES, WORKERS

Fault = contextlib.AbstractContextManager[Any]

MINUTE, DAY = 60, 86400
CLOCK_DOUBT_S = 2.5  # So that two clocks are never wrong together, as far as any host can tell.
DELAYS_S = (0.005, 0.03, 0.15, 0.6, 2)


class Deck:
    def deck(self) -> list[Callable[..., Any]]:
        """The public methods that its own class defines."""
        return [getattr(self, name) for name in vars(type(self)) if not name.startswith("_")]


def both_ways(side: Sequence[str], others: Sequence[str]) -> list[tuple[str, str]]:
    others = [node for node in others if node not in side]
    return [*itertools.product(side, others), *itertools.product(others, side)]


class Levers:
    """Each is a context, in which the fault lasts."""

    def __init__(self, fleet: Fleet, pen: Pen) -> None:
        self.fleet, self.pen = fleet, pen
        self.taken: dict[tuple[str, object], threading.Lock] = collections.defaultdict(
            threading.Lock
        )
        self.inflicted: set[str] = set()

    @contextlib.contextmanager
    def fault(
        self, kind: str, nodes: Sequence[str], detail: Any = "", using: object = "process",
        links: Sequence[tuple[str, str]] = (),
    ) -> Iterator[list[str]]:
        """Yields the nodes that no other fault is using in the same way. A fault of the network
        strikes its `links`, and not the nodes themselves."""
        free, began = [
            node for node in nodes if self.taken[node, using].acquire(blocking=False)
        ], time.time()
        if free:
            self.inflicted.add(kind)
            self.pen.say(f"fault: {kind}: {', '.join(free) if len(free) < 10 else 'all'} {detail}")
        try:
            yield free
        finally:
            if free:
                self.pen("fault", kind=kind, nodes=free, t0=began, detail=str(detail), links=links)
            for node in free:
                self.taken[node, using].release()

    def note_its_start(self, host: str) -> None:
        """Claims of purging cover a disk that has gone back from then on."""

        def wait() -> None:
            until(lambda: self.fleet.ready(host), 600)
            self.pen("started", host=host)

        threading.Thread(target=wait, daemon=True).start()

    @contextlib.contextmanager
    def killed(
        self, nodes: Sequence[str], kind: str = "kill -9", power: random.Random | None = None
    ) -> Iterator[list[str]]:
        """With `power`, a source of chance, hosts also lose what they had not synced."""
        with self.fault(kind, nodes) as nodes:
            self.fleet.kill(*nodes)
            for host in nodes:
                if power and host in HOSTS:
                    drop_unsynced(self.fleet.knobs[host], self.fleet.folders(host), power, self.pen)
            yield nodes
            self.fleet.start(*nodes)

    def image_of(self, member: str) -> str:
        """A copy of an etcd member's folder, as a snapshot of its disk would be."""
        image = f"{self.fleet.scratch}/image-{member}-{time.time()}"
        with self.taken[member, "process"]:
            self.fleet.freeze(member)
            os.makedirs(folder := self.fleet.member_folder(member), exist_ok=True)
            shell("cp", "-a", "--sparse=always", folder, image)
            self.fleet.signal(signal.SIGCONT, member)
        return image

    @contextlib.contextmanager
    def rolled_back(self, member: str, image: str) -> Iterator[None]:
        """It is down meanwhile, and then starts on the image."""
        with self.killed([member], "an etcd member rolled back") as free:
            if free:
                shutil.rmtree(self.fleet.member_folder(member), ignore_errors=True)
                os.rename(image, self.fleet.member_folder(member))
            shutil.rmtree(image, ignore_errors=True)
            yield

    @contextlib.contextmanager
    def stopped(self, node: str) -> Iterator[None]:
        with self.fault("SIGTERM", [node]) as nodes:
            for node in nodes:
                self.fleet.stop(node)
            yield
            self.fleet.start(*nodes)

    @contextlib.contextmanager
    def paused(self, nodes: Sequence[str], kind: str = "SIGSTOP") -> Iterator[None]:
        with self.fault(kind, nodes) as nodes:
            self.fleet.signal(signal.SIGSTOP, *nodes)
            yield
            self.fleet.signal(signal.SIGCONT, *nodes)

    @contextlib.contextmanager
    def stood_still(self, host: str, chance: random.Random) -> Iterator[None]:
        """As a virtual machine is paused: it hears no node, and its clocks stop. Its clients reach
        it before its peers do. The wall clock may be right at once, or be put right later."""
        knobs, clock = self.fleet.knobs[host], ["clock"] * chance.randrange(2)
        with self.fault("machine paused", [host]) as free:
            if not free:
                yield
                return
            with self.fault("wrong clock", clock, f"{host} stands", using="clock") as wall_too:
                self.fleet.freeze(host)
                began_ns = time.monotonic_ns()
                with self.fleet.cut(both_ways([host], NODES), 100):
                    yield
                    knobs.lose_time(time.monotonic_ns() - began_ns, bool(wall_too))
                    self.fleet.signal(signal.SIGCONT, host)
                    time.sleep(chance.choice((0.05, 0.3)))
                if wall_too:
                    time.sleep(chance.uniform(0, 2))
                    knobs.regain_wall_time()
                    time.sleep(CLOCK_DOUBT_S)

    @contextlib.contextmanager
    def cut(
        self,
        kind: str,
        side: Sequence[str],
        others: Sequence[str],
        one_way: bool = False,
        percent: int = 100,
    ) -> Iterator[None]:
        links = both_ways(side, others)
        links = links[:len(links) // 2] if one_way else links
        with self.fault(
            kind,
            side,
            "from " + (", ".join(others) if len(others) < 10 else "the rest"),
            using=object(),
            links=links,
        ):
            with self.fleet.cut(links, percent):
                yield

    @contextlib.contextmanager
    def slow_links(self, links: list[tuple[str, str]], seconds: float) -> Iterator[None]:
        """One such fault at a time."""
        detail = f"{len(links)} links, such as {links[0]}, by {seconds} s"
        with self.fault("messages delayed", ["network"], detail, links=links) as free:
            with self.fleet.delay(links if free else [], seconds):
                yield

    def delayed(self, node: str, seconds: float, chance: random.Random) -> Fault:
        """What it sends to other nodes, what it gets from them, or both."""
        ends = chance.choice(([0], [1], [0, 1]))
        return self.slow_links(
            [link for link in both_ways([node], NODES) if link.index(node) in ends], seconds)

    @contextlib.contextmanager
    def ailing(
        self,
        kind: str,
        host: str,
        disk: str,
        calls: int,
        how: int,
        share: float = 1.0,
        part: str = "",
    ) -> Iterator[None]:
        """A host with two disks does without one that has failed, so it is restarted afterwards, as
        docs/disks.md says."""
        errors = how in (FAIL, DONE_ANYWAY)
        with self.fault(
            kind,
            [host],
            f"{os.path.basename(disk)}{part} calls={calls} how={how} share={share}",
            using="disk",
        ) as free:
            hits = self.fleet.knobs[host].hits()
            if free and errors:
                self.fleet.excused_until[host] = float("inf")
            with (
                self.fleet.knobs[host].rule(f"{disk}/neap{part}", calls, how, share)
                if free
                else contextlib.nullcontext()
            ):
                yield
            self.pen(
                "count", what="disk calls failed or held", n=self.fleet.knobs[host].hits() - hits
            )
            if free and errors:
                if host in TWO_DISKS:
                    with self.taken[host, "process"]:
                        self.fleet.start(host)
                self.fleet.excused_until[host] = time.time() + 3

    @contextlib.contextmanager
    def full(self, host: str, disks: Sequence[str], leave: int) -> Iterator[None]:
        """Another program takes all but `leave` bytes, once."""
        with self.fault("full disk", [host], f"leaving {leave}", using="disk") as free:
            for disk in disks if free else ():
                with contextlib.suppress(OSError), open(disk + "/other program", "wb") as file:
                    room = os.statvfs(disk)
                    os.posix_fallocate(
                        file.fileno(), 0, max(1, room.f_bavail * room.f_frsize - leave)
                    )
            yield
            for disk in disks if free else ():
                with contextlib.suppress(OSError):
                    os.remove(disk + "/other program")

    @contextlib.contextmanager
    def wrong_clock(self, host: str, seconds: int) -> Iterator[None]:
        with self.fault("wrong clock", ["clock"], f"{host} {seconds:+} s", using="clock") as free:
            if free:
                self.fleet.knobs[host].skew(seconds)
            yield
            if free:
                self.fleet.knobs[host].skew(0)
                time.sleep(CLOCK_DOUBT_S)


class Mishaps(Deck):
    """Each method returns a context from Levers."""

    def __init__(self, levers: Levers) -> None:
        self.levers, self.fleet = levers, levers.fleet

    def _a_disk(self, chance: random.Random) -> tuple[str, str]:
        return (host := chance.choice(HOSTS)), chance.choice(self.fleet.disks[host])

    def kill_a_host(self, chance: random.Random) -> Fault:
        return self.levers.killed([chance.choice(HOSTS)])

    def cut_two_hosts_power(self, chance: random.Random) -> Fault:
        return self.levers.killed(chance.sample(HOSTS, 2), "power loss", chance)

    def cut_all_power(self, chance: random.Random) -> Fault:
        return self.levers.killed(NODES, "power loss of all", chance)

    def restart_all_hosts(self, chance: random.Random) -> Fault:
        return self.levers.killed(HOSTS, "power loss of all", chance)

    def kill_a_host_mid_file(self, chance: random.Random) -> Fault:
        host = chance.choice(HOSTS)
        until(lambda: any(path.endswith(".part") for path in self.fleet.files(host)), 2, 0.001)
        return self.levers.killed([host], "power loss while writing a file", chance)

    @contextlib.contextmanager
    def cut_the_power_while_names_are_unsynced(self, chance: random.Random) -> Iterator[None]:
        """Syncs of folders hang for a moment first, so that there are many such names."""
        with contextlib.ExitStack() as hanging:
            for host in HOSTS:
                hanging.enter_context(self.fleet.knobs[host].rule("/neap", SYNC_FOLDER, STALL))
            time.sleep(chance.uniform(0.2, 1.5))
            with self.levers.killed(HOSTS, "power loss of all", chance):
                hanging.close()
                yield

    def kill_a_worker_mid_job(self, chance: random.Random) -> Fault:
        worker = chance.choice(WORKERS)
        busy = until(lambda: self.fleet.metric(worker, "running_jobs"), 3, 0.01)
        return self.levers.killed([worker], "worker killed mid-job" if busy else "kill -9")

    def kill_the_pool(self, chance: random.Random) -> Fault:
        return self.levers.killed(WORKERS, "pool killed")

    @contextlib.contextmanager
    def pause_the_pool(self, chance: random.Random) -> Iterator[None]:
        with self.levers.fault("pool paused", ["pool"]) as free:
            if free:
                self.fleet.neap("pool", "pause", limit=5)
            yield
            if free:  # A pause that timed out may still have been stored.
                until(lambda: self.fleet.ask("pool", "resume", limit=10) is not None, 90)

    def stop_a_node(self, chance: random.Random) -> Fault:
        return self.levers.stopped(chance.choice(HOSTS + HOSTS + WORKERS))

    def pause_a_host(self, chance: random.Random) -> Fault:
        return self.levers.paused([chance.choice(HOSTS)])

    def pause_a_machine(self, chance: random.Random) -> Fault:
        return self.levers.stood_still(chance.choice(HOSTS), chance)

    def pause_some_nodes(self, chance: random.Random) -> Fault:
        return self.levers.paused(chance.sample(NODES, 3))

    def kill_etcd(self, chance: random.Random) -> Fault:
        return self.levers.killed(chance.sample(ETCD, chance.randint(1, 3)), "etcd killed")

    @contextlib.contextmanager
    def empty_an_etcd_member(self, chance: random.Random) -> Iterator[None]:
        """Always the same one, so that a majority keep their folders."""
        with self.levers.killed(ETCD[-1:], "an etcd member emptied") as members:
            for member in members:
                shutil.rmtree(self.fleet.member_folder(member), ignore_errors=True)
            yield

    def roll_back_an_etcd_member(self, chance: random.Random) -> Fault:
        """The same one."""
        image = self.levers.image_of(ETCD[-1])
        time.sleep(chance.choice((0.3, 2, 5)))
        return self.levers.rolled_back(ETCD[-1], image)

    def lose_packets(self, chance: random.Random) -> Fault:
        return self.levers.cut(
            "packets lost",
            [chance.choice(HOSTS + WORKERS)],
            NODES,
            percent=chance.choice((3, 15, 40)),
        )

    def delay_messages(self, chance: random.Random) -> Fault:
        return self.levers.delayed(chance.choice(NODES), chance.choice(DELAYS_S), chance)

    def isolate_a_host(self, chance: random.Random) -> Fault:
        return self.levers.cut(
            "two-way cut", [chance.choice(HOSTS)], chance.choice((NODES, HOSTS, ETCD))
        )

    def cut_one_link(self, chance: random.Random) -> Fault:
        one, other = chance.sample(HOSTS, 2)
        return self.levers.cut("two-way cut", [one], [other])

    def cut_one_way(self, chance: random.Random) -> Fault:
        host, *others = chance.sample(HOSTS, chance.randint(2, 5))
        senders, receivers = chance.sample([[host], others], 2)
        return self.levers.cut("one-way cut", senders, receivers, one_way=True)

    def split_the_cluster(self, chance: random.Random) -> Fault:
        return self.levers.cut("two-way cut", chance.sample(NODES, 5), NODES)

    def fail_disk_calls(self, chance: random.Random) -> Fault:
        calls = chance.choice(
            (WRITE, READ, RENAME | UNLINK, CREATE, WRITE | READ | RENAME | UNLINK | CREATE)
        )
        return self.levers.ailing(
            "disk errors",
            *self._a_disk(chance),
            calls,
            chance.choice((FAIL, DONE_ANYWAY)),
            chance.choice((0.02, 0.2, 1)),
            chance.choice(("", "/files", "/checkpoints")),
        )

    @contextlib.contextmanager
    def fail_syncs(self, chance: random.Random) -> Iterator[None]:
        """What those syncs did not save goes with the power, a little later."""
        host, disk = self._a_disk(chance)
        with self.levers.ailing(
            "failed syncs",
            host,
            disk,
            chance.choice((SYNC, SYNC | SYNC_FOLDER)),
            FAIL,
            chance.choice((0.02, 0.3, 1)),
            chance.choice(("", "/files", "/log")),
        ):
            yield
        with self.levers.killed([host], "power loss", chance):
            pass

    def stall_a_disk(self, chance: random.Random) -> Fault:
        return self.levers.ailing(
            "stalled disk",
            *self._a_disk(chance),
            chance.choice((SYNC, WRITE | SYNC | READ)),
            chance.choice((STALL, STALL, LAG)),
            part=chance.choice(("", "", "/files")),
        )

    def fill_a_disk(self, chance: random.Random) -> Fault:
        host, disk = self._a_disk(chance)
        return self.levers.full(host, [disk], chance.choice((1 << 16, 8 << 20, 40 << 20)))

    def shift_a_clock(self, chance: random.Random) -> Fault:
        return self.levers.wrong_clock(
            chance.choice(HOSTS),
            chance.choice((1, -1)) * chance.choice((2, 30, 10 * MINUTE, DAY, 400 * DAY)),
        )


def flip_a_bit(path: str, chance: random.Random) -> Callable[[], None] | None:
    """In the part that is in use: a log ends in zeros. Returns what undoes it, or None."""

    def put(byte: int) -> None:
        with contextlib.suppress(OSError), open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([byte]), at)

    with contextlib.suppress(OSError, ValueError), open(path, "rb") as file:
        at = chance.randrange(len(data := file.read().rstrip(b"\0")))
        put(data[at] ^ 1 << chance.randrange(8))
        return lambda: put(data[at])
    return None


class Damage(Deck):
    """Each method harms the host's data, and leaves it running. `undos` mend the run files that
    were damaged last."""

    def __init__(self, levers: Levers) -> None:
        self.levers, self.fleet, self.pen = levers, levers.fleet, levers.pen
        self.undos: list[Callable[[], None]] = []
        self.old_images: list[str] = []

    def deck(self) -> list[Callable[..., Any]]:
        return [card for card in super().deck()
                if card not in (self.deck, self.prepare, self.take_image, self.put_back)]

    def _flip(
        self, paths: Sequence[str], chance: random.Random, what: str = "bits flipped"
    ) -> list[Callable[[], None]]:
        undos = list(filter(None, (flip_a_bit(path, chance) for path in paths)))
        self.pen("count", what=what, n=len(undos))
        return undos

    def _down(self, host: str, kind: str, chance: random.Random) -> Fault:
        """Half of the time all hosts go down with it, so that none is left to evict it."""
        return (
            self.levers.killed(HOSTS, kind + ", and all hosts restarted", chance)
            if chance.random() < 0.5
            else self.levers.killed([host], kind)
        )

    def empty_the_disks(self, host: str, chance: random.Random) -> None:
        with self._down(host, "disk emptied", chance):
            for folder in self.fleet.folders(host):
                shutil.rmtree(folder)
            time.sleep(chance.uniform(0, 2))

    def empty_a_disk_in_use(self, host: str, chance: random.Random) -> None:
        if host in TWO_DISKS:  # That takes an operator: see docs/disks.md.
            return self.empty_the_disks(host, chance)
        self.fleet.excused_until[host] = time.time() + 10
        with self.levers.fault("disk emptied under its host", [host], using="disk"):
            for path in glob.glob(self.fleet.folders(host)[0] + "/*"):
                with contextlib.suppress(OSError):
                    (
                        shutil.rmtree(path, ignore_errors=True)
                        if os.path.isdir(path)
                        else os.remove(path)
                    )

    def take_image(self, host: str, name: str) -> str:
        shutil.rmtree(image := f"{self.fleet.scratch}/{name}", ignore_errors=True)
        self.fleet.freeze(host)
        for i, folder in enumerate(self.fleet.folders(host)):
            shutil.copytree(folder, f"{image}/{i}")
        self.fleet.signal(signal.SIGCONT, host)
        return image

    def put_back(self, host: str, image: str, disks: list[tuple[int, str]],
                 in_place: bool) -> None:
        """While the host is down. A host can tell a copy by its folders' inodes. One that is
        `in_place` keeps them, as a disk does that goes back to a snapshot."""
        self.pen("rolling back", host=host)
        for i, folder in disks:
            if in_place:
                shell("find", folder, "-not", "-type", "d", "-delete")
            else:
                shutil.rmtree(folder)
            shutil.copytree(f"{image}/{i}", folder, dirs_exist_ok=True)

    def _go_back(
        self, host: str, image: str, disks: list[tuple[int, str]], chance: random.Random
    ) -> None:
        with self._down(host, "disk rolled back", chance):
            self.put_back(host, image, disks, in_place=chance.random() < 0.5)
        self.levers.note_its_start(host)

    def prepare(self, damage: Callable[..., None], host: str) -> None:
        """Called a round before that damage is done."""
        if damage == self.roll_back_far:
            self.old_images.append(self.take_image(host, f"image-{time.time()}"))

    def roll_back(self, host: str, chance: random.Random) -> None:
        image, disks = self.take_image(host, "image"), list(enumerate(self.fleet.folders(host)))
        time.sleep(chance.choice((0.3, 2, 5)))
        self._go_back(host, image, chance.choice((disks, [chance.choice(disks)])), chance)

    def roll_back_far(self, host: str, chance: random.Random) -> None:
        """To before the last round's moves, drops and purges."""
        self._go_back(
            host, image := self.old_images.pop(0), list(enumerate(self.fleet.folders(host))), chance
        )
        shutil.rmtree(image)

    def flip_bits_in_files(self, host: str, chance: random.Random) -> None:
        with self.levers.fault("bits flipped in run files", [host], using="disk"):
            paths = sorted(self.fleet.files(host))
            self.undos = self._flip(
                chance.sample(paths, min(len(paths), chance.choice((3, 30, 300)))), chance
            )

    def flip_bits_in_the_log(self, host: str, chance: random.Random) -> None:
        with (
            self._down(host, "bits flipped in the log", chance)
            if chance.random() < 0.6
            else self.levers.fault("bits flipped in the log", [host])
        ):
            paths = sorted(
                path
                for path in self.fleet.files(host, "log") + self.fleet.files(host, "checkpoints")
                if "-" not in path[-18:]
            )
            self._flip(chance.sample(paths, min(len(paths), 2)), chance)

    def damage_the_only_copy_of_a_new_file(self, host: str, chance: random.Random) -> None:
        """A flush waits for a paused follower until the other has let go of its file, and can't
        fetch it again. Then all hosts are killed, and the files that only this one has are damaged.
        """

        def names(hosts: Sequence[str]) -> dict[str, str]:
            return {
                os.path.basename(path): path
                for one in hosts
                for path in self.fleet.files(one)
                if not path.endswith(".part")
            }

        self.fleet.ask("db", "move", "hot", "--to", host, "--timeout", "10s")
        followers = [
            one
            for one in (self.fleet.ask("db", "show", "hot") or {}).get("in_sync", [])
            if one != host
        ]
        others, before = [one for one in HOSTS if one != host], names([host])
        with contextlib.ExitStack() as until_the_kill:
            with (self.levers.fault("SIGSTOP", followers[:1], using="pause"),
                  self.levers.paused(ETCD)):
                self.fleet.signal(signal.SIGSTOP, *followers[:1])
                time.sleep(chance.choice((1, 5, 5)))
                for one in others:
                    until_the_kill.enter_context(
                        self.fleet.knobs[one].rule("/files/", WRITE, STALL)
                    )
            time.sleep(chance.choice((0.5, 3, 4)))
            with self.levers.killed(
                HOSTS, "all hosts restarted, and a new file's only copy damaged"
            ):
                until_the_kill.close()
                lonely = [
                    path
                    for name, path in names([host]).items()
                    if name not in before and name not in names(others)
                ]
                self.undos = self._flip(lonely, chance, "only copies damaged")
