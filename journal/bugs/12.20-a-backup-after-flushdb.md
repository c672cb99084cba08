# 12.20 and 12.21: what the question before a backup still missed

**Found by** a check of [12.10](12.10-a-backup-after-a-mistake.md)'s fix, on real processes.

**12.20.** After a mistaken `FLUSHDB` of one of three equal families, the next backup replaced the only good one, and exited 0. The database had lost only a third.

Now each family that had 1,000 entries or 1 MiB is judged by itself too. A least share of the database was the other choice, but a small family of accounts beside a large one of events is the usual case.
The cost is that a family of 1,000 jobs, which all turn over, needs `--yes`. The loss of a smaller family went unnoticed until [20.1](20.1-one-rule-for-a-repeated-backup.md).

**12.21.** A repeat wrote its own time into the catalog before it began. So after one was refused, `db purge` said that the last backup was from after the deletion, while the folder still had all that was deleted.

Now the catalog keeps the earlier backup's moment until its files have gone. A repeat that was cut off may have left newer files as well; the folder is named in any case.

**Tests.** `RepeatedBackup.JudgesEachFamilyByItselfHoweverSmall` and `IsDatedByTheOneThatItsFolderHolds`. The simulation agrees to every repeat, and does not read that time.
