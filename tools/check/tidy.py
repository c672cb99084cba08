"""Runs clang-tidy on the C++ that has changed since a commit. The build must be up to date.

A header is checked through one source that includes it. A source that has passed on this machine is
not checked again until it, its command or something that it reads has changed.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDERS = ("src", "tests", "tools")
TIDY = "clang-tidy-19"
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "neap" / "tidy"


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


@functools.cache
def digest(name: str) -> str:
    return hashlib.sha256((ROOT / name).read_bytes()).hexdigest()


def check(source: str, build: Path) -> bool:
    done = subprocess.run([TIDY, "-quiet", "-p", build, source], cwd=ROOT, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if done.returncode != 0:
        print(f"{source}:\n{done.stdout}", flush=True)
    return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--since", help="a commit; without one, everything is checked")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    build = options.build.resolve()
    read = files_of_sources(build)
    commands = {os.path.relpath(entry["file"], ROOT): entry["command"].replace(str(ROOT), "")
                for entry in json.loads((build / "compile_commands.json").read_text())}
    sources = {source for source in commands if source.startswith(FOLDERS)}
    if options.since:
        sources &= choose(changed_since(options.since), read)
    rules = [output(TIDY, "--version"),
             *map(digest, output("git", "ls-files", "*.clang-tidy").split())]
    PASSED.mkdir(parents=True, exist_ok=True)

    def passes(source: str) -> bool:
        if source not in read:  # It is built only on request, so what it reads is unknown.
            return check(source, build)
        inputs = [*rules, commands[source], *sorted(map(digest, read[source]))]
        mark = PASSED / hashlib.sha256(json.dumps(inputs).encode()).hexdigest()
        if not mark.exists() and check(source, build):
            mark.touch()
        return mark.exists()

    with ThreadPoolExecutor(options.jobs) as pool:
        failed = list(pool.map(passes, sorted(sources))).count(False)
    print(f"clang-tidy failed on {failed} of {len(sources)} sources")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
