"""Many connections, and many names."""

import contextlib
import os

from cluster import Cluster
from open_bugs import open_bug

CONTROL = bool(os.environ.get("CONTROL"))


@open_bug("20.51")
def test_a_wait_for_33_kb_of_names_is_refused_as_over_128_kib():
    """A worker waits on 3,000 queues whose names have 11 bytes each. The limit is "128 KiB of
    names" (docs/tenants.md, "Limits"), so it must be served, or the manual must give the limit
    that applies. Cause: WaitFor in redis/blocking.cc counts sizeof(WatchedKey) for each key beside
    its name."""
    with contextlib.suppress(OSError), open("docs/tenants.md") as manual:
        if "| 128 KiB of names |" not in manual.read():
            return "the manual gives another limit"
    with Cluster(workers=1, interval="1h") as c:
        c.create("acme")
        with c.connect("acme") as client:
            names = [b"queue:%05d" % i for i in range(1000 if CONTROL else 3000)]
            reply = client.pipeline([("BLPOP", *names, 0.2)])[0]
        assert reply is None, f"{sum(map(len, names))} bytes of names got: {reply}"
