"""Clients that send more than a host can take. Only those that don't wait may be refused."""

import queue
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PASSWORD, split_address
from resp import encode, is_error, log_in
from tools.local_cluster import wait_until

# Far slower to run than to send, on any machine.
SLOW_INCR = "for i = 1, 500000 do end return redis.call('INCR', KEYS[1]) --" + "." * 200


@pytest.mark.release_only
def test_a_crowd_is_refused_through_a_fault_and_a_bulk_load_beside_it_is_not(cluster):
    cluster.create("acme")
    cluster.run("db", "move", "acme", "--to", "host-0")
    refused, stop = threading.Event(), threading.Event()

    def send(client, key, sent):
        while not stop.wait(0.005):
            client.socket.sendall(encode("EVAL", SLOW_INCR, 1, key))
            sent.put(True)
        sent.put(False)

    def check(client, key, sent):
        count = unknown = 0
        while sent.get():
            reply = client.read()
            if is_error(reply, "TRYAGAIN overloaded"):
                refused.set()
            elif is_error(reply, "ERR outcome unknown"):
                unknown += 1
            elif not is_error(reply, "TRYAGAIN"):
                assert reply[0] == ":" and count < reply[1] <= count + 1 + unknown
                unknown -= reply[1] - count - 1
                count = reply[1]
        _, stored = wait_until(lambda: (got := client("GET", key))[0] == "$" and got)
        assert count <= int(stored) <= count + unknown

    with ThreadPoolExecutor(16) as pool:
        crowd = [(log_in(cluster, "acme"), f"count:{n}", queue.Queue()) for n in range(8)]
        jobs = [pool.submit(job, *member) for member in crowd for job in (send, check)]
        try:
            wait_until(refused.is_set, timeout=120)
            host, port = split_address(cluster.node("host-0")["client"])
            piped = subprocess.run(
                ["redis-cli", "-h", host, "-p", str(port), "--user", "acme", "--pass", PASSWORD,
                 "--pipe", "--pipe-timeout", "0"], capture_output=True,
                input=b"".join(encode("SET", n, "v" * 200) for n in range(10_000)))
            assert b"errors: 0, replies: 10000" in piped.stdout
            cluster.kill("host-2")
            refused.clear()
            wait_until(refused.is_set, timeout=120)
        finally:
            stop.set()
    for job in jobs:
        job.result()
