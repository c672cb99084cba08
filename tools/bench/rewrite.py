"""What a rewrite costs: Neap's worker, network included, against RocksDB's local compaction.

Both rewrite the same fresh data and check their output (tools/bench/programs/rewrite).
"""

import json
import subprocess
import tempfile
from dataclasses import dataclass

from .harness import Case, Figures, Setting, progress
from .peers import ROCKSDB, built


@dataclass(frozen=True)
class Totals:
    input_bytes: int
    last_output_bytes: int
    rewriter_cpu_s: float
    three_copies_cpu_s: float

    @property
    def rate(self) -> float:
        return self.input_bytes / self.rewriter_cpu_s / 1e6


def measure(setting: Setting, program: str, flags: list[str]) -> Totals:
    progress(program)
    with tempfile.TemporaryDirectory(dir=setting.folder) as folder:
        report = subprocess.check_output([built(setting, program), folder, *flags])
    return Totals(**json.loads(report))


def case(about: str, shape: str, jobs: int = 3) -> Case:
    def run(setting: Setting) -> Figures:
        flags = [*shape.split(), f"--rounds={jobs}", f"--seed={1000 * setting.seed}"]
        ours = measure(setting, "rewrite_bench", flags)
        figures = {"worker CPU for a job, ms": 1000 * ours.rewriter_cpu_s / jobs,
                   "input MB per worker CPU-second": ours.rate}
        if not ROCKSDB:
            return figures
        theirs = measure(setting, "rewrite_peer", flags)
        return figures | {
            "RocksDB's input MB per CPU-second": theirs.rate,
            "MB per CPU-second, x RocksDB's": ours.rate / theirs.rate,
            "three copies' CPU, x RocksDB's": ours.three_copies_cpu_s / theirs.three_copies_cpu_s,
            "output size, x RocksDB's": ours.last_output_bytes / theirs.last_output_bytes,
        }

    run.__doc__ = about
    return run


KILOBYTE = "--keys 250000 --value-bytes 1000"

REWRITE_CASES = {
    "rewrite-100b": case("100 B values, a tenth of the keys changed at random.", ""),
    "rewrite-100b-tls": case("The same, over TLS.", "--tls"),
    "rewrite-100b-json": case("The same, with JSON values.", "--json"),
    "rewrite-100b-zstd": case("JSON under zstd.", "--keys 500000 --json --compression zstd"),
    "rewrite-1kb": case("1 KB values, a tenth changed at random.", KILOBYTE),
    "rewrite-1kb-tls": case("The same, over TLS.", f"{KILOBYTE} --tls"),
    "rewrite-1kb-json": case("The same, with JSON values.", f"{KILOBYTE} --json"),
    "rewrite-quiet": case("100 B values, 1 key in 10,000 changed.", "--changed 0.0001"),
    "rewrite-contiguous": case("100 B values, a contiguous tenth changed.", "--contiguous"),
    "rewrite-contiguous-tls": case("The same, over TLS.", "--contiguous --tls"),
    "rewrite-idle": case("100 B values, none changed.", "--changed 0"),
    "rewrite-aging": case("30 rewrites of one slice, a tenth changed.", "--keys 300000", 30),
    "rewrite-small": case("Jobs of 100 KB.", "--keys 2000", 200),
    "rewrite-small-tls": case("The same, over TLS.", "--keys 2000 --tls", 200),
}
