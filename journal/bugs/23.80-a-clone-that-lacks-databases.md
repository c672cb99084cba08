# 23.80: an old clone took over if it lacked the noted databases

**Found by** a test of the fixes for only replicas and clocks, on real processes, by a model that had not written them.

**How it showed.** After the cloning, the original took a write and then wrote eight new databases. The clone served the old value.

**Cause.** A start skipped the note of a log's end (23.110) if it had no such replica.

**Fix.** A host with one folder now falls short of such a note, if it could lead some other only replica. An emptied folder can't, and starts.
With several folders the note is still skipped, since one disk may have been emptied. Naming the folder in the note would tell the two apart; that has not been tried.

**Test.** `AnOldClone.OrOneThatHasSinceWrittenManyNewDatabases`. The simulation clones no lone replica's machine.
