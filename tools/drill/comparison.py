"""A real cluster's rewrites after a restart, beside those of the same fleet in the simulator."""

import csv
from collections import defaultdict
from pathlib import Path
from typing import Any

BINS = 100

# What `neap simulate --json` and `neap rewrites --json` have in common.
Measures = dict[str, Any]


def scenario_of(events: Path, restarted: float, rate: int, workers: int, interval_s: float,
                intervals: int) -> dict[str, Any]:
    """The fleet as it was at the restart, which each slice's first rewrite afterwards tells."""
    slices: dict[tuple[str, str], list[dict[str, str]]] = defaultdict(list)
    with events.open(newline="") as file:
        for row in csv.DictReader(file):
            if float(row["purged_through"]) < restarted:
                slices[row["db"], row["cf"]].append(row)
    sizes = {family: [int(row["bytes"]) for row in rows] for family, rows in slices.items()}
    total = sum(sum(each) for each in sizes.values())
    largest = max(sizes.values(), key=sum)
    return {
        "interval_s": interval_s,
        "intervals": intervals,
        "slice_bytes": sum(largest) // len(largest),
        "pool": {"workers": workers,
                 "headroom": rate * workers * interval_s / total},
        "families": [{"db": db, "cf": cf, "bytes": sum(sizes[db, cf]),
                      "age": (restarted - float(rows[0]["purged_through"])) / interval_s}
                     for (db, cf), rows in slices.items()],
    }


def restarted_at(scenario: dict[str, Any], restarted: float) -> dict[str, Any]:
    """The fleet that `neap forecast --scenario` wrote, after standing still until then."""
    down = (restarted - scenario["start_s"]) / scenario["interval_s"]
    for family in scenario["families"]:
        for row in family["slices"]:
            row[2] += down
    return scenario | {"start_s": restarted}


def print_comparison(real: Measures, simulated: Measures, intervals: int) -> None:
    ideal = simulated["fleet_bytes"] / BINS
    print("            peak/ideal       bytes/fleet      waste            lateness")
    print("interval" + "    real     sim " * 4)
    for i in range(intervals):
        bins = [each["demand"][i * BINS:(i + 1) * BINS] for each in (real, simulated)]
        print(f"{i:8}",
              *(f"{max(each) / ideal:7.2f}" for each in bins), "",
              *(f"{sum(each) / ideal / BINS:7.3f}" for each in bins), "",
              *(f"{each['waste'][i]:7.1%}" for each in (real, simulated)), "",
              *(f"{each['lateness'][i]:7.3f}" for each in (real, simulated)))
    print(f"refusals: {real['refusals']} real, {simulated['refusals']} simulated")
