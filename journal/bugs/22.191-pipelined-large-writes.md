# 22.191: pipelined large writes are refused on a narrow link (open)

**Found by** a test of the fix for [22.90](22.90-a-write-in-pieces-undoes-a-newer-one.md), by a model that had not written it. That page has how it showed, and the cause.

**What was tried.** The write was logged unless another had used its keys since it was [announced](23.1-a-late-write-passed-by-a-newer-one.md). The pipeline then passed, but 22.90 came back, so that was undone.
In `NorDoesOneWhoseClientsEndIsBehindMuchInput` the client's own link is narrow too. It closes, and writes again, before its host has read the first write and so could announce it.

**What might work.** Announce a write as its first byte is read, or take that way only for a client whose input arrives promptly.
Reading ahead to find the client's end does not work for a bulk load, which has no end within any memory.

**[The rule for late writes](../late-writes.md) does not cure it.** When the first write arrives, a client that stays and one that has closed and written anew have shown their host the same bytes.
Only a reply would tell them apart, and none is owed yet. So to take this write is to take that of `NorDoesOneWhoseClientsEndIsBehindMuchInput`. Holding keys from a request's first byte would tell the primary in time, but would let a slow upload stop other writers.

**The test** is `NarrowForwarding.ShouldTakeAPipelineOfLargeWritesFromAClientThatStays`, which is expected to fail.
