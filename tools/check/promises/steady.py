"""A second, idle cluster beside the first, to watch the scheduler settle, lose power, and settle
again.

Each database has one file, of a size that no other has. The times of its rewrites are those of the
files that appear on one host's disk. """
import contextlib
import csv
import json
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import wire
from .fleet import until
from .local import Local
from .record import Pen

DATABASES, INTERVAL_S, SETTLING, MEASURED = 60, 9, 6, 3  # The last two count intervals.
SIZE_STEP, WORKERS = 2000, 2
TWICE_THE_LOAD = 2 * SIZE_STEP * sum(range(1, DATABASES + 1)) // INTERVAL_S  # bytes a second


def say_nothing(case: str, address: str, pen: Pen) -> None:
    """Notes when a host closes such a connection. Only this cluster is left alone for so long."""
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), 70) as link:
        began = time.time()
        with contextlib.suppress(OSError):
            while link.recv(4096):
                pass
        pen.observe(case, seconds=time.time() - began)


def run(program: str, folder: str, pen: Pen) -> None:
    cluster = Local(program, folder)
    neap = cluster.neap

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

    def watch_retries() -> None:
        """Every database wants a job at once, and there is no worker until the waits are long."""
        def rewrites() -> list[float]:
            for entry in os.scandir(folder + "/host-0/files"):
                with contextlib.suppress(OSError):
                    if not entry.name.endswith(".part") and entry.stat().st_mtime > began:
                        made.setdefault(entry.stat().st_size // SIZE_STEP, entry.stat().st_mtime)
            return list(made.values())

        made: dict[int, float] = {}
        # A due rewrite waits a hundredth of its interval at most, which is too short to time.
        neap("db", "set", "--all", "--interval", "1h", "--yes")
        cluster.kill(*(name for name in cluster.nodes() if "worker" in name))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda i: neap("db", "purge", f"idle{i}"), range(DATABASES)))
        time.sleep(6)
        began = time.time()
        neap(*start)
        until(lambda: len(rewrites()) >= DATABASES, 30)
        pen("retries", jobs=DATABASES, rewrites=rewrites())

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
    host = cluster.nodes()["host-0"]
    for case, port in (("a silent member", "peer"), ("a silent client", "client")):
        threading.Thread(target=say_nothing, args=(case, host[port], pen), daemon=True).start()
    watch("all were loaded at once")
    # The peak is promised on a pool of twice the load. A larger one may call the catch-up forward.
    neap("pool", "set", "--worker-rate", TWICE_THE_LOAD // WORKERS)
    cluster.kill(*cluster.nodes())
    dark_since = time.time()
    time.sleep(1.1 * INTERVAL_S)
    neap(*start)
    watch("a power loss", dark_since)
    watch_retries()
    cluster.kill(*cluster.nodes())
