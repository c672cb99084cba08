"""What each machine noted in a timed run, and the sums that the table takes from it."""

import itertools
import json
import lzma
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from tools.drill.timing.plan import Plan

Span = tuple[float, float]


def percentile(values: Iterable[float], share: float) -> float:
    """The least value that this share of them do not exceed."""
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)] if ordered else math.nan


class Machine:
    def __init__(self, file: Path) -> None:
        record = json.loads(lzma.decompress(file.read_bytes()))
        self.name = file.name.removesuffix(".json.xz")
        self.steps: dict[str, Any] = {facts["step"]: facts for facts in record["steps"]}
        self.samples: list[Any] = record["samples"]
        self.windows: list[Any] = [window for name, lines in record.items()
                                   if name.startswith("traffic-") for window in lines]

    def pairs(self, span: Span) -> Iterator[tuple[Any, Any]]:
        """Each sample and the next, if they cover any of the span with no power loss between."""
        return ((one, after) for one, after in itertools.pairwise(self.samples)
                if one["sampler"] == after["sampler"]
                and after["time"] > span[0] and one["time"] < span[1])

    def spent(self, span: Span) -> dict[str, float]:
        """How much each total rose, and over how many `seconds`."""
        rises: dict[str, float] = defaultdict(float)
        for one, after in self.pairs(span):
            seconds = min(after["time"], span[1]) - max(one["time"], span[0])
            rises["seconds"] += seconds
            for key, total in after["totals"].items():
                rises[key] += ((total - one["totals"].get(key, 0))
                               * seconds / (after["time"] - one["time"]))
        return rises

    def readings(self, metric: str, span: Span) -> Iterator[tuple[float, float, float]]:
        """When a node was seen in the span, its metric, and how much that had risen."""
        last: dict[tuple[int, str], float] = {}
        for sample in self.samples:
            for node, metrics in sample["nodes"].items():
                if metric not in metrics:
                    continue
                key, value = (sample["sampler"], node), metrics[metric]
                if span[0] < metrics["time"] <= span[1]:
                    yield metrics["time"], value, value - last.get(key, 0)
                last[key] = value

    def rise(self, metric: str, span: Span) -> float:
        return sum(rise for _, _, rise in self.readings(metric, span))

    def peak(self, metric: str, span: Span) -> float:
        return max((value for _, value, _ in self.readings(metric, span)), default=0)

    def last_change(self, metric: str, span: Span) -> float:
        return max((time for time, _, rise in self.readings(metric, span)
                    if rise), default=span[0])


class Run:
    def __init__(self, plan: Plan, folder: Path) -> None:
        self.plan = plan
        self.machines = [Machine(file) for file in sorted(folder.rglob("*.json.xz"))]
        self.etcd, self.servers, self.clients = (
            [machine for machine in self.machines if machine.name in names]
            for names in (plan.etcd, plan.servers, plan.clients))
        self.operator, = (client for client in self.clients if client.name == plan.clients[0])

    def typical(self, figure: str) -> float:
        """From the calibration of the median server."""
        return percentile((server.steps["calibrate"].get(figure, math.inf)
                           for server in self.servers), 0.5)

    def windows(self, span: Span) -> list[Any]:
        return [window for client in self.clients for window in client.windows
                if span[0] < window["time"] <= span[1]]


def span_of(step: str, machines: list[Machine]) -> Span:
    facts = [machine.steps[step] for machine in machines if step in machine.steps]
    return min(each["began"] for each in facts), max(each["ended"] for each in facts)


def latency_ms(windows: list[Any], kind: str, share: float) -> float:
    """Of every `read` or `write` that succeeded. Not a number if there was none."""
    counts: Counter[float] = Counter()
    for window in windows:
        counts.update(dict(window[f"{kind}_us"]))
    quicker = share * counts.total()
    for latency_us, count in sorted(counts.items()):
        quicker -= count
        if quicker <= 0:
            return latency_us / 1000
    return math.nan
