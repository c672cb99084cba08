"""The rules for what drills saw as tenants."""
import re
from typing import Any

from ..record import Event
from ..wire import error, outcome
from .hearing import EXPIRY_SLACK_S
from .observations import Rule


def reads_are_right(struck: bool, wrong: list[Any] | None) -> bool | None:
    """`wrong` is None if the database did not serve."""
    return not wrong if wrong or (struck and wrong is not None) else None


def is_not_stale(command: Any, right: Any, reply: Any) -> bool | None:
    return None if error(reply) else bool(reply == right)


def is_wholly_one_value(size: int, first: Any, second: Any, bits: list[int] | None) -> bool | None:
    """The first value has one bit set in each byte, and the second has two."""
    if first != "OK" or bits is None:
        return None
    return bits == [2 * size] or (bits == [size] and second != "OK")


def counts_never_change(here: int, elsewhere: int, sizes: list[Any],
                        infos: list[Any]) -> bool | None:
    sizes = [size for size in sizes if not error(size)]
    sums = [sum(map(int, re.findall(r"keys=(\d+)", info))) for info in infos if not error(info)]
    return (set(sizes), set(sums)) == ({here}, {here + elsewhere}) if sizes and sums else None


def scan_is_in_order_and_whole(still: list[str], scanned: list[str]) -> bool:
    return scanned == sorted(set(scanned)) and set(still) <= set(scanned)


def times_are_the_writes_own(writes: list[Event]) -> bool | None:
    answered = [one for one in writes if one["out"] == "ok"]
    times = [int(one["reply"][0]) + int(one["reply"][1]) / 1e6 for one in answered]
    return times == sorted(times) and all(
        one["t0"] - EXPIRY_SLACK_S <= told <= one["t1"] + EXPIRY_SLACK_S
        for one, told in zip(answered, times)) if answered else None


def expiries_are_right_again(while_fast: Any, after: Any, life_s: float, given: Event,
                             left: Event) -> bool | None:
    if while_fast != [None] or not after or {given["out"], left["out"]} != {"ok"}:
        return None
    age_s = life_s - left["reply"] / 1000
    return bool(after == [None] and left["t0"] - given["t1"] - EXPIRY_SLACK_S <= age_s
                <= left["t1"] - given["t0"] + EXPIRY_SLACK_S)


def gives_each_member_once(command: str, members: list[str], pages: list[Any]) -> bool | None:
    if refusal := error(pages[-1]):
        return None if refusal.startswith("TRYAGAIN") else False
    step = 1 if command == "SSCAN" else 2
    return sorted(member for _, page in pages for member in page[::step]) == members


def waiter_is_told(pushed: Any, reply: Any) -> bool | None:
    if error(pushed):
        return None
    return reply[1:] == ["job"] if isinstance(reply, list) else error(reply).startswith("TRYAGAIN")


def is_no_null(left_s: float, reply: Any) -> bool | None:
    """`left_s` is how much of the wait was left when the last replica had died."""
    return reply is not None if left_s > 0 else None


def script_changed_nothing(script: str, reply: Any, left: Any) -> bool | None:
    if error(left) or error(reply).startswith("TRYAGAIN"):
        return None
    return bool(error(reply)) and left == 0


def lag_is_exact(added: int, read: int, deleted: list[int], reply: Any) -> bool | None:
    if error(reply):
        return None
    lag: int | None = reply[0][reply[0].index("lag") + 1]
    return lag == len(set(range(read + 1, added + 1)) - set(deleted))


def counts_the_backups(before: list[str], reply: Any, after: list[str]) -> bool | None:
    return bool(reply == len(before) - 1) if before == after and not error(reply) else None


def is_complete_or_says_so(names: list[str], reply: Any) -> bool | None:
    if error(reply):
        return None
    return "incomplete=1" in reply or set(names) <= set(re.findall(r"\bname=(\S+)", reply))


def nothing_went_astray(reply: Any, astray: list[int] | None) -> bool | None:
    """Only a refusal for want of a primary is held to that."""
    refused = error(reply).startswith("TRYAGAIN") or outcome(reply) == "unknown"
    return astray == [0] if refused and astray else None


def newer_write_stays(forwarded: bool, newer: Any, left: list[Any] | None) -> bool | None:
    return left == ["newer"] if newer == "OK" and left else None


def only_growth_is_refused(growth: Any, rest: list[Any]) -> bool:
    return bool(error(growth)) and rest == [0, 120, 1, "1", "2", ["jobs", "3"]]


def shows_nothing_of(other: str, masters: Any, address: Any) -> bool | None:
    if error(masters):
        return None
    return all(other not in master for master in masters) and not isinstance(address, list)


RULES = {
    "reads of a damaged file": Rule("W8", reads_are_right),
    "reads after a disk was emptied": Rule("W22", reads_are_right),
    "reads after a disk went back": Rule("W22", reads_are_right),
    "reads after a standstill": Rule("W26", reads_are_right),
    "replies after a standstill": Rule("W26", is_not_stale),
    "16 MiB cut off": Rule("W13", is_wholly_one_value),
    "counts beside a writer": Rule("W28", counts_never_change),
    "writes that tell the time": Rule("W28", times_are_the_writes_own),
    "an only clock put right": Rule("W29", expiries_are_right_again),
    "SCAN beside a writer": Rule("W18", scan_is_in_order_and_whole),
    "a foreign cursor": Rule("W33", lambda reply: bool(error(reply))),
    "a cursor of another host": Rule(
        "W46", lambda reply, following: bool(error(reply) or reply[1] == following)),
    "cursors across hosts and restarts": Rule("W33", gives_each_member_once),
    "a push that expires at once": Rule("W35", waiter_is_told),
    "a wait with no primary": Rule("W35", is_no_null),
    "scripts past a limit": Rule("W36", script_changed_nothing),
    "a group's lag": Rule("W37", lag_is_exact),
    "WAIT": Rule("W37", counts_the_backups),
    "CLIENT LIST": Rule("W37", is_complete_or_says_so),
    "a refused SELECT": Rule("W38", nothing_went_astray),
    "a refused AUTH": Rule("W38", nothing_went_astray),
    "a refused EXEC": Rule("W38", nothing_went_astray),
    "a closed client's write held up": Rule("W39", newer_write_stays),
    "commands at a quota": Rule("W42", only_growth_is_refused),
    "SENTINEL about another": Rule("T1", shows_nothing_of),
    # These figures are the timers' own, so the close is timed to the nearest second.
    "a silent member": Rule("T9", lambda seconds: bool(round(seconds) <= 10)),
    "a silent client": Rule("T9", lambda seconds: bool(round(seconds) <= 60)),
}
