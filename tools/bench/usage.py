"""What servers take of a disk, as the kernel counts it."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

SECTOR_BYTES = 512


def io_count(pid: int, name: str) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().split(f"\n{name}: ")[1].split()[0])


def written_bytes(pids: Iterable[int]) -> int:
    """All that the processes have sent towards the device."""
    return sum(io_count(pid, "write_bytes") for pid in pids)


def read_bytes(pid: int) -> int:
    """All that the process has fetched from the device, with what the kernel read ahead."""
    return io_count(pid, "read_bytes")


def device_bytes(folder: Path) -> int:
    """All that anyone has written to the folder's device, the file system's own journal too."""
    device = folder.stat().st_dev
    counts = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(counts.read_text().split()[6]) * SECTOR_BYTES if counts.exists() else 0


def file_sizes(folder: Path, pattern: str = "**/*") -> list[int]:
    """Of files that may come and go meanwhile."""
    sizes = []
    for path in folder.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sizes
