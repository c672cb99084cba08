# 9.602: one file that could not be opened was never repaired

**Found by** a tester of the fix for 9.31. The bug is older than that fix.

**How it showed.** Opening one of a primary's files gave an I/O error, as with a bad inode. Reads of its keys failed for good, and so did its rewrite, so an overwritten value stayed on all three replicas.

**Cause.** A failed open never counted as damage, since the process may only be out of descriptors. The probe of the disk uses a new file, and passed.

**Fix.** After a failed open the host opens a name that does not exist. If it is told so, it has descriptors. A second failure then counts as a failed read does: the file is fetched from a peer,
or found sound after all, and is never taken for lost.

**Test.** `ALastingFault.ThatKeepsOneOfAPrimarysFilesFromOpeningHasItRepaired`.

**Cost.** A passing fault of opens can have a sound file fetched again, as one of reads does.
