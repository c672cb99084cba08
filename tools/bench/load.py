"""Drives neap-load (programs/load), which generates the requests and checks every answer."""

import contextlib
import json
import subprocess
from collections.abc import Callable, Iterator, Sequence
from dataclasses import asdict, dataclass
from typing import IO, Any

from .cluster import Cluster
from .harness import BenchmarkError, Setting

Outcome = dict[str, Any]

PASSWORD = "benchmark"


def tenant_names(count: int, first: int = 0) -> list[str]:
    return [f"tenant-{number}" for number in range(first, first + count)]


@dataclass(frozen=True)
class Dataset:
    """Keys of one type, as programs/load/commands.h describes them."""
    name: str
    keys: int
    least_bytes: int = 100
    most_bytes: int = 0
    members: int = 0
    trim_to: int = 0
    ttl_s: int = 0
    uniform: bool = False


@dataclass(frozen=True)
class Ingredient:
    """One kind of request in a mix, for neap-load --mixes."""
    command: str
    dataset: Dataset
    items: int = 1  # Keys or members in each request.
    weight: float = 1


class Load:
    def __init__(self, steps: IO[str], outcomes: IO[str], pid: int) -> None:
        self.pid = pid
        self.steps = steps
        self.outcomes = outcomes

    def take(self, step: str, **fields: object) -> Outcome:
        self.begin(step, **fields)
        return self.end(step)

    def tune(self, choices: Sequence[Callable[[], None]], **run: object) -> None:
        """Makes each of these changes to the server in turn, and keeps the fastest for that run."""
        def rate_after(change: Callable[[], None]) -> float:
            change()
            self.take("connect")
            return float(self.take("run", **run)["operations_per_s"])

        if choices:
            max(choices, key=rate_after)()
            self.take("connect")

    def begin(self, step: str, **fields: object) -> None:
        print(json.dumps({"step": step, **fields}, default=asdict), file=self.steps, flush=True)

    def end(self, step: str, may_fail: bool = False) -> Outcome:
        """No answer may be wrong. Timed requests may fail only in a benchmark of faults."""
        line = self.outcomes.readline()
        if not line:
            raise BenchmarkError(f"neap-load stopped during '{step}'")
        outcome: Outcome = json.loads(line)
        if outcome["wrong"]:
            raise BenchmarkError(f"{outcome['wrong']} wrong answers: {outcome['first_wrong']}")
        if outcome["failed"] and step in {"run", "sweep"} and not may_fail:
            raise BenchmarkError(f"{outcome['failed']} requests failed: {outcome['first_failed']}")
        return outcome


@contextlib.contextmanager
def running_load(setting: Setting, addresses: list[str], *flags: object) -> Iterator[Load]:
    command = [setting.tools / "neap-load", *addresses, "--seed", setting.seed, *flags]
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as process:
        assert process.stdin and process.stdout
        try:
            yield Load(process.stdin, process.stdout, process.pid)
        finally:
            process.kill()


def load_on(setting: Setting, cluster: Cluster,
            *flags: object) -> contextlib.AbstractContextManager[Load]:
    """Each connection goes to its tenant's primary."""
    tls = ["--credentials", cluster.dir / "credentials", *(["--tls"] if cluster.tls else [])]
    return running_load(setting, cluster.addresses(), "--password", PASSWORD, "--sentinel", *tls,
                        *flags)
