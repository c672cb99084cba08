# 22.102: a spare file held up purges behind a request that was ahead

**Found by** `OneWrongClock.AnEarlierRequestThatIsAheadHoldsUpNoPurgeInAFailover`, once another read at start-up had shifted its timing. One seed in 25 showed it.

**How it showed.** A fast clock had asked for a purge through a time an hour ahead, and then the primary died. `db purge --wait` made no progress, and named the old files of a backup.

**Cause.** That backup had fetched a job's output, whose edit never came. It dropped such a file only once the slices had been rewritten past the latest request, which none could be for an hour.

**Fix.** While the request is ahead of the log, `Scourer::ReviewSpares` drops spares once the slices are newer than the loose files.

**Cost.** Meanwhile a live job's output may be fetched twice.

**Why it was missed.** The primary must die between a file's arrival and its edit, while such a request stands.

**Test.** `Spares.OneThatIsOlderThanTheSlicesLeavesThoughARequestIsAheadOfThem` hands a backup the file itself. One that killed the primary as soon as a backup had a spare did not fail, and was not kept.
