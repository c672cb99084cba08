"""Holds each thing that a drill saw to the rule for its case."""
from collections.abc import Callable
from typing import NamedTuple

from .hearing import Hearing, brief


class Rule(NamedTuple):
    """`holds` takes the facts. It returns None if they did not put the promises to the test."""
    promises: str
    holds: Callable[..., bool | None]


def apply_rules(rules: dict[str, Rule], hearing: Hearing) -> None:
    for one in hearing.events["observation"]:
        promises, holds = rules[one["case"]]
        if held := holds(**one["facts"]):
            hearing.checked(promises, one["case"])
        elif held is not None:
            facts = ", ".join(f"{name} {brief(fact)}" for name, fact in one["facts"].items())
            hearing.broken(promises, f"at {hearing.at(one['t'])}, {one['case']}: {facts}")
