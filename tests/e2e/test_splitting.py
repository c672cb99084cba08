"""A database is split under a stock client, while its hosts are killed."""

import concurrent.futures
import contextlib
import threading

import redis

from harness import refusal
from test_purge import found, marker
from tools.local_cluster import wait_until

COUNTERS = 16
KEEPSAKES = 200


class Writer:
    """Raises counters all over the slots, and checks each reply against the ones before."""

    def __init__(self, client):
        self.client = client
        self.least = [0] * COUNTERS
        self.most = [0] * COUNTERS
        self.stop = threading.Event()

    def run(self):
        while not self.stop.is_set():
            for number in range(COUNTERS):
                self.most[number] += 1
                try:
                    value = self.client.incr(f"counter-{number}")
                except redis.RedisError:
                    continue
                assert self.least[number] < value <= self.most[number]
                self.least[number] = value

    @contextlib.contextmanager
    def running(self):
        """Ends once each counter has been raised again."""
        with concurrent.futures.ThreadPoolExecutor() as threads:
            writing = threads.submit(self.run)
            try:
                yield threads
                before = list(self.least)
                wait_until(lambda: writing.done() or all(map(int.__lt__, before, self.least)))
            finally:
                self.stop.set()
            writing.result()


def test_splits_lose_nothing_and_leave_nothing_behind(start_cluster):
    cluster = start_cluster("--hosts", "4")
    cluster.create("big", "--compression", "none")
    shown = cluster.json("db", "show", "big")
    (outsider,) = {f"host-{number}" for number in range(4)} - set(shown["replicas"])
    client = cluster.redis("big", outsider)
    secrets = {f"secret-{number}": marker() for number in range(16)}
    client.mset({f"keepsake-{number}": number for number in range(KEEPSAKES)})
    for name, value in secrets.items():
        client.hset(name, mapping={"secret": value, "filler": "." * 4000})
    assert "--yes" in refusal("db", "set", "big", "--partitions", "2", env=cluster.environment)

    def partitions():
        return cluster.json("db", "show", "big")["partitions"]

    with Writer(cluster.redis("big", outsider)).running() as threads:
        cluster.run("db", "set", "big", "--partitions", "2", "--yes")
        splitting = threads.submit(cluster.run, "db", "set", "big", "--partitions", "24")
        wait_until(lambda: len(partitions()) > 2, every=0)
        cluster.restart(shown["primary"])
        splitting.result()

    slots = [slot for partition in partitions() for first, last in partition["slots"]
             for slot in range(first, last + 1)]
    assert len(partitions()) == 24 and sorted(slots) == list(range(16384))
    keys = COUNTERS + KEEPSAKES + len(secrets)
    assert client.dbsize() == len(client.keys()) == len(set(client.scan_iter())) == keys
    assert all(int(client.get(f"keepsake-{number}")) == number for number in range(KEEPSAKES))
    assert all(client.hget(name, "secret") == value for name, value in secrets.items())
    assert "joined" in refusal("db", "set", "big", "--partitions", "8", env=cluster.environment)

    assert found(cluster, secrets) == set(secrets)
    for name in secrets:
        client.delete(name)
    cluster.run("db", "purge", "big", "--wait")
    assert not found(cluster, secrets)
