# 30.27: After a move, ioredis hears each sharded message twice (open)

**Found by** a test of cluster clients on real processes, by a model that had not written them.

**Cause.** Any host serves `SSUBSCRIBE`, for good. When the map changes, ioredis subscribes at the slot's new host, and leaves it to the old one to end the old subscription. So it hears everything twice, and its `SUNSUBSCRIBE` reaches only the new host.

**Tried,** in 068512c7 and 95d12c55: what a Valkey cluster does. A cluster login's `SSUBSCRIBE` got `MOVED` at the wrong host. When a slot left a host, that host withheld its channels' messages at once, and pushed a `sunsubscribe` for each, 150 ms after the new primary had answered.
ioredis 6.2 and node-redis 6.4 followed a single move, with no duplicates, and missed about a quarter of a second's messages.

**Undone,** because common clients went silent after a move, with their connections open. That is worse than duplicates, and Neap moves primaries by itself.
These were found by a test of real client libraries by a model that had not written the fix. 0.6 passes all three.

| bug | client | goes silent when | why |
| --- | --- | --- | --- |
| 31.212 | node-redis 6.4 | two primaries change places (49 of 300 channels), or it subscribes to others during one move | It takes the `sunsubscribe` for the reply to any command in flight, and so never moves that channel |
| 31.213 | ioredis 5.11, node-redis 5.12 | one primary moves | Neither subscribes again after a `sunsubscribe`. A real Valkey cluster silences them too |
| 31.214 | ioredis 6.2 | a primary moves away and back while the client stalls | It fetches the map once, finds it unchanged, and does not subscribe again |

The fix's tests missed these because they used only the pinned versions, one channel, and one move at a time.

| not built | why |
| --- | --- |
| Close the connection | node-redis would reconnect to the old host, and the client's other channels would have a gap |
| Deliver until the notice | A busy client would hear a quarter of a second's messages twice, and the notice would still silence those above |
| End the subscription at once, and hold the connection until the notice | It meets 31.212 too |
| Close only ioredis's connections, which it names `ioredis-cluster(ssubscriber)` | By its source, 5.11 and 6.2 then subscribe anew, even if the map is unchanged. But every channel on that connection would miss messages at each move, also for a client that today hears each once |
| End the old subscription when the same client subscribes at the new host | Nothing ties a client's two connections together. Processes on one machine have the same address and name |
