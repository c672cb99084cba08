# 23.90: under `--max-ops`, `EXISTS` weighed the whole of a value that was just written

It came with the fix of [22.5](22.5-commands-that-weigh-too-much.md), so 0.4 does not have it.

**Found by** a test of that fix, by a model that had not written it.

**How it showed.** At `--max-ops 50`, ten `EXISTS` a second of a value of 1 MiB got `TRYAGAIN`. So did `TTL`, `TYPE` and `STRLEN`. The other way round, an `SRANDMEMBER` with a reply of 1 MB counted as one operation.

**Cause.** Every lookup counted its value's bytes, though one in a memtable only points to them. Replies did not count at all.

**Fix.** A lookup counts a value that comes from a file. A request counts as having read at least its replies.

**Limits.** A flushed value is read whole, whatever the command, and counts so, as in 0.4. The manual now says that.
A command that works through an unflushed value without returning or writing it, such as `BITCOUNT` or a script's `GET`, is charged too little until the flush. The tenant's share of time still bounds it.

**Why it was missed.** The test of 22.5 had only commands that return what they read, and its large value was flushed at once.

**Tests.** `TenantsLimits.AskingAboutAValueThatWasJustWrittenIsOneOperation` and `ALongReplyCountsThoughLittleWasRead`.
