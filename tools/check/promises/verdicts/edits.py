"""Whether the strings of edits.py always held what their one writer had made of them."""
from typing import Any

from ..edits import digest
from ..wire import spell
from .hearing import Hearing, brief, grouped

State = tuple[bytes | None, bytes | None]  # The value, and what it was at the last DUMP.


def apply(state: State, name: str, _key: str, *words: Any) -> tuple[State, Any]:
    """The state after a command, and its right reply."""
    value, dumped = state
    old = value or b""
    if name == "GET":
        return state, digest(value)
    if name == "EXPIRE":
        return state, int(value is not None)
    if name == "DUMP":
        return (value, value), value is not None
    if name in ("SET", "RESTORE"):
        return (spell(words[0]) if name == "SET" else dumped, dumped), "OK"
    if name == "SETBIT":
        at, mask = words[0] // 8, 128 >> words[0] % 8
        bits = bytearray(old.ljust(at + 1, b"\0"))
        was, bits[at] = bits[at] & mask, bits[at] & ~mask | mask * words[1]
        return (bytes(bits), dumped), int(bool(was))
    at, text = len(old) if name == "APPEND" else words[0], spell(words[-1])
    new = old[:at].ljust(at, b"\0") + text + old[at + len(text):]
    return (new, dumped), len(new)


def edits(hearing: Hearing) -> None:
    for (db, _), history in grouped(hearing.events["edit"], "db", "key").items():
        states: set[State] = {(None, None)}
        may_become: dict[State, State] = {}  # By a write that was lost, which is the key's last.
        for one in history:
            command, out = one["command"], one["out"]
            states |= {may_become[state] for state in states if state in may_become}
            results = {state: apply(state, *command) for state in states}
            if out == "ok":
                got = bool(one["reply"]) if command[0] == "DUMP" else one["reply"]
                hearing.checked("W43" + " W44" * (command[0] == "RESTORE"), "commands on strings")
                if not (states := {after for after, right in results.values() if right == got}):
                    hearing.broken("B3 W43", (
                        f"{db}: {command}, sent at {hearing.at(one['t0'])} through {one['host']}, "
                        f"got {got}, and not {brief([right for _, right in results.values()])}"))
                    break
            elif command[0] not in ("GET", "DUMP"):
                if out == "unknown":
                    states |= {after for after, _ in results.values()}
                elif out == "lost":
                    may_become = {state: after for state, (after, _) in results.items()}
