# 5.6: at a start, a stuck disk stopped the whole host, and a slow sound one was given up

**How it showed.** With one of two disks stuck, the replica on the other was not back after 90 s. And a folder whose log took 70 s to read was done without.

**Cause.** Folders were made and synced on the main thread, before any limit applied, in code that the simulation does not run. The later limit was on the whole of opening a folder.

**Fix.** Each folder is prepared on a thread of its own, which is left behind after a minute. The later limit counts time in which no checkpoint or batch was read.

**Tests.** `test_stuck_disk.py`, and `Folders.OneWhoseLogTakesOverAMinuteToOpenIsNotGivenUp`.

**Cost.** A slow folder now holds up the host's others for as long as it gets on.

**Wrong guess.** Counting any disk call that ends as progress would wait for ever on a file that opens and never reads.

## A second way in

Someone who ran all the cases again saw this one break once. Eight segments are read at a time, and replayed in order, so a disk that served the first ones last showed no progress for a minute. Forcing that order broke it again.
A segment that has been read now counts. The test is `LogTest.SegmentsThatAreReadBeforeTheFirstCountAsProgress`.
