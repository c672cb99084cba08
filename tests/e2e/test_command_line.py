"""What every command promises of its command line."""

import re
import shlex
from pathlib import Path

import pytest

from harness import neap

MANUAL = Path(__file__).parents[2] / "docs" / "commands.md"
MISTAKES = {
    "db set --interval 1d": "name a database",
    "db set acme": "something to set",
    "db set acme --overlap 1h": "--overlap needs",
    "db set acme --family a": "--family needs",
    "db set acme --interval 1ms": "the interval must",
    "db set acme --password ''": "a password must",
    "db create acme acme": "named twice",
    "db create acme --slice-size 1": "the slice size must",
    "db clone acme 'a b'": "a b",
    "db restore 'a b' --from .": "a b",
    "db restore acme": "--from or --from-archive",
    "db restore acme --from-archive acme --at soon": "soon",
    "db backup acme": "--to",
    "db create acme --partition-size 1GiB": "needs --partitions",
    "db rewind acme --to soon": "soon",
    "db import acme": "give --from",
    "db import acme --from dump.rdb --follow": "--follow needs",
    "archive set": "something to set",
    "archive restore --from . --key-file key": "name some databases",
    "usage --since soon": "--since takes",
    "cluster set --interval 1ms": "the interval must",
    "host drain": "name a host",
    "pool set": "--worker-rate or",
    "pool set --office-hours 08:00-18:00": "needs --time-zone",
    "pool set --office-hours soon --time-zone UTC": "soon",
    "db set acme --default-ttl 2h --max-ttl 1h": "over its longest",
    "db clone acme acme": "name of its own",
    "up --dir /dev/null/cluster --interval 1ms": "the interval must",
    "init --dir /dev/null/site --etcd a --workers a --hosts 0.0.0.0": "0.0.0.0",
    "serve host": "is not set",
    "status": "NEAP_CLUSTER",
    "upgrade": "NEAP_CLUSTER",
    "simulate none.json --fraction 0.5": "--fraction needs",
}


@pytest.mark.parametrize("line", MISTAKES)
def test_a_mistake_exits_2_with_no_cluster(line, monkeypatch):
    monkeypatch.delenv("NEAP_CLUSTER", raising=False)
    done = neap(*shlex.split(line), check=False)
    assert done.returncode == 2 and MISTAKES[line] in done.stderr, done.stderr


def helps(*command):
    text = neap(*command, "--help").stdout
    inner = re.findall(r"^  (\S+)", text.partition("Subcommands:")[2], re.MULTILINE)
    if not inner:
        yield " ".join(command), text
    for name in inner:
        yield from helps(*command, name)


def test_every_command_in_the_manual_takes_json():
    rows = re.findall(r"^\| \[`(\w+)", MANUAL.read_text(), re.MULTILINE)
    texts = {command: text for row in set(rows) for command, text in helps(row)}
    assert {"db create", "receipt verify", "etcd replace"} < texts.keys()
    assert [command for command, text in texts.items() if "--json" not in text] == []
