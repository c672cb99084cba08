"""Open bugs that fit no other file. docs/known-issues.md describes each."""

import contextlib
import os
import random
import re
from pathlib import Path

import pytest


pytestmark = pytest.mark.release_only

MIB = 2**20


@pytest.mark.xfail(reason="bug 7.13: a log's limit under 256 MiB slows no writer", strict=False)
def test_a_small_log_keeps_to_its_limit(start_cluster):
    cluster = start_cluster("--hosts", 2, "--memory", "4MiB")
    client = cluster.create("acme")
    client.mset({f"key-{number}": os.urandom(MIB) for number in range(40)})
    files = Path(cluster.node("host-0")["dir"], "log").iterdir()
    assert sum(file.stat().st_size for file in files) <= 4 * 4 * MIB


@pytest.mark.xfail(reason="bug 7.13: freed blocks leave holes that rows can't use", strict=False)
def test_a_cache_that_turns_from_blocks_to_rows_keeps_to_its_size(start_cluster):
    cache, keys = 128 * MIB, [b"%07d" % number for number in range(300_000)]
    cluster = start_cluster("--hosts", 2, "--memory", "16MiB", "--cache", cache)
    client = cluster.create("acme")
    cluster.run("db", "move", "acme", "--to", "host-0")
    for first in range(0, len(keys), 1000):
        client.mset({key: os.urandom(1000) for key in keys[first:first + 1000]})
    cluster.run("db", "purge", "acme", "--wait")
    cluster.restart("host")
    client, status = cluster.redis("acme"), Path(f"/proc/{cluster.node('host-0')['pid']}/status")
    for _ in range(300):
        client.mget(random.sample(keys, 1000))
        taken = int(re.search(r"RssAnon:\s+(\d+)", status.read_text())[1]) * 1024
        assert taken <= cache + 32 * MIB


@pytest.mark.xfail(reason="bug 7.13: a rewrite of a lone slice has it on disk twice", strict=False)
def test_overwrites_take_at_most_twice_the_live_data_on_disk(start_cluster):
    cluster = start_cluster("--hosts", 2, "--memory", "16MiB")
    client, folder = cluster.create("acme"), Path(cluster.node("host-0")["dir"], "files")
    keys, value = range(400), os.urandom(100_000)
    for key in [*keys, *random.choices(keys, k=10 * len(keys))]:
        client.set(key, value)
        with contextlib.suppress(FileNotFoundError):
            taken = sum(file.stat().st_size for file in folder.iterdir())
            assert taken <= 2 * len(keys) * len(value)
