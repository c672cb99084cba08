"""Reports and replies that are wrong."""

import binascii
import contextlib
import itertools
import time

import resp
from cluster import Cluster, PASSWORD
from open_bugs import CONTROL, open_bug
from rig import given

SMALL = dict(interval="20m", memory="64MiB", cache="64MiB")


def key_in(partition, prefix="k"):
    """A key of that entry of `db show`."""
    return next(
        (
            key
            for key in (f"{prefix}{n}" for n in itertools.count())
            if any(
                (
                    first <= binascii.crc_hqx(key.encode(), 0) % 16384 <= last
                    for first, last in partition["slots"]
                )
            )
        )
    )


@open_bug("30.27", every_time=False)
def test_after_a_move_a_cluster_client_hears_each_sharded_message_twice():
    """This client does what ioredis 6.2 does with `shardedSubscribers: true`, which
    docs/partitions.md recommends. It sends SSUBSCRIBE to the shard that has the channel's slot,
    and again to the new one when the map changes. Redis Cluster ends the old subscription, with
    a `sunsubscribe`. A message is heard once. After a move it hears every message twice, for as
    long as it stays connected. The real ioredis does too. It and node-redis send SUNSUBSCRIBE
    to the new shard only, and so go on hearing. CONTROL=1 moves nothing.

    Cause: Subscribe, in redis/subscription_commands.cc, treats a cluster client as any other.
    Nothing ends its subscription when the slot leaves this host, though CLUSTER SLOTS has it
    subscribe elsewhere."""
    with Cluster(hosts=3, workers=1, interval="20m") as c:
        c.create("big", flags=["--partitions", 4])
        partitions = c.show("big")["partitions"]
        for number, partition in enumerate(partitions):
            c.neap("db", "move", partition["name"], "--to", f"host-{number % 2}")
        channel = key_in(partitions[2], "news")
        slot, subscribers = (binascii.crc_hqx(channel.encode(), 0) % 16384, {})

        def follow_the_map():
            entry = next(
                (
                    each
                    for each in c.ask("big/cluster", [("CLUSTER", "SLOTS")])[0]
                    if each[0] <= slot <= each[1]
                )
            )
            if (address := "%s:%d" % (entry[2][0].decode(), entry[2][1])) not in subscribers:
                subscribers[address] = resp.Client(address, "big/cluster", PASSWORD, timeout=1)
                subscribers[address].call("SSUBSCRIBE", channel)

        follow_the_map()
        if not CONTROL:
            c.neap("db", "move", partitions[2]["name"], "--to", "host-1")
        time.sleep(5)
        follow_the_map()
        given(CONTROL or len(subscribers) == 2, "the map did not change")
        c.ask("big", [("SPUBLISH", channel, n) for n in range(20)])
        heard = 0
        for subscriber in subscribers.values():
            with contextlib.suppress(OSError):
                while True:
                    heard += subscriber.read()[0] == b"smessage"
        assert (
            heard == 20
        ), f"20 messages were published 5 s after the move, and the client heard {heard}"
