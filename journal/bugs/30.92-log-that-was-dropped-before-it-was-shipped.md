# 30.92: Log that was dropped just before it was shipped

**Found by** a test of limits by a model that had not written the archive.

With `--memory 128MiB`, 20 MB a second left gaps in an archive whose store was a sound local folder. It showed in 3 runs of 4.

**Cause.** Four things met.

- Log was shipped by the clock, every 45 s, or else once a flush had handed it over. So each flush handed over nothing but unshipped log.
- A host kept half of `memory` of that, and looked once a second. It let go first and shipped afterwards.
- What a flush handed over also counted the later entries, which were still in the log.
- It let go of whole flushes, shipped or not. With several folders, the bound was only the first one's part.

**Fix.** *Log is shipped before a flush can need its room, and unshipped log is the last to go.*

- Once a host has a quarter of the bound to ship, flushed or not, it ships for the databases that have most. It looks whenever an eighth of the bound has been logged.
- Past the bound it lets go of what has been shipped, to the entry. Then followers' copies go, the oldest first, and only then unshipped log.
- While the store works, that may also use what unflushed writes leave of their memory. A snapshot holds up the log for a flush or two, however quick the store is.

**What stays.** A store holds up no tenant. So one that is slower than the writers for long enough still makes a gap, which is refused. Slowing them to its speed would break that promise, and was not built.

**Cost.** A busy host with little memory puts more and smaller segments. With the archive on, each loop wakes 50 times a second to add up a few counters.

**Test.** `ArchivedLog.HasNoGapUnderASteadyLoad`.
