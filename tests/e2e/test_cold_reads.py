"""A primary whose reads through io_uring fail, or never end, while its desks serve cold keys."""

import hashlib
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis

from harness import neap
from tools.check.promises import fleet
from tools.local_cluster import wait_until

KEYS = 6000


def value(key):
    return hashlib.shake_128(str(key).encode()).digest(1000)


def refusals(clients, count):
    """Reads so many keys on each. Every answer must be right."""
    def read(client):
        for key in random.sample(range(KEYS), count):
            try:
                assert client.get(key) == value(key)
            except redis.ResponseError as error:
                assert "TRYAGAIN" in str(error) or "cannot read" in str(error)
                return 1
        return 0

    with ThreadPoolExecutor(len(clients)) as threads:
        return sum(threads.map(read, clients))


@pytest.mark.release_only
def test_answers_stay_right(start_cluster, tmp_path):
    cluster = start_cluster("--cache", "1MiB")
    client = cluster.create("acme")
    for first in range(0, KEYS, 500):
        client.mset({key: value(key) for key in range(first, first + 500)})
    cluster.run("db", "purge", "acme", "--wait")

    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "shim.so",
                    Path(fleet.__file__).with_name("shim.c")], check=True)
    knobs = fleet.Knobs(str(tmp_path / "knobs"), 0)
    cluster.terminate("host-0")
    neap("up", "--dir", cluster.dir, "--detach",
         env=os.environ | {"LD_PRELOAD": str(tmp_path / "shim.so"), "KNOBS": knobs.path,
                           "NEAP_RESTLESS": "true", "NEAP_CORES": "3"})
    cluster.run("db", "move", "acme", "--to", "host-0")
    clients = [cluster.redis("acme") for _ in range(6)]
    wait_until(lambda: refusals(clients, 300) == 0)

    with knobs.rule("/files/", fleet.READ, fleet.FAIL, share=0.05):
        wait_until(lambda: (refusals(clients, 20), knobs.hits())[1])
    wait_until(lambda: refusals(clients, 100) == 0)

    cluster.run("db", "move", "acme", "--to", "host-0")
    with knobs.rule("/files/", fleet.READ, fleet.STALL):
        wait_until(lambda: refusals(clients, 20) > 0)
        elsewhere = [cluster.redis("acme", "host-1")]
        wait_until(lambda: refusals(elsewhere, 100) == 0)
    wait_until(lambda: refusals(clients, 100) == 0)
