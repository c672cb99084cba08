"""The faults. They overlap freely, except that one host at a time has lost or damaged data."""

import contextlib
import itertools
import math
import random
import shutil
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from . import limps
from .cluster import ETCD, HOSTS, NODES, RESTLESS, WORKERS, Cluster, CommandFailed
from .network import Namespaces
from .record import Record

# Within a lease, around a failover, and past the longest timeouts.
LONGEST_S = (0.5, 2, 2, 5, 12)
# Long enough for a host to step aside.
LIMP_S = (6, 12)
# Of the storm. Then one node is upgraded after each fault, so the two builds meet faults together.
SHARE_BEFORE_UPGRADE = 0.2


@dataclass
class OldDisk:
    """It brings back what its host had purged. Nobody can know until the host has started on it."""

    restored: float
    started: float = math.inf


class Nemesis:
    def __init__(self, cluster: Cluster, record: Record, seed: int) -> None:
        self.cluster = cluster
        self.record = record
        self.seed = seed
        self.random = random.Random()
        self.undos: list[tuple[float, str, Callable[[], None]]] = []
        self.held: set[str] = set()  # Down or paused.
        self.lame: set[str] = set()
        self.victim: str | None = None
        self.flipped: Path | None = None
        self.old_disks: dict[str, OldDisk] = {}  # The last that each host got.
        self.faults: list[Callable[[], None]] = [
            self.kill_host, self.kill_two_hosts, self.stop_host, self.pause_host, self.harm_worker,
            self.harm_etcd, self.kill_etcd_majority, self.kill_all, self.empty_disk,
            self.roll_back_disk, self.roll_back_in_outage, self.flip_bit,
            self.slow_disk, self.slow_processor, self.stick_desk, self.lose_disk]
        if isinstance(cluster.network, Namespaces):
            self.faults += [self.isolate_host, self.cut_from_hosts, self.cut_one_way,
                            self.cut_from_etcd, self.split_cluster, self.isolate_other,
                            self.delay_packets, self.lose_packets]

    def storm(self, seconds: float, gap_s: float) -> None:
        """Deals the faults like cards, so that each comes once before any comes twice."""
        end = time.time() + seconds
        for deal in itertools.count():
            deck = random.Random(f"{self.seed} {deal}").sample(self.faults, len(self.faults))
            for fault in deck:
                # What one fault draws must not depend on how the earlier ones turned out.
                self.random.seed(f"{self.seed} {deal} {fault.__name__}")
                self.wait(self.random.uniform(0, 2 * gap_s))
                if time.time() > end or self.record.failures:
                    return
                fault()
                if time.time() > end - seconds * (1 - SHARE_BEFORE_UPGRADE):
                    self.upgrade_one()

    def upgrade_one(self) -> None:
        if outdated := sorted(self.cluster.outdated - self.held):
            node = self.random.choice(outdated)
            self.cluster.outdated.remove(node)
            self.strike("stopped for the upgrade", signal.SIGTERM, [node])

    def wait(self, seconds: float) -> None:
        end = time.time() + seconds
        while time.time() < end:
            time.sleep(0.01)
            self.undo_until(time.time())
            self.cluster.check_alive([node for node in NODES if node not in self.held])
            self.note_starts()

    def note_starts(self) -> None:
        """A lame host may be ready without one of its disks."""
        for host in self.old_disks.keys() - self.held - self.lame:
            if self.old_disks[host].started == math.inf and self.cluster.ready(host):
                self.old_disks[host].started = time.time()
                self.record.say(f"FAULT {host} has started on its old disk")

    def undo_until(self, moment: float) -> None:
        self.undos.sort(key=lambda undo: undo[0])
        while self.undos and self.undos[0][0] <= moment:
            _, what, undo = self.undos.pop(0)
            undo()
            self.record.say(f"FAULT ends: {what}")

    def inflict(self, kind: str, nodes: str, undo: Callable[[], None],
                between_s: tuple[float, float] | None = None) -> None:
        lasts = self.random.uniform(*(between_s or (0, self.random.choice(LONGEST_S))))
        self.record.say(f"FAULT {kind}: {nodes}, for {lasts:.3f} s")
        self.record.count(f"faults: {kind}")
        self.undos.append((time.time() + lasts, f"{kind}: {nodes}", undo))

    def strike(self, kind: str, number: signal.Signals, nodes: list[str]) -> None:
        nodes = [node for node in nodes if node not in self.held]
        self.held.update(nodes)
        for node in nodes:
            self.cluster.send(node, number)

        def undo() -> None:
            self.held.difference_update(nodes)
            for node in nodes:
                if number == signal.SIGSTOP:
                    self.cluster.send(node, signal.SIGCONT)
                else:
                    self.cluster.start(node)

        if nodes:
            self.inflict(kind, ", ".join(nodes), undo)

    def any_host(self) -> str:
        return self.random.choice(HOSTS)

    def kill_host(self) -> None:
        self.strike("host killed", signal.SIGKILL, [self.any_host()])

    def kill_two_hosts(self) -> None:
        self.kill_host()
        self.wait(self.random.uniform(0, 1.5))
        self.kill_host()

    def stop_host(self) -> None:
        self.strike("host told to stop", signal.SIGTERM, [self.any_host()])

    def pause_host(self) -> None:
        self.strike("host paused", signal.SIGSTOP, [self.any_host()])

    def stick_desk(self) -> None:
        """The rest of the host goes on, and keeps its leases."""
        host = self.random.choice(RESTLESS)
        if not (stick := self.cluster.stick(host)).exists():
            stick.touch()
            self.inflict("desk stuck", host, stick.unlink)

    def limp(self, kind: str, begin: Callable[[Cluster, str], limps.Cure]) -> None:
        if (host := self.any_host()) in self.lame | self.held:
            return
        self.lame.add(host)
        cure = begin(self.cluster, host)

        def undo() -> None:
            self.lame.remove(host)
            cure()

        self.inflict(kind, host, undo, LIMP_S)

    def slow_disk(self) -> None:
        self.limp("disk slow", limps.slow_disk)

    def slow_processor(self) -> None:
        self.limp("host stuttering", limps.stutter)

    def delay_packets(self) -> None:
        self.limp("packets delayed", limps.delay)

    def lose_packets(self) -> None:
        self.limp("packets lost", limps.lose)

    def lose_disk(self) -> None:
        """One of a host's two refuses every sync. Once it is mended, the host is restarted."""
        host = self.random.choice(HOSTS[-2:])
        if not (folder := self.cluster.second_folder(host)) or host in self.lame:
            return
        self.lame.add(host)
        self.cluster.ailment(host).write_text(f"-1 {folder}\n")

        def undo() -> None:
            self.lame.remove(host)
            self.cluster.ailment(host).unlink()
            if host not in self.held or self.cluster.running(host):
                self.cluster.start(host)

        self.inflict("one disk of two lost", host, undo, LIMP_S)

    def harm(self, role: str, nodes: list[str]) -> None:
        what, number = self.random.choice([("killed", signal.SIGKILL), ("paused", signal.SIGSTOP),
                                           ("told to stop", signal.SIGTERM)])
        self.strike(f"{role} {what}", number, nodes)

    def harm_worker(self) -> None:
        self.harm("worker", self.random.sample(WORKERS, self.random.randint(1, len(WORKERS))))

    def harm_etcd(self) -> None:
        self.harm("etcd member", [self.random.choice(ETCD)])

    def kill_etcd_majority(self) -> None:
        self.strike("etcd's majority killed", signal.SIGKILL, self.random.sample(ETCD, 2))

    def kill_all(self) -> None:
        self.strike("every node killed", signal.SIGKILL, NODES)

    def cut(self, kind: str, side: list[str], others: list[str], one_way: bool = False) -> None:
        """Clients and the operator still reach both sides, so a deposed primary can answer."""
        network = self.cluster.network
        assert isinstance(network, Namespaces)
        others = [node for node in others if node not in side]
        links = list(itertools.product(side, others))
        if not one_way:
            links += itertools.product(others, side)
        network.cut(links)
        self.inflict(kind, f"{', '.join(side)} from {', '.join(others)}",
                     partial(network.heal, links))

    def isolate_host(self) -> None:
        self.cut("host isolated", [self.any_host()], NODES)

    def isolate_other(self) -> None:
        self.cut("worker or etcd member isolated", [self.random.choice(WORKERS + ETCD)], NODES)

    def cut_from_hosts(self) -> None:
        self.cut("host cut off from hosts", [self.any_host()], HOSTS)

    def cut_from_etcd(self) -> None:
        self.cut("host cut off from etcd", [self.any_host()], ETCD)

    def cut_one_way(self) -> None:
        sender, *receivers = self.random.sample(HOSTS, self.random.randint(2, len(HOSTS)))
        self.cut("one-way cut", [sender], receivers, one_way=True)

    def split_cluster(self) -> None:
        self.cut("cluster split", self.random.sample(NODES, len(NODES) // 2), NODES)

    def recovered(self) -> bool:
        if self.victim in self.held or (self.flipped is not None and self.flipped.exists()):
            return False
        with contextlib.suppress(CommandFailed):
            return not self.cluster.unsettled()
        return False

    def next_victim(self) -> str | None:
        """Waits a while for the last victim to recover."""
        host = self.any_host()
        patience = time.time() + max(LONGEST_S)
        # One that stutters would not hold still for its disk to be copied.
        while host in self.held | self.lame or not (self.victim is None or self.recovered()):
            if time.time() > patience:
                return None
            self.wait(0.3)
        self.victim = host
        return host

    def empty_disk(self) -> None:
        if host := self.next_victim():
            self.strike("disk emptied", signal.SIGKILL, [host])
            self.cluster.reap(host)
            shutil.rmtree(self.cluster.data(host))

    def roll_back_in_outage(self) -> None:
        """Nobody is left to evict the host, so it returns in sync and with an old log."""
        self.roll_back_disk(outage=True)

    def roll_back_disk(self, outage: bool = False) -> None:
        if host := self.next_victim():
            image = self.cluster.folder / "image"
            self.cluster.copy_disk(host, image)
            self.wait(self.random.uniform(1, 4))
            if outage:
                self.strike("every host killed, and a disk rolled back", signal.SIGKILL, HOSTS)
            else:
                self.strike("disk rolled back", signal.SIGKILL, [host])
            self.cluster.reap(host)
            shutil.rmtree(self.cluster.data(host))
            self.old_disks[host] = OldDisk(time.time())
            image.rename(self.cluster.data(host))
            self.record.say(f"FAULT {host} now has its old disk")

    def flip_bit(self) -> None:
        if host := self.next_victim():
            files = sorted((self.cluster.data(host) / "files").iterdir())
            # The host may remove the file first, or have only just created it.
            with contextlib.suppress(IndexError, OSError), \
                    (path := self.random.choice(files)).open("r+b") as file:
                content = file.read()
                offset = self.random.choice(range(len(content)))
                file.seek(offset)
                file.write(bytes([content[offset] ^ 1]))
                self.flipped = path
                self.inflict("bit flipped", f"{host}, {path.name}", lambda: None)
