# 32.102, 32.103 and 32.104: what was the host's was each shard's

The first was found by reading, and the others by running the existing tests with three shards.

**The cause.** A `Shard` has one of everything that a host with one loop has. Whatever is not a database's state was thereby multiplied, or cut into fixed parts.

| bug | how it showed | the fix | the tests |
| --- | --- | --- | --- |
| 32.102 | With N shards, a host ran N times as many elections, replays, handovers, uploads and jobs on large values | Permits are divided four times a second, and the shards that are using theirs get most. One large job may need half of the memory for those, so they claim it from the main loop | `ShardsPermits.*` |
| 32.103 | A host with 20,000 descriptors and three shards refused a tenant's connections from about the 3,000th. With one loop it takes 10,000 | The main loop gives out every connection, so it counts them, and tells the shard with each how much room the others leave | `ShardsConnections.*`, and `test_ten_thousand_connections` with `NEAP_SHARDS=3` |
| 32.104 | One shard knew that the catalog was only slow. A login on another dialled 65 hosts to look for its database | The main loop passes that on, four times a second | `FirstVisits.ACatalogThatIsKnownToBeSlowIsNotGivenUp` under `make test-shards` |

**The options for permits.** Equal parts would leave a lone large tenant one upload at a time, of eight. Asking the main loop for each would be exact, but changes every place that takes one.

**The cost.** A shard that has been idle has a quarter of an equal part for its first 0.25 s. Each has at least one permit of a kind, so with more shards than permits the host still has more than with one loop.
A closed connection counts against other shards for 0.25 s.
