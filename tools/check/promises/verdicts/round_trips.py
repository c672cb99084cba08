"""The rules for a database that goes through a split, a rewind, a file and the archive."""
from typing import Any

from ..wire import error
from .observations import Rule


def is_unchanged(keys: int, differing: list[str]) -> bool | None:
    return not differing if keys else None


def are_refused(replies: list[Any], changed: bool) -> bool:
    return not changed and all("CROSSSLOT" in error(reply) for reply in replies)


def names_the_damage(damaged: int, code: int | None, named: bool, created: bool) -> bool | None:
    return code == 1 and named and not created if damaged else None


RULES = {
    "a database from the start": Rule("B1", is_unchanged),
    "every type through a split": Rule("W45", is_unchanged),
    "keys of two slots": Rule("W50", are_refused),
    "a rewind to before a split": Rule("C20", is_unchanged),
    "settings through a rewind": Rule("C20", lambda before, after: bool(before == after)),
    "every type through an undo": Rule("C16", is_unchanged),
    "an export in Redis": Rule("C21", is_unchanged),
    "an import to partitions": Rule("C22", is_unchanged),
    "a damaged file": Rule("C19", lambda code, created: code == 1 and not created),
    "a purge beside an export and the archive": Rule(
        "P19", lambda copies, printed: all(copy in printed for copy in copies)),
    "damaged objects": Rule("C13", names_the_damage),
    "a dropped database restored": Rule("C23", is_unchanged),
}
