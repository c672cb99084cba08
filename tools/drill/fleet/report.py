"""The last steps of the fleet drill: the cluster's own record, beside the simulator's.

    python3 -m tools.drill.fleet.report measure OUT --returned UNIX_SECONDS --within 120
        --intervals 7
    python3 -m tools.drill.fleet.report show OUT/measures.json TRAFFIC.jsonl... --cut UNIX_SECONDS

`measure` needs the cluster, through NEAP_CLUSTER. `show` needs only the files.
"""

import argparse
import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

from tools.drill.comparison import BINS, Measures, print_comparison, scenario_of

BIN_S = 10
BLUE, ORANGE = "#1f6fb2", "#e08a1e"


def neap(*arguments: object) -> Any:
    words = ["neap", *map(str, arguments), "--json"]
    return json.loads(subprocess.run(words, stdout=subprocess.PIPE, check=True).stdout)


def measure(given: argparse.Namespace) -> None:
    events, scenario_file = given.out / "rewrites.csv", given.out / "scenario.json"
    real = neap("rewrites", "--since", given.returned, "--events", events)
    interval_s = real["interval_s"]
    scenario = scenario_of(events, given.returned, given.worker_rate, given.workers, interval_s,
                           given.intervals)
    scenario["events"] = [{"at": 0, "kind": "power_loss", "down": 0,
                           "restart_within": given.within / interval_s}]
    scenario_file.write_text(json.dumps(scenario))
    (given.out / "measures.json").write_text(json.dumps(
        {"returned": given.returned, "intervals": given.intervals, "real": real,
         "simulated": neap("simulate", scenario_file)}))


def write_p99s(files: list[Path], cut: float, returned: float,
               interval_s: float) -> dict[float, float]:
    """The median, over the clients' windows, of their write p99. It is keyed by intervals since the
    return or, if negative, until the cut."""
    bins: dict[int, list[float]] = {}
    for file in files:
        for window in map(json.loads, file.read_text().splitlines()):
            if window["writes"] and not cut <= window["time"] < returned:
                since_s = window["time"] - (cut if window["time"] < cut else returned)
                bins.setdefault(int(since_s // BIN_S), []).append(window["write_p99_ms"])
    return {number * BIN_S / interval_s: statistics.median(each)
            for number, each in sorted(bins.items())}


def draw(file: Path, measures: dict[str, Any], p99s: dict[float, float]) -> None:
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


def show(given: argparse.Namespace) -> None:
    measures = json.loads(given.measures.read_text())
    print_comparison(measures["real"], measures["simulated"], measures["intervals"])
    p99s = write_p99s(given.traffic, given.cut, measures["returned"],
                      measures["real"]["interval_s"])
    for interval in range(-1, measures["intervals"]):
        within = [p99 for at, p99 in p99s.items() if max(at // 1, -1) == interval]
        print(f"write p99 {'before' if interval < 0 else f'in interval {interval}'}: "
              f"median {statistics.median(within):.0f} ms, worst {max(within):.0f} ms")
    if given.chart:
        draw(given.chart, measures, p99s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = parser.add_subparsers(required=True)
    measuring = steps.add_parser("measure")
    measuring.set_defaults(run=measure)
    measuring.add_argument("out", type=Path)
    measuring.add_argument("--returned", type=float, required=True, help="the first machine")
    measuring.add_argument("--within", type=float, required=True, help="seconds until the last")
    for flag in ("--intervals", "--workers", "--worker-rate"):
        measuring.add_argument(flag, type=int, required=True)
    showing = steps.add_parser("show")
    showing.set_defaults(run=show)
    showing.add_argument("measures", type=Path)
    showing.add_argument("traffic", type=Path, nargs="+")
    showing.add_argument("--cut", type=float, required=True, help="when the power went")
    showing.add_argument("--chart", type=Path, help="an SVG to draw, with python3-matplotlib")
    given = parser.parse_args()
    given.run(given)


if __name__ == "__main__":
    main()
