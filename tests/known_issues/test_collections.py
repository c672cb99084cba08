"""The purging of large collections."""

import contextlib
import itertools
import os
import time

import resp
from cluster import background, files, parallel, purge_bound
from open_bugs import open_bug
from rig import Rig

TRIGGER = not os.environ.get("CONTROL")
LARGE, SMALL = (
    b"v" * 1600,
    b"v" * 1400,
)  # A list of over 1.5 KiB keeps its elements in the hidden family.


def pusher(c, db, host, number, element, batches=None, batch=32):
    """A client that makes new lists of one element each, in pipelines."""

    def push(stop):
        one = resp.encode(("RPUSH", b"list:%03d:##########" % number, element)).replace(
            b"##########", b"%010d"
        )
        with c.connect(db, host) as client:
            for at in itertools.islice(itertools.count(0, batch), batches):
                if stop and stop.is_set():
                    break
                client.sock.sendall(b"".join(one % i for i in range(at, at + batch)))
                for _ in range(batch):
                    client.file.readline()

    return push


def holds(path, marker):
    with contextlib.suppress(OSError), open(path, "rb") as f:
        return marker in f.read()


@open_bug("20.56", every_time=False)
def test_many_large_collections_beside_a_busy_tenant_are_late_in_every_interval():
    """An overwritten hash is in no file 1.05 N + 5 s later. There is no fault, and the database
    and the pool are idle. A rewrite of members begins with Orphans::Reap, which makes three
    lookups for each collection in the slice, and yields the loop after every 16. Jobs::Measure
    times only the part in the pool. So JobSize neither cuts the slice for the search nor starts it
    early, and a collection that ends just after the search has passed it stays for N plus all of
    the next."""
    interval, lists = 12, 1_200_000
    with Rig(interval="1h", compression="lz4", memory="512MiB", cache="256MiB") as c:
        c.create("acme", "other")
        primary = c.settled("acme")["primary"]
        for db in "acme", "other":
            c.neap("db", "move", db, "--to", primary)
        secrets = [os.urandom(32) for _ in range(5 * interval)]
        c.ask(
            "acme",
            [
                ("HSET", f"h{i}", "secret", secret, "other", os.urandom(4000))
                for i, secret in enumerate(secrets)
            ],
        )
        parallel(
            lambda n: pusher(
                c, "acme", primary, n, LARGE if TRIGGER else SMALL, lists // 8 // 100, 100
            )(None),
            range(8),
        )
        c.neap("db", "set", "acme", "--interval", f"{interval}s")

        def neighbour(stop):
            batch = b"".join(resp.encode(("INCR", n)) for n in range(500))
            with c.connect("other", primary) as client:
                while not stop.is_set():
                    client.sock.sendall(batch)
                    replies = 0
                    while replies < 500:
                        replies += client.sock.recv(65536).count(b"\n")

        deleted, oldest, late = [], 0, set()
        with background(*[neighbour] * 4):
            c.neap("db", "purge", "acme", "--wait", timeout=200)
            time.sleep(2 * interval)  # Time to cut its slices to suit.
            for i in range(5 * interval):
                c.ask("acme", [("SET", f"h{i}", "new")])
                deleted.append(time.time())
                time.sleep(1)
                now, through = time.time(), c.show("acme")["purged_through"]
                for n, moment in enumerate(deleted):
                    if now - moment > purge_bound(interval) and moment > through:
                        if any(
                            holds(path, secrets[n]) for path in files(c.folder(primary) + "/files")
                        ):
                            oldest = max(oldest, now - moment)
                            break
                if now - through > purge_bound(interval):
                    late.add(through)
        assert not oldest, (
            f"a value was on disk {oldest:.1f} s after its hash was overwritten, with a bound of "
            f"{purge_bound(interval):.1f} s; {len(late)} rewrites were late"
        )
