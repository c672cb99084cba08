# 8.90: a replica that had only been cut off erased the last sound copy

**Found by** a review of the fix for [8.83](8.83-forgotten-damage.md).

**How it showed.** A host was replaced while it was cut off, and a file was then damaged on every member, unnoticed. The host erased its copy as soon as it was reached again.

**Cause.** Only a replica that had restarted had a member check its files. One that had stayed up looked like one in a move.

**Fix.** A replica counted as away if it last led, or if its primary had fallen silent. That missed frozen backups, and the fix of [8.95](8.95-unproven-copies.md) has replaced it.

**Test.** `MendingFromACutOffReplica.AndIfTheyHaveNot`.

**Cost.** That of 8.95.
