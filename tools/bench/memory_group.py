"""A memory cgroup for servers, which limits their share of the page cache too. It needs root."""

import contextlib
import itertools
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster
from .harness import BenchmarkError

CGROUPS = Path("/sys/fs/cgroup")
NUMBERS = itertools.count()


@dataclass(frozen=True)
class MemoryGroup:
    folder: Path
    home: Path  # This process's own group.

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        """The programs that are started meanwhile stay in the group."""
        (self.folder / "cgroup.procs").write_text(str(os.getpid()))
        try:
            yield
        finally:
            (self.home / "cgroup.procs").write_text(str(os.getpid()))


@contextlib.contextmanager
def memory_group(limit_bytes: int) -> Iterator[MemoryGroup]:
    """It has no swap. Its programs must have ended before it does."""
    lines = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    paths = {controllers: path.lstrip("/") for _, controllers, path in lines}
    if "memory" in paths:
        parent = home = CGROUPS / "memory" / paths["memory"]
        limits = {"memory.limit_in_bytes": limit_bytes, "memory.swappiness": 0}
    else:  # In version 2, only the top group can have both processes and children with limits.
        home = CGROUPS / paths[""]
        parent = home if home == CGROUPS else home.parent
        limits = {"memory.max": limit_bytes, "memory.swap.max": 0}
    folder = parent / f"neap-bench-{os.getpid()}-{next(NUMBERS)}"
    try:
        folder.mkdir()
    except OSError as error:
        raise BenchmarkError(f"this case needs a memory cgroup of its own: {error}") from error
    try:
        for name, limit in limits.items():
            (folder / name).write_text(str(limit))
        yield MemoryGroup(folder, home)
    finally:
        folder.rmdir()


def leave_sizes_to_its_group(cluster: Cluster, host: str) -> None:
    """`neap up` wrote sizes that suit the machine. Without them, a host goes by its cgroup."""
    config = cluster.dir / "config" / f"{host}.toml"
    config.write_text(re.sub(r"(?m)^(cache|memory) = .*\n", "", config.read_text()))


def evict(folder: Path) -> None:
    """Drops its files from the page cache, where they would count against some other group."""
    for path in folder.glob("**/*"):
        if path.is_file():
            with path.open("rb") as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
