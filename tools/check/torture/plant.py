"""Plants each bug of bugs.toml in a copy of the source, to show that `make test` catches it."""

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
    run("cmake", "--preset", "release")


def check(edits: list[list[str]], part: str, test: str) -> None:
    declared = "({}, {})".format(*test.split("."))
    if not any(declared in file.read_text() for file in (ROOT / "tests" / part).glob("*.cc")):
        sys.exit(f"tests/{part} no longer has {test}, and bugs.toml must follow")
    for path, old, _ in edits:
        if (ROOT / path).read_text().count(old) != 1:
            sys.exit(f"{path} has changed, and bugs.toml must follow: {old}")


def plant(edits: list[list[str]]) -> None:
    for path, old, new in edits:
        (COPY / path).write_text((COPY / path).read_text().replace(old, new))


def passes(part: str, test: str, jobs: int) -> bool:
    run("cmake", "--build", "build", "--target", f"{part}_test", "-j", str(jobs))
    command = [str(COPY / "build" / f"{part}_test"), f"--gtest_filter=*{test}*"]
    return subprocess.run(command, cwd=COPY, capture_output=True).returncode == 0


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
    parser.add_argument("--seeds", type=int, default=0, help="also count the seeds that catch it")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only see that each edit still fits")
    args = parser.parse_args()

    for bug in bugs.values():
        check(bug["edits"], *bug["caught_by"])
    if args.check:
        return 0
    copy_source()
    chosen = {name: bugs[name] for name in args.bug or bugs}
    for part, test in (bug["caught_by"] for bug in chosen.values()):
        if not passes(part, test, args.jobs):
            sys.exit(f"{test} fails with no bug planted")
    if args.seeds and (failed := failures(args.seeds, args.jobs)):
        sys.exit(f"seeds fail with no bug planted: {sorted(failed)}")
    missed = 0
    for name, bug in chosen.items():
        part, test = bug["caught_by"]
        plant(bug["edits"])
        caught = not passes(part, test, args.jobs)
        missed += not caught
        print(f"{name}: {'caught' if caught else 'MISSED'} by {test}", flush=True)
        if args.seeds:
            failed = failures(args.seeds, args.jobs)
            print(f"  and by {len(failed)} of {args.seeds} seeds", flush=True)
            for why, count in collections.Counter(failed.values()).most_common(2):
                print(f"  {count:5} {why[:90]}", flush=True)
        for path, _, _ in bug["edits"]:
            shutil.copyfile(ROOT / path, COPY / path)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
