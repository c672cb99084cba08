# 10.89: a restore claimed too much if its backup was made by a fast clock

**Found by** a tester of the fix for [9.303](9.303-a-time-that-is-ahead.md).

**How it showed.** On one machine, a backup was made while the clock was 8 s fast, and restored after it had been set right and had caught up. The copy's `purged_through` was 7.7 s after a delete whose value was in its files.

**Cause.** A step is stored in the manifest, and the backup's was from before the step.

**Fix.** If a database has only one clock, its image says what that read, in which boot, and how long after it (format 3). The command drops that if other machines' clocks agree.
The host that is given the image keeps its times only if it is in the same boot, and the clock has not gone back since. Otherwise they count as unknown until the next rewrite or `db purge`.
A clone on the same machine is checked likewise. An image also has a step that its primary has seen and has yet to store.

**Why a true figure is given up too.** After a reboot, or on another machine, a backup by a right clock is byte for byte one that a fast clock could have made a little earlier. So "`purged_through` survives a restore" and
"it never claims too much" can't both hold for it, and the second matters more. A backup that was made before this fix does not say how many clocks it had, and is believed as before.

**Tests.** `OneMachine.RestoresNoFalseClaim` and `TheOnlyClockStillFast.NorDoesARestoreOfItsBackup`, in `tests/admin`. Two more there show that a figure which can be checked is kept.

**Cost.** A new field in a backup's index. Such a restore reads as `unknown` in `neap purges` for up to an interval, unless it is purged. A backup of a lone replica asks other hosts the time.

**Since 0.4** a backup from before format 3 restores as unknown too, since it does not say how many clocks it had. The test is `MayHaveMadeABackupFromBeforeFormat3`.
