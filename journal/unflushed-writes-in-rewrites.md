# Rewriting a slice without flushing its database

## The problem

A rewrite that starts at time P promises that nothing deleted before P is left. Some of those deletes
are still in the memtable. Flushing first is simple, but a flush makes a file in every slice that was
written, so a busy database of S slices would make about S² files in an interval. S is 8,000 for a
large tenant.

## Options

These were weighed on paper; only the last was built.

- **Flush at most every N/100, and date the rewrite from the last flush.** Still up to 100 files for
  each slice in an interval, where flushing by age makes about 7. It also moves `purged_through` up to
  0.01 N before the trigger, which the scheduler would see as a slice that has slipped off its phase.
- **Flush only that slice first.** One more file on three disks, and one more commit, for every
  attempt, refused ones too.
- **Hand the slice's part of the memtable to the job as a run in memory.** No file and no commit.

The hard part of the last is the flush that follows. It must not write the tombstones that the rewrite
has just purged, because they hold the deleted keys' names. The first plan was to look each tombstone
up and drop it if the files have no older version, at the price of a read for each. It turned out that
no lookup is needed:

- If the key lies between the output's first and last keys, and was logged before the rewrite took its
  inputs, the output already accounts for it. The slice stores that log index until the next flush.
- If it lies outside every run, a tombstone hides nothing and can go.

The index alone is not enough. When a slice's least key is purged its bound moves up, and keys that
its rewrite never saw now belong to a neighbour that may have a later index.

A flush can also come while the job runs. It has to store the tombstones, in case the job fails, but
they must not outlive a job that succeeds. So it stores the job's own in-memory run, and adds it to
the job's inputs.

## What it costs

A manifest is no longer one moment of its database, except right after a flush. Backups and clones
go through `Engine::TakeSnapshot` for that reason.

No commit precedes a job either. The design first had one, to fix the time to expire by. But the edit
that installs the output is logged after that time and after those writes, so if it commits they have.

## How it was checked

The random test reads every byte of every run after every edit, and compares each key's name and
each value with the time at which the model last needed it. It passed 2,400 seeds at its first run,
which proved little, so 14 bugs were planted, one at a time, and given 300 seeds each:

| planted bug | caught by |
| --- | --- |
| a flush writes again what a rewrite took in | seed 3 |
| a second rewrite does | seed 24 |
| a flush during a rewrite ignores its in-memory run | seed 3 |
| tombstones are kept outside every run | seed 3 |
| a merge drops tombstones above other runs | seed 3 |
| a merge is installed among a rewrite's inputs | seed 3 |
| a range delete drops a run whose own range tombstones still hide something | seed 10 |
| transactions are not validated | seed 1 |
| validation overlooks writes that were flushed meanwhile | seed 57 |
| a read waits for no commit | seed 1 |
| range tombstones are not trimmed | a transcript only |
| validation overlooks expiry | nothing |
| files expire under a transaction that holds off writers | nothing |
| a join keeps an open-ended range tombstone | nothing |

The last three need a precise overlap. Each now has a test of its own, which catches it.

## Flushes starved rewrites

A flush holds the manifest's lock throughout, and jobs need it to begin and to end. That keeps all of
the above simple, and was thought harmless. Then a real cluster took 17 MB a second into 64 KiB
slices, with a 20 s interval, on a busy machine. One flush of 2,500 files followed another, each taking
about 3 s, and only one lane's worth of jobs got through between them. The worst rewrite was 19 s late.

Flushing a few slices at a time was rejected: a rewrite between two instalments could purge a key
whose older value a later instalment would then write. Instead the next flush waits while jobs are
behind, for at most as long as the last one took. In a simulation of the same load, lateness went from
14.7 s and growing to at most 1.1 s.

The real cluster took three tries. The first version gave 13 s. The guess was that it gave up on the
jobs too soon, after 250 ms without a commit; allowing a second gave 18 s and 28 s. Timing each flush
showed that the wait was ending early. It stopped whenever somebody had asked for a flush, and "behind"
required a full lane, which is not so for a moment after each batch of results. With both conditions
gone the worst lateness was 4.7 s. Having the backups copy one group of files while the next is written
then gave 3.4 s at 29 MB a second, though the machine was also quieter for that run. A rewrite can
still be late by about two flushes.

## Since then

The run in memory and the lock are both gone: see [the top](top-tier.md). Backups now build a job's output from inputs that they hold, so the
second option above became the right one.
