# 9.601: before format 3, a drain erased nothing for minutes

**Found by** a tester of the fix for [8.95](8.95-unproven-copies.md), which caused it.

**How it showed.** In a cluster whose upgrade was not finished, a host with 69 small replicas was drained. None was erased in 130 s, and deleted values outstayed their 68 s.

**Cause.** Before format 3 the request to verify can't list files, so the member read its host's whole log for each database, one at a time. The calls ran out of time in that queue, and their repeats made it longer.

**Fix.** Before format 3 the leaver fetches the member's copy of each file, and checks it itself. Every version serves that. It asks for the whole verification only if the member has a file that the leaver's log does not name.

**Tests.** `MendingBeforeFormat3`.

**Cost.** Until the upgrade is finished, a move sends the database over the network twice, and the member's page cache may answer for its disk. Not measured.
