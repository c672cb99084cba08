"""Holds Neap to PROMISES.md, by what clients send and get back while real nodes fail.

    python3 -m tools.check.promises            one trial with a random seed, of about ten minutes
    ... --seed 7 --neap PATH    a seed fixes the faults and the requests, but not their timing
    ... --only roll_back        aims at some faults, drills or chores, by their functions' names
    ... --judge RECORD...       judges saved records again, all together
    ... --self-test RECORD      forges a saved record in many ways, and shows that each is noticed

It exits with 1 if a promise is broken, and with 2 if the trial itself went wrong. The record and
the nodes' logs stay in --out. Everything else lives in namespaces that end with the run, so it
needs root. docs/audit.md has more.
"""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile

from . import judge, tamper, trial

TOOLS = ("gcc", "etcd", "nft", "ip", "ss", "nsenter", "unshare", "setpriv", "openssl",
         "redis-server")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.check.promises", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--neap", default=os.environ.get("NEAP", "build/neap"),
                        help="the program (default: $NEAP, or build/neap)")
    parser.add_argument("--out", help="a folder for the record and the logs "
                        "(default: neap-audit-SEED in the temporary folder)")
    parser.add_argument("--drills", type=float, default=75, metavar="SECONDS",
                        help="time for single faults (default: 75)")
    parser.add_argument("--aimed", type=float, default=120, metavar="SECONDS",
                        help="time for mix-ups, ways out and lasting faults (default: 120)")
    parser.add_argument("--upgrade-from", metavar="PROGRAM",
                        help="start on the last release's program, and upgrade under load")
    parser.add_argument("--storm", type=float, default=120, metavar="SECONDS",
                        help="time for overlapping faults (default: 120)")
    # Tests deadlines with hundreds of slices due at once: the audit showed bug 6.12 only with it.
    # It is off so that the usual run has the saved check's workload. Turn it on for at least one
    # seed of each audit. See journal/audit.md.
    parser.add_argument("--crowded", action="store_true",
                        help="give the tenant with hundreds of slices the short interval too")
    parser.add_argument("--only", nargs="+", default=[], metavar="NAME")
    parser.add_argument("--judge", nargs="+", metavar="RECORD")
    parser.add_argument("--self-test", metavar="RECORD")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    return parser.parse_args()


def run_in_namespaces(options: argparse.Namespace) -> str:
    """Returns the path of the record."""
    program = shutil.which(options.neap)
    if not program:
        sys.exit(f"{options.neap} is not there: build it, or give --neap")
    lacking = [tool for tool in TOOLS if not shutil.which(tool)]
    if lacking := lacking + ["root"] * bool(os.geteuid()):
        sys.exit(f"This needs {', '.join(lacking)}.")
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: sys.exit("Stopped before the end."))
    out: str = os.path.abspath(options.out or f"{tempfile.gettempdir()}/neap-audit-{options.seed}")
    shutil.rmtree(out + "/logs", ignore_errors=True)
    os.makedirs(out + "/logs")
    open(path := out + "/record.jsonl.gz", "w").close()
    print(f"seed {options.seed}; the record and the logs go to {out}", flush=True)
    with tempfile.TemporaryDirectory(prefix="neap-audit.") as scratch:
        subprocess.run(
            ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--mount-proc",
             "--kill-child", sys.executable, "-m", str(__package__), *sys.argv[1:],
             "--seed", str(options.seed), "--neap", os.path.abspath(program), "--out", out,
             "--inside", scratch], stdin=subprocess.DEVNULL)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_DFL)
    return path


def main() -> None:
    options = parse()
    if options.inside:
        trial.main(options)
        os._exit(0)
    if options.self_test:
        sys.exit(tamper.main(options.self_test))
    sys.exit(judge.main(options.judge or [run_in_namespaces(options)]))


if __name__ == "__main__":
    main()
