# 26.70: an only replica was upgraded on an old copy of its folder

**Found by** a test of upgrades on real processes, by a model that had not written the code. No release had it.

**How it showed.** Version 0.5 refused a folder that lacked acknowledged writes. The build that [removed the mode](../two-replicas-at-least.md) served that folder, and copied it to the second host.

**Cause.** The notes of logs' ends were deleted along with their writer. The wrong guess was that a guard with gaps was worth nothing for one last start. But an operator whom 0.5 has stopped is likely to try an upgrade.

**Fix.** The reader stays, in `host/old_only_replicas.cc`. If a replica that is alone in sync falls short of the note, or is absent, all of the host's replicas count as unsound. Those with no peer then wait for the newer folder or for `db accept-loss`.
Keeping `--stopped-at` for this would have held up the whole host.

**26.73.** The first fix disqualified only the replicas in the note, which has just the eight that were written last. The same tester then had 32 of 40 databases serve old values.

**Cost.** A start reads one key. If 0.5 left a note, it also reads up to eight records.

**Tests.** `StoredWithOneReplica.AnOldCopyOfItsFolderWaitsForTheNewer`, and the two after it.
