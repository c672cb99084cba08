# 30.21: In a split, no shard listed the child's keys

**Found by** a test of cluster clients on real processes, by a model that had not written them.

A cluster client sends `SCAN`, `KEYS` or `DBSIZE` to every shard, and each host answered for the partitions that it leads. The map names a child a moment before the child has a primary. In that moment no host answered for it, and a client with a current map got 50 of 100 keys, with no error.

**Fix.** A host leaves a partition out only if it has just found that another host is named as its primary (`redis/listed_slots.h`). It looks as `CLUSTER SLOTS` does, so the two agree. While some slots are nobody's, `KEYS`, `DBSIZE` and `RANDOMKEY` wait, and get `TRYAGAIN` after 5 s. `SCAN` may give a key twice, so every shard covers those slots. A host that leads a child which its map lacks waits for the map.

| not built | why |
| --- | --- |
| Every host takes a child with no primary | `DBSIZE` would count it once for each shard |
| The parent's primary takes it | Another member may have won it a moment ago, and both would count it |

**Test.** `ClusterClientTest.NoShardLeavesOutAChildThatHasNoPrimaryYet`.

**Cost.** Such a command, or a scan's first page, asks the primaries of the other partitions, at most once in 100 ms. A frozen one holds it up until it is replaced.

As in Redis Cluster, `KEYS` and `DBSIZE` by a map that is out of date can still miss a slot that has gone to a host which the client does not ask.
