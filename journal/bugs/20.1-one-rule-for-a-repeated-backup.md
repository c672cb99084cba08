# 20.1 and the rest of 12.20: one rule for a repeated backup

**Found by** a test of backups on real processes, by a model that had not written them.

A repeat exited 0, and destroyed the only copy, in three ways:

- After a mistaken `FLUSHALL`, the tenant's program filled a hash again with other fields. A collection was weighed by its totals.
- A family of 900 accounts was emptied. One with under 1,000 entries was not judged by itself.
- One file of the old backup was damaged. The rest were then taken for useless.

**Fix.** One rule, in `admin/backup_loss.h`. Every string and every member is an entry, whether its collection is small or large. It is kept only if the same key still has one of that name.
Each family is judged by itself, so the whole database need not be. What can't be compared counts as gone.

| option | verdict |
| --- | --- |
| compare a collection's id | A small one has none, a large one keeps its id while all of its members turn over, and a cache that is built again has lost nothing |
| count only entries and bytes | Counting the members of small collections would then hide a loss of strings that 0.4 asked about. So keys are a third measure |
| a lower floor for families | Five accounts can be the only copy too |
| keep every member's checksum in memory | Entries that both backups store alike are passed over as they are read. Only the others take 16 bytes a member |

**Cost.** A family that holds little but a queue now needs `--yes` at any size, and so does the first repeat after an old file has rotted. Locks don't, once their TTL has passed.

**Why it was missed.** Each test told one story, and two of them asserted the exceptions. The simulation and the audit agree to every repeat.

**Tests.** `BackupLossModel` changes keys of every type and size at random, and holds each count and the question to a model. `RepeatedBackup` has the three stories.
