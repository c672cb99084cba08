"""Open bugs that fit no other file. The README describes each."""

import contextlib
import os
import random
import re
import time
from pathlib import Path

import pytest


pytestmark = pytest.mark.release_only

MIB = 2**20


@pytest.mark.xfail(reason="bug 7.13: a log's limit under 256 MiB slows no writer", strict=False)
def test_a_small_log_keeps_to_its_limit(start_cluster):
    cluster = start_cluster("--hosts", 1, "--replicas", 1, "--memory", "4MiB")
    client = cluster.create("acme")
    client.mset({f"key-{number}": os.urandom(MIB) for number in range(40)})
    files = Path(cluster.node("host-0")["dir"], "log").iterdir()
    assert sum(file.stat().st_size for file in files) <= 4 * 4 * MIB


@pytest.mark.xfail(reason="bug 7.13: freed blocks leave holes that rows can't use", strict=False)
def test_a_cache_that_turns_from_blocks_to_rows_keeps_to_its_size(start_cluster):
    cache, keys = 128 * MIB, [b"%07d" % number for number in range(300_000)]
    cluster = start_cluster("--hosts", 1, "--replicas", 1, "--memory", "16MiB", "--cache", cache)
    client = cluster.create("acme")
    for first in range(0, len(keys), 1000):
        client.mset({key: os.urandom(1000) for key in keys[first:first + 1000]})
    cluster.run("db", "purge", "acme", "--wait")
    cluster.kill("host-0")
    cluster.up()
    client, status = cluster.redis("acme"), Path(f"/proc/{cluster.node('host-0')['pid']}/status")
    for _ in range(300):
        client.mget(random.sample(keys, 1000))
        taken = int(re.search(r"RssAnon:\s+(\d+)", status.read_text())[1]) * 1024
        assert taken <= cache + 32 * MIB


@pytest.mark.xfail(reason="bug 7.13: a rewrite of a lone slice has it on disk twice", strict=False)
def test_overwrites_take_at_most_twice_the_live_data_on_disk(start_cluster):
    cluster = start_cluster("--hosts", 1, "--replicas", 1, "--memory", "16MiB")
    client, folder = cluster.create("acme"), Path(cluster.node("host-0")["dir"], "files")
    keys, value = range(400), os.urandom(100_000)
    for key in [*keys, *random.choices(keys, k=10 * len(keys))]:
        client.set(key, value)
        with contextlib.suppress(FileNotFoundError):
            taken = sum(file.stat().st_size for file in folder.iterdir())
            assert taken <= 2 * len(keys) * len(value)


@pytest.mark.xfail(reason="bug 22.21: the traces of short-lived collections count toward a quota",
                   strict=False)
def test_hashes_that_have_expired_do_not_fill_a_quota(cluster):
    client = cluster.create("acme", "--max-bytes", "128KiB")
    for first in range(0, 40_000, 100):
        block = client.pipeline()
        for key in range(first, first + 100):
            block.hincrby(key, "n").pexpire(key, 100)
        block.execute()
        time.sleep(0.05)


@pytest.mark.xfail(reason="bug 22.5: a lookup counts for ten keys", strict=True,
                   raises=AssertionError)
def test_an_mget_of_under_300_small_values_counts_as_one_operation(cluster):
    client = cluster.create("acme", "--max-ops", 20)
    began = time.monotonic()
    for _ in range(20):
        client.mget(range(250))
    assert time.monotonic() - began < 3
