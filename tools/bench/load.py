"""Drives neap-load (programs/load), which generates the requests and checks every answer."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from typing import IO, Any

from .cluster import Cluster
from .harness import BenchmarkError, Setting

Outcome = dict[str, Any]

PASSWORD = "benchmark"


def tenant_names(count: int, first: int = 0) -> list[str]:
    return [f"tenant-{number}" for number in range(first, first + count)]


class Load:
    def __init__(self, steps: IO[str], outcomes: IO[str]) -> None:
        self.steps = steps
        self.outcomes = outcomes

    def take(self, step: str, **fields: float) -> Outcome:
        self.begin(step, **fields)
        return self.end(step)

    def begin(self, step: str, **fields: float) -> None:
        print(json.dumps({"step": step, **fields}), file=self.steps, flush=True)

    def end(self, step: str, may_fail: bool = False) -> Outcome:
        """No answer may be wrong. Timed requests may fail only in a benchmark of faults."""
        line = self.outcomes.readline()
        if not line:
            raise BenchmarkError(f"neap-load stopped during '{step}'")
        outcome: Outcome = json.loads(line)
        if outcome["wrong"]:
            raise BenchmarkError(f"{outcome['wrong']} wrong answers: {outcome['first_wrong']}")
        if outcome["failed"] and step == "run" and not may_fail:
            raise BenchmarkError(f"{outcome['failed']} requests failed: {outcome['first_failed']}")
        return outcome


@contextlib.contextmanager
def running_load(setting: Setting, addresses: list[str], *flags: object) -> Iterator[Load]:
    command = [setting.tools / "neap-load", *addresses, "--seed", setting.seed, *flags]
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as process:
        assert process.stdin and process.stdout
        try:
            yield Load(process.stdin, process.stdout)
        finally:
            process.kill()


def load_on(setting: Setting, cluster: Cluster,
            *flags: object) -> contextlib.AbstractContextManager[Load]:
    """Each connection goes to its tenant's primary."""
    tls = ["--credentials", cluster.dir / "credentials", *(["--tls"] if cluster.tls else [])]
    return running_load(setting, cluster.addresses(), "--password", PASSWORD, "--sentinel", *tls,
                        *flags)
