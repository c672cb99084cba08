"""Programs that people run on Redis work unchanged, and go on working after a failover."""

import contextlib
import gc
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import celery
import limits
import pytest
import redis
import rq
from django.conf import settings
from django.core.cache import caches

import applications
from harness import PASSWORD
from test_stock_clients import create_with_three_in_sync, primary_of
from tools.local_cluster import wait_until

HERE = Path(__file__).parent


class Tenant:
    """A database, reached through a host that is not its primary."""

    def __init__(self, cluster):
        self.cluster = cluster
        create_with_three_in_sync(cluster, "acme")
        self.primary = primary_of(cluster, "acme")
        host = cluster.node(min(set(cluster.names("host")) - {self.primary}))
        self.url = f"redis://:acme%3A{PASSWORD}@{host['client']}/0"
        self.client = redis.from_url(self.url)

    def fail_over(self):
        def answers():
            with contextlib.suppress(redis.ResponseError):
                return self.client.set("probe", 1)

        self.cluster.kill(self.primary)
        wait_until(answers)

    def takes_writes(self):
        with contextlib.suppress(redis.ResponseError):
            return self.client.set(os.urandom(8).hex(), os.urandom(50_000))

    def reach_quota(self):
        """So far past it that what its workers remove does not end that."""
        for _ in range(100):
            wait_until(self.takes_writes)
        self.cluster.run("db", "set", "acme", "--max-bytes", "2MiB")
        wait_until(lambda: not self.takes_writes())

    @contextlib.contextmanager
    def running(self, *command):
        """Yields a function that waits for something, as a supervisor of the worker.

        A worker exits if it is told that a write's outcome is unknown.
        """
        workers = []

        def supervise():
            if not workers or workers[-1].poll() is not None:
                assert len(workers) < 3
                workers.append(subprocess.Popen([sys.executable, "-m", *command], cwd=HERE,
                                                env=os.environ | {"NEAP_URL": self.url}))
            return True

        try:
            yield lambda condition: wait_until(lambda: supervise() and condition())
        finally:
            for worker in workers:
                worker.kill()
                worker.wait()


@pytest.fixture
def tenant(cluster):
    return Tenant(cluster)


def in_threads(work, times):
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(lambda _: work(), range(times)))


def test_libraries_count_rightly(tenant):
    settings.configure(
        CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": tenant.url}})
    cache = caches["default"]
    storage = limits.storage.RedisStorage(tenant.url)
    limiter = limits.strategies.MovingWindowRateLimiter(storage)
    client = tenant.client
    heard = client.pubsub(ignore_subscribe_messages=True)
    heard.psubscribe("news:*")
    wait_until(lambda: client.pubsub_numpat() == 1)

    def add_under_lock():
        with client.lock("lock", timeout=60, sleep=0.001):
            client.set("guarded", int(client.get("guarded") or 0) + 1)

    cache.set("count", 0, timeout=None)
    for done in (1, 2):
        in_threads(lambda: cache.incr("count"), 400)
        assert cache.get("count") == 400 * done
        in_threads(add_under_lock, 40)
        assert int(client.get("guarded")) == 40 * done
        assert sum(in_threads(lambda: limiter.hit(limits.parse("50/hour"), "ann"), 40)) == (
            40 if done == 1 else 10)
        in_threads(lambda: client.zincrby("board", 1, f"round {done}"), 10 * done)
        assert client.zrevrange("board", 0, 0, withscores=True) == [(b"round %d" % done, 10 * done)]
        assert client.publish("news:today", done) == 1
        assert wait_until(lambda: heard.get_message(timeout=1))["data"] == b"%d" % done
        if done == 1:
            tenant.fail_over()


def test_celery(tenant):
    app = celery.Celery(broker=tenant.url, backend=tenant.url)

    def squares():
        results = [app.send_task("applications.square", [number]) for number in range(20)]
        wait(lambda: all(result.ready() for result in results))
        return [result.get() for result in results]

    with tenant.running("celery", "-A", "applications", "worker", "--pool", "solo",
                        "--without-heartbeat", "--without-mingle", "--without-gossip") as wait:
        assert squares() == [number * number for number in range(20)]
        wait(lambda: not tenant.client.exists("unacked"))
        tenant.fail_over()
        assert squares() == [number * number for number in range(20)]
    gc.collect()  # A result unsubscribes when it is freed, and needs the cluster for that.


def test_rq(tenant):
    queue = rq.Queue(connection=tenant.client)

    def check_squares():
        jobs = [queue.enqueue(applications.square, number) for number in range(5)]
        wait(lambda: all(job.is_finished for job in jobs))
        assert [job.result for job in jobs] == [0, 1, 4, 9, 16]

    with tenant.running("rq.cli", "worker", "--url", tenant.url) as wait:
        check_squares()
        wait_until(lambda: rq.Worker.all(queue=queue)[0].get_state() == "idle")
        tenant.fail_over()
        check_squares()


@pytest.mark.release_only
def test_bullmq(tenant, node_clients):
    with subprocess.Popen(["timeout", "120", "node", "jobs.js", tenant.url], cwd=node_clients,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:
        def squares():
            print(10, file=node.stdin, flush=True)
            return json.loads(node.stdout.readline())

        assert squares() == [number * number for number in range(1, 10)]
        tenant.fail_over()
        assert squares() == [number * number for number in range(1, 10)]


@pytest.mark.parametrize("library", ["celery", "rq"])
@pytest.mark.parametrize("starts_at_it", [False, True])
def test_a_worker_that_meets_the_quota_runs_every_job(tenant, tmp_path, library, starts_at_it):
    folder = tmp_path / "jobs"
    folder.mkdir()
    for number in range(8):
        if library == "rq":
            rq.Queue(connection=tenant.client).enqueue(applications.note, str(folder), number)
        else:
            celery.Celery(broker=tenant.url).send_task("applications.note", [str(folder), number])
    command = (["rq.cli", "worker", "--url", tenant.url] if library == "rq" else
               ["celery", "-A", "applications", "worker", "-P", "solo", "--prefetch-multiplier=1"])
    if starts_at_it:
        tenant.reach_quota()
    with tenant.running(*command) as wait:
        wait((folder / "0").exists)
        if not starts_at_it:
            tenant.reach_quota()
        (folder / "go").touch()
        wait(lambda: all((folder / str(number)).exists() for number in range(8)))


@pytest.mark.release_only
def test_bullmq_at_the_quota(tenant, node_clients):
    @contextlib.contextmanager
    def producer():
        def add(job):
            print(job, file=node.stdin, flush=True)
            return node.stdout.readline().strip()

        with subprocess.Popen(["timeout", "120", "node", "flows.js", tenant.url], cwd=node_clients,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as node:
            yield add

    with producer() as add:
        assert [add(f"early-{number}") for number in range(20)] == ["added"] * 20
    tenant.reach_quota()
    subprocess.run(["node", "drain.js", tenant.url, "20"], cwd=node_clients, timeout=60, check=True)
    with producer() as add:  # It sends its script's text only with the first.
        assert "its limit" in add("refused")
        tenant.cluster.run("db", "set", "acme", "--max-bytes", "1GiB")
        wait_until(tenant.takes_writes)
        assert add("late") == "added"
    assert tenant.client.exists("bull:q:late")
