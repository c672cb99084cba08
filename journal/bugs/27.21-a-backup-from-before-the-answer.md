# 27.21: another cluster does not ask about a backup from before the answer

**Open.** A restore takes a backup of format 4 or later to have every answer about [old expiries](2.4-family-ttl-from-the-last-write.md) that it needs, unless the original's record shows otherwise. Another cluster has no such record, so it takes them for the tenant's, and a busy queue runs out once.

That was so for the families that 0.4 passed over. Since [format 3 went](../formats-3-and-4.md), it is also so between a migration that found no catalog and `upgrade --finish`. `OldExpiries.ABackupThatSpansTheUpgradeIsAskedAbout` showed it when it was moved to format 5.

| cure | why not |
| --- | --- |
| Mark the backup | Format 5's index can't change |
| Refuse to back up until the answer | It would refuse just before the step that has no way back |
| Ask about every other cluster's backup of format 5 with a TTL | Nearly all of those have nothing from 0.2 |

`OldExpiries.OneFromBeforeTheAnswerShouldBeAskedAboutInAnotherClusterToo` is its expected failure.
