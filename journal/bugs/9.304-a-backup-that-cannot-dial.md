# 9.304: a backup that could not dial its peers stopped all purging

**Found by** a tester of the core. Later ones found what the first fix had left out.

**How it showed.** A firewall dropped one backup's connections to its primary, whose link to it still worked. A minute after a delete, where 15.5 s is allowed, the value was on all three hosts. After 25 MB every write was held back.

After the first fix, such a backup that was restarted, and could dial neither peer, stayed out of sync and kept its old files. It repaired no file either, and never erased itself after a move or a drain.
And a firewall that spared open connections defeated that fix altogether, since it tested the way over another connection than the fetch would use.

**Cause.** The log goes over the primary's link, but a backup dials for everything else. The simulation's cuts stopped new connections both ways. It then barred only one peer at a time, and the other served the catch-up.
It now bars all of them too.

**Fix.** The detour is part of `rpc::Dialer`, so it covers every call of those who use it: all fetches, and a leaver's proof. Once dials have been refused, or unanswered for 1.5 s, a call goes back over a link that the peer has dialled.
Each link says whose it is, and a primary keeps one to each former member that still has a copy. Calls that diagnose the network take no detour.

**Tests.** `OneWay.AFollowerThatCannotDialItsPrimaryHoldsUpNoPurge`, the two after it, `OneWayForNewConnections` and `OneWayFromAll`. On real processes, with an `nft` rule, the restarted backup was clean and in sync after 4 s.

**Cost.** One more small call on each new link, which earlier releases refuse. A primary goes on dialling a host that was replaced while it was away, until that returns or is removed.
On the detour, commits can queue behind two chunks of 256 KiB for each data folder. Not measured.

**What it does not cover.** Such a host can't forward requests, or lead: see [10.20](10.20-an-heir-that-cannot-dial.md). Nor can it take what is left of a file that is past mending on every replica, which needs all of them to answer.

| rejected | why |
| --- | --- |
| evicting that backup | It catches up from the other, is admitted, and holds up the next flush. And it does not help if neither backup can dial |
| fetching from the other backup | Likewise, and that one may not have the file yet |
| a detour around each caller, as the first fix had | It covered the one caller that had been seen to fail |
