"""What the disk alone does to latency: a rewrite's bytes, written and freed beside Neap."""

import mmap
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PIECE_BYTES = 128 << 10
CUT_BYTES = 512 << 10


def evenly(steps: range, seconds: float) -> Iterator[int]:
    start = time.monotonic()
    for done, step in enumerate(steps):
        time.sleep(max(0, start + seconds * done / len(steps) - time.monotonic()))
        yield step


def write(path: Path, size: int, seconds: float) -> None:
    """Past the page cache."""
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    with mmap.mmap(-1, PIECE_BYTES) as piece:  # It is aligned.
        piece.write(os.urandom(PIECE_BYTES))
        for offset in evenly(range(0, size, PIECE_BYTES), seconds):
            os.pwrite(file, piece, offset)
    os.fsync(file)
    os.close(file)


def free(path: Path, seconds: float) -> None:
    for size in evenly(range(path.stat().st_size, 0, -CUT_BYTES), seconds):
        os.truncate(path, size)
    path.unlink()


class Control:
    """One old file for each copy."""

    def __init__(self, folder: Path, copies: int, size: int) -> None:
        self.paths = [folder / f"control-{copy}" for copy in range(copies)]
        self.size = size
        for path in self.paths:
            write(path, size, 0)

    def rewrite(self, seconds: float) -> None:
        def one(path: Path) -> None:
            write(path.with_suffix(".new"), self.size, 0.7 * seconds)
            free(path, 0.25 * seconds)

        with ThreadPoolExecutor(len(self.paths)) as threads:
            list(threads.map(one, self.paths))
