# A busy host made rewrites late beside an idle pool

## How it showed

A tenant with an interval of 4 s was 12 s late behind a neighbour's paced jobs. A database of 7,000 slices missed its catch-up only while a tenant was active.

## The cause

A host's gate of 32 jobs was first come, first served, and each job got a fresh 0.004 N to be paced in, however late it was.

## The fix

Jobs pass the gate by deadline, and each power of two of the interval has its own. A job says when it fell behind, and must be written within 0.01 N of that.

## The test

`PlacementTest.AShortIntervalWaitsForNoPacedJobsOfALongOne` and `AHostsJobsGoByDeadlineWhateverTheirDatabases`; `PacingTest.AJobThatIsBehindIsNotPaced`.

## Cost

Rewrites that are over 0.01 N behind run flat out, also when it was the pool that held them up. [Tenants feel that](6.12-scattered-writes.md#cost).

## Wrong guesses

Ordering the gate is not enough: the jobs that are already in may hold it for 0.004 of their own interval.

## A new primary's files

The audit found 7,000 slices late again, on a saturated machine and beside a tenant. That looked like a mere lack of processor. On simulated hosts the tenant made no difference, and a slow disk made
far more than it should: no rewrite ended for 24 s. There were two causes.

1. A new primary has no file open, and the editor opened them one after another: for each rewrite that it readied, and for each slice that a flush or a drain reached. A slow round left more
   waiting for the next. A flush that took so long also had writes refused.
2. A host looked at all of a database's files, several times for each edit, to find the oldest data outside the manifest. At 7,000 slices that was about 30% of its processor time.

A round now opens its slices side by side. A flush or a drain opens the whole family once it has reached 16 slices, and one in 256. Files that are known to be damaged are left out, so nothing waits for a repair
that it does not need. The times of files outside the manifest are kept in order.

| 1,500 slices, an interval of 30 s, and a bound of 23 s | idle | written all over |
| --- | --- | --- |
| simulated disks that take 12 to 24 ms: before | 56 s | not measured |
| with only the rewrites' files opened side by side | 20.5 s | 35.5 s |
| now | 20.5 s | 12.8 s |

On real processes, 7,400 to 10,000 files catch up within a bound of 47 s in these times. The versions took turns on the same data, twice, on 32 cores at a load average of 70 to 120.

| | before | now |
| --- | --- | --- |
| written all over | 57 s, 70 s | 37 s, 44 s |
| beside a small tenant, with each opening of a file slowed by 4 ms | 58 s, 108 s | 29 s, 36 s |
| written all over, and so slowed | 76 s, over 120 s | 41 s, 50 s |

The last run, of 10,000 files, still missed the bound. Slow disks under such writes are [10.65](10.65-new-primary-on-slow-disks.md).

The tests are `Crowded.ManySlicesCatchUpInTimeOnSlowDisks` and `AndWhileTheyAreWrittenAllOver`. Simulated work takes no time, so the second cause is tested by the processor's, in `FileStoreTest.TheFloorCostsNoMoreAmongThousandsOfFiles`.
The simulation missed the first because its databases have few slices, and `Crowded.*` because they never restarted one.

It costs memory sooner: one scattered flush can open files that would have stayed closed until their rewrites.
