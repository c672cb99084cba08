# 8.101: `doctor` blamed a log segment that was gone, long after that was mended

**Found by** a sweep of the simulation: seed 703732 on ba63e99.

**How it showed.** A slow host's folder was emptied as it ran. Nineteen seconds later `doctor` said that it could not free its log, for a segment that did not exist.

**Cause.** The log reported how its last round had ended. One had failed on the missing file. The host had put its folders back within a second, and the next round had written the log anew
within three. But that round then waited for its turn at freeing files, behind all the others on the slow disk, so the old failure stood. The check was right: that cause was cured.

**Fix.** A failure for a missing file is no longer reported once the log has begun to mend itself. If the next attempt fails, that is.

**Test.** `AFileThatVanishedIsNoLongerBlamedOnceTheLogIsBeingWrittenAnew`, in `tests/log/log_test.cc`.

**Cost.** None.
