"""A second, idle cluster beside the first, to watch the scheduler settle, lose power, and settle
again.

Each database has one file, of a size that no other has. The times of its rewrites are those of the
files that appear on one host's disk. """
import contextlib
import csv
import json
import os
import signal
import socket
import subprocess
import time
from typing import Any

from . import wire
from .record import Pen

DATABASES, INTERVAL_S, SETTLING, MEASURED = 60, 9, 6, 3  # The last two count intervals.
SIZE_STEP, WORKERS = 2000, 2
TWICE_THE_LOAD = 2 * SIZE_STEP * sum(range(1, DATABASES + 1)) // INTERVAL_S  # bytes a second


def run(program: str, folder: str, pen: Pen) -> None:
    def neap(*words: Any) -> str:
        return subprocess.run(
            [program, *map(str, words)],
            env=os.environ | {"NEAP_CLUSTER": folder + "/cluster.json"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=True,
        ).stdout

    def kill_all() -> None:
        with open(folder + "/cluster.json") as file:
            pids = [node["pid"] for node in json.load(file)["nodes"]]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:  # This is the first process of its namespace, so they are its children.
            with contextlib.suppress(ChildProcessError):
                os.waitpid(pid, 0)

    def asks_since(moment: float) -> list[tuple[float, str]]:
        neap("rewrites", "--events", folder + "/events.csv")
        with open(folder + "/events.csv", newline="") as file:
            return sorted(
                (float(row["asked"]), row["db"])
                for row in csv.DictReader(file)
                if float(row["asked"]) > moment
            )

    def watch(after: str, dark_since: float | None = None) -> None:
        began, made, asks = time.time(), {}, None
        while time.time() < began + (SETTLING + MEASURED) * INTERVAL_S:
            if (
                dark_since and asks is None and time.time() > began + 1.3 * INTERVAL_S
            ):  # The catch-up is over.
                asks = asks_since(dark_since)
                neap("pool", "set", "--worker-rate", 0)
            for entry in os.scandir(folder + "/host-0/files"):
                with contextlib.suppress(OSError):
                    if not entry.name.endswith(".part"):
                        made[entry.name] = (
                            entry.stat().st_mtime,
                            f"idle{entry.stat().st_size // SIZE_STEP - 1}",
                        )
            time.sleep(0.2)
        phases = {
            one["name"]: list(one["phases"].values())[0]
            for one in json.loads(neap("db", "list", "--json"))
        }
        pen(
            "schedule",
            after=after,
            t0=began,
            settled=began + SETTLING * INTERVAL_S,
            interval=INTERVAL_S,
            phases=phases,
            rewrites=sorted(made.values()),
            asks=asks,
        )

    start = (
        "up",
        "--dir",
        folder,
        "--detach",
        "--interval",
        f"{INTERVAL_S}s",
        "--compression",
        "none",
        "--memory",
        "64MiB",
        "--cache",
        "8MiB",
        "--workers",
        WORKERS,
    )
    neap(*start)
    neap(
        "db",
        "create",
        *(f"idle{i}" for i in range(DATABASES)),
        "--families",
        "a",
        "--password",
        "idle",
    )
    for i in range(DATABASES):
        with socket.create_connection(
            ("127.0.0.1", wire.CLIENT_PORT), 10
        ) as link:  # The trial's own loopback.
            link.sendall(
                wire.encode(
                    ["AUTH", f"idle{i}", "idle"],
                    ["SET", "k", os.urandom((i + 1) * SIZE_STEP)],
                    ["QUIT"],
                )
            )
            link.makefile("rb").read()
    watch("all were loaded at once")
    # The peak is promised on a pool of twice the load. A larger one may call the catch-up forward.
    neap("pool", "set", "--worker-rate", TWICE_THE_LOAD // WORKERS)
    kill_all()
    dark_since = time.time()
    time.sleep(1.1 * INTERVAL_S)
    neap(*start)
    watch("a power loss", dark_since)
    kill_all()
