# 30.27: After a move, ioredis heard each sharded message twice

**Found by** a test of cluster clients on real processes, by a model that had not written them.

Any host served `SSUBSCRIBE`, for good. When the map changes, ioredis subscribes at the slot's new host, and leaves it to the old one to end the old subscription. So it heard everything twice, and its `SUNSUBSCRIBE` reached only the new host.

A real Valkey cluster answers `SSUBSCRIBE` with `MOVED` at the wrong shard. When a slot leaves, it sends one `sunsubscribe` for each channel, with the count of those that remain.

**Fix.** A cluster client gets the same (`redis/shard_channels.h`). Two things come from reading ioredis 6.2 and node-redis 6.4:

- ioredis fetches the map once for a `sunsubscribe`, and does nothing if that is unchanged. A host's `CLUSTER SLOTS` may be 100 ms old. So the notice comes 150 ms after the new primary has answered.
- A busy client learns of the move sooner, from a `MOVED`. So the old host withholds the channel's messages as soon as it no longer leads.

If the slot comes back meanwhile, or no new primary answers in 5 s, a subscriber that has missed a message is disconnected. A child that has yet to get a primary withholds nothing, since it usually stays on its parent's host.

| not built | why |
| --- | --- |
| Close the connection | node-redis would reconnect to the old host, and the client's other channels would have a gap |
| Deliver until the notice | A busy client would hear a quarter of a second's messages twice |
| End the subscription at once, and hold the connection until the notice | node-redis takes a `sunsubscribe` for the reply to any command that it has sent meanwhile |

**Tests.** `ClusterClientTest.AShardChannelIsHeardOnlyWhereItsSlotIsLed` and the two after it, and `test_a_sharded_subscriber_follows_its_slot`, with both libraries.

**Cost.** A cluster client misses the messages from a move until it has subscribed again, 0.2 to 0.3 s with either library on loopback, and `SPUBLISH` counts it meanwhile. Before, one that never fetched a new map missed none. If a child goes straight to another host, the old one withholds only once its own map has the child, which can take 2 s.
