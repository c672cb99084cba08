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

Rewrites that are over 0.01 N behind run flat out, also when it was the pool that held them up. [Tenants feel that](bug-6.12-scattered-writes.md#cost).

## Wrong guesses

Ordering the gate is not enough: the jobs that are already in may hold it for 0.004 of their own interval.
