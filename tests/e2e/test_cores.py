"""Hosts whose connections keep moving between threads, under load that checks every answer.

With `make test PRESET=tsan`, this is what shows ThreadSanitizer the desks.
"""

import json
import re
import subprocess
from pathlib import Path

import pytest

import harness
from tools.local_cluster import wait_until

TENANTS = [f"tenant-{number}" for number in range(3)]


def metric(cluster, name):
    pages = map(cluster.get, cluster.names("host"))
    return sum(float(re.search(rf"^neap_host_{name} (\S+)", page, re.M)[1]) for page in pages)


@pytest.fixture
def restless(start_cluster, monkeypatch):
    """Its caches hold little of the data, and its files are rewritten every few seconds."""
    monkeypatch.setenv("NEAP_RESTLESS", "true")
    monkeypatch.setenv("NEAP_CORES", "3")
    cluster = start_cluster("--tls", "--cache", "1MiB", "--interval", "5s")
    cluster.run("db", "create", *TENANTS, "--password", harness.PASSWORD)
    return cluster


@pytest.fixture
def take(restless):
    command = [Path(harness.NEAP).with_name("neap-load"),
               *(node["client"] for node in restless.nodes("host")), "--sentinel", "--tls",
               "--credentials", restless.dir / "credentials", "--password", harness.PASSWORD,
               "--tenants", str(len(TENANTS)), "--size", "8MiB", "--value-bytes", "200",
               "--connections", "12"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as process:
        def take_step(step, meanwhile=lambda: None, **fields):
            print(json.dumps({"step": step, **fields}), file=process.stdin, flush=True)
            meanwhile()
            outcome = json.loads(process.stdout.readline())
            assert outcome["wrong"] == 0, outcome["first_wrong"]
        try:
            yield take_step
        finally:
            process.kill()


def test_desks_answer_rightly_through_rewrites_and_a_handover(restless, take):
    take("fill")

    def answered_at_desks():
        take("run", seconds=1, write_share=0.1)
        take("run", seconds=1, write_share=0.01, pipeline=8)
        return metric(restless, "desk_commands_total") > 0

    wait_until(answered_at_desks, 120)
    take("run", seconds=3, write_share=0.1,
         meanwhile=lambda: restless.run("db", "purge", TENANTS[0], "--wait"))
    take("run", seconds=3, write_share=0.1, meanwhile=lambda: restless.terminate("host-0"))
    restless.up()
    take("read_back")
    take("disconnect")
    wait_until(lambda: metric(restless, "desks") == metric(restless, "desk_connections") == 0)
