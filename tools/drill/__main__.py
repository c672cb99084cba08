"""Loads a skewed fleet, caps the pool at a multiple of its average load, kills every process,
restarts them past all deadlines, and compares the next intervals with the simulation of the same
fleet."""

import argparse
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.bench.cluster import Cluster, running_cluster
from tools.bench.harness import BenchmarkError, Setting, progress
from tools.bench.load import running_load, tenant_names
from tools.drill.comparison import print_comparison, restarted_at

PASSWORD = "drill"
FAMILIES = ("a", "b", "c")
WAVE_SHARE = 0.3
OFFICE_HOURS = "08:00-18:00"
DAYS_PER_INTERVAL = 2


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


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def send_wave(cluster: Cluster, tenants: list[str]) -> list[tuple[float, str]]:
    """An erasure displaces slices as a burst of writes does. Returns when each was asked for."""
    def purge(tenant: str) -> tuple[float, str]:
        asked = json.loads(cluster.neap("db", "purge", tenant, "--json"))["requested"]
        return float(asked), tenant

    with ThreadPoolExecutor(8) as threads:
        return list(threads.map(purge, tenants))


def drill(arguments: argparse.Namespace) -> None:
    out: Path = arguments.out
    out.mkdir(parents=True, exist_ok=True)
    setting = Setting(arguments.build, out, arguments.port, seed=1)
    interval_s = arguments.interval
    with running_cluster(setting, "--workers", arguments.workers, "--interval", f"{interval_s}s",
                         "--slice-size", arguments.slice_size) as cluster:
        cluster.neap("db", "create", *tenant_names(arguments.databases), "--password", PASSWORD,
                     "--families", ",".join(FAMILIES))
        with running_load(setting, cluster.addresses(), "--password", PASSWORD, "--families", 3,
                          "--tenants", arguments.databases, "--size", arguments.size) as load:
            progress("filling")
            load.take("fill")
            progress("waiting for flushes and splits")
            time.sleep(1.5 * interval_s)
            rate = int(arguments.headroom * fleet_bytes(cluster) / (arguments.workers * interval_s))
            cluster.neap("pool", "set", "--worker-rate", rate)
            day_s = interval_s // DAYS_PER_INTERVAL
            if arguments.office_hours:
                cluster.neap("pool", "set", "--office-hours", OFFICE_HOURS,
                             "--office-day", f"{day_s}s")

            cluster.neap("forecast", "--scenario", out / "scenario.json")

            progress("killing every process, for longer than an interval")
            restarted = lose_power(cluster, 1.1 * interval_s)
            progress(f"running for {arguments.intervals} intervals")
            bursts = []
            for at in arguments.waves:
                sleep_until(restarted + at * interval_s)
                bursts += send_wave(cluster, random.Random(at).sample(
                    tenant_names(arguments.databases), int(WAVE_SHARE * arguments.databases)))
            sleep_until(restarted + (arguments.intervals + 0.5) * interval_s)
            # The simulated fleet is back at once, so time counts from the real one's first ask.
            restarted = first_ask(cluster, restarted)
            real = json.loads(cluster.neap("rewrites", "--since", restarted, "--json",
                                           "--events", out / "rewrites.csv"))
            progress("reading everything back")
            load.take("read_back")

        scenario = restarted_at(json.loads((out / "scenario.json").read_text()), restarted)
        known = {family["db"] for family in scenario["families"]}
        scenario["intervals"] = arguments.intervals
        scenario["events"] = [{"at": (at - restarted) / interval_s, "kind": "purge", "db": db}
                              for at, db in bursts if db in known]
        # The merges that followed the load are over, so all of the pool is for rewrites.
        scenario["pool"]["headroom"] = rate * arguments.workers * interval_s / sum(
            size for family in scenario["families"] for _, size, *_ in family["slices"])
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
    parser.add_argument("--headroom", type=float, default=2, help="the pool, over the load")
    parser.add_argument("--waves", type=float, nargs="+", default=[], metavar="AT",
                        help="rewrite 30%% of the tenants, so many intervals after the restart")
    # Holds the simulator's office hours to real processes, which once showed a fault of the
    # scheduler; there is no other figure. It is off since most pools never close. Turn it on after
    # a change to the scheduler's clock. See journal/waves.md.
    parser.add_argument("--office-hours", action="store_true",
                        help="declare the pool closed for 10 hours of each of an interval's 2 days")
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
