# 5.10: SIGTERM failed writes that came by an old route

**How it showed.** A host handed over everything and stopped, and a write through a host with no replica got `outcome unknown`.

**Cause.** Such a host hears of a handover only from a redirect. A write that it sent just as the old primary exited met a closed link.

**Fix.** Heartbeats already say that a host is leaving. A write to such a host is preceded by a read, which can be sent again. A host stays for at least 0.4 s after SIGTERM, so that every link has carried the news.

**Test.** `OldRoute.AWriteThatMeetsTheOldPrimarysExitIsSentOn`. It fails without the read, and `EvenIfItHadNothingLeftToHandOver` without the 0.4 s.

**Cost.** One more round trip for each write that is forwarded to a host that is stopping, failing or slow.

**Wrong guess.** A farewell message would spare that, but needs a new format, and would not protect the rolling restart that brings it in.
