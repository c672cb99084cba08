"""What one slow host of five costs 25 tenants, and that nobody is evicted without cause.

Each node has a network namespace on this machine, which needs root. Tenants go through the hosts
that stay healthy.
"""

import contextlib
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from ..check.faults import limps
from ..check.faults.cluster import HOSTS, NODES, Cluster, CommandFailed
from ..check.faults.network import Namespaces
from ..local_cluster import wait_until
from .harness import BenchmarkError, Case, Figures, Setting, progress
from .load import PASSWORD, Load, running_load, tenant_names

Limp = Callable[[Cluster, str], limps.Cure]

TENANTS = tenant_names(25)
LAME = HOSTS[0]
STEADY = {"rate": 2000}
PEAK = {"pipeline": 64}


@dataclass
class Fleet:
    cluster: Cluster
    load: Load
    traffic: dict[str, int]

    def write_p99(self, seconds: int) -> float:
        self.load.begin("run", seconds=seconds, **self.traffic)
        return float(self.load.end("run", may_fail=True)["writes"]["p99_ms"])

    def run_until(self, condition: Callable[[], bool], limit_s: int) -> float:
        began = time.time()
        while not condition():
            if time.time() - began > limit_s:
                raise BenchmarkError(f"nothing changed in {limit_s} s")
            self.write_p99(1)
        return time.time() - began

    def count_led(self) -> int:
        return sum(one["primary"] == LAME for one in self.cluster.neap("db", "list"))

    def held(self) -> list[str]:
        return [one["name"] for one in self.cluster.neap("db", "list") if LAME in one["replicas"]]

    def count_naming(self) -> int:
        """How many of `status`, `why` and `doctor` say that the lame host is slow."""
        commands = [["status"], ["why", self.held()[0]], ["doctor"]]
        return sum(f"{LAME} is much slower" in self.cluster.run(*words).stdout
                   for words in commands)

    def count_steps_aside(self) -> int:
        return sum(self.cluster.log(host).read_text().count("giving way") for host in HOSTS)


def all_up(cluster: Cluster) -> bool:
    with contextlib.suppress(CommandFailed):
        status = cluster.neap("status")
        return bool(status["catalog"] == "ok" and status["hosts"]["up"] == len(HOSTS) == len(
            cluster.neap("host", "list")))
    return False


@contextlib.contextmanager
def running_fleet(setting: Setting, traffic: dict[str, int],
                  from_birth: Limp | None = None) -> Iterator[Fleet]:
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(
            tempfile.TemporaryDirectory(prefix="neap-bench-", dir=setting.folder))
        network = stack.enter_context(contextlib.closing(Namespaces()))
        cluster = Cluster(setting.build.resolve(), Path(folder).resolve(), network, setting.port,
                          sizes=())
        if from_birth:
            stack.callback(from_birth(cluster, LAME))
        for node in NODES:
            cluster.start(node)
            stack.callback(cluster.reap, node)
        wait_until(partial(all_up, cluster), 60)
        cluster.neap("db", "create", *TENANTS, "--password", PASSWORD)
        load = stack.enter_context(running_load(
            setting, cluster.clients[1:], "--password", PASSWORD, "--tenants", len(TENANTS),
            "--size", "16MiB", "--connections", 100, "--threads", 2))
        progress("filling")
        load.take("fill")
        yield Fleet(cluster, load, traffic)
        progress("reading everything back")
        load.take("read_back")


def one_limps(limp: Limp, how: str, traffic: dict[str, int]) -> Case:
    def run(setting: Setting) -> Figures:
        with running_fleet(setting, traffic) as fleet:
            figures = {"write p99, before (ms)": fleet.write_p99(10)}
            with contextlib.ExitStack() as stack:
                stack.callback(limp(fleet.cluster, LAME))
                figures |= {"in the first 5 s (ms)": fleet.write_p99(5),
                            "in the next 10 s (ms)": fleet.write_p99(10),
                            "databases that it then leads": fleet.count_led(),
                            "of status, why and doctor, those that name it": fleet.count_naming()}
            return figures | {
                "from its cure until it is in sync (s)":
                    fleet.run_until(lambda: not fleet.cluster.unsettled(), 120),
                "times that a host stepped aside": fleet.count_steps_aside()}

    run.__doc__ = f"One host of five {how}."
    return run


def stays_slow(setting: Setting) -> Figures:
    """One host's disk stays slow, where a host may be away for 20 s."""
    with running_fleet(setting, STEADY) as fleet:
        fleet.cluster.neap("cluster", "set", "--replace-after", "20s")
        fleet.write_p99(10)
        limps.slow_disk(fleet.cluster, LAME)
        return {"until it has no replica (s)": fleet.run_until(lambda: not fleet.held(), 120)}


def nobody_limps(setting: Setting) -> Figures:
    """One host is always far away; then one has a hiccup; then every disk is slow."""
    with running_fleet(setting, STEADY, from_birth=limps.delay) as fleet:
        fleet.write_p99(15)
        cure = limps.stutter(fleet.cluster, HOSTS[1], run_s=0, stop_s=0.6)
        time.sleep(0.1)
        cure()
        fleet.write_p99(10)
        cures = [limps.slow_disk(fleet.cluster, host) for host in HOSTS]
        fleet.write_p99(15)
        for cure in cures:
            cure()
        fleet.write_p99(10)
        return {"times that a host stepped aside": fleet.count_steps_aside(),
                "databases that lack a copy": len(fleet.cluster.unsettled())}


LIMPING_CASES: dict[str, Case] = {
    "limping-disk": one_limps(limps.slow_disk, "takes 100 ms to sync", STEADY),
    "limping-host": one_limps(limps.stutter, "runs for a tenth of the time", STEADY),
    "limping-busy": one_limps(partial(limps.stutter, run_s=0.3, stop_s=0.15),
                              "stops for 150 ms in every 450, at peak load", PEAK),
    "limping-crowded": one_limps(limps.crowd, "shares one core with 12 programs", {"rate": 20_000}),
    "limping-delay": one_limps(limps.delay, "has its packets delayed by 100 ms", STEADY),
    "limping-loss": one_limps(limps.lose, "loses a fifth of its packets", STEADY),
    "limping-light-loss": one_limps(partial(limps.lose, loss=0.05), "loses one packet in 20",
                                    STEADY),
    "limping-for-good": stays_slow,
    "limping-nobody": nobody_limps,
}
