"""The audit's saved list agrees with its code, with the tests and with the known issues."""

import re

from tools.check.promises import judge, saved_list

PROMISES = saved_list.promises()
SOURCE = "".join(path.read_text() for path in saved_list.FOLDER.rglob("*.py"))


def exists(test):
    file, _, name = test.partition("::")
    path = saved_list.ROOT / "tests" / file
    return path.is_file() and (not name or re.search(
        rf"(?m)^(def {name}\(|TEST(_[FP])?\(\w+,\s+{name}\))", path.read_text()))


def test_every_promise_has_a_case_or_a_test():
    assert len(PROMISES) == 193
    assert [name for name, one in PROMISES.items() if not one.cases and not one.tests] == []


def test_every_test_that_it_names_exists():
    assert [test for one in PROMISES.values() for test in one.tests if not exists(test)] == []


def test_it_gives_cases_for_just_the_promises_that_the_code_checks():
    in_code = {name for text in re.findall(r'"((?: ?[A-Z]\d+)+)"', SOURCE) for name in text.split()}
    assert in_code == {name for name, one in PROMISES.items() if one.cases}


def test_every_rule_is_a_case_of_its_promise():
    assert [case for case, rule in judge.RULES.items()
            if case not in PROMISES[rule.promises].cases] == []


def test_open_bugs_are_those_of_the_known_issues(tmp_path, monkeypatch):
    (tmp_path / "docs").mkdir()
    (tmp_path / "docs/known-issues.md").write_text(
        "# Known issues\n\nSee [this](a.md) for 1.15.\n\n## Worst\n\n| what you see | bug |\n"
        "| --- | --- |\n| It takes 0.5 s. | 22.1 †, 12.61 |\n| Twins. | [two starts](a.md#b) † |\n")
    assert saved_list.open_bugs() & {bug for one in PROMISES.values() for bug in one.bugs}
    monkeypatch.setattr(saved_list, "ROOT", tmp_path)
    assert saved_list.open_bugs() == {"22.1", "12.61", "two starts"}


def test_the_readme_names_only_bugs_that_are_open():
    readme = (saved_list.ROOT / "README.md").read_text()
    worst = readme.split("## Known issues")[1].split("\n## ")[0]
    named = {bug for ids in re.findall(r"\(([\d., ]+)\)\.$", worst, re.MULTILINE)
             for bug in ids.split(", ")}
    assert named and named <= saved_list.open_bugs()
