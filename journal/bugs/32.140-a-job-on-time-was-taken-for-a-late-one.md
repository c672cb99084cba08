# 32.140: a job that only just overran was taken for a late one

**Found by** counting why hosts kept so few [spare files](../spare-files.md). They kept none while they weren't sparing their disks, and in the main job that was 79 to 91% of the time.

**How it showed.** As a longer tail of writes while rewrites ran. No rewrite was behind.

**The cause.** A job that can't finish at the easy pace spreads its work over all of its time, which is 80 ms at an interval of 20 s. So it ends about when it is due, and its last sync often comes just after.
Its output was then marked as due at once. Followers take such a fetch for a late job's: they go flat out, and for 3 s let all disk work through with no [single file](../write-latency.md#3-background-work-in-single-file).
About 30 files a second were marked so, on three hosts.

**The fix.** A job is late only if it was due at once, has been hurried, is on a low disk, or takes a turn over a second after it was due. Otherwise its output is fetched in the usual time.

**What failed.** The first fix also let a rewrite start up to 1 s behind before it counted as late, where it has a hundredth of the interval. On disks of 12 to 24 ms that made rewrites 6.7 s late, past the 5.4 allowed, and the main job didn't need it.
Calling a job late whenever 8 or 16 were overdue was tried too. It made one of the same tests worse, at 6.2 and 8.4 s.

**The tests.** `Crowded.RewritesThatAreOnlyJustLateDoNotTakeTheDiskFromTenants`, `ErrandTest.AJobHasTheDiskToItselfOnlyOnceItIsWellOverdue` and `ErrandTest.OneThatIsHurriedWhenJustOverdueSaysSoInItsTerms`.
The simulation's disks are quick and its files tiny, so its jobs seldom overran, and no test asked whether the disk was being spared.

**The cost.** A rewrite that overran by under a second now takes up to 0.003 intervals longer to reach its followers, like one that was just in time. For a merge that is up to 23 s, unless tenants are waiting for it.
A primary whose own job is over a second overdue now stops sparing its disk, as only its followers did. Seven tests of slow disks in `Crowded` were 0.7 to 3.9 s late before, and are 1.0 to 3.5 s late now.
