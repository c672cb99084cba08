"""Faults that strike a busy fleet, or a whole zone."""

import http.client
import json
import random
import ssl
import statistics
import time

from cluster import Cluster, background, wait_for
from open_bugs import open_bug


def fleet(c, count):
    names = [f"t{i}" for i in range(count)]
    c.create(*names)
    return names


def pauses(c, names, through, fault):
    """Calls fault() while each database is written to through one of those hosts. Returns the
    longest wait of each for an OK."""
    longest = {}

    def writer(db):
        client = c.connect(db, random.choice(through))

        def write(stop):
            while not stop.wait(0.05):
                began = time.monotonic()
                wait_for(
                    lambda: client.call("SET", "probe", 1), 30, f"{db} takes a write", pause=0.01
                )
                longest[db] = max(longest.get(db, 0), time.monotonic() - began)
            client.close()

        return write

    with background(*map(writer, names)):
        time.sleep(1)
        fault()
        time.sleep(2)
    return list(longest.values())


def etcd_leader(c):
    context = ssl.create_default_context(cafile=c.dir + "/credentials/ca.pem")
    context.load_cert_chain(c.dir + "/credentials/cert.pem", c.dir + "/credentials/key.pem")
    for node in c.nodes("etcd"):
        link = http.client.HTTPSConnection(
            node["client"].removeprefix("https://"), context=context, timeout=5
        )
        link.request("POST", "/v3/maintenance/status", "{}")
        status = json.load(link.getresponse())
        if status["leader"] == status["header"]["member_id"]:
            return node["name"]


@open_bug("13.5", every_time=False)
def test_a_zone_that_takes_etcds_leader_with_it_stops_databases_for_5_s():
    """One zone of three is cut off, with etcd's leader in it. etcd has a new one within 2 s, and
    every database has two copies left. So all serve within the 4 s that a request may last. It
    shows in about half of the tries, so there are four."""
    for _ in range(4):
        with Cluster(hosts=9, zones=3, etcd_members=3, interval="7d") as c:
            names, hosts = fleet(c, 300), c.json("host", "list")
            zone = [host["name"] for host in hosts if host["zone"] == hosts[0]["zone"]]
            leader = etcd_leader(c)
            waits = pauses(
                c,
                names,
                [name for name in c.names("host") if name not in zone],
                lambda: c.pause(*zone, leader),
            )
            late = sum(wait > 4 for wait in waits)
            assert not late, (
                f"{late} databases of 300 took no write for over 4 s, and one for"
                f" {max(waits):.1f} s. The quickest half took {statistics.median(waits):.1f} s at"
                " most"
            )
