"""The benchmarks' mixes, against redis-server: a right server passes, and a wrong one fails."""

from dataclasses import replace
from pathlib import Path

import pytest
import redis

import harness
from tools.bench import cold, mixed, wide
from tools.bench.harness import BenchmarkError, Setting
from tools.bench.load import Dataset, Ingredient, running_load

SETTING = Setting(Path(harness.NEAP).parent, Path(), port=0, seed=1)


@pytest.fixture
def server(redis_server):
    return redis.from_url(f"redis://{redis_server}")


@pytest.fixture
def load(redis_server):
    with running_load(SETTING, [redis_server], "--mixes", "--tenants", 2, "--threads", 2) as load:
        yield load


def small(ingredient):
    """With few keys, and short ones trimmed, so that each is soon used in every way."""
    dataset = ingredient.dataset
    # A fast machine would otherwise grow those few strings past the limit on values.
    items = min(ingredient.items, 3) if ingredient.command == "APPEND" else ingredient.items
    return replace(ingredient, items=items,
                   dataset=replace(dataset, keys=6, trim_to=min(dataset.trim_to, 8)))


COLD = cold.data_of(SETTING, 100)
WORKLOADS = {
    **{f"wide-{scene.connections}": [*scene.fill, *scene.writes.values(), *scene.reads.values()]
       for scene in wide.SCENES},
    **{name: [*workload.fill, *workload.mix, *workload.read_back] for name, workload in
       [("mixed-reads", mixed.MOSTLY_READS), ("mixed-writes", mixed.MOSTLY_WRITES)]},
    "cold": [*COLD.fill, *COLD.reads.values(), COLD.mget]}


@pytest.mark.parametrize("name", WORKLOADS)
def test_a_right_server_passes(load, name):
    mix = [small(ingredient) for ingredient in WORKLOADS[name]]
    outcomes = [load.take("sweep", mix=mix), load.take("run", mix=mix, seconds=0.2, pipeline=4),
                load.take("run", mix=mix, seconds=0.05, turns="threads"),
                load.take("run", mix=mix, seconds=0.2, rate=1000), load.take("sweep", mix=mix)]
    assert all((outcome["wrong"], outcome["failed"]) == (0, 0) for outcome in outcomes)
    assert outcomes[-1]["writes"]["count"] > 0


@pytest.mark.parametrize("write, spoil, read", [
    ("SET", "SETRANGE {} 50 garbled", "GET"),
    ("MSET", "DEL {}", "MGET"),
    ("INCR", "INCR {}", "MULTI"),
    ("HSET", "HSET {} field:1 other", "HGETALL"),
    ("ZADD rising", "ZPOPMIN {}", "ZRANGE"),
    ("LPUSH", "LMOVE {0} {0} LEFT RIGHT", "LRANGE"),
    ("XADD", "XTRIM {} MAXLEN 2", "XRANGE"),
    ("SADD", "SET {} other", "SISMEMBER"),
])
def test_one_wrong_answer_fails_the_run(load, server, write, spoil, read):
    dataset = Dataset("some", 18)
    load.take("sweep", mix=[Ingredient(write, dataset, 3)])
    load.take("sweep", mix=[Ingredient(read, dataset, 3)])
    server.execute_command(*spoil.format(server.randomkey().decode()).split())
    with pytest.raises(BenchmarkError, match="1 wrong answers"):
        load.take("sweep", mix=[Ingredient(read, dataset, 3)])


def test_failed_requests_are_misses_and_later_answers_are_still_checked(load, server):
    counters = [Ingredient("INCR", Dataset("counter", 4))]
    load.take("sweep", mix=counters)
    server.config_set("maxmemory", 1)
    load.begin("run", mix=counters, seconds=50, rate=1000, misses_allowed=10)
    outcome = load.end("run", may_fail=True)
    assert outcome["gave_up"]
    assert outcome["failed"] > 10
    server.config_set("maxmemory", 0)
    assert load.take("sweep", mix=counters)["writes"]["count"] == 4
    for key in server.keys():
        server.incr(key)
    with pytest.raises(BenchmarkError, match="4 wrong answers"):
        load.take("sweep", mix=counters)
