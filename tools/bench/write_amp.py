"""The bytes that Neap and levelled RocksDB write to files for each byte that they are sent.

Both have the same memtable (tools/bench/programs/write_amp). Nothing is timed, so the workloads run
side by side; together they need about 12 GB of memory.
"""

import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .harness import Figures, Setting
from .peers import ROCKSDB, built

WORKLOADS = {
    "55 memtables of data, skew 0.99": "",
    "55 memtables, skew 0.8": "--skew 0.8",
    "55 memtables, uniform": "--skew 0",
    "55 memtables, skew 0.99, in key order": "--ordered",
    "220 memtables, skew 0.99": "--memtable-bytes 2097152",
    "880 memtables, skew 0.99": "--memtable-bytes 524288",
}
MEASURES = {"overwrite": "written, overwriting", "load": "written, loading",
            "space": "stored over live", "runs": "runs for a lookup"}


def measure(setting: Setting, program: Path, flags: str) -> Figures:
    with tempfile.TemporaryDirectory(dir=setting.folder) as folder:
        command = [str(program), folder, *flags.split(), f"--seed={setting.seed}"]
        return dict(json.loads(subprocess.check_output(command)))


def write_amp(setting: Setting) -> Figures:
    """Bytes written by flushes, merges and splits for each new byte, against RocksDB."""
    programs = [built(setting, "write_amp")]
    if ROCKSDB:
        programs.append(built(setting, "write_amp_peer"))
    with ThreadPoolExecutor(max_workers=12) as threads:
        runs = {workload: [threads.submit(measure, setting, each, flags) for each in programs]
                for workload, flags in WORKLOADS.items()}
    figures = {}
    for workload, sides in runs.items():
        ours, *peers = (side.result() for side in sides)
        for key, name in MEASURES.items():
            figures[f"{workload}: {name}"] = ours[key]
            for theirs in peers:
                figures[f"{workload}: {name}, x RocksDB's"] = ours[key] / theirs[key]
    return figures
