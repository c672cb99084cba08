"""One host is much slower than its peers, or is slow at the worst moment."""

import time

from cluster import background
from open_bugs import open_bug
from wired import CONTROL, RATE, Wired, database


@open_bug("21.10", every_time=False)
def test_large_forwarded_replies_fail_a_neighbours_writes():
    with Wired() as c:
        primary, other, _ = database(c)
        c.create("next")
        c.neap("db", "move", "next", "--to", other)
        c.settled("next")
        keys = c.fill("acme", 58, size=1 << 20, host=primary)
        c.flush("acme")
        time.sleep(3)
        RATE.value, writes = 12.5e6, []

        def write(stop):
            with c.connect("next", other, timeout=30) as client:
                while not stop.wait(0.02):
                    began = time.monotonic()
                    writes.append((client.pipeline([("SET", "k", 1)])[0], time.monotonic() - began))

        with background(write):
            time.sleep(1)
            got = c.attempt("acme", "MGET", *keys, host=primary if CONTROL else other, timeout=30)
            time.sleep(3)
        errors, longest = [reply for reply, _ in writes if reply != "OK"], max(
            took for _, took in writes
        )
        assert not errors, (
            f"a neighbour's write took {longest:.1f} s: {errors and errors[0]}; MGET:"
            f" {len(got) if isinstance(got, list) else got}"
        )
        return f"the longest write took {longest:.2f} s"
