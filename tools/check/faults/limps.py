"""Ways to make a host slow. Each returns what cures it."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable

from .cluster import MORTAL, Cluster
from .network import Namespaces

Cure = Callable[[], None]
HOGS = 12


def slow_disk(cluster: Cluster, host: str) -> Cure:
    """A sync takes 100 ms, as on a disk that does 30 operations a second."""
    cluster.ailment(host).write_text(f"100 {cluster.data(host)}\n")
    return cluster.ailment(host).unlink


def stutter(cluster: Cluster, host: str, run_s: float = 0.01, stop_s: float = 0.09) -> Cure:
    """It is stopped for most of the time."""
    process, cured = cluster.processes[host], threading.Event()

    def keep_stopping() -> None:
        while not cured.wait(run_s):
            process.send_signal(signal.SIGSTOP)
            time.sleep(stop_s)
            process.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=keep_stopping, daemon=True)
    thread.start()

    def cure() -> None:
        cured.set()
        thread.join()

    return cure


def crowd(cluster: Cluster, host: str) -> Cure:
    """All of its threads share one core with programs that never rest."""
    cores = os.sched_getaffinity(0)
    core = str(max(cores))

    def confine(to: str) -> None:
        subprocess.run(["taskset", "--all-tasks", "--cpu-list", "--pid", to,
                        str(cluster.processes[host].pid)], stdout=subprocess.DEVNULL, check=True)

    confine(core)
    hogs = [subprocess.Popen([*MORTAL, "taskset", "--cpu-list", core, "sha256sum", "/dev/zero"],
                             start_new_session=True) for _ in range(HOGS)]

    def cure() -> None:
        for hog in hogs:
            hog.kill()
            hog.wait()
        confine(",".join(map(str, cores)))

    return cure


def delay(cluster: Cluster, host: str) -> Cure:
    """What it sends is delayed by 100 ms."""
    assert isinstance(cluster.network, Namespaces)
    return cluster.network.impair(host, delay_s=0.1, loss=0)


def lose(cluster: Cluster, host: str, loss: float = 0.2) -> Cure:
    """Some of the packets that it sends are lost."""
    assert isinstance(cluster.network, Namespaces)
    return cluster.network.impair(host, delay_s=0, loss=loss)
