# 25.36 and 25.37: `CLUSTER` named only primaries

**Found by** trying faults that others have reported of cluster clients.

| bug | how it showed |
| --- | --- |
| 25.36 | redis-py keeps only the nodes that `CLUSTER SLOTS` names. When a lone shard's host died, it had nobody to ask |
| 25.37 | At a host that led nothing, `CLUSTER NODES` had no `myself`, and `redis-cli --cluster check` crashed. `CLUSTER MYID` was missing |

**The fix.** A follower that leads none of the tenant's partitions is listed as a replica of one shard. So is the host that answers, if it is not listed otherwise.

**What lost.** Listing each partition's real followers. One address would then be a primary and a replica at once, which no Redis is. A client that keeps one role for each node could leave a shard out of its scans.

**redis-py 4.3.4 still fails,** for two reasons of its own. It deep-copies a lock when it dials a dead node again. With that patched, it kept the new primary's old role, and found no primary.
For the sake of that version, `CLUSTER SLOTS` names replicas only while there is one shard. No later version was tried.

**The tests.** `ClusterClientTest.TheFollowersOfALoneShardAreListed` and `EveryHostIsInItsOwnListOfNodesOnce`. With real clients, `test_a_cluster_client_outlasts_the_host_of_a_lone_shard` (ioredis) and `test_redis_cli_can_check_the_cluster_at_any_host`.
