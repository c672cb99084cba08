"""Whether SCAN, KEYS, DBSIZE and INFO agree on a database that nobody writes."""
from ..record import Event
from .observations import Rule


def lists_agree(lists: list[Event], may_end: list[str]) -> bool:
    """Each has what differs from the first list. A key that was about to end may go for good."""
    gone: set[str] = set()
    for one in lists:
        if one["disordered"] or one["new"] or not gone <= set(one["gone"]) <= set(may_end):
            return False
        gone = set(one["gone"])
    return True


def counts_agree(counts: list[int | None]) -> bool:
    """In turn: of a list, by DBSIZE, by INFO, and of another list."""
    known = [count for count in counts if count is not None]
    return known == counts and known == sorted(known, reverse=True)


RULES = {"lists at rest": Rule("W18", lists_agree), "counts at rest": Rule("W28", counts_agree)}
