#!/usr/bin/python3
"""Rewrites the same fresh data with Neap and with RocksDB, alternately, and prints the ratios.

    micromamba create -y -p /tmp/rocksdb -c conda-forge rocksdb=11.8.1
    tools/rewrite_bench/compare.py --rocksdb /tmp/rocksdb

Each side checks its own output. Without --rocksdb only Neap's figures are printed.
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build"

# Name: the number of jobs, and the rest of the flags.
CASES = {
    "100 B, a tenth changed": (3, ""),
    "100 B JSON, a tenth changed": (3, "--json"),
    "1 KB, a tenth changed": (3, "--keys 250000 --value-bytes 1000"),
    "1 KB JSON, a tenth changed": (3, "--keys 250000 --value-bytes 1000 --json"),
    "100 B, 1 in 10,000 changed": (3, "--changed 0.0001"),
    "100 B, a contiguous tenth changed": (3, "--contiguous"),
    "100 B JSON, zstd, a tenth changed": (3, "--keys 1000000 --json --compression zstd"),
    "100 B JSON, 30 rewrites in a row": (30, "--keys 300000 --json"),
    "100 KB jobs": (200, "--keys 2000"),
}


@dataclass
class Totals:
    input_bytes: int
    last_output_bytes: int
    rewriter_cpu_s: float
    three_copies_cpu_s: float

    def rate(self) -> float:
        return self.input_bytes / self.rewriter_cpu_s / 1e6


def build(rocksdb: Path | None) -> None:
    prefix = rocksdb.resolve() if rocksdb else ""
    targets = ["rewrite_bench", "rewrite_peer"] if rocksdb else ["rewrite_bench"]
    for command in (["cmake", "--preset", "release", f"-DNEAP_ROCKSDB={prefix}"],
                    ["cmake", "--build", str(BUILD), "--target", *targets]):
        subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.DEVNULL)


def measure(program: str, flags: list[str]) -> Totals:
    with tempfile.TemporaryDirectory(dir=BUILD) as folder:
        return Totals(**json.loads(subprocess.check_output([BUILD / program, folder, *flags])))


def columns(jobs: int, ours: list[Totals], theirs: list[Totals]) -> list[str]:
    def ratios(figure: Callable[[Totals], float]) -> str:
        each = [figure(a) / figure(b) for a, b in zip(ours, theirs)]
        return f"{statistics.median(each):.2f} ({min(each):.2f} to {max(each):.2f})"

    row = [f"{statistics.median(run.rewriter_cpu_s for run in ours) / jobs * 1000:.2f}",
           f"{statistics.median(run.rate() for run in ours):.0f}"]
    if theirs:
        row += [f"{statistics.median(run.rate() for run in theirs):.0f}",
                ratios(Totals.rate),
                ratios(lambda run: run.three_copies_cpu_s),
                f"{ours[0].last_output_bytes / theirs[0].last_output_bytes:.2f}"]
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rocksdb", type=Path, help="where RocksDB is installed")
    parser.add_argument("--repeats", type=int, default=3, choices=range(1, 10))
    parser.add_argument("--only", default="", help="run the cases with this in their names")
    options = parser.parse_args()
    build(options.rocksdb)

    header = ["case", "worker CPU ms a job", "Neap MB per CPU-second"]
    if options.rocksdb:
        header += ["RocksDB's", "ratio", "CPU for three copies, ratio", "output size, ratio"]
    print("|", " | ".join(header), "|\n|" + " --- |" * len(header))
    for name, (jobs, rest) in CASES.items():
        if options.only not in name:
            continue
        ours, theirs = [], []
        for _ in range(options.repeats):
            flags = [*rest.split(), f"--rounds={jobs}", f"--seed={random.getrandbits(48)}"]
            ours.append(measure("rewrite_bench", flags))
            if options.rocksdb:
                theirs.append(measure("rewrite_peer", flags))
        print("|", " | ".join([name, *columns(jobs, ours, theirs)]), "|", flush=True)


if __name__ == "__main__":
    main()
