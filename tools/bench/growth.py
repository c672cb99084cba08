"""Runs a job at two sizes ten times apart, each on a fresh cluster, and compares the costs."""

import contextlib
import resource
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .cluster import Cluster
from .harness import BenchmarkError, Case, Figures, Setting, progress


def require(condition: bool, what: str) -> None:
    if not condition:
        raise BenchmarkError(f"wrong answer: {what}")


def memory_mib(pid: int, field: str) -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition(f"\n{field}:")[2].split()[0]) / 1024


class Meter:
    def __init__(self) -> None:
        self.figures: Figures = {}

    @contextlib.contextmanager
    def measuring(self, what: str, cluster: Cluster) -> Iterator[None]:
        """CPU is that of the nodes and of the operator's commands, but not of tenants' clients."""
        def cpu_seconds() -> float:
            commands = resource.getrusage(resource.RUSAGE_CHILDREN)
            return cluster.cpu_seconds() + commands.ru_utime + commands.ru_stime

        progress(what)
        resident = {host["pid"]: memory_mib(host["pid"], "VmRSS") for host in cluster.nodes("host")}
        for pid in resident:
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets the peak.
        cpu_before, started = cpu_seconds(), time.monotonic()
        yield
        self.figures |= {
            f"{what}: time (s)": time.monotonic() - started,
            f"{what}: CPU (s)": cpu_seconds() - cpu_before,
            f"{what}: a host's peak growth (MiB)":
                max(memory_mib(pid, "VmHWM") - before for pid, before in resident.items())}


Job = Callable[[Setting, Meter, int], None]


def at_two_sizes(job: Job, small: int, unit: str) -> Case:
    def run(setting: Setting) -> Figures:
        meters = {small: Meter(), 10 * small: Meter()}
        for size, meter in meters.items():
            progress(f"with {size:,} {unit}")
            job(setting, meter, size)
        return {f"{name}, {size:,} {unit}": meter.figures[name]
                for name in meters[small].figures for size, meter in meters.items()}

    run.__doc__ = job.__doc__
    return run
