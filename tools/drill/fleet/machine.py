"""The steps of the fleet drill that run on a machine with nodes.

    python3 -m tools.drill.fleet.machine start CONFIGS --data DIR --logs DIR [--role ROLE]
    python3 -m tools.drill.fleet.machine kill --logs DIR [--role ROLE] [--signal STOP]
    python3 -m tools.drill.fleet.machine usage --logs DIR [--seconds 10]

CONFIGS is the machine's folder from `neap init`.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Mapping
from pathlib import Path

from tools.bench.cluster import cpu_seconds
from tools.local_cluster import is_running, wait_until

ROLES = ["etcd", "host", "worker"]


def start(configs: Path, data: Path, logs: Path, roles: list[str]) -> None:
    """Starts the machine's nodes, as its init system would, and prints when."""
    logs.mkdir(parents=True, exist_ok=True)
    for config in sorted(configs.glob("*.toml")):
        role = config.stem.rpartition("-")[0]
        if role not in roles:
            continue
        folder = [] if role == "worker" else ["--dir", str(data / config.stem)]
        with (logs / f"{config.stem}.log").open("ab") as log:
            node = subprocess.Popen(["neap", "serve", role, "--config", str(config), *folder],
                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                    env=os.environ | {"NEAP_DUMPABLE": "true"})
        (logs / f"{config.stem}.pid").write_text(f"{node.pid}\n")
    print(json.dumps({"started": time.time()}))


def read_pids(logs: Path) -> dict[str, int]:
    return {file.stem: int(file.read_text()) for file in logs.glob("*.pid")}


def kill(logs: Path, roles: list[str], number: signal.Signals) -> None:
    """Signals the nodes that `start` started, and prints their names."""
    pids = {name: pid for name, pid in read_pids(logs).items() if name.rpartition("-")[0] in roles}
    for name, pid in pids.items():
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
        if number == signal.SIGKILL:
            (logs / f"{name}.pid").unlink()
    if number == signal.SIGKILL:
        wait_until(lambda: not any(map(is_running, pids.values())))
    print(json.dumps(list(pids)))


def usage(pids: Mapping[str, int], seconds: float) -> dict[str, dict[str, float]]:
    """What each running node uses, its CPU averaged over some seconds."""
    running = {name: pid for name, pid in pids.items() if Path(f"/proc/{pid}").exists()}
    before = {name: cpu_seconds(pid) for name, pid in running.items()}
    time.sleep(seconds)
    page_mib = os.sysconf("SC_PAGE_SIZE") / 2**20
    return {name: {"cores": round((cpu_seconds(pid) - before[name]) / seconds, 3),
                   "memory_mib": round(int(Path(f"/proc/{pid}/statm").read_text().split()[1])
                                       * page_mib),
                   "open_files": len(os.listdir(f"/proc/{pid}/fd"))}
            for name, pid in running.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(dest="step", required=True)
    starting = steps.add_parser("start")
    starting.add_argument("configs", type=Path)
    starting.add_argument("--data", type=Path, required=True)
    killing = steps.add_parser("kill")
    killing.add_argument("--signal", choices=["KILL", "STOP", "CONT"], default="KILL")
    measuring = steps.add_parser("usage")
    measuring.add_argument("--seconds", type=float, default=10)
    for step in (starting, killing):
        step.add_argument("--role", action="append", choices=ROLES)
    for step in (starting, killing, measuring):
        step.add_argument("--logs", type=Path, required=True)
    given = parser.parse_args()
    if given.step == "start":
        start(given.configs, given.data, given.logs, given.role or ROLES)
    elif given.step == "kill":
        kill(given.logs, given.role or ROLES, signal.Signals["SIG" + given.signal])
    else:
        print(json.dumps({"time": time.time(),
                          "nodes": usage(read_pids(given.logs), given.seconds)}))


if __name__ == "__main__":
    main()
