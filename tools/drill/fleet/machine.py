"""The steps of the fleet drill that run on a machine with nodes.

    python3 -m tools.drill.fleet.machine start CONFIGS --data DIR --logs DIR [--role ROLE]
    python3 -m tools.drill.fleet.machine kill --logs DIR [--role ROLE] [--signal STOP]
    python3 -m tools.drill.fleet.machine usage --logs DIR [--seconds 10]
    python3 -m tools.drill.fleet.machine count CONFIGS --logs DIR

CONFIGS is the machine's folder from `neap init`.
"""

import argparse
import contextlib
import functools
import ipaddress
import json
import os
import signal
import ssl
import subprocess
import time
import tomllib
from collections.abc import Mapping
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path

from tools.bench.cluster import cpu_seconds
from tools.local_cluster import is_running, wait_until

ROLES = ["etcd", "host", "worker"]
SILENCE = (OSError, HTTPException)
METRICS = {"neap_host_archive_requests_total": "archive_requests",
           "neap_host_elections_total": "elections",
           "grpc_server_msg_received_total": "requests",
           "etcd_network_client_grpc_sent_bytes_total": "sent_bytes"}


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


def is_loopback(machine: str) -> bool:
    try:
        return ipaddress.ip_address(machine.strip("[]")).is_loopback
    except ValueError:
        return machine == "localhost"


@functools.cache
def tls_of(credentials: Path) -> ssl.SSLContext:
    tls = ssl.create_default_context(cafile=credentials / "ca.pem")
    tls.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    return tls


def fetch(config: Path, path: str) -> str:
    """From the node that has those settings. Raises one of SILENCE unless it says OK."""
    settings = tomllib.loads(config.read_text())
    address = settings.get("http") or settings["client"]
    plain = "http" in settings and is_loopback(address.rpartition(":")[0])
    with contextlib.closing(HTTPConnection(address, timeout=5) if plain else HTTPSConnection(
            address, timeout=5, context=tls_of(config.with_name("credentials")))) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        if response.status != 200:
            raise HTTPException(response.reason)
        return response.read().decode()


def read_metrics(config: Path, names: Mapping[str, str]) -> dict[str, float]:
    """The sum of each metric's series, under the name that it is given."""
    sums: dict[str, float] = {}
    for line in fetch(config, "/metrics").splitlines():
        if name := names.get(line.partition(" ")[0].partition("{")[0]):
            sums[name] = sums.get(name, 0) + float(line.split()[-1])
    return sums


def count_sockets(pid: int) -> int:
    sockets = 0
    for file in os.scandir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            sockets += os.readlink(file).startswith("socket:")
    return sockets


def count(configs: Path, pids: Mapping[str, int]) -> dict[str, dict[str, float]]:
    """What each running node holds, and has done since it started."""
    nodes: dict[str, dict[str, float]] = {}
    for name, pid in pids.items():
        if not is_running(pid):
            continue
        heap_kib = Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0]
        nodes[name] = {"pid": pid, "cpu_s": cpu_seconds(pid), "heap_mib": int(heap_kib) / 1024,
                       "sockets": count_sockets(pid)}
        with contextlib.suppress(*SILENCE):  # It may still be starting.
            nodes[name] |= read_metrics(configs / f"{name}.toml", METRICS)
    return nodes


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
    counting = steps.add_parser("count")
    counting.add_argument("configs", type=Path)
    for step in (starting, killing):
        step.add_argument("--role", action="append", choices=ROLES)
    for step in (starting, killing, measuring, counting):
        step.add_argument("--logs", type=Path, required=True)
    given = parser.parse_args()
    if given.step == "start":
        start(given.configs, given.data, given.logs, given.role or ROLES)
    elif given.step == "kill":
        kill(given.logs, given.role or ROLES, signal.Signals["SIG" + given.signal])
    elif given.step == "count":
        print(json.dumps(count(given.configs, read_pids(given.logs))))
    else:
        print(json.dumps({"time": time.time(),
                          "nodes": usage(read_pids(given.logs), given.seconds)}))


if __name__ == "__main__":
    main()
