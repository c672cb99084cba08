"""A cluster on one machine, beside the others. Its two hosts fail together, so no peer makes up for
what a power loss takes, or outvotes a wrong clock."""
import contextlib
import signal
import subprocess
import threading
import time
from collections.abc import Callable

from . import tenants, wire
from .fleet import STALL, SYNC_FOLDER, Knobs, drop_unsynced
from .local import Local
from .stage import Stage
from .wire import LONE

ROUNDS = 4
PAIR = ("host-0", "host-1")


class Lone:
    def __init__(self, trial: Stage) -> None:
        self.trial, self.pen, self.chance = trial, trial.pen, trial.chance_for(LONE)
        self.cluster = Local(trial.options.neap, f"{trial.fleet.scratch}/{LONE}")
        self.knobs = {host: Knobs(f"{trial.fleet.scratch}/{LONE}-{host}.knobs", sync_us=1500)
                      for host in PAIR}
        self.hosts: dict[str, subprocess.Popen[bytes]] = {}

    def run(self) -> None:
        self.cluster.neap("up", "--dir", self.cluster.folder, "--detach", "--hosts", 2, "--workers",
                          1, "--replicas", 2, "--port", wire.ENDPOINT[LONE][1], "--memory", "8MiB",
                          "--interval", f"{tenants.INTERVAL_S}s")
        self.cluster.neap("db", "create", LONE, "--families", tenants.FAMILIES, "--slice-size",
                          "64KiB", "--password", wire.password(LONE))
        self.cluster.kill(*PAIR)
        self.start("the start")
        tenants.prepare(LONE)
        seed, stop = self.trial.seed, threading.Event()
        load = self.trial.thread(tenants.run_all, LONE, tenants.few_loops(seed), seed, self.pen,
                                 stop)
        strikes: list[Callable[[], None]] = [self.lose_power, self.lose_names, self.pause]
        for strike in strikes * ROUNDS:
            time.sleep(self.chance.uniform(0.5, 5))
            strike()
        stop.set()
        load.join()
        self.lose_power()
        self.trial.read_back(LONE)
        self.put_a_fast_clock_right()
        self.signal(signal.SIGKILL)
        self.cluster.kill("worker-0", "etcd-0")

    def start(self, after: str) -> None:
        for host, knobs in self.knobs.items():
            words = [self.cluster.program, "serve", "host", "--config",
                     f"{self.cluster.folder}/config/{host}.toml"]
            self.hosts[host] = self.trial.fleet.spawn(words, LONE, knobs)
        began = time.time()
        served = wire.Roamer(LONE).insist([["SET", "probe", "x"]], 23)
        self.pen("recovery", db=LONE, after=after, t0=began, victim=None, why=f"see {LONE}.log",
                 seconds=served and time.time() - began)

    def signal(self, number: int) -> None:
        for process in self.hosts.values():
            process.send_signal(number)

    def lose_power(self, hanging_s: float = 0) -> None:
        with contextlib.ExitStack() as hanging:
            for knobs in self.knobs.values() if hanging_s else ():
                hanging.enter_context(knobs.rule("/", SYNC_FOLDER, STALL))
            time.sleep(hanging_s)
            for process in self.hosts.values():
                if (code := process.poll()) is not None:
                    self.pen("exit", node=LONE, code=code, last=f"see {LONE}.log", excused=False)
            self.signal(signal.SIGKILL)
            for process in self.hosts.values():
                process.wait()
        with self.trial.levers.fault("power loss", [LONE]):
            for host, knobs in self.knobs.items():
                drop_unsynced(knobs, [f"{self.cluster.folder}/{host}"], self.chance, self.pen)
        self.start("a power loss")

    def lose_names(self) -> None:
        """Syncs of folders hang for a moment first."""
        self.lose_power(self.chance.uniform(0.2, 1.5))

    def pause(self) -> None:
        with self.trial.levers.fault("SIGSTOP", [LONE]):
            self.signal(signal.SIGSTOP)
            time.sleep(self.chance.uniform(0.5, 4))
            self.signal(signal.SIGCONT)

    def skew(self, seconds: int) -> None:
        for knobs in self.knobs.values():
            knobs.skew(seconds)
        time.sleep(3)

    def put_a_fast_clock_right(self) -> None:
        """One key expires by the fast clock, and one outlasts it."""
        client, life_s = wire.Roamer(LONE), 7200
        client.insist([["SET", "expired", "v", "EX", 600]])
        given = client.ask("SET", "lasting", "v", "EX", life_s)
        self.skew(3600)
        while_fast = client.insist([["GET", "expired"]])
        self.skew(0)
        after = client.insist([["GET", "expired"]])
        self.pen.observe("an only clock put right", while_fast=while_fast, after=after,
                         life_s=life_s, given=given, left=client.ask("PTTL", "lasting"))
