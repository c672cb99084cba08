# Where the promises stop short of the saved list, and why

[The audit](audit.md#promises-that-had-fallen-below-the-list) found four limits that had no proof beside them. Each was looked at again, for a fix or for the reason that there is none.

## B4: deadlines on slow disks and links need an interval of 20 minutes

The allowed lateness is 0.05 N + 5 s. A rewrite must sync a file on each replica and then commit an edit, and a new primary must first win an epoch and commit. Each of those takes at least one sync or round trip,
and the faults put no bound on either. Beginning earlier does not help, since the disk may turn slow just after the rewrite has begun. So for every N, some disk is too slow for any program.

That proves that there is a limit, but not that it lies at 20 minutes. That is only where the project's slowest test disks and links pass. Lateness at shorter intervals therefore stays among the known issues, as 11.12.

## B4: five waves in a row may make a rewrite 0.1 N late

B4 ends where the pool refuses, and these rewrites are late because it does: a pool of 2.6 times the load keeps them on time. On a pool of 2.0 they could be on time only by going early, which is waste.
[A perfect rule needs 2.1](waves.md#where-a-displaced-slice-goes) to be on time and waste under 2%, so on that pool no scheduler keeps both B4's bound and B7. The gap between 2.1 and 2.6 is this scheduler's own.

## C5: one machine's `purged_through` is unknown after a reboot

In one run the clock is right, and the machine is off for `d` plus a minute. In another the clock is `d` fast at a rewrite and a later delete, the machine is off for `2d` plus a minute, and the clock is put right meanwhile.
The disk and every reading are the same in both, since the time since boot begins again. So a figure that survives is false in the second run, for a large enough `d`.

One wrong clock is among the faults, so C5 and P3 exclude each other here. P3 was kept, since a false figure does harm and a missing one costs a `db purge`. With a second machine's clock, both hold.

## P1: what can't be divided of a damaged log stays

A host's databases share a log. Where damage hides whose a record is, the same bytes may be one tenant's deleted value, or the only copy of another's acknowledged write. Erasing them may destroy what can't be replaced,
and keeping them may miss P1. [They are kept](bugs/12.40-a-log-that-is-set-aside.md), no purge is claimed, and `neap purges` says why. That ends as soon as the replica has caught up from a peer, so it lasts only if there is no peer.

This holds for a shared log. A log for each database would not have the limit, at the price of an fsync for each. Nor would a key for each database and interval, which is a new format.

## Not below the list: a cluster client with an old map

A `/cluster` client sends `KEYS` or `DBSIZE` to each host in its map, and adds up the replies. If a partition has moved to a host that the map lacks, nobody is asked for it.
A host can't know the client's map, which may have come over another connection to another host. If it answered for what it used to lead, a client with a fresh map would count those keys twice.
Each reply is right for its shard, as in Redis Cluster. A plain login covers every slot exactly once. `SCAN` may repeat keys, so it does cover what the host used to lead.
