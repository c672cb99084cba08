# 27.21: another cluster did not ask about a backup from before the answer

**Found by** `OldExpiries.ABackupThatSpansTheUpgradeIsAskedAbout`, when it was moved to format 5.

**The cause.** A restore took a backup of format 4 or later to have every answer about [old expiries](2.4-family-ttl-from-the-last-write.md) that it needs, unless the original's record showed otherwise.
Another cluster has no such record, so it took them for the tenant's, and a busy queue ran out once. So did the same cluster, if the original had been dropped without an answer.

That was so for the families that 0.4 passed over, and between a migration that found no catalog and `upgrade --finish`.

**The fix.** A restore asks about each family without an answer in a backup of format 4 or 5, unless one of two things rules the question out:

- The original's own catalog shows that its data began after 0.2.
- No entry of the family has an expiry that does not say whose it is (`admin/unsaid_expiries.h`). Since 0.3, one that comes from the family's TTL says so.

**Cost.** Another cluster also asks about a backup from 0.4 or 0.5 whose tenant gave expiries of its own in a family that has had a TTL, since those look like 0.2's. If the data began after 0.2, the answer is `tenant`.

| cure | why not |
| --- | --- |
| Mark the backup | Format 5's index can't change, and a file beside it would not be in the backups that 0.4 and 0.5 have made |
| Refuse to back up until the answer | It would refuse just before the step that has no way back |
| Ask about every other cluster's backup of format 5 with a TTL | Nearly all of those have nothing from 0.2 |

**The tests.** `OldExpiries.OneFromBeforeTheAnswerIsAskedAboutInAnotherClusterToo`, and the three after it.
