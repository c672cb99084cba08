# 21.7: a replica that is far behind is enlisted, and every write fails while it catches up

**Open,** and no fix has been tried. **Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** Real TCP, shaped by the kernel. A tenant writes 6 MB/s, and the primary's link falls to 10 Mbit/s. It steps aside in 5 s, and writes are fast again. Some 20 s later it logs "as fast as its peers again". From then to the end of the run, 45 s, every write on the two sound hosts gets `ERR outcome unknown: ... its disks are slow to answer`. `db show` has the slow host out of sync, and `doctor` names no problem.
- **How bad.** Hang: an outage from one ordinary fault, with a message that blames the disks.
- **Promise.** S3, S11.
- **Cause** (from the code). `Backup::Acknowledge` calls itself caught up once it holds `target_`, the last entry *when it attached*, however far it falls behind afterwards. `Membership::Admissible` goes by that and by `KeptUpFor`, which measures no lag. So `Enlist` makes commits wait for a follower that lacks tens of megabytes, and nothing ever lets go of it, since it stays `sound()`. `Gait` misses the narrow link as in 21.8.
- **A cure.** Enlist only a follower that has acknowledged a recent entry. Drop a joiner, or evict a backup, that holds up a commit for over a second or so while the others have it. That one rule on the primary would also end 21.2, and much of 21.4.
- **How often.** 4 of 4, and once through a proxy. The control, shaped to 1 Gbit/s, holds.

**Test.** `test_a_replica_that_is_far_behind_is_waited_for` in `tests/known_issues` is expected to fail.
