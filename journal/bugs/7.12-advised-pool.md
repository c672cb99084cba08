# The pool that `status` advises was late under a short retention

## How it showed

`make bench BENCH=metrics-steady-0.15` was 18.7 s late on the advised pool, where 12.5 s is allowed. After the fix for 6.9 it was 67 s late in one run, and 900 s in another, with writes stalled for 50 s.

## The cause

The advice was right, and the engine misused the pool in two ways.

1. A job holds its inputs, so neither they nor the runs above them could leave when they expired. Under the cap, a job on the tenant's one slice took minutes, for keys that lived 22 s. Its files grew to eight times the
   live data, every later job was larger, and the pool never caught up.
2. The fix for 6.9 took short-lived slices to vanish before their deadlines, and did not spread them. When each series gets new points they live on, and all that were cut together came due together.

## The fix

A job ends with no output once all of its inputs have expired, if nothing lies below them. That is what the worker would have answered, so a rewrite counts as done. No rewrite is then later than its keys live. If the
cap leaves a job no chance, it is not offered at all. A short-lived load spreads over the part of the interval after its keys expire.

One run of the benchmark, with jobs that end so but are still offered, was 1.9 s late, and its slowest batch of writes took 0.2 s.

## The test

`ShortRetention.*` runs the benchmark's tenant on simulated hosts, and was 211 s late. `SplitOff.AShortLivedLoadIsSpread...` covers the second cause.

## Cost

A rewrite that ended so is recorded with no bytes.

## Wrong guesses

A floor on the advice, so that one worker does the largest slice in time, was dropped on paper. Slices are cut to suit the cap, so each new advice would be half of the last. Ending jobs alone kept the pool full of
splits that were thrown away, which `status` then counted as load.

## Slices that need no rewrite

With a retention of 0.4, a tenant of twenty slices was still 31 to 60 s late. But at their deadlines those slices held nothing that was an interval old: their runs had left whole, and only `purged_through` had stayed behind.

The primary now remembers from when each short-lived run is clean. When a slice's oldest run leaves, `purged_through` [moves on](../../docs/engine.md#dead-space) to the least of the others. Such a slice does not ask early, and is not split if the cap
makes that a long job, since a job would keep its runs from leaving.

A tester of this fix found two faults in it. Not asking early ignored office hours, and small databases, whose runs never leave so (9.901). Neither now waits, which `ExpiringRuns.*` tests: without that, 19 of 20 small databases ask at one moment, and a purge is 0.32 of an interval late. And the times were only in memory, so after a failover all of a
tenant's slices came due together (9.902). From format 3 the manifest has them; `ShortRetention.AndThroughAHandover` tests that.

| retention; the cap at first, over the bytes written | 0.4; 0.7 | 0.55; 0.7 | 0.7; 1 | 0.7; none |
| --- | --- | --- | --- | --- |
| worst lateness in four intervals on the advised pool: before | 61 s | 61 s | 53 s | 60 s |
| now | 0 | 0 | 0 | 0 |

The tests are `ShortRetention.TheAdvisedPoolIsOnTimeThoughItCouldNotCutTheSlices`, `AndWhenKeysLiveForMostOfAnInterval` and `RunsThatExpireClaimNoPurge...`.

It costs a little compression: a flush onto short-lived runs does not borrow their symbols, which are scraps of older values. A least cut of 128 KiB, not 1 MiB, was tried first, and only halved the lateness.

## Jobs that had no chance

Keys that live for 0.85 to 1 interval were still 100 to 150 s late, in every interval and beside an idle pool. Their oldest run left just after the deadline, so a rewrite or a split took the slice. The cap left that job no chance, so it was never offered, and
it kept the oldest run until the newest had expired.

A slice whose runs all expire within an interval now starts no rewrite or split, other than an erasure, that the cap would make outlast them. Its runs go on leaving one by one.

| keys live for | 0.85 | 0.9 | 1 |
| --- | --- | --- | --- |
| worst lateness in the second to fourth intervals after the cap is set: before | 103 s | 119 s | 150 s |
| now | 3 s | 11 s | 26 s |

Those are one seed. At first the job's time was compared with the interval, and not with the runs' life, which left 0.85 late in 7 seeds of 25. Now only seed 19 is, which is not traced. At 1, seven seeds of eight are 26 s late, and one 75.

The test is `LongerRetention.IsOnTimeToo`. Such a slice is not cut, and keeps its dead space until its runs leave, as it did before.

Offering the job whenever it could finish on a worker of its own was tried first, and changed nothing: two such slices come due together.

## What 0.3 left open

A run holds up to 0.2 of an interval's writes, and leaves with the last of them. So keys that live for over 0.9 are mostly late by up to that much. Those that outlive an interval need real rewrites. With only a few dozen slices, those come in
lumps that a pool with a fifth to spare can't take, and slices grow while they wait. That is up to 150 s late, for the three intervals that cutting them takes. `ShortRetention.Bug7_12IsOpen...` expects the first failure.

Advising a larger pool was tried, before the last fix. These are the worst lateness in each of the second to fourth intervals after the cap is set, where 12.5 s is allowed.

| the pool, over the advice | keys live for 0.9 | 1 | 1.5 |
| --- | --- | --- | --- |
| 1 | 119, 119, 119 | 149, 150, 149 | 113, 163, 36 |
| 1.3 | 70, 91, 37 | 148, 148, 119 | 63, 20, 8 |
| 1.67 | 75, 92, 17 | 90, 117, 86 | 30, 4, 11 |
| 2.5 | 54, 11, 7 | 59, 12, 12 | 9, 7, 6 |

Only three times the measured load settles in time, which is no advice to give every fleet. The slices were made for a pool with no cap. Cutting them is more work than the load showed, and one job is the whole tenant.

## What a tester of the last fix found

On real processes with capped workers, keys that live for 0.8 of an interval were 10 to 20 s late at 40 s: after a `db purge`, or beside a mostly idle pool. 851836b is late there too.
And a rewrite that would take 21 s was withheld from an idle pool, since its inputs expired within three times that, though after the deadline. That was up to an interval late.
The test for a job's chance should ask about the deadline as well. That has not been tried.

## Closing it

Three causes were left, and each had its own cure. Figures are from `retention_test.cc`'s tenant, where 12.5 s is allowed.

**A run was dated by its oldest write.** But a run holds only the latest value of each key. Unless it has a tombstone, all of it was alive at its newest write, so it is clean from then. The same goes for a merge's output.
A run now leaves in time whenever its keys live for an interval or less, however many writes it spans. On 1.2 times the load, lives of 0.85 (seed 19), 0.95 and 1 are now under 1 s late. A life of 1 had been 26 to 75 s late.
A run may leave a quarter of the allowed lateness after its deadline, since a life of exactly one interval is a common choice.

**Jobs were withheld by a guess.** `AwaitAChance` and `HasNoChance` are gone. One function, `PurgedByExpiry`, says how far a slice will get with no job. If that is all the way, it starts none that would hold a run back. Otherwise it is an ordinary slice, and nothing is withheld.

**The advice ignored the slices.** When a cap of 1.2 times the load is put on an uncut slice that is due, its job takes most of an interval. No engine can prevent that, short of cutting every database into a hundred slices.
So `status` also advises a speed for each worker. That had been dropped on paper, because each advice would be half of the last. It is, until it reaches the load, and every step is on time:

| keys live for 2; the advice is taken in interval | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the advice, over the bytes written | 24 | 13 | 7.9 | 6.6 | 5.2 | 4.0 | 4.2 |
| worst lateness, s | 3 | 4 | 3 | 8 | 9 | 8 | 7 |
| the same on 1.2 times the first load, all at once | 37 | 60 | 10 | 14 | 12 | 9 | |

The advice counts slices that need no rewrite too, and is then 20 to 40 times one such tenant's load. One delete can make such a slice need a job. It adds no worker to a fleet of many slices.

**What failed.** Keys that live for 1.02 were still up to 19 s late, for two reasons. When one flush gave every slice a run that would stay, all asked at once; each now goes by its phase. And the merge policy took such slices for lasting ones, and merged them whole just as their oldest run was to leave.

**A wrong guess,** since 0.3: that a flush which borrows symbols holds scraps of older values. A file keeps only the symbols that its own values use, so short-lived runs borrow them again.
Dating a run by the oldest write of the run above it needs no new knowledge, and was dropped on paper: a file could then outlive its interval.

**Tests.** `ShortRetention.KeysThatLiveForAnIntervalNeedNoRewrite`, `LongerRetention`, `AnyRetention`, `TheAdviceComesDown...` and `ExpiringRuns.ThatOutliveTheDeadline...`. The older tests keep their pool of 1.2 times the load.
