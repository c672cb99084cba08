# 27.125: a restore led across a salvage

**Found by** [a check of the merged work](../checks-of-the-merged-work.md), on real processes.

**How it showed.** A restore to a second after `db salvage` had 302 keys, where its source then had 283. A hash had the size that the salvage had mended it to. So it was of no moment that ever was, and a key that its tenant had since found absent was back.

**The cause.** A salvage takes keys away by an edit, and the archive's log has only writes. Until the next snapshot, for up to `--every` or the length of its upload, later writes were replayed on the files from before. A site's restore would have done so too.

**The fix.** A salvage already logged a hidden key if it was about to lose members. It now puts or deletes that key before every step, and after the last. The archive's log ends at such an entry, which makes a new snapshot due at once. The time in between is a gap.
The moment just before the salvage still restores, with the keys that it gave up.

**What lost**, untried. Refusing in the restore: a site's restore can't name an earlier moment. Counting salvages in the manifest: it is exact, but needs a new field in every edit's path.

**The test.** `ArchivedLog.DoesNotLeadAcrossASalvage`.

## 27.83: two ways round that fix

They had been thought to spoil only moments within one step. But if the command died there, no later entry ended the log, and restores had the lost keys until the next snapshot.

| the way | the fix | test |
| --- | --- | --- |
| A snapshot was taken between a step's entry and its edit | A snapshot that ends while a step runs fails, and is taken again. The entry is logged again just before the step | `SlowSalvage.IsNotUndoneByASnapshotFromItsMidst` |
| A new primary went on with the log from that entry | It first reads the last segment, and does not go on if a salvage ended that | `SlowSalvage.NorByNewPrimariesThatGoOnWithTheLog` |

**The cost.** After a failover, one more read of the store for each database that has a log. A backup, a clone or an export can't take its moment during a step.
