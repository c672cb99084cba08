"""Runs clang-tidy on the C++ that has changed since a commit. The build must be up to date.

A header is checked through one source that includes it.
"""

import argparse
import os
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDERS = ("src", "tests", "tools")


def output(*command: str | Path) -> str:
    return subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout


def changed_since(commit: str) -> set[str]:
    names = (output("git", "diff", "--name-only", "--diff-filter=d", commit, "--", *FOLDERS)
             + output("git", "ls-files", "--others", "--exclude-standard", *FOLDERS))
    return {name for name in names.splitlines() if name.endswith((".cc", ".h"))}


def files_of_sources(build: Path) -> dict[str, set[str]]:
    """For each source that was compiled, the files that the compiler read."""
    read = {}
    for record in output("ninja", "-C", build, "-t", "deps").split("\n\n"):
        names = [os.path.relpath(build / line.strip(), ROOT) for line in record.splitlines()[1:]]
        if names and names[0].startswith(FOLDERS) and (ROOT / names[0]).exists():
            read[names[0]] = set(names)
    return read


def choose(changed: set[str], read: dict[str, set[str]]) -> set[str]:
    chosen = {name for name in changed if name.endswith(".cc")}
    for header in sorted(changed - chosen):
        users = [source for source, files in read.items() if header in files]
        if users and chosen.isdisjoint(users):
            chosen.add(min(users, key=lambda source: len(read[source])))
    return chosen


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--since", help="a commit; without one, everything is checked")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    patterns = [f"{folder}/" for folder in FOLDERS]
    if options.since:
        sources = choose(changed_since(options.since), files_of_sources(options.build.resolve()))
        patterns = [re.escape(source) + "$" for source in sorted(sources)]
    if not patterns:
        return 0
    return subprocess.call(["run-clang-tidy-19", "-quiet", "-p", options.build, f"-j{options.jobs}",
                            *(f"^{re.escape(str(ROOT))}/{one}" for one in patterns)])


if __name__ == "__main__":
    sys.exit(main())
