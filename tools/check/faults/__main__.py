"""Loads a cluster of real processes while its nodes fail, and checks it against its promises.

    python3 -m tools.check.faults [--seeds 1 2 3] [--for 60]

A seed fixes the faults and their order, but not the timing of real processes. docs/promises.md
says what is checked.
"""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from .cluster import Cluster
from .network import Loopback, Namespaces
from .record import Record
from .trial import Plan, Trial


def make_network(record: Record) -> Loopback:
    try:
        return Namespaces()
    except PermissionError:
        record.say("no partitions in this run: only root may make network namespaces")
        return Loopback()


def passes(plan: Plan, parent: Path | None, port: int, earlier_build: Path | None) -> bool:
    record = Record()
    folder = Path(tempfile.mkdtemp(prefix=f"neap-faults-{plan.seed}-", dir=parent)).resolve()
    cluster = Cluster(plan.build, folder, make_network(record), port, earlier_build)
    record.attempt(Trial(plan, cluster, record).run)
    for what, count in sorted(record.counts.items()):
        print(f"{count:9}  {what}")
    if record.failures:
        print(f"seed {plan.seed} FAILED. Its logs, disks and history are in {folder}",
              *record.failures, sep="\n")
    else:
        print(f"seed {plan.seed} passed")
        shutil.rmtree(folder)
    return not record.failures


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m tools.check.faults", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="a run for each")
    parser.add_argument("--for", dest="storm", type=float, default=60, metavar="SECONDS",
                        help="how long faults keep coming (default: 60)")
    parser.add_argument("--gap", type=float, default=2, metavar="SECONDS",
                        help="the mean time between faults (default: 2)")
    parser.add_argument("--interval", type=int, default=10, metavar="SECONDS",
                        help="the databases' rewrite interval (default: 10)")
    # Reaches code that small slices barely do: a backup wrote past the page cache 256 times,
    # against none. It is off since loading the rows takes time from the faults. Turn it on after a
    # change to files, blocks or the cache. See journal/audit.md.
    parser.add_argument("--large", action="store_true",
                        help="compressed slices of 8 MiB, and two tenants with 40 MB of cold rows")
    parser.add_argument("--build", type=Path, default=Path("build"), help="has neap and audit")
    parser.add_argument("--upgrade-from", type=Path, metavar="BUILD",
                        help="start on the last release's build, and upgrade in the storm")
    parser.add_argument("--dir", type=Path, help="for the data (default: the temporary folder)")
    parser.add_argument("--port", type=int, default=7600, help="the first of 25 that are free")
    given = parser.parse_args()
    results = [passes(Plan(given.build.resolve(), seed, given.storm, given.gap, given.interval,
                           given.large),
                      given.dir, given.port, given.upgrade_from) for seed in given.seeds]
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
