"""Runs Neap's benchmarks: python3 -m tools.bench [CASE ...]

To add a case, write a function from a Setting to Figures and list it in CASES.
"""

import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path

from .archive import archive
from .availability import AVAILABILITY_CASES
from .cold import COLD_CASES
from .confirming import CONFIRMING_CASES
from .copies import COPY_CASES
from .cores import CORE_CASES
from .data_types import collections
from .flat_out import FLAT_OUT_CASES
from .full_host import full_host
from .full_size import LATENCY_CASES, idle_purge
from .harbor import harbor
from .harness import BenchmarkError, Case, Figures, Setting
from .hour import hour
from .idle import idle
from .ingest import INGEST_CASES
from .large_tenants import LARGE_TENANT_CASES
from .limping import LIMPING_CASES
from .log_port import LOG_PORT_CASES
from .main_job import catch_up, main_job, restart, steady
from .metrics_fleet import METRICS_FLEET_CASES
from .metrics_retention import metrics_month, metrics_retention
from .metrics_sizes import METRICS_SIZE_CASES
from .mixed import MIXED_CASES
from .neighbours import NEIGHBOUR_CASES
from .overwrites import OVERWRITE_CASES
from .partitions import PARTITION_CASES
from .peak_faults import PEAK_FAULT_CASES
from .rewrite import REWRITE_CASES
from .serving import flood, gets, sets
from .shards import SHARD_CASES
from .shared_log import LOG_CASES
from .traced import TRACED_CASES
from .wide import wide
from .width_operators import OPERATOR_CASES
from .width_tenants import TENANT_CASES
from .write_amp import write_amp

CASES: dict[str, Case] = {
    "main-job": main_job,
    "steady": steady,
    "catch-up": catch_up,
    "restart": restart,
    "flood": flood,
    "set": sets,
    "get": gets,
    "collections": collections,
    "idle": idle,
    "write-amp": write_amp,
    "hour": hour,
    "full-host": full_host,
    "harbor": harbor,
    "wide": wide,
    "archive": archive,
    **MIXED_CASES,
    **FLAT_OUT_CASES,
    **SHARD_CASES,
    **LOG_PORT_CASES,
    **COLD_CASES,
    **CORE_CASES,
    **CONFIRMING_CASES,
    **LATENCY_CASES,
    **COPY_CASES,
    "idle-purge": idle_purge,
    **LARGE_TENANT_CASES,
    **OVERWRITE_CASES,
    **PARTITION_CASES,
    **INGEST_CASES,
    **LOG_CASES,
    **METRICS_FLEET_CASES,
    **METRICS_SIZE_CASES,
    "metrics-retention": metrics_retention,
    "metrics-month": metrics_month,
    **REWRITE_CASES,
    **AVAILABILITY_CASES,
    **LIMPING_CASES,
    **PEAK_FAULT_CASES,
    **TENANT_CASES,
    **NEIGHBOUR_CASES,
    **OPERATOR_CASES,
    **TRACED_CASES,
}

GROUPS = {"cores": [*CORE_CASES], "limping": [*LIMPING_CASES], "peak-faults": [*PEAK_FAULT_CASES],
          "mixed": [*MIXED_CASES], "cold": [*COLD_CASES], "pace": [*COPY_CASES],
          "partitions": [*PARTITION_CASES], "shards": [*SHARD_CASES],
          "ingest": [*INGEST_CASES], "flat-out": [*FLAT_OUT_CASES],
          "full-size": [*LATENCY_CASES, "idle-purge", "steady", "catch-up", *REWRITE_CASES]}

LONG = ["hour", "full-host", "harbor", *TRACED_CASES]  # These run only by name, and once.

# With no work at all, p99 drifts by a fifth between windows.
RUNS = dict.fromkeys(CASES, 3) | dict.fromkeys(LATENCY_CASES, 9) | dict.fromkeys(LONG, 1)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m tools.bench", formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="cases:\n" + "\n".join(f"  {name}: {case.__doc__}" for name, case in CASES.items()))
    parser.add_argument("cases", nargs="*", metavar="CASE",
                        help=f"or {', '.join(GROUPS)}, for several (default: all of them)")
    parser.add_argument("--runs", type=int, help="of each case (default: 3; 9 for beside-...)")
    parser.add_argument("--first-seed", type=int, default=1, help="each run takes the next")
    parser.add_argument("--window", type=float, default=Setting.window_s, metavar="SECONDS",
                        help="of the large cases; a shorter one has less data (default: 85)")
    parser.add_argument("--cluster", type=Path, metavar="FOLDER",
                        help="for beside-... and harbor: has the cluster.json and credentials of a"
                             " cluster that is running, with no databases")
    parser.add_argument("--build", type=Path, default=Path("build"), help="holds the programs")
    parser.add_argument("--tools", type=Path, default=Path("build"),
                        help="holds this version's neap-load, if --build is another's")
    parser.add_argument("--folder", type=Path, help="for data (default: the build folder)")
    parser.add_argument("--port", type=int, default=7700, help="the first port to use")
    parser.add_argument("--json", action="store_true", help="print every run's figures as JSON")
    arguments = parser.parse_args()
    arguments.cases = [case for name in arguments.cases for case in GROUPS.get(name, [name])]
    for name in arguments.cases:
        if name not in CASES:
            parser.error(f"there is no case '{name}'; choose from {', '.join(CASES)}")
    if arguments.runs is not None and arguments.runs < 1:
        parser.error("--runs must be at least 1")
    return arguments


def rounded(figure: float) -> str:
    return f"{figure:,.0f}" if figure >= 100 else f"{figure:.3g}"


def print_table(name: str, runs: list[Figures]) -> None:
    width = max(map(len, runs[0]))
    print(f"\n{name:{width}}  {'median':>9}  range of {len(runs)}")
    for figure in runs[0]:
        values = [run[figure] for run in runs]
        print(f"{figure:{width}}  {rounded(statistics.median(values)):>9}"
              f"  {rounded(min(values))} to {rounded(max(values))}", flush=True)


def main() -> None:
    arguments = parse_arguments()
    build = arguments.build.resolve()
    for name in arguments.cases or [name for name in CASES if name not in LONG]:
        runs = []
        count = arguments.runs or RUNS[name]
        for run in range(count):
            print(f"{name}, run {run + 1} of {count}", file=sys.stderr)
            runs.append(CASES[name](Setting(
                build, arguments.folder or build, arguments.port, arguments.first_seed + run,
                arguments.tools, arguments.window, arguments.cluster)))
        if arguments.json:
            print(json.dumps({"case": name, "runs": runs}))
        else:
            print_table(name, runs)


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, subprocess.CalledProcessError, OSError) as error:
        sys.exit(f"bench: {error}")
