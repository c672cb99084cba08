"""Lists and counts the keys of a database whose load has stopped."""
import re

from . import tenants, wire
from .record import Pen


def list_and_count(link: wire.Link, pen: Pen) -> bool:
    """Returns whether no key expired meanwhile, so that all must have agreed exactly."""
    first, scanned, listed = link.call("KEYS", "*"), link.scan(300), link.call("KEYS", "*")
    size, told = link.call("DBSIZE"), str(link.call("INFO", "all"))
    last = link.call("KEYS", "*")
    lists = [dict(disordered=keys != sorted(set(keys)), new=sorted({*keys} - {*first}),
                  gone=sorted({*first} - {*keys})) for keys in (first, scanned, listed, last)]
    pen.observe("lists at rest", lists=lists, may_end=list(filter(tenants.is_brief, first)))
    counted = re.search(r"db0:keys=(\d+)\b", told)
    pen.observe("counts at rest", counts=[len(listed), None if wire.error(size) else size,
                                          counted and int(counted[1]), len(last)])
    return bool(first == last)
