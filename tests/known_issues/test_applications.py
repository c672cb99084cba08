"""What applications meet in ordinary use."""

import random

from cluster import Cluster, cpu_seconds
from open_bugs import open_bug


def at_primary(c, db="acme"):
    return c.connect(db, c.settled(db)["primary"], timeout=60)


@open_bug("14.2")
def test_a_few_bits_of_one_bitmap_are_too_much_for_a_transaction():
    """Adding an item to a Bloom filter sets seven bits of one value, in one MULTI. That leaves 10
    MB written, which is within the limit of 64 MiB (docs/tenants.md, "Limits"), so it commits. So
    do many small changes to one small hash."""
    bits = 80_000_000
    with Cluster(interval="7d") as c:
        c.create("acme")
        with at_primary(c) as k:

            def refusal(commands):
                reply = k.pipeline([("MULTI",), *commands, ("EXEC",)], batch=2000)[-1]
                return isinstance(reply, Exception) and reply

            k.call("SETBIT", "seen", bits - 1, 1)
            refused = refusal(("SETBIT", "seen", at, 1) for at in random.sample(range(bits - 1), 7))
            assert not refused, f"seven SETBITs on a bitmap of 10 MB: {refused}"
            assert k.call("BITCOUNT", "seen") == 8, "some of the bits are not set"
            k.call("HSET", "profile", "about", "x" * 2900)
            refused = refusal([("HINCRBY", "profile", "views", 1)] * 25_000)
            assert "too much" not in str(refused), f"25,000 HINCRBYs on a hash of 3 KB: {refused}"


@open_bug("14.3", every_time=False)
def test_popping_from_a_stored_set_makes_the_next_pops_slow():
    """One member of a set costs the same at any size (docs/tenants.md, "Collections"), and
    whatever was popped before. A tenth of this set is popped, 2,000 at a time. The last batches
    take about the processor time of the first."""
    size, batch = 200_000, 2000
    with Cluster(interval="7d") as c:
        c.create("acme")
        pid = c.node(c.settled("acme")["primary"])["pid"]
        with at_primary(c) as k:

            def cost():
                before = cpu_seconds(pid)
                assert isinstance(
                    reply := k.pipeline([("SPOP", "pages", batch)])[0], list
                ), f"SPOP of {batch}: {reply}"
                return cpu_seconds(pid) - before

            k.all(
                (
                    ("SADD", "pages", *(f"page:{n}" for n in range(at, at + 1000)))
                    for at in range(0, size, 1000)
                ),
                batch=5,
            )
            c.confirmed("db", "purge", "acme", "--wait")
            costs = [cost() for _ in range(10)]
            assert min(costs[-3:]) < 4 * costs[0] + 0.05, (
                f"the first SPOP of {batch} takes {costs[0]:.2f} s of the primary's processor, and"
                f" the eighth to tenth {min(costs[-3:]):.2f} s or more"
            )
