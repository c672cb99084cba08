"""With the manual's settings, stock clients' guarded transactions stay right through kills."""

import collections
import contextlib
import subprocess
import sys
import time
from pathlib import Path

import pytest
import redis

from harness import PASSWORD
from tools.local_cluster import wait_until

ACCOUNTS = [f"account{n}" for n in range(16)]


def settled_primary(cluster):
    shown = cluster.json("db", "show", "acme")
    return len(shown["in_sync"]) == 3 and shown["primary"]


def read_books(cluster):
    """The balances, and then each account's payments."""
    with contextlib.suppress(redis.RedisError):
        block = cluster.redis("acme").pipeline().mget(ACCOUNTS)
        for account in ACCOUNTS:
            block.lrange(f"{account}:payments", 0, -1)
        return block.execute()


@pytest.mark.release_only
@pytest.mark.parametrize("library", ["redis-py", "ioredis", "node-redis"])
def test_no_payment_is_doubled_lost_or_unguarded(cluster, request, tmp_path, library):
    if library == "redis-py":
        program = [sys.executable, Path(__file__).parent / "pay.py"]
    else:
        program = ["node", request.getfixturevalue("node_clients") / "pay.js", library]
    cluster.create("acme")
    addresses = [node["client"] for node in cluster.nodes("host")]
    confirmed = tmp_path / "confirmed"

    def await_payments():
        size = confirmed.stat().st_size
        wait_until(lambda: confirmed.stat().st_size > size + 200)

    with confirmed.open("w") as out, subprocess.Popen(
            [*program, "acme", PASSWORD, *addresses], stdout=out) as payer:
        try:
            for _ in range(4):
                primary = wait_until(lambda: settled_primary(cluster))
                await_payments()
                cluster.restart(primary)
                time.sleep(3)  # Some payers take this long between their WATCH and their EXEC.
            await_payments()
        finally:
            payer.kill()

    balances, *payments = wait_until(lambda: read_books(cluster))
    times = collections.Counter(number for each in payments for number in each)
    assert [number for number in times if times[number] > 1] == []
    assert set(confirmed.read_bytes().split(b"\n")[:-1]) <= set(times)
    assert [int(balance or 0) for balance in balances] == [len(each) for each in payments]
