"""What a fleet drill showed. To print it again, or draw it:

    python3 -m tools.drill.fleet.report OUT [--chart drill.svg]
"""

import argparse
import csv
import heapq
import json
import math
from collections import Counter
from pathlib import Path
from typing import Any

from tools.drill.comparison import BINS, Measures, print_comparison, scenario_of
from tools.drill.fleet.remote import Remote
from tools.drill.fleet.stages import print_stages

Record = dict[str, Any]

BIN_S = 10
BLUE, ORANGE = "#1f6fb2", "#e08a1e"
# As in docs/promises.md: so many intervals, and so many seconds more.
LATENESS, CATCH_UP, SLACK_S = 0.05, 0.6, 5
SERVE_WITHIN_S = 20


def measure(remote: Remote, out: Path, record: Record) -> None:
    """Adds the cluster's own record of its rewrites, and the simulator's for the same fleet."""
    first, last = record["returned"]
    there = remote.path(remote.operator, "rewrites.csv")
    record["real"] = remote.neap("rewrites", "--since", first, "--events", there)
    (out / "rewrites.csv").write_bytes(remote.run(remote.operator, "cat", there))
    interval_s = record["real"]["interval_s"]
    scenario = scenario_of(out / "rewrites.csv", first, record["worker_rate"], record["workers"],
                           interval_s, record["intervals"])
    scenario["events"] = [{"at": 0, "kind": "power_loss", "down": 0,
                           "restart_within": (last - first) / interval_s}]
    there = remote.path(remote.operator, "scenario.json")
    remote.run(remote.operator, "sh", "-c", 'cat > "$0"', there,
               stdin=json.dumps(scenario).encode())
    record["simulated"] = remote.neap("simulate", there)


def keeps_up(jobs: list[tuple[float, float, float]], bytes_per_s: float) -> bool:
    """Whether one worker ends each (asked, deadline, bytes) in time, earliest deadline first."""
    waiting: list[tuple[float, float]] = []
    now = 0.0
    for asked, deadline, size in [*sorted(jobs), (math.inf, math.inf, 0)]:
        while waiting and now < asked:
            due, left_s = heapq.heappop(waiting)
            spent_s = min(left_s, asked - now)
            now += spent_s
            if now > due:
                return False
            if spent_s < left_s:
                heapq.heappush(waiting, (due, left_s - spent_s))
                break
        now = max(now, asked)
        heapq.heappush(waiting, (deadline, size / bytes_per_s))
    return True


def smallest_pool(out: Path, record: Record) -> float | None:
    """Over the average load. None if a rewrite was not even asked for in time."""
    interval_s = record["real"]["interval_s"]
    caught_up = record["returned"][1] + CATCH_UP * interval_s
    with (out / "rewrites.csv").open(newline="") as file:
        jobs = [(float(row["asked"]),
                 max(float(row["purged_through"]) + (1 + LATENESS) * interval_s, caught_up)
                 + SLACK_S, float(row["bytes"])) for row in csv.DictReader(file)]
    average = record["simulated"]["fleet_bytes"] / interval_s
    low, high = 0.0, 64.0
    if not keeps_up(jobs, high * average):
        return None
    while high - low > 0.005:
        middle = (low + high) / 2
        low, high = (low, middle) if keeps_up(jobs, middle * average) else (middle, high)
    return high


def read_windows(out: Path) -> list[Record]:
    return [json.loads(line) for file in out.glob("traffic-*.jsonl")
            for line in file.read_text().splitlines()]


def write_p99_ms(windows: list[Record], since: float, until: float) -> float:
    """Of every write that succeeded meanwhile, on any client. Not a number if there was none."""
    counts: Counter[float] = Counter()
    for window in windows:
        if since < window["time"] <= until:
            counts.update(dict(window["write_us"]))
    slower = counts.total() / 100
    for latency_us, count in sorted(counts.items(), reverse=True):
        slower -= count
        if slower < 0:
            return latency_us / 1000
    return math.nan


def p99s_to_draw(windows: list[Record], record: Record) -> dict[float, float]:
    """Keyed by intervals since the return or, if negative, until the cut."""
    interval_s = record["real"]["interval_s"]
    spans = ((record["cut"], int(record["calm"][0] - record["cut"]), 0),
             (record["returned"][0], 0, int(record["intervals"] * interval_s)))
    return {at / interval_s: write_p99_ms(windows, zero + at, zero + at + BIN_S)
            for zero, first, end in spans for at in range(first, end, BIN_S)}


def draw(file: Path, measures: Record, p99s: dict[float, float]) -> None:
    from matplotlib import pyplot  # type: ignore[import]

    pyplot.rcParams.update({"svg.fonttype": "none", "font.size": 10, "axes.spines.top": False,
                            "axes.spines.right": False})
    figure, (demand, latency) = pyplot.subplots(2, sharex=True, figsize=(9, 5), layout="tight",
                                                height_ratios=(3, 2))
    simulated: Measures = measures["simulated"]
    ideal = simulated["fleet_bytes"] / BINS
    for name, colour in (("simulated", ORANGE), ("real", BLUE)):
        bins = measures[name]["demand"][:measures["intervals"] * BINS]
        demand.stairs([each / ideal for each in bins], [i / BINS for i in range(len(bins) + 1)],
                      color=colour, label=name, baseline=None)
    demand.axhline(simulated["headroom"], color="grey", linestyle="--", label="the pool's speed")
    demand.set(ylabel="demand / ideal load", ylim=0)
    demand.legend(frameon=False, ncols=3, loc="lower right")
    latency.plot(*zip(*p99s.items()), ".", color=BLUE, markersize=3)
    latency.set(ylabel="write p99, ms", yscale="log", xlim=(min(p99s), measures["intervals"]),
                xlabel="intervals since the power returned (the outage is left out)")
    figure.savefig(file, metadata={"Date": None, "Creator": None})


def verdicts(record: Record) -> list[tuple[bool, str]]:
    """A key that reads back wrong, or a history that is not linearizable, has ended the drill."""
    interval_s = record["real"]["interval_s"]
    before, after = record["phases_before"], record["phases_after"]
    expected = before | {clone: before[source] for clone, source in record["clones"].items()}
    lateness = record["real"]["lateness"][:record["intervals"]]
    first, last = record["returned"]
    served_s = record["served"] - last
    archive = record.get("archive")
    return [
        *([(not (archive["behind"] or archive["late"] or archive["trouble"]),
            f"the archive is behind for {archive['behind']} databases and late in erasing for "
            f"{archive['late']}; those rewound from it read back right")] if archive else []),
        (record["traffic_right"], "every key and every answer of the live traffic was right"),
        (record["markers_before"] > 0 and record["markers_after"] == 0,
         f"marked values were on the disks {record['markers_before']} times before their deletion, "
         f"and {record['markers_after']} times at the end"),
        (after == expected, f"{len(after)} tenants have their phases, clones and moved ones too"),
        (max(lateness) <= CATCH_UP + (last - first + SLACK_S) / interval_s,
         f"the latest rewrite was {max(lateness):.3f} intervals late"),
        (served_s <= SERVE_WITHIN_S,
         f"every tenant had served {served_s:.1f} s after the last machine's return")]


def show(out: Path) -> bool:
    record = json.loads((out / "record.json").read_text())
    print_stages(out, record["stages"])
    print_comparison(record["real"], record["simulated"], record["intervals"])
    pool = smallest_pool(out, record)
    print("smallest pool:", "none, as a rewrite was asked for late" if pool is None
          else f"{pool:.2f} times the average load")
    windows = read_windows(out)
    for name, span in (("without rewrites", record["calm"]),
                       ("while machines returned",
                        (record["returned"][0], record["served"] + BIN_S)),
                       ("during the other faults", record["faults"]),
                       ("with rewrites, after those", (record["faults"][1], record["ended"]))):
        print(f"write p99 {name}: {write_p99_ms(windows, *span):.1f} ms")
    lost, served = record["zone_lost"]
    print(f"every tenant had served {served - lost:.1f} s after the loss of a zone")
    print(*record["histories"], sep="\n")
    for kept, text in verdicts(record):
        print(f"{'kept' if kept else 'BROKEN':7}{text}")
    return all(kept for kept, _ in verdicts(record))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--chart", type=Path, help="an SVG to draw, with python3-matplotlib")
    given = parser.parse_args()
    show(given.out)
    if given.chart:
        record = json.loads((given.out / "record.json").read_text())
        draw(given.chart, record, p99s_to_draw(read_windows(given.out), record))


if __name__ == "__main__":
    main()
