# 31.233: A drop that waited for a slow store used up `--keep`

**Found by** a test of the fix for 31.160, by a model that had not written it. With `--keep 10s` and a store that took 3 s for a put, a drop gave no caution, and 4 s later the database could not be restored.

**Cause.** One time, `off_since`, said two things: up to when the archive must have the database, and from when `--keep` counts. A drop takes it once the writers are stopped, and then waits up to 12 s for the store. A rewind did the same while it read the present back.

**Fix.** The swap that drops it also stores `kept_from`, which is read just before that swap. The window counts from the later of the two.

Moving `off_since` itself was the smaller change. But a restore `--at` a time after the drop goes by it to tell that the archive has the last write, and a rewind's undo is made from it.

**Tests.** `SlowEnd.ByADropHasItsWholeWindow` and `SlowEnd.ByARewindHasToo`.

**Cost.** A dropped database stays in the archive for as much longer as its writers were stopped. The field needs format 7, and until then a drop already says that it may not be undone. A tombstone that a rebuild makes for a rewind lacks it.
