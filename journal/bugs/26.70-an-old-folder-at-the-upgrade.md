# 26.70: an only replica was upgraded on an old copy of its folder

**Found by** a test of upgrades on real processes, by a model that had not written the code. No release had it.

**How it showed.** Version 0.5 refused a folder that lacked acknowledged writes. The build that [removed the mode](../two-replicas-at-least.md) served that folder, and copied it to the second host.

**Cause.** The notes of logs' ends were deleted along with their writer. The wrong guess was that a guard with gaps was worth nothing for one last start. But an operator whom 0.5 has stopped is likely to try an upgrade.

**Fix.** The reader stays, in `host/old_only_replicas.cc`. A replica that is alone in sync and falls short of the note counts as unsound. So its database waits for the newer folder or for `db accept-loss`, and the host's other databases serve.
Keeping `--stopped-at` for this would have held up the whole host.

**Cost.** A start reads one key. If 0.5 left a note, it also reads up to eight records.

**Tests.** `StoredWithOneReplica.AnOldCopyOfItsFolderWaitsForTheNewer` and `OrUntilItsLossIsAccepted`.
