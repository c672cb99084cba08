# 10.23: a primary that was cut off from the pool handed over too late

**Found by** a sweep of the simulation: seed 1014800 of f2f3da3.

**How it showed.** At an interval of 15 s, the first rewrite that met the fault was 6 s late when the primary [handed over](../../docs/replication.md#links-and-reads). The lateness allowed is 5.75 s.

**Cause.** The job took 2 s to fail, and the host up to 1 s to notice. It then tried the workers for 2 s, asked its peers, and tried for 2 s again.

**Fix.** It looks for failed jobs four times a second, and the first try gets 0.25 s. That one only spares its peers a question. The last try, which decides, is as long as before.

**Test.** `CutFromThePool.TheRewriteThatMeetsTheFaultIsStillInTime`.

**Cost.** A host whose jobs all fail, and whose workers take over 0.25 s to answer, now asks its peers too. One failed try of 2 s makes it hand over, where it took two.

**Limit.** Over 60 seeds at an interval of 8 s, the rewrite ended 4.3 to 5.2 s late, of 5.4 allowed. So little is left for a large one. If the heir is cut off too, it takes as long again.

## The shortest interval

Deadlines on such disks and links are now [promised](../../docs/promises.md#rewrites) from an interval of 20 minutes. `CutFromThePool.AndAtTheShortestInterval...` runs the case at that interval, in place of the expected failure. Five minutes was tried first, and was 5.6 s over, probably because a handover of over 0.005 of an interval counts as an outage.
