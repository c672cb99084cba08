#!/usr/bin/env python3
"""Checks that a tree still stores and sends a release's formats as the release did.

usage: layouts.py RELEASE [CANDIDATE] [--list] [--all]

Run it in the repository. Each tree is a commit, or a folder that has src/; CANDIDATE defaults to
the working tree. It reads the source as text, so nothing need compile. Of a conflict that is still
open it reads our side. It exits 1 after an ERROR. --all also prints each GATE and NOTE,
which are for a person to judge, and --list prints the release's types.

It sees what base/codec.h encodes. It does not see bytes that are packed by hand, or whether a new
message is sent only in the new format.
"""

import collections
import dataclasses
import io
import pathlib
import re
import subprocess
import sys
import tarfile
from collections.abc import Iterator

# The ways in which a type is named on its way to or from the codec.
DECODES = re.compile(r"\b(?:Decode|DecodeSound|Take|FromValue|Unseal)<([^;(){}]+)>\s*\(")
ENCODES = re.compile(r"\b(?:Encode|ToValue|Put)\(([A-Z][\w:]*)\{")
# Types that nothing reads any longer.
RETIRED = {"catalog::Process", "catalog::Tenures", "host::LogEnds"}
# Types that reach it only through a variable, or through a template of our own.
ALSO = ["catalog::ClusterId", "collections::Stream::Group", "collections::Stream::Pending",
        "collections::Stream::Summary", "engine::Kind", "archive::Drop", "archive::Mark",
        "archive::Snapshot", "transfer::Position"]
# What a release had under another name. Each is still compared, field by field or by its value.
RENAMED: dict[str, str] = {}

TOKENS = re.compile(r"""//[^\n]*|/\*.*?\*/|R"(\w*)\(.*?\)\1"|"(?:\\.|[^"\\\n])*"|"""
                    r"""(?<!\w)'(?:\\.|[^'\\\n])+'|^[ \t]*\#(?:\\\n|[^\n])*""", re.S | re.M)
CONFLICT = re.compile(r"^<{7} [^\n]*\n(.*?)^(?:\|{7}|={7}).*?^>{7} [^\n]*\n", re.S | re.M)
NAME = re.compile(r"[A-Za-z_]\w*(?:::\w+)*")


@dataclasses.dataclass
class Type:
    kind: str  # struct, class, enum or alias
    path: str
    items: list[tuple[str, str, str]] = dataclasses.field(default_factory=list)  # name, type, value
    constants: dict[str, str] = dataclasses.field(default_factory=dict)

    def fields_in(self, number: int) -> int:
        for later in range(number, 100):
            if count := self.constants.get(f"kFieldsInV{later}"):
                return int(count)
        return len(self.items)


def read(where: str) -> dict[str, str]:
    if (pathlib.Path(where) / "src").is_dir():
        files = {str(path.relative_to(where)): path.read_bytes()
                 for path in pathlib.Path(where).glob("src/**/*") if path.is_file()}
    else:
        tar = subprocess.run(["git", "archive", where, "src"], check=True, stdout=subprocess.PIPE)
        with tarfile.open(fileobj=io.BytesIO(tar.stdout)) as archive:
            files = {each.name: file.read() for each in archive
                     if (file := archive.extractfile(each))}
    return {path: text.decode() for path, text in files.items() if path.endswith((".h", ".cc"))}


def without_comments(text: str) -> str:
    def blank(match: re.Match[str]) -> str:
        return re.sub(r"[{}();]", "_", match[0]) if match[0][0] in "\"'R" else ""
    return TOKENS.sub(blank, text)


def statements(text: str) -> Iterator[tuple[str, str | None]]:
    """Each declaration at this level: what precedes its braces, and what is in them."""
    start = opened = depth = 0
    for match in re.finditer(r"[{}();]", text):
        char, at = match[0], match.start()
        if char in "({":
            opened = at if depth == 0 else opened
            depth += 1
        elif char in ")}":
            depth -= 1
        if depth == 0 and char in ";}":
            head = text[start:at if char == ";" else opened]
            head = re.sub(r"\b(public|private|protected):|\[\[.*?\]\]", "", head)
            yield " ".join(head.split()), None if char == ";" else text[opened + 1:at]
            start = at + 1


class Tree:
    def __init__(self, where: str) -> None:
        self.types: dict[str, Type] = {}
        self.mentions: list[tuple[str, str, str]] = []  # text, scope, path
        self.texts = read(where)
        self.open = [path for path, text in self.texts.items() if CONFLICT.search(text)]
        for path, text in self.texts.items():
            self.texts[path] = without_comments(CONFLICT.sub(r"\1", text))
            self.parse(self.texts[path], "", path)
        self.newest = int(re.findall(r"kNewestFormat = Format::kV(\d+)",
                                     self.texts["src/base/format.h"])[0])
        self.encoded = self.reach()

    def add(self, name: str, new: Type) -> str:
        if name in self.types:  # Private types of two files.
            name += "@" + pathlib.Path(new.path).stem
        self.types[name] = new
        return name

    def parse(self, text: str, scope: str, path: str, owner: Type | None = None) -> None:
        for head, body in statements(text):
            head = re.sub(r"^template <.*?> (?=struct|class)", "", head)
            opens = re.fullmatch(
                r"(namespace|struct|class|enum)(?: class)?(?: ([\w:]+))?(?: final)?(?: :.*)?", head)
            if opens and body is not None:
                kind, name = opens[1], f"{scope}::{opens[2]}" if opens[2] else scope
                if kind == "namespace":
                    self.parse(body, name, path)
                    continue
                new = Type(kind, path)
                name = self.add(name, new)
                if kind != "enum":
                    self.parse(body, name, path, new)
                    continue
                base, step = "0", 0
                for each in filter(None, map(str.strip, body.split(","))):
                    label, _, given = map(str.strip, each.partition("="))
                    base, step = (given, 0) if given else (base, step)
                    value = str(int(base) + step) if base.isdigit() else f"{base}+{step}"
                    new.items.append((label, "", value))
                    step += 1
            elif alias := re.fullmatch(r"using (\w+) = (.*)", head):
                self.add(f"{scope}::{alias[1]}", Type("alias", path, [("", alias[2], "")]))
            elif owner and (constant := re.fullmatch(r"static constexpr .* (\w+) = (.*)", head)):
                owner.constants[constant[1]] = constant[2]
            else:
                method = re.search(r"([\w:]+)::~?\w+\(", head)
                whole = f"{head} {body or ''}"
                for named in DECODES.findall(whole) + ENCODES.findall(whole):
                    within = f"{scope}::{method[1]}" if method else scope
                    self.mentions.append((named, within, path))
                field = re.fullmatch(r"([^(=]+) (\w+)(?: =(.*))?", head)
                if owner and field and not opens and not re.match(
                        r"(static|friend|using|template)\b", head):
                    value = f"{field[3] or ''}{body or ''}"
                    owner.items.append((field[2], field[1], "".join(value.split())))

    def find(self, name: str, scope: str, path: str) -> str | None:
        while True:
            for full in (f"{scope}::{name}@{pathlib.Path(path).stem}", f"{scope}::{name}"):
                if full in self.types:
                    return full
            if not scope:
                return None
            scope = scope.rpartition("::")[0]

    def reach(self) -> dict[str, Type]:
        left = self.mentions + [(name, "::neap", "") for name in ALSO]
        for name, each in self.types.items():
            if any(re.match("kType$|kFieldsInV|kAdvisory", key) for key in each.constants):
                left.append((name[2:], "", each.path))
            if "kType" in each.constants and f"{name}::Reply" in self.types:
                left.append(("Reply", name, each.path))
        found: dict[str, Type] = {}
        while left:
            text, scope, path = left.pop()
            for word in [text] if "@" in text else NAME.findall(text):
                full = self.find(word, scope, path)
                if full and full not in found and self.types[full].kind != "class":
                    each = found[full] = self.types[full]
                    left += [(item[1], full, each.path) for item in each.items]
        return found

    def numbers(self) -> dict[int, list[str]]:
        taken = collections.defaultdict(list)
        for name, each in self.types.items():
            if (number := each.constants.get("kType", "")).isdigit():
                taken[int(number)].append(name)
        for text in self.texts.values():
            for name, number in re.findall(r"constexpr (?:rpc::)?Type (k\w+) = (\d+);", text):
                if name != "kType":
                    taken[int(number)].append(name)
        return taken

    def gates(self, newest: int) -> list[tuple[str, str]]:
        return [(path, line.strip()) for path, text in sorted(self.texts.items())
                for line in text.splitlines()
                if any(int(each) <= newest for each in re.findall(r"Format::kV(\d+)", line))]


def last(name: str) -> str:
    return re.sub(r"(?:\w*::)+|@\w+", "", name)


def compare_type(old: Type, new: Type, release: int) -> Iterator[tuple[str, str]]:
    if old.kind == "enum":
        now = {name: value for name, _, value in new.items}
        was = {name if name in now else RENAMED.get(name, name): value
               for name, _, value in old.items}
        for name, value in was.items():
            if now.get(name) != value:
                yield "ERROR", f"{name} was {value}, and is {now.get(name, 'gone')}"
        for name, value in now.items():
            if name not in was:
                yield "NOTE", f"{name} = {value} is new, and no older node may be given it"
        return
    if old.kind == "alias":
        before, after = last(old.items[0][1]), last(new.items[0][1])
        if before != after:
            grew = "variant<" in before and after.startswith(before[:-1] + ",")
            yield "NOTE" if grew else "ERROR", f"was {before}, and is {after}"
        return
    for place, (first, second) in enumerate(zip(old.items, new.items), 1):
        # A vector of one or none is encoded as an optional is.
        widened = first[1].replace("std::optional<", "std::vector<", 1) == second[1] != first[1]
        if widened and first[0] == second[0]:
            yield "NOTE", f"{first[0]} was an optional, so give an older node one at most"
        elif (first[0], last(first[1])) != (second[0], last(second[1])):
            yield "ERROR", (f"field {place} was `{first[1]} {first[0]}`, "
                            f"and is `{second[1]} {second[0]}`")
        elif last(first[2]) != last(second[2]):
            yield "NOTE", f"the default of {first[0]} was `{first[2]}`, and is `{second[2]}`"
    added = ", ".join(item[0] for item in new.items[len(old.items):])
    if len(new.items) < len(old.items):
        yield "ERROR", "has lost " + ", ".join(item[0] for item in old.items[len(new.items):])
    elif wrong := [n for n in range(1, release + 1) if old.fields_in(n) != new.fields_in(n)]:
        yield "ERROR", (f"needs kFieldsInV{wrong[-1]} = {old.fields_in(wrong[-1])}, and has "
                        f"{new.fields_in(wrong[-1])} fields there (added: {added or 'none'})")
    elif added and "kAdvisory" not in new.constants:
        yield "NOTE", f"is not advisory, so set {added} only after format {release}"
    if ("kAdvisory" in old.constants) != ("kAdvisory" in new.constants):
        harmless = old.fields_in(1) == len(old.items)
        yield "NOTE" if harmless else "ERROR", "kAdvisory has changed, for all of its later fields"


def compare(old: Tree, new: Tree) -> Iterator[tuple[str, str]]:
    if new.open:
        yield "ERROR", f"{len(new.open)} files have open conflicts, and their other side is unread"
    counts = {key for each in new.types.values() for key in each.constants if "kFieldsIn" in key}
    for key in sorted(counts):
        if f"return T::{key};" not in new.texts["src/base/codec.h"]:
            yield "ERROR", f"src/base/codec.h: FieldsIn ignores {key}"
    released = old.numbers()
    taken = new.numbers()
    for number in sorted(released.keys() | taken.keys()):
        was, now = ([last(name) for name in each.get(number, [])] for each in (released, taken))
        if len(now) > 1 or (was and was != now):
            yield "ERROR", f"message type {number} was {was}, and is {now}"
        elif not was:
            yield "NOTE", f"message type {number}, {now[0]}, is new: send it after {old.newest}"
    for name, each in sorted(old.encoded.items()):
        heir = new.types.get(RENAMED.get(name, name)) or new.types.get(name)
        if heir is None and name[8:] in RETIRED:
            continue
        if heir is None or heir.kind != each.kind:
            yield "ERROR", f"{each.path}: {name[8:]} is gone, or is another kind of type"
            continue
        for level, text in compare_type(each, heir, old.newest):
            yield level, f"{heir.path}: {name[8:]}: {text}"
    before = collections.Counter(line for _, line in old.gates(old.newest))
    for path, line in new.gates(old.newest):
        before[line] -= 1
        if before[line] < 0 and not path.startswith("src/base/"):
            yield "GATE", f"{path}: new, but names a released format: {line}"
    for path, line in old.gates(old.newest):
        if before[line] > 0 and not path.startswith("src/base/"):
            before[line] -= 1
            yield "GATE", f"{path}: the release's is gone or changed: {line}"


def main() -> int:
    trees = [word for word in sys.argv[1:] if word not in ("--list", "--all")]
    if not 1 <= len(trees) <= 2 or trees[0].startswith("-"):
        print(__doc__, file=sys.stderr)
        return 2
    old = Tree(trees[0])
    if "--list" in sys.argv:
        for name, each in sorted(old.encoded.items()):
            print(name[2:], each.kind, *(item[0] for item in each.items))
        return 0
    findings = sorted(compare(old, Tree(trees[1] if trees[1:] else ".")), key=lambda each: each[0])
    for level, text in findings:
        if level == "ERROR" or "--all" in sys.argv:
            print(level, text)
    counts = collections.Counter(level for level, _ in findings)
    print(f"{len(old.encoded)} released types: {dict(counts) or 'no change'}")
    return 1 if counts["ERROR"] else 0


if __name__ == "__main__":
    sys.exit(main())
