"""What tenants do while an operator works: load data, keep writing, and check it afterwards."""

import contextlib
import os
import subprocess
import threading

import redis

from harness import NEAP
from tools.local_cluster import wait_until


def fill(client, count, size=100, prefix="key"):
    """Writes values that don't compress, and returns them."""
    data = {f"{prefix}:{i:07}".encode(): os.urandom(size) for i in range(count)}
    keys = list(data)
    step = max(1, 200_000 // size)
    for start in range(0, count, step):
        client.mset({key: data[key] for key in keys[start:start + step]})
    return data


def holds(client, data):
    keys = list(data)
    return all(client.mget(part) == [data[key] for key in part]
               for part in (keys[start:start + 500] for start in range(0, len(keys), 500)))


def serves(client):
    """Whether a read is answered now."""
    try:
        return client.exists("anything") is not None
    except redis.RedisError:
        return False


class Writer(threading.Thread):
    """Raises the counters `a` and `z` together, so they are equal at every moment."""

    def __init__(self, client):
        super().__init__(daemon=True)
        self.client = client
        self.acknowledged = 0
        self.errors = []
        self.stopping = threading.Event()

    def run(self):
        while not self.stopping.is_set():
            try:
                self.client.pipeline().incr("a").incr("z").execute()
                self.acknowledged += 1
            except redis.RedisError as error:
                self.errors.append(error)
                self.stopping.wait(0.05)

    def wait_for_more(self):
        target = self.acknowledged + 5
        wait_until(lambda: self.acknowledged >= target)


def counter(client):
    """A Writer's counter, from a copy that must be of one moment."""
    a, z = client.mget("a", "z")
    assert a == z
    return int(a)


@contextlib.contextmanager
def live_writes(client, written_before=0):
    """Writes throughout the block. No request may fail, and none may be lost or repeated."""
    writer = Writer(client)
    writer.acknowledged = written_before
    writer.start()
    try:
        writer.wait_for_more()
        yield writer
        writer.wait_for_more()
    finally:
        writer.stopping.set()
        writer.join()
    assert writer.errors == []
    assert counter(client) == writer.acknowledged


@contextlib.contextmanager
def in_background(cluster, *args):
    """An operator's command that runs during the block, and is killed if it outlasts it."""
    command = [NEAP, *map(str, args), "--cluster", cluster.file]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def finish(process):
    """Waits for a command in the background, which must succeed."""
    output, errors = process.communicate(timeout=120)
    assert process.returncode == 0, errors
    return output
