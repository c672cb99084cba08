"""Harbor's count of databases on one machine, through kill -9 of every node.

    python3 -m tools.drill.fleet.climb [--databases 24000] [--hosts 12]

It creates the databases, gives each family a file and unflushed writes, kills everything, and times
the way back until each family has answered checked reads and acknowledged a write.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

from tools.bench.__main__ import print_table
from tools.bench.cluster import Cluster, running_cluster
from tools.bench.growth import Meter, require
from tools.bench.harness import BenchmarkError, Figures, Setting, progress
from tools.bench.load import PASSWORD, tenant_names
from tools.drill.fleet.machine import usage

NAMES_PER_COMMAND = 60_000  # A command line holds little more.
CLIENT_PROCESSES = 4
IDLE_S = 20


class Tenants:
    """Makes the rounds of neap-fleet."""

    def __init__(self, setting: Setting, cluster: Cluster, count: int) -> None:
        self.program = setting.build / "neap-fleet"
        self.cluster = ["--cluster", str(cluster.file)]
        self.shape = ["--password", PASSWORD, "--tenants", str(count), "--size", f"{4 * count}KiB"]

    def visit(self, step: str) -> None:
        command = [str(self.program), step, *self.cluster, *self.shape,
                   "--parts", str(CLIENT_PROCESSES)]
        parts = [subprocess.Popen([*command, "--part", str(part)], stdout=subprocess.DEVNULL)
                 for part in range(CLIENT_PROCESSES)]
        if any([part.wait() for part in parts]):
            raise BenchmarkError(f"neap-fleet {step} failed")

    def flush(self) -> None:
        subprocess.run([self.program, "flush", *self.cluster], check=True)


def idle(cluster: Cluster, when: str) -> Figures:
    progress(f"idle, {when}")
    time.sleep(IDLE_S / 2)  # Lets what came before end.
    nodes = usage({node["name"]: node["pid"] for node in cluster.nodes()}, IDLE_S)
    hosts = [nodes[host["name"]] for host in cluster.nodes("host")]
    return {f"idle, {when}: cores, all nodes": sum(node["cores"] for node in nodes.values()),
            f"idle, {when}: a host's memory (MiB)": max(host["memory_mib"] for host in hosts),
            f"idle, {when}: a host's open files": max(host["open_files"] for host in hosts)}


def climb(setting: Setting, count: int, hosts: int) -> Figures:
    meter = Meter()
    with running_cluster(setting, "--hosts", hosts) as cluster:
        tenants = Tenants(setting, cluster, count)
        names = tenant_names(count)
        with meter.measuring("create", cluster):
            for first in range(0, count, NAMES_PER_COMMAND):
                cluster.neap("db", "create", *names[first:first + NAMES_PER_COMMAND],
                             "--families", "a,b,c", "--password", PASSWORD)
        meter.figures |= idle(cluster, "empty")

        with meter.measuring("fill", cluster):
            tenants.visit("fill")
        with meter.measuring("flush", cluster):
            tenants.flush()
        with meter.measuring("list", cluster):
            listed = cluster.json("db", "list")
        require(len(listed) == count and all(one["bytes"] for one in listed), "db list")
        tenants.visit("delete")  # These writes stay unflushed.

        progress("kill -9, and back")
        cluster.kill(*cluster.names())
        started = time.monotonic()
        cluster.up()
        tenants.visit("probe")
        meter.figures |= {"kill -9 to all answering: time (s)": time.monotonic() - started,
                          "kill -9 to all answering: CPU (s)": cluster.cpu_seconds()}
        with meter.measuring("verify", cluster):
            tenants.visit("verify")
        meter.figures |= idle(cluster, "with data")
        cluster.kill("host")  # Spares them handing over to each other.
    return meter.figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--databases", type=int, default=24_000)
    parser.add_argument("--hosts", type=int, default=12)
    parser.add_argument("--build", type=Path, default=Path("build"), help="holds the programs")
    parser.add_argument("--folder", type=Path, help="for data (default: the build folder)")
    parser.add_argument("--port", type=int, default=7700, help="the first port to use")
    parser.add_argument("--json", action="store_true", help="print the figures as JSON")
    given = parser.parse_args()
    setting = Setting(given.build.resolve(), given.folder or given.build, given.port, seed=1)
    figures = climb(setting, given.databases, given.hosts)
    if given.json:
        print(json.dumps(figures))
    else:
        print_table("climb", [figures])


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, subprocess.CalledProcessError, OSError) as error:
        sys.exit(f"climb: {error}")
