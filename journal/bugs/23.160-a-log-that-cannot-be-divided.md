# 23.160: a log that can't be divided holds up its neighbours' purges (open)

**Found by** a reading of [the weakened promises](../weakened-promises.md), by a model that had not written them. [12.40](12.40-a-log-that-is-set-aside.md#what-remains) had left it as a limit, with no row among the known issues.

**How it shows.** On simulated machines, one bit flips in a segment's header. One database in that folder has no other replica, and waits for an operator. A neighbour serves again and overwrites its keys, and their old values are on that disk past the deadline. `neap purges` says why.

**Cause.** A folder's databases share one log. `Divide` in `log/set_aside.cc` wipes only the records that it can parse, and the rest may be the waiting database's only copy.

**Why it is a bug, and no limit.** 12.40 shows that with this format one must choose between the data and the deadline. It does not show that every format must. Only the last of these has been built:

| option | what it lacks |
| --- | --- |
| find a segment's batches without its header, by the salt that each repeats | It cures the test's case, but not a torn batch, or damage to a batch's heads |
| encrypt each database's records under a key of its own, and destroy that | It cures all. It needs a new format of the log, and costs every write |
| a log for each database | [One sync](../shared-log.md) would no longer commit them all |
| delete the files at the deadline | It loses confirmed writes. That was 12.40's first fix |

**Why it was missed.** The promise was given an exception for it, so the checks excuse it.

**Test.** `SetAsideLog.ANeighbourShouldBePurgedOnTimeThoughASegmentsHeaderIsDamaged` is expected to fail.
