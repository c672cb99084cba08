# 25.16: new snapshots went on naming an object that the store had lost

**Found by** a test of the archive by a model that had not written it.

**How it showed.** After one file was removed from the store, no later moment could be restored, and `doctor` saw nothing.

**The cause.** The uploader remembers what it has sent, and only a sweep corrected that. With a long `--keep`, none is due for days.

**The fix.** A snapshot that shares files with an earlier one is stored only if a listing shows all of its parts. Otherwise the primary sweeps, and uploads the part again under the same name, which mends the earlier snapshots too.

**The cost.** One listing for each snapshot: a request for each 1,000 objects.

**What is left.** A loss shows only at the next snapshot or sweep, and an object that is there but damaged only at a restore. Reading them all again would cost the database's size for each snapshot.

**The test.** `Archive.ASnapshotNamesNothingThatTheStoreHasLost`.
