"""Plants each bug of bugs.toml in a copy of the source, to show that some seed catches it."""

import argparse
import collections
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
COPY = ROOT / "build" / "planted"


def run(*command: str) -> None:
    subprocess.run(command, cwd=COPY, check=True, stdout=subprocess.PIPE)


def copy_source() -> None:
    shutil.rmtree(COPY, ignore_errors=True)
    shutil.copytree(ROOT, COPY, ignore=shutil.ignore_patterns(".git", "build", "build-*"))
    run("cmake", "--preset", "release", "-DNEAP_TESTS=OFF")


def check(edits: list[list[str]]) -> None:
    for path, old, _ in edits:
        if (ROOT / path).read_text().count(old) != 1:
            sys.exit(f"{path} has changed, and bugs.toml must follow: {old}")


def plant(edits: list[list[str]]) -> None:
    for path, old, new in edits:
        (COPY / path).write_text((COPY / path).read_text().replace(old, new))


def failures(seeds: int, jobs: int) -> dict[int, str]:
    """What went wrong, for each seed that fails."""
    run("cmake", "--build", "build", "--target", "torture", "-j", str(jobs))
    sweep = subprocess.run(
        [COPY / "build" / "torture", "--seeds", f"1..{seeds}", "--jobs", str(jobs)],
        capture_output=True,
        text=True,
    )
    return {int(seed): why for seed, why in re.findall(r"(?m)^seed (\d+): (.*)", sweep.stdout)}


def main() -> int:
    bugs = tomllib.loads((HERE / "bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=bugs, help="only these")
    parser.add_argument("--seeds", type=int, default=3000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only see that each edit still fits")
    args = parser.parse_args()

    for bug in bugs.values():
        check(bug["edits"])
    if args.check:
        return 0
    copy_source()
    if failed := failures(args.seeds, args.jobs):
        sys.exit(f"seeds fail with no bug planted: {sorted(failed)}")
    missed = 0
    for name in args.bug or bugs:
        plant(bugs[name]["edits"])
        failed = failures(args.seeds, args.jobs)
        for path, _, _ in bugs[name]["edits"]:
            shutil.copyfile(ROOT / path, COPY / path)
        missed += not failed
        print(f"{name}: caught by {len(failed)} of {args.seeds} seeds", flush=True)
        for why, count in collections.Counter(failed.values()).most_common(2):
            print(f"  {count:5} {why[:90]}", flush=True)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
