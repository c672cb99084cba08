"""What each stage of a fleet drill cost, to compare between fleets of different sizes."""

import json
from collections.abc import Iterable
from pathlib import Path
from statistics import median
from typing import Any

# Its name, when it began and ended, and each node's counts from machine.py at its end.
Stage = dict[str, Any]


def middle_and_most(values: Iterable[float], digits: int = 0) -> str:
    listed = list(values) or [0]
    return f"{median(listed):.{digits}f}; {max(listed):.{digits}f}"


def costs(before: Stage, stage: Stage) -> dict[str, str]:
    seconds = stage["counted"] - before["counted"]

    def levels(role: str, count: str) -> list[float]:
        return [node[count] for name, node in stage["nodes"].items() if name.startswith(role)]

    def rate(name: str, count: str) -> float:
        now, then = stage["nodes"][name], before["nodes"].get(name, {})
        earlier = then.get(count, 0) if then.get("pid") == now["pid"] else 0
        return float(now.get(count, earlier) - earlier) / float(seconds)

    def rates(role: str, count: str) -> list[float]:
        return [rate(name, count) for name in stage["nodes"] if name.startswith(role)]

    return {"seconds": f"{stage['ended'] - stage['began']:.1f}",
            "nodes running": str(len(stage["nodes"])),
            "all nodes' cores": f"{sum(rates('', 'cpu_s')):.1f}",
            "a host's cores": middle_and_most(rates("host", "cpu_s"), 3),
            "a host's heap, MiB": middle_and_most(levels("host", "heap_mib")),
            "a host's sockets": middle_and_most(levels("host", "sockets")),
            "a worker's sockets": middle_and_most(levels("worker", "sockets")),
            "etcd's cores": f"{sum(rates('etcd', 'cpu_s')):.2f}",
            "etcd's heap, MiB": f"{max(levels('etcd', 'heap_mib'), default=0):.0f}",
            "etcd's requests/s": f"{sum(rates('etcd', 'requests')):.0f}",
            "etcd's kB/s sent": f"{sum(rates('etcd', 'sent_bytes')) / 1000:.0f}",
            "elections/s": f"{sum(rates('host', 'elections')):.0f}",
            "archive's requests/s": f"{sum(rates('host', 'archive_requests')):.0f}"}


def service(out: Path, kind: str, before: Stage, stage: Stage) -> dict[str, str]:
    """Of the windows of tenants.py that ended in the stage."""
    windows = [window for file in out.glob(f"{kind}-*.jsonl")
               for window in map(json.loads, file.read_text().splitlines())
               if before["counted"] < window["time"] <= stage["counted"]]
    answered = sum(window["answered"] for window in windows)
    return {f"{kind}: answers/s": f"{answered / (stage['counted'] - before['counted']):.0f}",
            f"{kind}: failed": str(sum(window["failed"] for window in windows)),
            f"{kind}: p99, ms": middle_and_most(window["p99_ms"] for window in windows),
            f"{kind}: pause, ms": f"{max((one['pause_ms'] for one in windows), default=0):.0f}"}


def print_stages(out: Path, stages: list[Stage]) -> None:
    first = {"counted": stages[0]["began"], "nodes": {}}
    columns = [{"(median; most)": stage["name"]} | costs(before, stage)
               | service(out, "mixed", before, stage) | service(out, "partitioned", before, stage)
               for before, stage in zip([first, *stages], stages)]
    for row in columns[0]:
        print(f"{row:23}", *(column[row].rjust(max(map(len, column.values())) + 1)
                             for column in columns))
