"""Reads PROMISES.md, and which bugs docs/known-issues.md says are open."""
import pathlib
import re
from typing import NamedTuple

FOLDER = pathlib.Path(__file__).resolve().parent
ROOT = FOLDER.parents[2]
BUG = r"\b\d+\.\d+\b"


class Promise(NamedTuple):
    """A trial must exercise each of `cases`. `tests` show what those leave out."""
    cases: list[str]
    tests: list[str]
    bugs: list[str]


def promises() -> dict[str, Promise]:
    rows = re.findall(r"(?m)^\| ([A-Z]\d+) \|.*\|(.*)\|(.*)\|(.*)\|$",
                      (FOLDER / "PROMISES.md").read_text())
    return {name: Promise([case.strip() for case in cases.split(";") if case.strip()],
                          re.findall("`(.*?)`", tests), re.findall(r"[^,\s][^,]*[^,\s]", bugs))
            for name, cases, tests, bugs in rows}


def open_bugs() -> set[str]:
    """From the last column of the known issues. One with no number goes by its link's text."""
    issues = (ROOT / "docs/known-issues.md").read_text()
    return {bug for cell in re.findall(r"(?m)\|([^|\n]*)\|$", issues)
            for bug in re.findall(BUG, cell) or re.findall(r"\[(.*?)\]", cell)}
