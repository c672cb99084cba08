#!/usr/bin/python3
"""Prints the bytes that Neap and levelled RocksDB write to files for each byte they are sent.

    micromamba create -y -p /tmp/rocksdb -c conda-forge rocksdb=11.8.1
    tools/write_amp/compare.py --rocksdb /tmp/rocksdb

Both have the same memtable. Each cell is Neap's figure, RocksDB's, and their ratio. Nothing is
timed, so the cases run side by side; together they need about 12 GB of memory.
"""

import argparse
import json
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD = Path(__file__).resolve().parents[2] / "build"
PROGRAMS = ["write_amp", "write_amp_peer"]

CASES = {
    "55 memtables of data, skew 0.99": "",
    "55 memtables, skew 0.8": "--skew 0.8",
    "55 memtables, uniform": "--skew 0",
    "55 memtables, skew 0.99, in key order": "--ordered",
    "220 memtables, skew 0.99": "--memtable-bytes 2097152",
    "880 memtables, skew 0.99": "--memtable-bytes 524288",
}
COLUMNS = {"overwrite": "written, overwriting", "load": "written, loading",
           "space": "stored over live", "runs": "runs for a lookup"}


def measure(program: str, flags: str) -> dict[str, float]:
    with tempfile.TemporaryDirectory(dir=BUILD) as folder:
        return dict(json.loads(subprocess.check_output([BUILD / program, folder, *flags.split()])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rocksdb", type=Path, required=True, help="where RocksDB is installed")
    prefix = parser.parse_args().rocksdb.resolve()
    subprocess.run(f"cmake --preset release -DNEAP_ROCKSDB={prefix}".split(), cwd=BUILD.parent,
                   check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["ninja", "--quiet", "-C", BUILD, *PROGRAMS], check=True)

    seed = random.getrandbits(48)
    with ThreadPoolExecutor(max_workers=8) as pool:
        runs = {name: [pool.submit(measure, each, f"{flags} --seed {seed}") for each in PROGRAMS]
                for name, flags in CASES.items()}
        print("| case |", " | ".join(COLUMNS.values()), "|\n|" + " --- |" * (len(COLUMNS) + 1))
        for name, sides in runs.items():
            ours, theirs = (side.result() for side in sides)
            cells = [f"{ours[c]:.2f} / {theirs[c]:.2f} = {ours[c] / theirs[c]:.2f}"
                     for c in COLUMNS]
            print("|", " | ".join([name, *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
