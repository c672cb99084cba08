"""Takes a fleet of machines through a power loss and other faults, and checks each promise."""

import argparse
import contextlib
import json
import random
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, islice
from pathlib import Path
from typing import Any

from tools.bench.harness import BenchmarkError, progress
from tools.bench.load import tenant_names
from tools.drill.fleet import report
from tools.drill.fleet.plan import Plan, read_plan
from tools.drill.fleet.remote import Remote, each, output_of
from tools.local_cluster import wait_until

PASSWORD = "drill"
NAMES_AT_ONCE = 2000  # So that a command line fits in one argument of a shell.
SETTLE_LIMIT_S = 1800
CLONES = MOVES = REWINDS = 5


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


class Drill:
    def __init__(self, plan: Plan, out: Path) -> None:
        self.plan, self.fleet, self.out = plan, plan.fleet, out
        self.remote = Remote(plan)
        self.random = random.Random(plan.course.seed)
        self.servers = plan.machines.servers
        self.shape = ["--tenants", self.fleet.tenants, "--size", self.fleet.size,
                      "--skew", self.fleet.skew, "--value-bytes", 1000]
        self.audited = [f"audit-{number}" for number in range(self.fleet.audited_tenants)]
        self.clones: dict[str, str] = {}
        self.record: dict[str, Any] = {"intervals": plan.course.intervals, "stages": []}
        # After the plain tenants come the partitioned one, and then each client's mixed ones.
        self.partitioned, = tenant_names(1, self.fleet.tenants)
        self.mixes = [out / f"mixed-{part}.jsonl" for part in range(len(plan.machines.clients))]
        self.zones = [[machine for machine in zone if machine not in plan.machines.etcd]
                      for zone in plan.machines.zones.values()]

    def note(self, event: str) -> float:
        progress(f"{time.strftime('%T')} {event}")
        return time.time()

    @contextlib.contextmanager
    def stage(self, name: str) -> Iterator[None]:
        began = time.time()
        yield
        ended = time.time()
        counts = each(lambda machine: dict(self.remote.nodes(
            machine, "count", self.remote.path(machine, "etc"))), self.servers)
        self.record["stages"].append({
            "name": name, "began": began, "ended": ended, "counted": time.time(),
            "nodes": {node: count for some in counts for node, count in some.items()}})

    def start(self, machine: str, *roles: str) -> float:
        return float(self.remote.nodes(
            machine, "start", self.remote.path(machine, "etc"),
            "--data", self.remote.path(machine, "data"),
            *(f"--role={role}" for role in roles))["started"])

    def kill(self, machines: list[str], *flags: str) -> None:
        each(lambda machine: list(self.remote.nodes(machine, "kill", *flags)), machines)

    def round(self, step: str, hosts: str = "cluster") -> list[Any]:
        """A step of neap-fleet, shared among the clients."""
        clients = self.plan.machines.clients
        return each(lambda part: json.loads(self.remote.run(
            clients[part], "neap-fleet", step, *self.shape, "--password", PASSWORD,
            "--cluster", self.remote.path(clients[part], f"etc/{hosts}.json"),
            "--within", f"{SETTLE_LIMIT_S}s", "--part", part, "--parts", len(clients))),
            range(len(clients)))

    def list_hosts(self, name: str, machines: set[str]) -> None:
        """Gives each client a copy of cluster.json by that name, with only these machines."""
        listed = self.cluster_file()
        listed["nodes"] = [node for node in listed["nodes"]
                           if node["peer"].rpartition(":")[0] in machines]
        each(lambda client: self.remote.run(
            client, "sh", "-c", 'cat > "$0"', self.remote.path(client, f"etc/{name}.json"),
            stdin=json.dumps(listed).encode()), self.plan.machines.clients)

    def count_markers(self) -> int:
        return sum(each(lambda machine: int(json.loads(self.remote.run(
            machine, "neap-fleet", "search", *self.shape,
            self.remote.path(machine, "data")))["markers"]), self.servers))

    def phases(self) -> dict[str, Any]:
        return {tenant["name"]: tenant["phases"] for tenant in self.remote.neap("db", "list")}

    def deploy(self) -> None:
        self.note("starting the nodes")
        machines = self.plan.machines
        hosts = islice(cycle(machines.zoned), self.fleet.hosts)
        workers = islice(cycle(reversed(machines.zoned)), self.fleet.workers)
        made = self.remote.path(self.remote.operator, "made")
        each(lambda machine: self.remote.run(
            machine, "sh", "-c", 'mkdir -p "$(dirname "$0")" && mkdir "$0" "$0/etc" "$0/data"',
            self.remote.path(machine)), {*self.servers, *machines.clients})
        self.remote.run(self.remote.operator, "neap", "init", "--dir", made,
                        "--port", machines.port, "--etcd", ",".join(machines.etcd),
                        "--hosts", ",".join(f"{machine}@{zone}" for machine, zone in hosts),
                        "--workers", ",".join(machine for machine, _ in workers),
                        "--memory", self.fleet.memory, "--cache", self.fleet.memory)
        with tempfile.TemporaryDirectory() as folder:
            output_of(["tar", "-xC", folder], self.remote.run(self.remote.operator, "tar", "-cC",
                                                              made, "."))

            def send(machine: str) -> None:
                own = Path(folder, "machines", machine)
                files = ["."] if own.exists() else ["--exclude=machines", "."]
                self.remote.run(machine, "tar", "-xC", self.remote.path(machine, "etc"),
                                stdin=output_of(["tar", "-cC", str(own if own.exists() else folder),
                                                 *files]))

            each(send, {*self.servers, *machines.clients})
        each(self.start, self.servers)

        def all_registered() -> bool:
            try:
                return len(self.remote.neap("host", "list")) == self.fleet.hosts
            except BenchmarkError:
                return False

        wait_until(all_registered, SETTLE_LIMIT_S, every=1)

    def create(self) -> None:
        self.note("creating the tenants")
        machines = self.plan.machines
        self.remote.neap("cluster", "set", "--yes", "--interval", f"{self.fleet.interval_s}s",
                         "--slice-size", self.fleet.slice_size,
                         "--replace-after", f"{2 * self.plan.course.fault_s}s")
        if machines.archive:
            endpoint = machines.archive_endpoint
            self.remote.neap("archive", "set", "--to", machines.archive,
                             *(["--endpoint", endpoint] if endpoint else []),
                             "--key-file", self.remote.path(self.remote.operator, "archive.key"),
                             "--every", f"{self.fleet.archive_every_s}s",
                             "--keep", f"{self.fleet.interval_s}s")
        names = [*tenant_names(self.fleet.tenants), *self.audited,
                 *tenant_names(len(self.mixes) * self.fleet.mixed_tenants, self.fleet.tenants + 1)]
        for first in range(0, len(names), NAMES_AT_ONCE):
            self.remote.neap("db", "create", *names[first:first + NAMES_AT_ONCE],
                             "--families", "a,b,c", "--password", PASSWORD)
        self.remote.neap("db", "create", self.partitioned, "--password", PASSWORD,
                         "--partitions", self.fleet.partitions // 4)

    def fill(self) -> None:
        self.note("filling them")
        self.round("fill")
        self.remote.run(self.remote.operator, "neap-fleet", "flush")
        self.record["markers_before"] = self.count_markers()
        self.record["phases_before"] = self.phases()

    def begin_traffic(self) -> None:
        clients = self.plan.machines.clients
        for part, client in enumerate(clients):
            self.remote.begin(client, self.out / f"traffic-{part}.jsonl", "neap-fleet", "traffic",
                              "--tenants", self.fleet.busy_tenants, "--families", 1,
                              "--size", f"{20 * self.fleet.busy_tenants}KiB", "--skew", 0.8,
                              "--rate", self.fleet.requests_per_s, "--password", PASSWORD,
                              "--part", part, "--parts", len(clients))
            self.remote.begin(client, self.out / f"audit-{part}.txt", "audit", "record",
                              self.remote.path(client, "history"), "--families", 3,
                              "--db", *self.audited[part::len(clients)], "--think", "100ms",
                              "--password", PASSWORD, "--for", "7d")

    def begin_mixes(self) -> None:
        """They connect to the last zone, which only the power loss harms."""
        self.note("filling the mixed tenants and the partitioned one")
        fleet, clients = self.fleet, self.plan.machines.clients
        self.list_hosts("spared", set(self.zones[-1]))

        def begin(client: str, output: Path, *words: object) -> None:
            self.remote.begin(client, output, "python3", "-m", "tools.drill.fleet.tenants", *words,
                              "--cluster", self.remote.path(client, "etc/spared.json"),
                              "--password", PASSWORD, "--build", self.plan.machines.build)

        partitioned = self.out / "partitioned-0.jsonl"
        begin(clients[-1], partitioned, "partitioned", "--first-tenant", fleet.tenants,
              "--size", fleet.partitioned_size, "--rate", fleet.partitioned_per_s)
        self.await_windows([partitioned])
        for part, client in enumerate(clients):
            begin(client, self.mixes[part], "mixed", "--tenants", fleet.mixed_tenants,
                  "--first-tenant", fleet.tenants + 1 + part * fleet.mixed_tenants,
                  "--rate", fleet.mixed_per_s / len(clients))
        self.await_windows(self.mixes)

    def await_windows(self, outputs: list[Path]) -> None:
        """Until each of these steps of tenants.py has had one more window with answers."""
        def served(output: Path) -> int:
            if not self.remote.running(output):
                raise BenchmarkError(f"the traffic of {output} has stopped")
            return sum(json.loads(line)["answered"] > 0
                       for line in output.read_text().split("\n")[:-1])

        before = {output: served(output) for output in outputs}
        wait_until(lambda: all(served(output) > before[output] for output in outputs),
                   SETTLE_LIMIT_S, every=0.2)

    def split(self, partitions: int) -> None:
        self.note(f"splitting a tenant into {partitions} partitions")
        self.remote.neap("db", "set", self.partitioned, "--partitions", partitions,
                         "--timeout", f"{SETTLE_LIMIT_S}s")

    def list_if_measured(self) -> list[Any]:
        """Empty while any tenant has no size, as when its primary is changing."""
        listed: list[Any] = self.remote.neap("db", "list")
        return listed if all(tenant["bytes"] is not None for tenant in listed) else []

    def stay_calm(self) -> None:
        began = self.note("traffic, with the pool paused")
        self.remote.neap("pool", "pause")
        self.begin_traffic()
        sleep_until(began + self.plan.course.calm_s)
        self.record["calm"] = began, time.time()
        listed = wait_until(self.list_if_measured, SETTLE_LIMIT_S, every=1)
        phases = self.record["phases_before"]
        for tenant in listed:  # Its first collection has given it one more family.
            phases[tenant["name"]] = tenant["phases"] | phases[tenant["name"]]
        stored = sum(tenant["bytes"] for tenant in listed)
        rate = int(self.fleet.headroom * stored / (self.fleet.workers * self.fleet.interval_s))
        self.record |= {"workers": self.fleet.workers, "worker_rate": rate}
        self.remote.neap("pool", "set", "--worker-rate", rate)
        self.round("delete")
        self.remote.neap("pool", "resume")

    def lose_power(self) -> None:
        commands = self.plan.commands
        self.record["cut"] = self.note("cutting the power, for longer than an interval")
        self.remote.inflict(commands.cut_power, self.servers)
        time.sleep(1.05 * self.fleet.interval_s)

    def restore_power(self) -> None:
        commands = self.plan.commands
        began = self.note("the power is returning")

        def restore(turn: tuple[float, str]) -> float:
            sleep_until(began + turn[0])
            self.remote.inflict(commands.restore_power, [turn[1]])
            return self.start(turn[1])

        starts = each(restore, sorted((self.random.uniform(0, self.plan.course.return_s), machine)
                                      for machine in self.servers))
        self.record["returned"] = min(starts), max(starts)
        self.record["served"] = max(probe["finished"] for probe in self.round("probe"))

    def resume_mixes(self) -> None:
        for output in filter(self.remote.running, self.mixes):
            self.remote.signal(output, "HUP")
        self.await_windows(self.mixes)

    def lose_zone(self) -> None:
        """At the peak: all traffic is back, the pool is catching up, and a tenant is splitting."""
        commands, zone = self.plan.commands, self.zones[1]
        self.list_hosts("survivors", set(self.servers) - set(zone))
        with ThreadPoolExecutor(1) as thread:
            splitting = thread.submit(self.split, self.fleet.partitions)
            with self.stage("zone lost"):
                lost = self.note("a zone loses its power")
                self.remote.inflict(commands.cut_power, zone)
                probes = self.round("probe", "survivors")
                self.record["zone_lost"] = lost, max(probe["finished"] for probe in probes)
                sleep_until(lost + self.plan.course.fault_s)
            with self.stage("zone back"):
                self.remote.inflict(commands.restore_power, zone)
                each(self.start, zone)
                splitting.result()
                time.sleep(self.plan.course.fault_s)

    def suffer(self, event: str, do: list[str], undo: list[str], machines: list[str]) -> None:
        self.note(event)
        self.remote.inflict(do, machines)
        time.sleep(self.plan.course.fault_s)
        self.remote.inflict(undo, machines)

    def inflict_faults(self) -> None:
        commands, zones = self.plan.commands, self.zones
        self.suffer("cutting off a zone", commands.cut_off, commands.reconnect, zones[0])
        self.suffer("a machine limps", commands.slow_down, commands.speed_up, zones[1][:1])

        self.note("killing a third of the workers, and cloning and moving tenants")
        workers = [node["peer"].rpartition(":")[0] for node in self.nodes("worker")]
        bereft = list(dict.fromkeys(workers[:len(workers) // 3]))
        self.kill(bereft, "--role=worker")
        restart = time.time() + self.plan.course.fault_s
        hosts = self.nodes("host")
        for tenant in self.random.sample(self.audited, min(CLONES, len(self.audited))):
            self.clones[f"clone-of-{tenant}"] = tenant
            self.remote.neap("db", "clone", tenant, f"clone-of-{tenant}")
        for tenant in self.random.sample(tenant_names(self.fleet.busy_tenants), MOVES):
            self.remote.neap("db", "move", tenant, "--to", self.random.choice(hosts)["name"])
        sleep_until(restart)
        each(lambda machine: self.start(machine, "worker"), bereft)

        doomed = zones[2][:max(1, len(zones[2]) // 50)]
        self.note(f"destroying {', '.join(doomed)}")
        self.remote.inflict(commands.destroy, doomed)
        self.servers = [machine for machine in self.servers if machine not in doomed]
        each(lambda name: self.remote.run(self.remote.operator, "neap", "host", "remove", name,
                                          "--yes", "--wiped"),
             (node["name"] for node in hosts if node["peer"].rpartition(":")[0] in doomed))
        self.record["faults"] = self.record["zone_lost"][0], time.time()

    def cluster_file(self) -> Any:
        file = self.remote.path(self.remote.operator, "etc/cluster.json")
        return json.loads(self.remote.run(self.remote.operator, "cat", file))

    def nodes(self, role: str) -> list[Any]:
        return [node for node in self.cluster_file()["nodes"] if node["role"] == role]

    def examine(self) -> None:
        self.record["ended"] = self.note("reading the records, the disks and every key")
        self.record["usage"] = each(lambda machine: self.remote.nodes(
            machine, "usage", "--seconds", 3)["nodes"], self.servers)
        report.measure(self.remote, self.out, self.record)
        self.record["markers_after"] = self.count_markers()
        self.record["phases_after"] = self.phases()
        self.record["clones"] = self.clones
        self.end_traffic()
        if self.plan.machines.archive:
            self.rewind_largest()
        self.check_answers()

    def end_traffic(self) -> None:
        self.record["traffic_right"] = all(each(self.remote.end, list(self.remote.lasting)))

    def rewind_largest(self) -> None:
        """So that what is then read of them has come from the archive."""
        self.record["archive"] = json.loads(self.remote.run(
            self.remote.operator, "sh", "-c", "neap status --json || true"))["archive"]
        each(lambda tenant: self.remote.run(self.remote.operator, "neap", "db", "rewind", tenant,
                                            "--to", "1s", "--yes"), tenant_names(REWINDS))

    def check_answers(self) -> None:
        self.round("verify")
        self.record["histories"] = each(lambda client: self.remote.run(
            client, "audit", "check", self.remote.path(client, "history")).decode().strip(),
            self.plan.machines.clients)

    def run_until_zone_is_back(self) -> None:
        for name, step in (("start", self.deploy), ("create", self.create), ("fill", self.fill),
                           ("mixes", self.begin_mixes),
                           ("split", lambda: self.split(self.fleet.partitions // 2)),
                           ("calm", self.stay_calm), ("dark", self.lose_power),
                           ("restart", self.restore_power), ("resume", self.resume_mixes)):
            with self.stage(name):
                step()
        self.lose_zone()

    def run(self) -> bool:
        try:
            self.run_until_zone_is_back()
            with self.stage("faults"):
                self.inflict_faults()
            with self.stage("the rest"):
                self.note("running to the end")
                sleep_until(self.record["returned"][1]
                            + self.plan.course.intervals * self.fleet.interval_s)
            self.examine()
        finally:
            for _, process in self.remote.lasting.values():
                process.kill()
            (self.out / "record.json").write_text(json.dumps(self.record))
        self.kill(self.servers)
        return report.show(self.out)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tools.drill.fleet", description=__doc__)
    parser.add_argument("plan", type=Path, help="a TOML file, as in docs/drill.md")
    parser.add_argument("--out", type=Path, default=Path("build/fleet"), help="for the results")
    given = parser.parse_args()
    try:
        plan = read_plan(given.plan)
        given.out.mkdir(parents=True, exist_ok=True)
        sys.exit(0 if Drill(plan, given.out).run() else "A promise was broken.")
    except (BenchmarkError, TimeoutError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
