"""Searches for one order of a cell's operations that explains every reply, and keeps to real time
and to each connection's order.

An answered operation takes effect once, between its sending and its reply. A refused one never
does. One that was told `outcome unknown` may, before that reply. One whose connection broke may, at
any later time. """
import math
import re

from . import model
from .record import Event

MOST_STEPS = 400_000


class TooHard(Exception):
    pass


def reads_only(op: Event) -> bool:
    return op["form"] not in ("watch", "watched") and all(
        command[0] in model.READS for command in op["cmds"]
    )


def explain(ops: list[Event]) -> tuple[Event, str] | None:
    """None if there is such an order. Otherwise, from where the search got furthest: the operation
    that was due, and its right reply there."""
    ops = sorted(ops, key=lambda op: (op["t0"], op["n"]))
    sure = [op for op in ops if op["out"] == "ok"]
    unsure = [op for op in ops if op["out"] in ("unknown", "lost") and not reads_only(op)]
    # An order in which lost writes land soon is far cheaper to find, and is as good as any.
    for patience in (0.5, 15) if any(op["out"] == "lost" for op in unsure) else ():
        try:
            if not _search(sure, unsure, patience):
                return None
        except TooHard:
            pass
    return _search(sure, unsure, math.inf)


def _neighbours(op: Event, others: list[Event]) -> tuple[int, int]:
    """As bit masks: which of the others came before it on its connection, and which after."""
    mates = [(i, other["n"]) for i, other in enumerate(others) if other["conn"] == op["conn"]]
    return sum(1 << i for i, n in mates if n < op["n"]), sum(
        1 << i for i, n in mates if n > op["n"]
    )


def _search(sure: list[Event], unsure: list[Event], patience: float) -> tuple[Event, str] | None:
    previous = []
    last_of: dict[str, int] = {}
    for i, op in enumerate(sure):
        previous.append(1 << last_of[op["conn"]] if op["conn"] in last_of else 0)
        last_of[op["conn"]] = i
    harmless = list(map(reads_only, sure))
    loose = [
        (
            1 << j,
            op,
            op["t1"] + patience if op["out"] == "lost" else op["t1"],
            *_neighbours(op, sure),
            _neighbours(op, unsure)[0],
        )
        for j, op in enumerate(unsure)
    ]

    def next_ones(done: int) -> tuple[list[int], float]:
        """The operations that may come next, and the time by which one of them must."""
        found, due = [], math.inf
        for i in range((~done & (done + 1)).bit_length() - 1, len(sure)):
            if sure[i]["t0"] > due:
                break
            if not done >> i & 1:
                due = min(due, sure[i]["t1"])
                if done & previous[i] == previous[i]:
                    found.append(i)
        return [i for i in found if sure[i]["t0"] <= due], due

    stack: list[tuple[int, int, model.State]] = [(0, 0, {})]
    visited: dict[object, list[int]] = {}
    furthest: tuple[int, list[int], model.State] = (-1, [], {})
    for _ in range(MOST_STEPS):
        if not stack:
            _, choices, state = furthest
            stuck = min((sure[i] for i in choices), key=lambda op: float(op["t1"]))
            return stuck, re.sub(
                "<function.*?0x[0-9a-f]+>", "any", repr(model.apply(state, stuck)[1])
            )
        done, used, state = stack.pop()
        while True:  # A read that fits can always go first, unless that shuts out a write in doubt.
            choices, due = next_ones(done)
            now = sure[done.bit_length() - 1]["t0"] if done else 0
            open_ones = [
                one for one in loose if one[1]["t0"] <= due and now <= one[2] and not done & one[4]
            ]
            fits = [
                i
                for i in choices
                if harmless[i] and model.agrees(model.apply(state, sure[i])[1], sure[i]["reply"])
            ]
            safe = [
                i
                for i in fits
                if not any(
                    sure[i]["t0"] > end or after >> i & 1
                    for bit, _, end, _, after, _ in open_ones
                    if not used & bit
                )
            ]
            if not safe:
                break
            done |= sum(1 << i for i in safe)
        if not choices:
            return None
        used &= sum(one[0] for one in open_ones)
        earlier = visited.setdefault((done, frozenset(state.items())), [])
        if any(
            one & used == one for one in earlier
        ):  # It has been here with as many writes in doubt to spare.
            continue
        earlier.append(used)
        if done.bit_count() > furthest[0]:
            furthest = (done.bit_count(), choices, state)
        for bit, op, _, before, _, loose_before in reversed(open_ones):
            if (
                not used & bit
                and done & before == before
                and (after := model.apply(state, op)[0]) != state
            ):
                stack.append((done, used | bit | loose_before, after))
        for i in sorted(choices, key=lambda i: -float(sure[i]["t1"])):
            if i in fits:
                stack.append((done | 1 << i, used, state))
            elif not harmless[i]:
                after, right = model.apply(state, sure[i])
                if model.agrees(right, sure[i]["reply"]):
                    stack.append((done | 1 << i, used, after))
    raise TooHard
