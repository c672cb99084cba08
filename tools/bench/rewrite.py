"""What a rewrite costs: Neap's worker and hosts over TLS, against RocksDB's local compaction.

Both rewrite the same fresh data several times and check their output (programs/rewrite). Neap is
judged by its median rewrite, and RocksDB by its cheapest.
"""

import json
import statistics
import subprocess
import tempfile
from dataclasses import dataclass

from .harness import Case, Figures, Setting, progress
from .peers import ROCKSDB, built

COPIES = 3


@dataclass(frozen=True)
class Round:
    input_bytes: int
    output_bytes: int
    network_bytes: int
    rewriter_cpu_s: float
    hosts_cpu_s: float
    wall_s: float
    packing_cpu_s: float


def measure(setting: Setting, program: str, flags: list[str]) -> list[Round]:
    progress(program)
    with tempfile.TemporaryDirectory(dir=setting.folder) as folder:
        report = subprocess.check_output([built(setting, program), folder, *flags], text=True)
    return [Round(**json.loads(line)) for line in report.splitlines()]


def case(about: str, shape: str, jobs: int = 3) -> Case:
    def run(setting: Setting) -> Figures:
        flags = [*shape.split(), f"--rounds={jobs}", f"--seed={1000 * setting.seed}"]
        ours = measure(setting, "rewrite_bench", flags)
        worker_s = statistics.median(one.rewriter_cpu_s for one in ours)
        all_s = statistics.median(one.rewriter_cpu_s + one.hosts_cpu_s for one in ours)
        figures = {
            "a job's input, MB": statistics.median(one.input_bytes for one in ours) / 1e6,
            "a job's time on all three copies, ms":
                1000 * statistics.median(one.wall_s for one in ours),
            "worker's CPU for a job, ms": 1000 * worker_s,
            "all nodes' CPU for a job, ms": 1000 * all_s,
            "CPU to pack the flush before it, ms":
                1000 * statistics.median(one.packing_cpu_s for one in ours),
            "bytes on the network for each byte stored":
                sum(one.network_bytes for one in ours) / sum(one.output_bytes for one in ours)}
        if not ROCKSDB:
            return figures
        theirs = measure(setting, "rewrite_peer", flags)
        theirs_s = min(one.rewriter_cpu_s for one in theirs)
        return figures | {
            "RocksDB's CPU for a job, ms": 1000 * theirs_s,
            "worker's speed for its CPU, x RocksDB's": theirs_s / worker_s,
            "all nodes' CPU, x three RocksDBs'": all_s / (COPIES * theirs_s),
            "stored size, x RocksDB's": ours[-1].output_bytes / theirs[-1].output_bytes,
        }

    run.__doc__ = about
    return run


# A slice of about 660 MB in RocksDB.
SMALL_VALUES = "--keys 10000000"
KILOBYTE = "--keys 1250000 --value-bytes 1000"

REWRITE_CASES = {
    "rewrite-100b": case("A full-size slice of 100 B values, a tenth changed.", SMALL_VALUES),
    "rewrite-100b-json": case("The same, with JSON values.", f"{SMALL_VALUES} --json"),
    "rewrite-1kb": case("A full-size slice of 1 KB values, a tenth changed.", KILOBYTE),
    "rewrite-1kb-json": case("The same, with JSON values.", f"{KILOBYTE} --json"),
    "rewrite-100b-busy": case("100 B values, at the pace of hosts that have tenants.",
                              f"{SMALL_VALUES} --busy"),
    "rewrite-1kb-busy": case("1 KB values, at that pace.", f"{KILOBYTE} --busy"),
    "rewrite-1kb-warm": case("1 KB values, in the primary's page cache.", f"{KILOBYTE} --warm"),
    "rewrite-16kb": case("16 KB values, a tenth changed.", "--keys 80000 --value-bytes 16000"),
    "rewrite-8b": case("8 B values, a tenth changed.", f"{SMALL_VALUES} --value-bytes 8"),
    "rewrite-zstd": case("100 B of JSON under zstd.", "--keys 2000000 --json --compression zstd"),
    "rewrite-quiet": case("100 B values, 1 key in 10,000 changed.",
                          f"{SMALL_VALUES} --changed 0.0001"),
    "rewrite-contiguous": case("100 B values, a contiguous tenth changed.",
                               f"{SMALL_VALUES} --contiguous"),
    "rewrite-idle": case("100 B values, none changed.", f"{SMALL_VALUES} --changed 0"),
    "rewrite-aging": case("30 rewrites of one slice of 20 MB.", "--keys 300000", 30),
    "rewrite-small": case("Jobs of 100 KB.", "--keys 2000", 200),
}
