"""The load generator, against redis-server: it passes a right server and catches a wrong one."""

import json
import subprocess
from pathlib import Path

import pytest
import redis

import harness


@pytest.fixture
def server(redis_server):
    return redis.from_url(f"redis://{redis_server}")


@pytest.fixture
def take(redis_server):
    program = Path(harness.NEAP).with_name("neap-load")
    with subprocess.Popen([program, redis_server, "--tenants", "10", "--families", "2",
                           "--size", "1MiB", "--connections", "30", "--threads", "2"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        def take_step(step, **fields):
            print(json.dumps({"step": step, **fields}), file=process.stdin, flush=True)
            return json.loads(process.stdout.readline())
        yield take_step


def test_a_right_server_passes(take, server):
    filled = take("fill")
    assert filled["writes"]["count"] == sum(db["keys"] for db in server.info("keyspace").values())
    for outcome in (take("run", seconds=0.5, rate=4000), take("run", seconds=0.2, pipeline=8)):
        assert (outcome["wrong"], outcome["failed"]) == (0, 0)
        assert outcome["reads"]["count"] > 0
        assert outcome["writes"]["count"] > outcome["quiet_writes"]["count"] > 0
    checked = take("read_back")
    assert (checked["wrong"], checked["reads"]["count"]) == (0, filled["writes"]["count"])


def test_stale_lost_and_swapped_values_are_caught(take, server):
    take("fill")
    stale, lost, swapped = server.keys()[:3]
    old = server.get(stale)
    take("fill")
    server.set(stale, old)
    server.set(swapped, server.getdel(lost))
    assert take("read_back")["wrong"] == 3
