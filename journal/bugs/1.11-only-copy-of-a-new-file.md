# 1.11: a damaged only copy of a new file stopped a database for good

**How it showed.** Simulated seed 419260. The backups let go of a flush's file, the primary logged the edit, all hosts restarted, and one bit of the
primary's copy was wrong. `TRYAGAIN ... needs a second copy` for ever.

**Cause.** Votes counted a file that was present as held. The restarted primary won with the edit, and then could only ask its backups to take over, which
restarted ones may not. In a second ordering a backup had the longest log, and could not drop the edit because the other witness "had" the file.

**Fix.** One rule, `UncommittedAfter`: an edit never committed if two witnesses lack its file, or one does and another's copy is missing or fails its
checksum. A primary that is stuck on an inherited edit begins a new epoch, polls, and applies that rule. Read errors and two damaged copies prove nothing.
A vote carries the new figure at format 3. At format 2 a replica knows only its own damage, which covers the first ordering but not the second.

**Tests.** `DamagedEdit.*` in `tests/host`, and `Election.ADamagedCopyOfAnEditsFileCountsOnlyBesideAWitnessThatNeverHeldIt`.

**Cost.** One field of a vote. Such a database is down for about 8 s after the restart.

**Wrong guess.** Keeping a spare until its edit comes looked simpler. But a spare whose edit never comes holds deleted data, so the primary would have to
release each one, and a folder that is emptied under the primary reaches the same state anyway. The simulation met this once in 20,000 seeds, since it takes
a flipped bit in the one file that is uncommitted at a power loss.
