# 9.10: a host erased the last sound copy of a file from its other folder

**Found by** a review, for other ways to [8.95](8.95-unproven-copies.md).

**How it showed.** One of a host's folders went back to when it had a database that now lay in another. A file that both had was damaged in the later one. The host erased the older replica, and with it that file's keys.

**Cause.** The older replica was kept only while the later one lacked a file. Damage did not count, even once it was known.

**Fix.** The host first reads the later replica's copy of each file that both have, and replaces a damaged one from the other folder.

**Test.** `Doubles.ItIsNotErasedWithTheLastSoundCopyOfAFile`.

**Cost.** The older replica stays for that reading, at most 1% of an interval. If both copies are damaged it stays until the file is mended or given up.
