"""What servers take of a disk, as the kernel counts it."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

SECTOR_BYTES = 512


def written_bytes(pids: Iterable[int]) -> int:
    """All that the processes have sent towards the device."""
    counts = (Path(f"/proc/{pid}/io").read_text() for pid in pids)
    return sum(int(text.split("\nwrite_bytes: ")[1].split()[0]) for text in counts)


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
