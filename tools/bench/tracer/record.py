"""Runs bpftrace and perf beside a load, and reads what they saw."""

import contextlib
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from ...local_cluster import wait_until
from ..harness import BenchmarkError

# A sample is dear in a virtual machine: six times as many doubled a busy fleet's median.
SAMPLES_A_SECOND = 499


@dataclass(frozen=True)
class Event:
    """A line of probes.bt. Times are in nanoseconds."""
    kind: str
    pid: int
    thread: int
    start: int
    end: int
    detail: str


@dataclass(frozen=True)
class Sample:
    thread: int
    time: int
    stack: list[str]  # The innermost function first.


@dataclass
class Recording:
    hosts: list[int]  # Their pids, which are their loops' threads too.
    events: list[Event] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)


def parse_events(text: str) -> Iterator[Event]:
    for line in re.sub(r"\n\s+", " ", text).splitlines():
        if line.startswith("Lost"):
            raise BenchmarkError(f"bpftrace could not keep up: {line}")
        words = line.rstrip().split(maxsplit=5)
        if len(words) == 6 and words[1].isdigit():
            pid, thread, end, length = map(int, words[1:5])
            yield Event(words[0], pid, thread, end - length, end, words[5])


def parse_samples(script: str) -> Iterator[Sample]:
    for block in filter(str.strip, script.split("\n\n")):
        head, *frames = block.strip().splitlines()
        thread, seconds = head.split()[:2]
        yield Sample(int(thread), round(float(seconds.rstrip(":")) * 1e9),
                     [frame.split(maxsplit=1)[1] for frame in frames])


@contextlib.contextmanager
def interrupted_afterwards(*command: object) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL,
                          stderr=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            if process.poll() is None:
                process.send_signal(signal.SIGINT)
                process.communicate()


@contextlib.contextmanager
def recording(hosts: list[int], clients: list[int]) -> Iterator[Recording]:
    """The recording is filled in when the block ends."""
    if not (shutil.which("bpftrace") and shutil.which("perf")):
        raise BenchmarkError("tracing needs the packages bpftrace and linux-perf")
    # It mounts tracefs, which bpftrace takes for granted.
    subprocess.run(["perf", "list", "tracepoint"], check=True, capture_output=True)
    made = Recording(hosts)
    ours = "".join(f"@ours[(uint64){pid}] = 1; " for pid in hosts + clients)
    probes = Path(__file__).with_name("probes.bt").read_text()
    # Writing to the disk under test would disturb it.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        events, samples = Path(folder) / "events", Path(folder) / "samples"
        with interrupted_afterwards(
                "env", "BPFTRACE_PERF_RB_PAGES=512", "BPFTRACE_MAP_KEYS_MAX=65536", "bpftrace",
                "-o", events, "-e", f'BEGIN {{ {ours} printf("begun\\n"); }} {probes}') as tracer:
            wait_until(lambda: tracer.poll() is not None
                       or events.exists() and "begun" in events.read_text())
            if tracer.poll() is not None:
                raise BenchmarkError(f"bpftrace failed: {tracer.communicate()[1].decode()}")
            with interrupted_afterwards(
                    "perf", "record", "--no-buildid", "--no-inherit", "-g", "-e", "cpu-clock",
                    "-F", SAMPLES_A_SECOND, "-k", "monotonic", "-o", samples,
                    "-t", ",".join(map(str, hosts))):
                yield made
        made.events += parse_events(events.read_text())
        made.samples += parse_samples(subprocess.run(
            ["perf", "script", "--no-inline", "-F", "tid,time,ip,sym", "-i", samples],
            check=True, capture_output=True, text=True).stdout)
