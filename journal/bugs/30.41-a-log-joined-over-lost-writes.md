# 30.41: a log that was joined over writes that it lacked

**Found by** a test of the operator's tools by a model that had not written them.

**How it showed.** With the store away, a tenant filled an empty family and cleared it, and the hosts restarted. A restore to the time in between exited 0, with none of the 1,000 keys.

**The cause.** `Writer::Resume` took unchanged files for proof that nothing had been written. Writes that are deleted before their flush leave no file.

**The fix.** It goes on only if the stored log reaches as far as the last flush. Otherwise there is a gap, which is refused.

**What it costs.** A flush of nothing, such as a backup's, would now be a gap after the next restart. So an empty segment follows such a flush: four requests.

**The tests.** `Chained.WritesThatLeftNoFileAreAGapAfterARestart` and `Chained.ButAFlushOfNothingIsNone`.
