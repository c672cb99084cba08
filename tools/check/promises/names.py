"""What a power loss does to names: changes that no sync of their folder covered may be undone."""
import collections
import os
import random
import shutil
from collections.abc import Iterable
from typing import NamedTuple

MADE, MOVED, EXCHANGED, REMOVED = range(1, 5)  # As in shim.c.
NOTHING, SAVED, TOO_LARGE = range(3)


class Change(NamedTuple):
    """`inode` is what `path` named afterwards, and `before` what became of the file that it had
    named. If that was saved, it is at `copy`."""
    turn: int
    kind: int
    inode: int
    before: int
    path: str
    source: str
    copy: str


def undo(change: Change) -> bool:
    """False if it can't be, as when another fault has replaced the file since."""
    path, source = change.path, change.source
    if (change.before == TOO_LARGE or not os.path.isdir(os.path.dirname(path))
            or change.inode != (os.stat(path).st_ino if os.path.exists(path) else 0)
            or os.path.exists(source) != (change.kind == EXCHANGED)):
        return False
    if change.kind == MADE:
        os.remove(path)
    elif change.kind == MOVED:
        os.rename(path, source)
    elif change.kind == EXCHANGED:
        os.rename(path, aside := path + ".exchanged")
        os.rename(source, path)
        os.rename(aside, source)
    if change.before == SAVED:
        shutil.copy(change.copy, path)
    return True


def lose(changes: Iterable[Change], chance: random.Random) -> int:
    """Each folder goes back by all of its changes, or by the last few. Returns how many."""
    folders = collections.defaultdict(list)
    for change in sorted(changes, reverse=True):
        folders[os.path.dirname(change.path)].append(change)
    undone = 0
    for newest_first in folders.values():
        for change in newest_first[:chance.choice((None, chance.randint(1, len(newest_first))))]:
            if not undo(change):
                break
            undone += 1
    return undone
