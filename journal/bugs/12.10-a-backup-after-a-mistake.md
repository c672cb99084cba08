# 12.10: The backup after a mistake destroyed the only good one

**How it showed.** After a mistaken `FLUSHALL`, the scheduled `db backup` replaced its folder's backup with an empty one, and exited 0.

**Cause.** A repeat asked only whether the new backup could be restored.

**Fix.** Before it replaces the index, it reads both backups key by key (`admin/backup_loss`), and asks if more than half of the earlier one's entries or bytes
are gone. A collection's members count with its key, since they outlive a `DEL` in the files, and get a new id if the collection is made again.
After a refusal the new files are removed. A backup that a restore would refuse is replaced without asking.

| option | why not |
| --- | --- |
| Compare the files' sizes, or the manifests' counts | Deleted keys stay in the files until a rewrite, for up to an interval. One range tombstone hides any number. |
| Compare the numbers of live keys | A `FLUSHALL` that is followed by a day's new keys would pass. |
| Judge each family by itself | A small family of locks or jobs would stop every backup. Larger ones now are: see [12.20](12.20-a-backup-after-flushdb.md). |
| Keep the previous backup too | The second night destroys it, and deleted data would stay twice as long. |

**Tests.** `RepeatedBackup.*`, and `test_the_backup_after_a_mistake_needs_a_yes`. The simulation restored only the newest backup, and had no notion of a mistake.
It now runs the comparison on every repeat, and agrees.

**Cost.** A repeat whose files have changed decompresses both backups on the operator's machine. A database whose keys all turn over, with no TTLs, needs `--yes`.
Values that were overwritten with others of the same size can't be told from ordinary use.
