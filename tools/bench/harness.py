"""What every benchmark case is given, and what it gives back."""

import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Setting:
    build: Path  # Holds the programs.
    folder: Path  # For data, on the disk to be measured.
    port: int  # This one and the next hundred are free.
    seed: int  # Differs between runs, so that each has fresh data.
    newer_tools: Path | None = None  # Holds neap-load, if the programs are an older version's.
    window_s: float = 85  # Of the cases at full size. Their data is in proportion.
    cluster: Path | None = None  # The folder of a running cluster, for those cases to use.

    @property
    def scale(self) -> float:
        """Under 1 for a trial with less data and less time, whose figures don't count."""
        return self.window_s / Setting.window_s

    @property
    def tools(self) -> Path:
        return (self.newer_tools or self.build).resolve()


# A case runs once, from nothing. Each figure's name gives its unit.
Figures = dict[str, float]
Case = Callable[[Setting], Figures]


class BenchmarkError(Exception):
    """The run's figures would mean nothing."""


def progress(text: str) -> None:
    print(f"  {text}", file=sys.stderr, flush=True)
