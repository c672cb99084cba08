"""The steps of a timed run. Every machine is given each, and does its own part."""

import contextlib
import json
import lzma
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tools.bench.load import tenant_names
from tools.drill.fleet import machine as nodes
from tools.drill.timing import calibration
from tools.drill.timing.plan import read_plan
from tools.local_cluster import is_running

Facts = dict[str, Any]

PASSWORD = "drill"
LOG_BYTES = 20_000  # Of each node's, at its end.
# Between a step and the next, the etcd and server machines lose their power if it is listed here.
BEFORE_POWER_LOSS = ("serve", "stop")
ORDER = ("calibrate", "start", "create", "fill", "search", "delete", "serve", "restart", "catch_up",
         "stop", "restart_idle", "verify", "pack")


def read_lines(file: Path) -> list[Any]:
    """Without any that a kill has cut short."""
    lines = []
    for line in file.read_text().splitlines() if file.exists() else []:
        with contextlib.suppress(ValueError):
            lines.append(json.loads(line))
    return lines


class Steps:
    def __init__(self, site: Path, machine: str, data: Path, work: Path, out: Path) -> None:
        self.site, self.machine, self.data, self.work, self.out = site, machine, data, work, out
        self.plan = read_plan(site)
        self.client = machine in self.plan.clients
        self.operator = machine == self.plan.clients[0]
        self.configs = site / "machines" / machine
        self.logs = work / "logs"
        self.shape = ["--tenants", self.plan.tenants, "--skew", self.plan.skew]
        self.stored = [*self.shape, "--size", f"{self.plan.size_mib}MiB", "--value-bytes", 1000]
        os.environ |= {"NEAP_CLUSTER": str(site / "cluster.json"), "NEAP_CORES": "1"}
        for folder in (data, self.logs, out):
            folder.mkdir(parents=True, exist_ok=True)

    def take(self, step: str) -> Facts:
        began = time.time()
        facts: Facts = getattr(self, step)()
        facts = {"step": step, "began": began, "ended": time.time()} | facts
        with (self.work / "steps.jsonl").open("a") as file:
            print(json.dumps(facts), file=file)
        return facts

    def run(self, *words: object) -> Facts:
        """A command that prints JSON."""
        began = time.time()
        try:
            done = subprocess.run(list(map(str, words)), capture_output=True, text=True,
                                  timeout=self.plan.limit_s)
        except subprocess.TimeoutExpired:
            return {"seconds": time.time() - began, "failed": "it ran out of time"}
        facts: Facts = {"seconds": time.time() - began}
        with contextlib.suppress(ValueError):
            facts["said"] = json.loads(done.stdout)
        return facts | ({"failed": done.stderr[-300:]} if done.returncode and done.stderr else {})

    def begin(self, name: str, *words: object) -> None:
        with (self.work / f"{name}.jsonl").open("a") as out, \
                (self.logs / f"{name}.log").open("a") as log:
            process = subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=out,
                                       stderr=log)
        (self.work / f"{name}.pid").write_text(str(process.pid))

    def signal(self, names: str, number: signal.Signals) -> list[int]:
        pids = []
        for file in self.work.glob(f"{names}.pid"):
            pids.append(int(file.read_text()))
            file.unlink()
            with contextlib.suppress(ProcessLookupError):
                os.kill(pids[-1], number)
        return pids

    def wait(self, done: Callable[[], bool]) -> Facts:
        deadline = time.time() + self.plan.limit_s
        while not done():
            if time.time() > deadline:
                return {"failed": "it ran out of time"}
            time.sleep(0.2)
        return {}

    def wait_for_hosts(self, *absent: str) -> Facts:
        """Until each of this machine's hosts has answered, with none of those gauges above zero."""
        def done(host: Path) -> bool:
            with contextlib.suppress(*nodes.SILENCE):
                nodes.fetch(host, "/ready")
                gauges = {f"neap_host_{name}": name for name in absent}
                return not absent or not any(nodes.read_metrics(host, gauges).values())
            return False

        left = list(self.configs.glob("host-*.toml"))

        def all_done() -> bool:
            while left and done(left[-1]):
                left.pop()
            return not left

        return self.wait(all_done)

    def status(self) -> Facts:
        facts = self.run("neap", "status", "--json")
        said = facts.pop("said", {})
        return facts | {"hosts": said.get("hosts", {}).get("up"),
                        "workers": said.get("pool", {}).get("up"),
                        "serving": said.get("databases", {}).get("serving")}

    def shares(self) -> list[list[object]]:
        """The flags of each of this machine's client processes."""
        if not self.client:
            return []
        clients = self.plan.clients
        parts = len(clients) * self.plan.processes
        return [["--password", PASSWORD, "--part", part, "--parts", parts]
                for part in range(clients.index(self.machine), parts, len(clients))]

    def round(self, name: str) -> Facts:
        with ThreadPoolExecutor(self.plan.processes) as threads:
            parts = list(threads.map(lambda share: self.run("neap-fleet", name, *self.stored,
                                                            "--at-once", 16, *share),
                                     self.shares()))
        return {"parts": parts} | next(({"failed": part["failed"]} for part in parts
                                        if "failed" in part), {})

    def power_up(self, *absent: str) -> Facts:
        began = time.time()
        if not self.client:
            nodes.start(self.configs, self.data, self.logs, nodes.ROLES)
        if not self.client or not (self.work / "samples.pid").exists():
            self.begin("samples", sys.executable, "-m", "tools.drill.timing.sampler",
                       self.configs, self.logs)
        return {"began": began} | self.wait_for_hosts(*absent)

    def calibrate(self) -> Facts:
        ring = self.plan.machines
        mib = min(self.plan.size_mib, 512)
        return {"cores": os.cpu_count(),
                "handshake_s": calibration.time_handshake(self.site / "credentials"),
                **calibration.time_disk(self.data, mib),
                **calibration.time_network(self.machine, ring[ring.index(self.machine) - 1],
                                           self.plan.port - 1, mib)}

    def start(self) -> Facts:
        return self.power_up()

    def create(self) -> Facts:
        if not self.operator:
            return {}
        facts = self.run("neap", "cluster", "set", "--yes",
                         "--interval", f"{self.plan.interval_s}s")
        names, first = tenant_names(self.plan.tenants), self.plan.first_creations
        facts["began"] = time.time()
        for key, some in (("first", names[:first]), ("rest", names[first:])):
            facts[key] = self.run("neap", "db", "create", *some, "--families", "a,b,c",
                                  "--password", PASSWORD)
        return facts | {"ended": time.time(), "status": self.status()}

    def fill(self) -> Facts:
        return self.round("fill")

    def search(self) -> Facts:
        if self.machine not in self.plan.servers:
            return {}
        return self.run("neap-fleet", "search", *self.stored, self.data)

    def delete(self) -> Facts:
        return self.round("delete")

    def serve(self) -> Facts:
        plan, began = self.plan, time.time()
        timetable = plan.timetable()
        for index, share in enumerate(self.shares()):
            self.begin(f"traffic-{index}", "neap-fleet", "traffic", *self.shape, *share,
                       "--families", 1, "--size", f"{plan.live_mib}MiB", "--fill",
                       "--connections", plan.connections, "--write-share", 0.25,
                       "--rate", *(rate for rate, _ in timetable),
                       "--for", *(seconds for _, seconds in timetable[:-1]))
        time.sleep(plan.connect_s + plan.interval_s / 2)
        facts = {"status": self.status()} if self.operator else {}
        time.sleep(max(began + sum(seconds for _, seconds in timetable) - time.time(), 0))
        return facts

    def restart(self) -> Facts:
        time.sleep(self.plan.outage_s)
        return self.power_up("waiting_replicas")

    def catch_up(self) -> Facts:
        if self.operator:
            return {"status": self.status()}
        return self.wait_for_hosts("catch_up_bytes", "late_databases")

    def stop(self) -> Facts:
        """The traffic then reads back all that it wrote, before the power loss and since."""
        pids = self.signal("traffic-*", signal.SIGTERM)
        return self.search() | self.wait(lambda: not any(map(is_running, pids)))

    def restart_idle(self) -> Facts:
        for deaths in self.data.glob("host-*/starts"):  # Or the second puts them on probation.
            deaths.unlink()
        return self.power_up("waiting_replicas")

    def verify(self) -> Facts:
        return self.round("verify")

    def kill(self) -> None:
        """Where nothing can cut the power."""
        self.signal("*", signal.SIGKILL)
        nodes.kill(self.logs, nodes.ROLES, signal.SIGKILL)

    def pack(self) -> Facts:
        self.kill()
        record = {file.stem: read_lines(file) for file in self.work.glob("*.jsonl")}
        logs = {file.stem: file.read_text(errors="replace")[-LOG_BYTES:]
                for file in self.logs.glob("*.log")}
        (self.out / f"{self.machine}.json.xz").write_bytes(
            lzma.compress(json.dumps(record | {"logs": logs}).encode(), preset=3))
        return {}
