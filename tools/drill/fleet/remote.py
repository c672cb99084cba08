"""Reaches the drill's machines, through the plan's commands alone."""

import json
import shlex
import subprocess
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from tools.bench.harness import BenchmarkError
from tools.drill.fleet.plan import Plan

T = TypeVar("T")
U = TypeVar("U")

AT_ONCE = 256


def each(step: Callable[[T], U], items: Iterable[T]) -> list[U]:
    with ThreadPoolExecutor(AT_ONCE) as threads:
        return list(threads.map(step, items))


def output_of(words: list[str], stdin: bytes = b"") -> bytes:
    done = subprocess.run(words, input=stdin, capture_output=True)
    if done.returncode != 0:
        raise BenchmarkError(f"{shlex.join(words)[-300:]} failed:\n{done.stderr.decode()[-2000:]}")
    return done.stdout


class Remote:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.operator = plan.machines.clients[0]
        self.lasting: dict[Path, tuple[str, subprocess.Popen[bytes]]] = {}

    def path(self, machine: str, name: str = "") -> str:
        return f"{self.plan.machines.folder}/{machine}/{name}"

    def inflict(self, template: list[str], machines: Iterable[str]) -> None:
        each(lambda machine: output_of([word.replace("{machine}", machine) for word in template]),
             machines)

    def wrap(self, machine: str, line: str) -> list[str]:
        where = self.plan.machines
        line = (f"cd {shlex.quote(where.checkout)} && "
                f"export PATH=\"$(realpath {shlex.quote(where.build)}):$PATH\" "
                f"NEAP_CLUSTER={shlex.quote(self.path(machine, 'etc/cluster.json'))} && {line}")
        return [word.replace("{machine}", machine).replace("{command}", line)
                for word in self.plan.commands.run]

    def run(self, machine: str, *words: object, stdin: bytes = b"") -> bytes:
        return output_of(self.wrap(machine, shlex.join(map(str, words))), stdin)

    def neap(self, *words: object) -> Any:
        return json.loads(self.run(self.operator, "neap", *words, "--json"))

    def nodes(self, machine: str, step: str, *words: object) -> Any:
        """A step of machine.py."""
        return json.loads(self.run(machine, "python3", "-m", "tools.drill.fleet.machine", step,
                                   "--logs", self.path(machine, "logs"), *words))

    def begin(self, machine: str, output: Path, *words: object) -> None:
        """Runs a program until `end`."""
        pid = shlex.quote(self.path(machine, f"{output.name}.pid"))
        line = f"echo $$ > {pid} && exec {shlex.join(map(str, words))}"
        with output.open("wb") as file:
            self.lasting[output] = machine, subprocess.Popen(self.wrap(machine, line), stdout=file)

    def running(self, output: Path) -> bool:
        return self.lasting[output][1].poll() is None

    def signal(self, output: Path, name: str) -> None:
        machine, _ = self.lasting[output]
        self.run(machine, "sh", "-c", f'kill -{name} "$(cat "$0")"',
                 self.path(machine, f"{output.name}.pid"))

    def end(self, output: Path) -> bool:
        """Whether it was still running, and ended well."""
        if running := self.running(output):
            self.signal(output, "TERM")
        return self.lasting.pop(output)[1].wait() == 0 and running
