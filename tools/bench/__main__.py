"""Runs Neap's benchmarks: python3 -m tools.bench [CASE ...]

To add a case, write a function from a Setting to Figures and list it in CASES.
"""

import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path

from .availability import AVAILABILITY_CASES
from .harness import BenchmarkError, Case, Figures, Setting
from .idle import idle
from .main_job import catch_up, main_job, restart, steady
from .rewrite import REWRITE_CASES
from .serving import flood, gets, sets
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
    "idle": idle,
    "write-amp": write_amp,
    **REWRITE_CASES,
    **AVAILABILITY_CASES,
    **TENANT_CASES,
    **OPERATOR_CASES,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m tools.bench", formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="cases:\n" + "\n".join(f"  {name}: {case.__doc__}" for name, case in CASES.items()))
    parser.add_argument("cases", nargs="*", metavar="CASE", help="default: all of them")
    parser.add_argument("--runs", type=int, default=3, help="of each case (default: 3)")
    parser.add_argument("--build", type=Path, default=Path("build"), help="holds the programs")
    parser.add_argument("--folder", type=Path, help="for data (default: the build folder)")
    parser.add_argument("--port", type=int, default=7700, help="the first port to use")
    parser.add_argument("--json", action="store_true", help="print every run's figures as JSON")
    arguments = parser.parse_args()
    for name in arguments.cases:
        if name not in CASES:
            parser.error(f"there is no case '{name}'; choose from {', '.join(CASES)}")
    if arguments.runs < 1:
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
    for name in arguments.cases or CASES:
        runs = []
        for run in range(1, arguments.runs + 1):
            print(f"{name}, run {run} of {arguments.runs}", file=sys.stderr)
            runs.append(CASES[name](Setting(build, arguments.folder or build, arguments.port, run)))
        if arguments.json:
            print(json.dumps({"case": name, "runs": runs}))
        else:
            print_table(name, runs)


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, subprocess.CalledProcessError, OSError) as error:
        sys.exit(f"bench: {error}")
