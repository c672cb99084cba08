"""Loads a skewed fleet, caps the pool at twice its average load, kills every process, restarts
them past all deadlines, and compares the next intervals with the simulation of the same fleet."""

import argparse
import json
import sys
import time
from pathlib import Path

from tools.bench.cluster import Cluster, running_cluster
from tools.bench.harness import BenchmarkError, Setting, progress
from tools.bench.load import running_load, tenant_names
from tools.drill.comparison import print_comparison, scenario_of

PASSWORD = "drill"
HEADROOM = 2


def fleet_bytes(cluster: Cluster) -> int:
    return sum(database["bytes"] for database in json.loads(cluster.neap("db", "list", "--json")))


def lose_power(cluster: Cluster, down_s: float) -> float:
    """Returns when the restart began."""
    cluster.kill(*cluster.names())
    time.sleep(down_s)
    restarted = time.time()
    cluster.up()
    return restarted


def first_ask(cluster: Cluster, since: float) -> float:
    return float(json.loads(cluster.neap("rewrites", "--since", since, "--json"))["first_ask"])


def drill(arguments: argparse.Namespace) -> None:
    out: Path = arguments.out
    out.mkdir(parents=True, exist_ok=True)
    setting = Setting(arguments.build, out, arguments.port, seed=1)
    interval_s = arguments.interval
    with running_cluster(setting, "--workers", arguments.workers, "--interval", f"{interval_s}s",
                         "--slice-size", arguments.slice_size) as cluster:
        cluster.neap("db", "create", *tenant_names(arguments.databases), "--families", "a,b,c",
                     "--password", PASSWORD)
        with running_load(setting, cluster.addresses(), "--password", PASSWORD, "--families", 3,
                          "--tenants", arguments.databases, "--size", arguments.size) as load:
            progress("filling")
            load.take("fill")
            progress("waiting for flushes and splits")
            time.sleep(1.5 * interval_s)
            rate = HEADROOM * fleet_bytes(cluster) // (arguments.workers * interval_s)
            cluster.neap("pool", "set", "--worker-rate", rate)

            progress("killing every process, for longer than an interval")
            restarted = lose_power(cluster, 1.1 * interval_s)
            progress(f"running for {arguments.intervals} intervals")
            time.sleep(max(restarted + (arguments.intervals + 0.5) * interval_s - time.time(), 0))
            # The simulated fleet is back at once, so time counts from the real one's first ask.
            restarted = first_ask(cluster, restarted)
            real = json.loads(cluster.neap("rewrites", "--since", restarted, "--json",
                                           "--events", out / "rewrites.csv"))
            progress("reading everything back")
            load.take("read_back")

        scenario = scenario_of(out / "rewrites.csv", restarted, rate, arguments.workers,
                               interval_s, arguments.intervals)
        (out / "scenario.json").write_text(json.dumps(scenario))
        simulated = json.loads(cluster.neap("simulate", out / "scenario.json", "--json"))
    (out / "measures.json").write_text(json.dumps({"real": real, "simulated": simulated}))
    print(f"{arguments.databases} databases, {simulated['fleet_bytes'] / 1e6:.0f} MB of files, "
          f"{arguments.workers} workers at {simulated['headroom']:.2f}x, N = {interval_s} s")
    print_comparison(real, simulated, arguments.intervals)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tools.drill", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--databases", type=int, default=1000, help="of three families each")
    parser.add_argument("--size", default="1GiB", help="of all the values")
    parser.add_argument("--slice-size", default="64KiB", help="as for neap up")
    parser.add_argument("--workers", type=int, default=8, help="in the pool")
    parser.add_argument("--interval", type=int, default=40, help="in seconds")
    parser.add_argument("--intervals", type=int, default=10, choices=range(1, 13), metavar="N",
                        help="to run after the restart, up to 12")
    parser.add_argument("--build", type=Path, default=Path("build"), help="holds the programs")
    parser.add_argument("--out", type=Path, default=Path("build/drill"), help="for the results")
    parser.add_argument("--port", type=int, default=7900, help="the first port to use")
    try:
        drill(parser.parse_args())
    except BenchmarkError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
