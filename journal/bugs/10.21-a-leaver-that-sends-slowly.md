# 10.21: a replaced host with a slow network kept its replica past the deadline

**Found by** a sweep of the simulation: seed 930473 of 705f84a.

**How it showed.** A host whose messages were now and then held up for 1.5 s was replaced. Six seconds later it still had its replica, with an expired value that was by then overdue.

**Cause.** No rewrite reaches a replica that has left, so it may have only the lateness in which to get [its proof](8.95-unproven-copies.md). At an interval of 8 s, the member's reading had 1.16 s and each question 1 s.
Those limits were meant for a slow member. Here the leaver was the slow one: it threw away five attempts whose answers were on their way, and began each next one from the start.

**Fix.** When a member is slow the next is asked too, but the first is heard out, for 5 s more. A question has 3 s.

A sweep after that fix found a second cause, before format 3 (seed 1493 of d245110). The leaver then fetches the member's copies, and took a round trip for each small file. It now asks for 256 KiB of them at once.

**Tests.** `SlowHostTest.OneThatSendsSlowlyErasesWhatHasMovedAwayInTime`, which fails without either of the first two changes, and `AlsoBeforeFormat3WhenItHasToFetchManySmallFilesForThat`.

**Cost.** Several members may read their copies at once, where the first takes over twice its usual time.

**Limit.** The proof takes three round trips, and before format 3 one more for each 256 KiB. A host whose round trips all take seconds is late by those, as one that is away is.

**Rejected.** Longer limits alone: a slow member would then use up the lateness.

## The shortest interval

Deadlines on such disks and links are now [promised](../../docs/promises.md#rewrites) from an interval of 20 minutes. `SlowHostTest.SoDoesOneWhoseEveryRoundTrip...` runs the case at that interval, in place of the expected failure.
