# 31.21, 31.25: a deposed primary that went on uploading

**Found by** a test of the archive by a model that had not written it.

**How it showed.** A primary was cut off from its cluster, but not from the store. It stored its old files after `db drop --archive` had returned, and they could be restored (31.21).
Or it stored a snapshot that its successor had not seen. No segment of the successor's began there, so restores stopped at it, and a rewind could not be undone (31.25).

**The cause.** Only segments showed that their sender still led. A part or a snapshot whose reservation had been swept was simply reserved again.

**The fix.** Every put of a tenant's data commits an entry between its reservation and its contents (`Shipper::Confirm`). So a successor's first listing has the object or its reservation, and the log that leads up to it.

**What it costs.** One empty commit for each 4 MiB that is uploaded.

**What is left.** A database with one replica has nobody to depose it, so its host can go on while it has yet to hear of a drop.

**The tests.** `SlowPrimary.ThatIsDeposedUploadsNothingThatWasErased` and `SlowPrimary.NorASnapshotThatItsSuccessorHasNotSeen`.
