"""The file that describes a fleet drill. docs/drill.md explains its keys."""

import itertools
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from tools.bench.harness import BenchmarkError

T = TypeVar("T")


@dataclass(frozen=True)
class Commands:
    """Each is a program and its arguments, in which {machine} is replaced."""
    run: list[str]  # And {command}, a line for that machine's shell.
    cut_power: list[str]
    restore_power: list[str]
    cut_off: list[str]
    reconnect: list[str]
    slow_down: list[str]
    speed_up: list[str]
    destroy: list[str]


@dataclass(frozen=True)
class Machines:
    etcd: list[str]
    clients: list[str]
    zones: dict[str, list[str]]
    checkout: str  # Of this repository, on each machine.
    folder: str  # Each machine makes one of its own in here.
    build: str = "build"
    port: int = 7400
    archive: str = ""  # A folder that all machines share, or s3://BUCKET/FOLDER. Or no archive.
    archive_endpoint: str = ""  # Of that bucket. The first client's shell has the credentials.

    @property
    def zoned(self) -> list[tuple[str, str]]:
        """Machines with their zones, in an order whose first few cover the zones evenly."""
        turns = itertools.zip_longest(*([(machine, zone) for machine in machines]
                                        for zone, machines in self.zones.items()))
        return [pair for turn in turns for pair in turn if pair]

    @property
    def servers(self) -> list[str]:
        return list(dict.fromkeys([*self.etcd, *(machine for machine, _ in self.zoned)]))


@dataclass(frozen=True)
class Fleet:
    hosts: int = 1200
    workers: int = 300
    memory: str = "64MiB"  # A host's, and its cache's.
    headroom: float = 2
    interval_s: int = 1200
    slice_size: str = "4MiB"
    tenants: int = 24000
    size: str = "500GiB"
    skew: float = 0.9
    busy_tenants: int = 6000
    requests_per_s: int = 12000
    audited_tenants: int = 200
    mixed_tenants: int = 60  # For each client. They have strings and collections.
    mixed_per_s: int = 0  # With 0, each client finds the rate that it sustains, and sends 70%.
    partitions: int = 16  # One tenant begins with a quarter of these, and is split twice.
    partitioned_size: str = "4GiB"
    partitioned_per_s: int = 5000
    archive_every_s: int = 60


@dataclass(frozen=True)
class Course:
    calm_s: float = 120  # Of traffic without rewrites, before the power is cut.
    return_s: float = 120
    fault_s: float = 45
    intervals: int = 2  # After the return.
    seed: int = 1


@dataclass(frozen=True)
class Plan:
    commands: Commands
    machines: Machines
    fleet: Fleet
    course: Course


def read_plan(file: Path) -> Plan:
    try:
        tables = tomllib.loads(file.read_text(encoding="utf-8-sig"))

        def take(kind: type[T]) -> T:
            return kind(**tables.pop(kind.__name__.lower(), {}))

        plan = Plan(take(Commands), take(Machines), take(Fleet), take(Course))
    except (OSError, ValueError, TypeError) as error:
        raise BenchmarkError(f"{file}: {error}") from error
    if tables:
        raise BenchmarkError(f"{file}: there is no table named {next(iter(tables))}")
    if len(plan.machines.zones) < 4:
        raise BenchmarkError(f"{file}: it takes four zones to replace a machine of one")
    if plan.course.intervals < 2:
        raise BenchmarkError(f"{file}: it takes two intervals for every deleted value to be due")
    if plan.fleet.partitions < 4:
        raise BenchmarkError(f"{file}: it takes four partitions to split twice")
    if plan.machines.archive.startswith("s3:") and not plan.machines.archive_endpoint:
        raise BenchmarkError(f"{file}: a bucket needs an archive_endpoint")
    return plan
