# 10.5: a slow transaction that read back its own expiry was refused every time

**Found by** a tester of the fix for [9.101](9.101-late-writes-expired-early.md), which had caused it.

**How it showed.** A `MULTI` with `SET EX`, `PEXPIRETIME` and 3 s of scripts got `TRYAGAIN` however often it was sent. Redis and 0.2 take it. At first each try also held up the database's reads.

**Cause.** Such a transaction must hold readers off, but that is known only once it has run. A second run would pass the 4 s that a request may last.

**Fix.** The primary remembers the size of such a request for a minute. Any write of that size then holds readers off from its start, so it needs one run, and `TRYAGAIN` means what it says.
Mistaking another write for it is harmless: that one only takes a turn that it did not need.

**What lost.** The first fix refused it early and called that a limit, which was no fix. Looking for `EXPIRETIME` in the request would miss scripts that build the name, and cost every batch a search.
Ending the first run as soon as it reads the expiry does not help if the slow part came before.

A tester of this fix found that at first only one write of that size did so. Another could use that up, and so could the same one's first try, if its reply needed more room.

**Test.** `LateWrites.ButIsTakenWhenItIsSentAgainAndIsThenNotPassedByReaders`.

**Cost.** One `TRYAGAIN`, which Redis would not give. The database's reads wait for the run, as they do in Redis.
