"""The rules for what drills saw as operators."""
import json
from typing import Any

from ..record import Event
from .observations import Rule

SETTINGS = ("interval_s", "slice_bytes", "compression", "max_bytes", "max_ops")


def fails_and_changes_nothing(code: int | None, before: object, after: object) -> bool:
    return code == 1 and before == after


def is_refused_and_changes_nothing(code: int | None, before: object, after: object) -> bool:
    return code in (1, 2) and before == after


def copy_is_like_its_source(way: str, source: Event, copy: Event, login: bool | None) -> bool:
    def settings(shown: Event) -> list[Any]:
        return [shown[name] for name in SETTINGS] + [
            (one["name"], one["default_ttl_s"], one["max_ttl_s"]) for one in shown["families"]]

    return (settings(source) == settings(copy) and (way != "clone" or login is True)
            and (source["phases"] == copy["phases"]) == (way != "create"))


def has_todays_password(said: str | None, old: bool | None, new: bool | None) -> bool | None:
    return None if None in (old, new) else (said, old, new) == ("original", False, True)


def says_that_it_is_whole(code: int | None, complaint: str, login: bool | None) -> bool | None:
    return None if login is None else code == 1 and "whole" in complaint and login


def names_the_copies(copies: list[str], printed: str, receipt: str) -> bool:
    return all(copy in text for copy in copies for text in (printed, receipt))


def exits_rightly(right: int, code: int | None, printed: bool, complaint: str) -> bool:
    return code == right and (bool(complaint) if right else printed)


def name_no_tenant(tenants: list[str], text: str) -> bool | None:
    return not any(name in text for name in tenants) if "neap_" in text else None


def are_json(lines: list[str]) -> bool | None:
    """A command that fails, as a node does on a wrong folder, says why in plain text."""
    try:
        return all(isinstance(json.loads(line), dict)
                   for line in lines if not line.startswith("neap: ")) if lines else None
    except ValueError:
        return False


RULES = {
    "a backup after FLUSHDB": Rule("C6", fails_and_changes_nothing),
    "another's backup": Rule("C9", fails_and_changes_nothing),
    "a namesake's backup": Rule("C9", fails_and_changes_nothing),
    "a backup's permissions": Rule("T12", lambda mode: not mode & 0o077),
    "the damaged file named": Rule("C2", lambda name, complaint: name in complaint),
    "settings of copies": Rule("C7", copy_is_like_its_source),
    "a restore's password": Rule("T7", has_todays_password),
    "a finished copy repeated": Rule("C10", says_that_it_is_whole),
    "a purge that nobody watches": Rule("P6", lambda before, after: not after),
    "a purge beside a clone and a backup": Rule("P10", names_the_copies),
    "receipts": Rule("P14", lambda sound, altered: not any(sound) and all(altered)),
    "exit codes": Rule("O1", exits_rightly),
    "a drop without --yes": Rule("O2", is_refused_and_changes_nothing),
    "bad and taken names": Rule("O3", is_refused_and_changes_nothing),
    "unexpanded paths and URLs": Rule("O6", is_refused_and_changes_nothing),
    "db verify beside a dead replica": Rule("O8", lambda code: bool(code == 1)),
    "etcd empty": Rule("S15", lambda words, code: bool(code == 0)),
    "status and doctor beside a dead host": Rule(
        "M1", lambda status, doctor: (status, doctor) == (0, 1)),
    "metrics": Rule("T12", name_no_tenant),
    "log lines": Rule("M6", are_json),
}
