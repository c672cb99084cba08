"""What a timed run is made of, and the folder that every machine is given."""

import json
import re
import subprocess
import tomllib
from dataclasses import asdict, dataclass, field
from itertools import cycle, islice
from pathlib import Path

from tools.drill.fleet.machine import is_loopback


@dataclass(frozen=True)
class Plan:
    etcd: list[str]  # A server may be one too.
    servers: list[str]  # They have the hosts and the workers.
    clients: list[str]  # The first is the operator's too.
    port: int = 7400
    zones: int = 5
    hosts: int = 1200
    workers: int = 300
    memory: str = "256MiB"  # A host's, and its cache's.
    interval_s: int = 120
    tenants: int = 24000
    first_creations: int = 2000  # These are timed by themselves.
    size_mib: int = 16384  # Of values that are written once.
    live_mib: int = 1024  # Of those that the traffic reads and writes.
    skew: float = 0.8
    connections: int = 30000
    processes: int = 6  # On each client.
    connect_s: int = 30  # For the traffic to connect and write its keys.
    rate: int = 120_000  # Requests a second, for just over an interval, and after the others.
    rates: list[int] = field(default_factory=lambda: [240_000, 480_000, 960_000, 1_920_000,
                                                      3_840_000])
    rate_s: int = 15
    outage_s: int = 40
    limit_s: int = 150  # For any one step that waits.

    @property
    def machines(self) -> list[str]:
        return list(dict.fromkeys([*self.etcd, *self.servers, *self.clients]))

    def timetable(self) -> list[tuple[int, int]]:
        """Each rate, and for how many seconds. The last goes on until the traffic is stopped."""
        return [(self.rate, self.connect_s), (self.rate, round(1.1 * self.interval_s)),
                *((rate, self.rate_s) for rate in self.rates), (self.rate, self.rate_s)]


def read_plan(site: Path) -> Plan:
    return Plan(**json.loads((site / "plan.json").read_text()))


def prepare(file: Path, site: Path) -> None:
    """Makes the site: the plan, and every node's credentials and settings."""
    plan = Plan(**tomllib.loads(file.read_text()))
    zoned = [f"{machine}@z{index % plan.zones}" for index, machine in enumerate(plan.servers)]
    subprocess.run(["neap", "init", "--dir", str(site), "--port", str(plan.port),
                    "--etcd", *plan.etcd, "--hosts", *islice(cycle(zoned), plan.hosts),
                    "--workers", *islice(cycle(plan.servers), plan.workers),
                    "--memory", plan.memory, "--cache", plan.memory],
                   check=True, stdout=subprocess.DEVNULL)
    for machine in plan.servers:
        for config in (site / "machines" / machine).glob("[hw]*.toml"):  # Hosts and workers.
            settings = config.read_text()
            if not is_loopback(machine):  # So that the sampler costs no handshakes.
                settings = re.sub(r"(?m)^(http = .)[^:]+", r"\g<1>127.0.0.1", settings)
            config.write_text(settings + "tls = true\n")
    cluster = site / "cluster.json"
    cluster.write_text(json.dumps(json.loads(cluster.read_text()) | {"tls": True}))
    (site / "plan.json").write_text(json.dumps(asdict(plan)))
