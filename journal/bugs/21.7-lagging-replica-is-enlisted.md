# 21.7: a replica that is far behind is enlisted, and every write fails while it catches up

**Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** Real TCP, shaped by the kernel. A tenant writes 6 MB/s, and the primary's link falls to 10 Mbit/s. It steps aside in 5 s, and writes are fast again. Some 20 s later it logs "as fast as its peers again". From then to the end of the run, 45 s, every write on the two sound hosts gets `ERR outcome unknown: ... its disks are slow to answer`. `db show` has the slow host out of sync, and `doctor` names no problem.
- **How bad.** Hang: an outage from one ordinary fault, with a message that blames the disks.
- **Promise.** S3, S11.
- **Cause** (from the code). `Backup::Acknowledge` calls itself caught up once it holds `target_`, the last entry *when it attached*, however far it falls behind afterwards. `Membership::Admissible` goes by that and by `KeptUpFor`, which measures no lag. So `Enlist` makes commits wait for a follower that lacks tens of megabytes, and nothing ever lets go of it, since it stays `sound()`. `Gait` misses the narrow link as in 21.8.
- **How often.** 4 of 4, and once through a proxy. The control, shaped to 1 Gbit/s, holds.

**Fix.** The primary times how long after the other copies each follower holds an entry (`replication/arrears.h`). All get the same entries, so this needs no notion of what is usual, and covers any cause.
One that is a second behind is late: it is not enlisted, and is let go if it was. One that stays late for 3 s is evicted. Either way it must then keep up for longer each time.

The host also stays aside, and so is named by `doctor`, while a replica of it waits for a snapshot. Without that it called itself well once it fell behind a flush, since its link was then idle.

**Not chosen.** A lower threshold would have cured [21.8](21.8-narrow-link-never-steps-aside.md) too. But it would evict replicas that are only distant or busy, with no limit on how many.

**Cost.** A few comparisons for each acknowledgement. A replica that took over a second to catch up may be admitted up to 2 s later.

**Why the simulation and the audit missed it.** Their links had no limit on their rate. The simulation now narrows them.

**Tests.** `VerySlowHost.IsNotWaitedForWhileItIsFarBehind`, `IsEvictedThoughItTakesThatForItsUsualSpeed` and `Arrears.*`.
