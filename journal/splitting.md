# Splitting

A partition must be split while it serves, with a pause of under 0.3 s whatever its size, and leave no deleted value in the other half.
[The manual](../docs/splitting.md) has the steps. This page has the choices.

## The child is a clone whose source has stopped changing

| option | cost |
| --- | --- |
| The parent holds its writes, flushes, and commits an edit. Each replica starts the child from exactly that manifest | The first design. Every replica must keep that manifest and its files until the child has committed, across restarts, and a follower that catches up by a snapshot never sees it |
| **The edit comes first. The ceded keys then can't change, so any later snapshot will do** | No rewrite of the parent may begin until the child has committed |

The second needs no hold, and no new state in a replica. The child's election, first commit and catching up are those of a clone. Replication changed in three
places: a replica links what it would fetch, goes into its parent's folder, and does not wait for a third member before its first commit.

Rewrites could go on during a cession if they kept the ceded keys. But then `purged_through` could not move, and it is also what schedules the next rewrite. A second
time for each slice, loose file and loan was not worth it for a state that lasts about 0.1 s. The price: if etcd fails just then, the parent's purges wait for it, and say so.

The cession ends by the parent's settings, and not by a call. So a clone or a restore that caught one under way ends it by itself.

## One time, and no flag on each slice

A slice may hold foreign keys if its `purged_through` is no later than `shared_through`. A flag would have to pass through every flush, join and cut, and be set again
on a rewrite that was in the pool during the cession. The time needs only one rule: nothing but a rewrite that drops those keys may move it on.

The plan was to forbid purging by expiry for such slices. All slices of a queue or a cache would then have needed a rewrite at once. Instead a merged or folded run keeps the
time of its oldest part, so expiry still works, and claims nothing too early.

## Foreign keys go with the next rewrite

Counting them as dead space would free the disk sooner. But half of every slice would be dead on both sides, so a tenant with 200 partitions would send the pool 1,600 jobs at once.
They count only at a quota or on a full disk. The price is that a partition that moves soon after a split copies all of its parent's files.

Sizes are estimated by numbers of slots, which add up exactly. A sample would see hash tags, but 128 samples err by about 2% of the files, and that is a third of one partition in sixteen.

## The pause

The longest wait of one client's `INCR` of a departing key, on three real hosts with TLS. The machine had 32 cores and a load average of 50 to 120, and its disk synced 70 MB/s.
Each figure is one split, so they show only the order of things. With no split that wait was 20 to 85 ms.

| | waits, in ms |
| --- | --- |
| 10 MB, no other writer | 93, 111, 202, 115 |
| 400 MB, no other writer | 164, 174, 259, 264 |
| 200 MB and two pipelines writing about 14 MB/s: as first built | 1,870, 1,870, 3,433, 151 |
| with its flushes due at once, and the last one folding nothing | 859, 386, 344, 412; 749, 377, 279 |
| and with writers slowed when a flush does not halve the backlog | 963, 235, 377; 149, 330, 373 |
| and slowed too while the cession waits for the editor | 105, 189, 398; 299, 273, 132 |

The guess was that a few flushes beforehand would leave nothing for the last. They were paced like any other, over up to 4 s. Hurried, they still only matched the writers on that disk,
and left 7.7 MB. Of one pause of 149 ms, the cession took 7 ms, a flush of 0.9 MB 90 ms, the last links 8 ms, the election 17 ms and the first commit 28 ms.

Giving the child the parent's unflushed log would take the flush out of the pause. It was not built: foreign keys would then be in memtables, and could be flushed into a slice that had been purged.

From 1 to 200 partitions took 12 s, and on to 1,024 another 57 s, with 5,000 keys on four hosts of that machine.

## What the simulation missed

On real disks the first link stopped every host that made it. `os::Custody` knew of no way to get a name but to create or rename a file, and took the folder for a mixture of two.
The simulated disk has no custody. Nor are its flushes slow enough to show the long pauses above.

Two more needed an operator to accept loss on a replica that had been away during a split. Its manifest had never ceded, so the parent listed and kept the child's keys for good (16.124).
A partition now owns only what both its manifest and its record say. Or a rebuild put back its record as an ordinary database's, which knew of no children (16.127). The controller now gives it its map again.

## What is left

- `auto` halves by slots, blind to where the bytes are. One huge hash tag is found only after up to 14 splits, each followed by a rewrite, and leaves as many empty partitions. `why` names the slot only then.
- A disk counts a shared file once for each name, in its ballast and in what the controller thinks it holds.
