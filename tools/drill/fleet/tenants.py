"""The steps of the fleet drill that run neap-load on a client's machine.

    python3 -m tools.drill.fleet.tenants mixed --first-tenant N --tenants 60 [--rate R] ...
    python3 -m tools.drill.fleet.tenants partitioned --first-tenant N --size 1GiB --rate R ...

Each fills its tenants, and then prints a line of JSON for every few seconds of checked traffic. On
SIGTERM it reads every key back and ends. After a power loss, send `mixed` a SIGHUP once all tenants
serve: it then connects again and reads every key back.
"""

import argparse
import json
import signal
import sys
import time
from dataclasses import replace
from pathlib import Path

from tools.bench.harness import BenchmarkError, Setting
from tools.bench.load import Ingredient, Load, Outcome, running_load
from tools.bench.mixed import MOSTLY_READS, MOSTLY_WRITES, SLOW_MS, TENANTS, UPLOADS, Workload

WINDOW_S, PROBE_S = 5, 2
FIRST_RATE = 500
SHARE_OF_SUSTAINED = 0.7
WEIGHT_OF_WRITES_MIX = 0.25
CONNECTIONS_EACH, PARTITIONED_CONNECTIONS = 4, 32
WEEK_S = 7 * 24 * 3600


def workload_for(tenants: int) -> Workload:
    """Both of the benchmark's mixes at once, with as many keys for each tenant as it has."""
    def fit(one: Ingredient, weight: float) -> Ingredient:
        data = replace(one.dataset, keys=max(one.dataset.keys * tenants // TENANTS, 1))
        if data.ttl_s and one.dataset != UPLOADS:  # What is read must outlive the drill.
            data = replace(data, ttl_s=WEEK_S)
        return replace(one, dataset=data, weight=one.weight * weight)

    def join(reads: list[Ingredient], writes: list[Ingredient]) -> list[Ingredient]:
        return [fit(one, 1) for one in reads] + [fit(one, WEIGHT_OF_WRITES_MIX) for one in writes]

    return Workload(join(MOSTLY_READS.fill, MOSTLY_WRITES.fill),
                    join(MOSTLY_READS.mix, MOSTLY_WRITES.mix),
                    join(MOSTLY_READS.read_back, MOSTLY_WRITES.read_back))


def print_window(outcome: Outcome, rate: float) -> None:
    kinds = outcome["reads"], outcome["writes"]
    print(json.dumps({"time": time.time(), "rate": rate, "p99_ms": outcome["p99_ms"],
                      "answered": sum(kind["count"] for kind in kinds), "failed": outcome["failed"],
                      "first_failed": outcome["first_failed"],
                      "pause_ms": max(outcome["longest_write_pause_ms"],
                                      *(kind["max_ms"] for kind in kinds))}), flush=True)


def sustained_rate(load: Load, mix: list[Ingredient]) -> float:
    """Climbs by short probes until two in a row miss. If none held, it gives the first rate."""
    rate, best, misses = float(FIRST_RATE), float(FIRST_RATE), 0
    while misses < 2:
        load.begin("run", mix=mix, seconds=PROBE_S, rate=rate)
        outcome = load.end("run", may_fail=True)
        held = outcome["p99_ms"] < SLOW_MS and not outcome["failed"]
        best, misses = (rate, 0) if held else (best, misses + 1)
        rate *= 1.5
    return best


def send_mix(load: Load, workload: Workload, rate: float, signals: set[int]) -> None:
    load.take("sweep", mix=workload.fill)
    rate = rate or SHARE_OF_SUSTAINED * sustained_rate(load, workload.mix)
    # A key whose write fails can't be checked again. So a window ends at its first failure, and
    # only GETs are sent until they all succeed.
    gets = [one for one in workload.mix if one.command == "GET"]
    failing = False
    while signal.SIGTERM not in signals:
        if signal.SIGHUP in signals:
            signals.remove(signal.SIGHUP)
            load.take("connect")
            load.begin("sweep", mix=workload.read_back)
            load.end("sweep", may_fail=True)
        load.begin("run", mix=gets if failing else workload.mix, rate=rate, misses_allowed=0,
                   seconds=0.5 if failing else WINDOW_S)
        outcome = load.end("run", may_fail=True)
        print_window(outcome, rate)
        if failing and outcome["failed"]:
            time.sleep(0.5)
        failing = outcome["failed"] > 0
    load.take("connect")
    load.take("sweep", mix=workload.read_back)


def send_strings(load: Load, rate: float, signals: set[int]) -> None:
    load.take("fill")
    while signal.SIGTERM not in signals:
        load.begin("run", seconds=WINDOW_S, rate=rate)
        print_window(load.end("run", may_fail=True), rate)
    load.take("read_back")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["mixed", "partitioned"])
    parser.add_argument("--cluster", type=Path, required=True, help="with the hosts to connect to")
    parser.add_argument("--password", required=True)
    parser.add_argument("--first-tenant", type=int, required=True)
    parser.add_argument("--tenants", type=int, default=1)
    parser.add_argument("--size", default="16MiB", help="of the partitioned tenant")
    parser.add_argument("--rate", type=float, default=0,
                        help="a second (default: for a mix, 70%% of what it sustains)")
    parser.add_argument("--build", type=Path, default=Path("build"), help="holds the programs")
    given = parser.parse_args()

    signals: set[int] = set()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda received, _: signals.add(received))
    cluster = json.loads(given.cluster.read_text())
    addresses = [node["client"] for node in cluster["nodes"] if node["role"] == "host"]
    mixed = given.step == "mixed"
    flags = (["--mixes", "--connections", CONNECTIONS_EACH * given.tenants] if mixed
             else ["--size", given.size, "--connections", PARTITIONED_CONNECTIONS])
    build = given.build.resolve()
    with running_load(Setting(build, build, port=0, seed=1), addresses, *flags,
                      "--credentials", given.cluster.parent / cluster["credentials"],
                      "--password", given.password, "--first-tenant", given.first_tenant,
                      "--tenants", given.tenants) as load:
        if mixed:
            send_mix(load, workload_for(given.tenants), given.rate, signals)
        else:
            send_strings(load, given.rate, signals)


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, OSError) as error:
        sys.exit(f"tenants: {error}")
