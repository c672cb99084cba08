"""`neap top`, `neap usage` and the metrics of the busiest tenants, on real processes."""

import contextlib
import csv
import re
import threading

from harness import PASSWORD, refusal
from resp import encode, log_in
from tools.local_cluster import wait_until


@contextlib.contextmanager
def flood(client):
    """Reads without a pause. Yields a list that has an item for each read."""
    stop, replies = threading.Event(), []

    def read():
        while not stop.is_set():
            replies.extend(client.pipeline([["GET", "k"]] * 20))

    thread = threading.Thread(target=read)
    thread.start()
    try:
        yield replies
    finally:
        stop.set()
        thread.join()


def usage(cluster, *flags):
    rows = csv.DictReader(cluster.neap("usage", "--csv", *flags).splitlines())
    return {row["name"]: (int(row["requests"]), int(row["received_bytes"]), int(row["sent_bytes"]))
            for row in rows}


def busiest(cluster):
    return re.findall(r'busiest_requests_per_second{id="(\w+)"', cluster.get("host-0"))


def test_metrics_give_the_busiest_tenants_by_id_and_name_none(cluster):
    """Bug 27.101. Anyone may read them."""
    client = cluster.create("a-tenant")

    def after_a_request():
        client.get("k")
        usage(cluster)  # It ends the period that the metrics are of.
        assert "a-tenant" not in cluster.get("host-0")
        return busiest(cluster)

    assert wait_until(after_a_request) == [cluster.json("db", "show", "a-tenant")["id"]]


def test_a_flood_is_named_and_billed_exactly_through_faults(start_cluster, monkeypatch):
    monkeypatch.setenv("NEAP_RESTLESS", "true")
    monkeypatch.setenv("NEAP_CORES", "3")
    cluster = start_cluster()
    quiet = [f"quiet{number}" for number in range(15)]
    cluster.run("db", "create", "loud", *quiet, "--password", PASSWORD)
    for name in quiet:
        cluster.redis(name).set("k", "v")
    with flood(log_in(cluster, "loud")) as reads:
        top = cluster.json("top")
        assert cluster.neap("top").splitlines()[1].startswith("loud ")
    loud = top["databases"][0]
    assert (loud["name"], loud["connections"], loud["write_p99_s"]) == ("loud", 1, None)
    assert min(loud[key] for key in ("requests_per_s", "cpu_cores", "read_p99_s")) > 0

    usage(cluster)  # It ends the period that the metrics are of.
    assert len(busiest(cluster)) <= 10

    # AUTH came from a guest, but its reply went to the tenant.
    wanted = (len(reads), len(reads) * len(encode("GET", "k")),
              len("+OK\r\n") + len(reads) * len("$-1\r\n"))
    wait_until(lambda: usage(cluster)["loud"] == wanted)

    cluster.kill("host-0")
    assert usage(cluster)["loud"] == wanted
    cluster.terminate("host")
    cluster.up()
    cluster.kill("etcd")
    assert usage(cluster, "--since", "2d")["loud"] == wanted
    assert usage(cluster, "--since", "2001-01-01", "--until", "2001-02-01") == {}
    assert "takes a date" in refusal("usage", "--since", "June", "--cluster", cluster.file)
