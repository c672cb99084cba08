# Checks of the hot paths

A second reader tried to break [rounds](rounds.md), [cold reads](cold-reads.md) and [the replay off the loop](peak-faults.md), above all where they meet each other
and [patches](logged-edits.md). Both bugs were found by reading, and are fixed. Their tests are in `tests/host/rounds_test.cc`.

## What broke

**15.110: one member of a round took what another had pushed for a blocked client.** A command gives way only to clients whom a *logged* put has woken. A pipeline is cut
for that reason, but never before its first step. So another connection's `LPOP` took the job, or its `XTRIM` removed the entry, and the blocked client got nothing.
On real processes, with both in one turn, that happened 20 times in 20. Such a member now leaves the round, by the rule that cuts a pipeline. Pushes still share one.
An earlier test of this passed on its single try, so the new one makes eight.

**15.111: an abandoned write undid a newer one.** A member that a forwarded round leaves out hears so only once the round has committed. If that was slow, its client
might have gone and written again, and yet it was sent on alone. That wait now counts as one for a primary does, so the client must still be there.
The whole-cluster simulation allows such a write 6 s, which is longer than a round can take.

## What held

| tried | result |
| --- | --- |
| 56 connections on three hosts, with `--cache 1MiB` and `NEAP_RESTLESS`, each compared with Redis. They sent small changes to strings and collections, short `MULTI` blocks, and cold reads. Their scripts wrote, and then had to leave their round for a cold key, a large reply or their time. Meanwhile there were purges, moves and kills | 929,000 commands, and no wrong answer or crash |
| The same without `NEAP_RESTLESS`, through six `SIGTERM`s of the primary. In each of the two runs, a follower was also paused for 2 s just after the primary was killed; whether that met its replay is not known | 538,000 commands, likewise |
| The same from 0.3, through a rolling upgrade, `--finish` and purges | 473,000 commands, likewise |
| A third of 12,000 uncompressed keys deleted and purged, under cold reads | No file or open descriptor of a node had their names or their values' marks |
| 300 places damaged in the primary's run, and then 150 in each copy, in different parts, under cold reads | All copies were mended. Of 447,000 reads, 24 got `TRYAGAIN`, and none was wrong |
| Blocks in a pipeline against the same sent one by one, local and forwarded: replies and writes of over 64 MiB, errors, `DBSIZE`, `XREAD`, 500 steps | The same replies |

These were only read, and nothing was found: the lifetimes of a ring's buffers and files when a read is cancelled, the replay's memtable when its primary is deposed,
and revoked logins, quotas and partitions in a round.

Not tried: salvage of the new layout, `O_DIRECT`, and a build with ThreadSanitizer.
