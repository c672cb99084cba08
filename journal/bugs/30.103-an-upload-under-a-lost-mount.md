# 30.103: an upload under a lost mount

**Found by** a test of copies outside the cluster, by a model that had not written them.

**How it showed.** The archive's folder was unmounted during an upload. The host made the folders again on its own disk, and stored the snapshot there. The next mount hid it from every erasure.

**The cause.** The label was checked once, before the upload.

**The fix.** In a folder, it is checked between each reservation and its contents. A mount that goes later takes the reservation with it, so the contents have nowhere to go.

**What it costs.** One small read for each object, in a folder only. Empty reservations may stay beneath the mount.

**The test.** `ArchiveInAFolder.GetsNoDataOnceItIsUnmounted`.
