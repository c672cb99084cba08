# 22.180: `TIME` goes backwards when the links' delay varies

**Open,** with no fix tried yet. 0.4 has it too.

**Found by** a record of clients under faults, by a model that had not written the code.

**How it showed.** With every clock right, `TIME` on one connection fell by 72 ms as a delay of 100 ms ended. So did the time that a script stored.

**Cause.** `TellTime` answers the database's time plus its lag, and only the first never falls. The lag grows with the heartbeats' round trip, and collapses at the first quick one.
`RequestTime::Postdated` holds the reply back until that time has come, but only for a lag of over 100 ms.

**Test.** `ToldTime.ShouldNeverFallAsALinksDelayVaries` is expected to fail.
