# 8.71: a salvage erased keys of which a former replica had a sound copy

**How it showed.** A host was replaced while it was away, and then one file was damaged on every member. The host came back and kept its sound copy,
as it must since 1.6. `status` and `doctor` found nothing wrong. `db salvage` gave up 300 of 2,000 keys, and the sound copy then erased itself.

**Cause.** Mending and salvage asked only members. Reports counted the former replica, and so did not call the database damaged.

**Fix.** Mending asks every holder, so a damaged file comes back with no operator. A salvage needs every holder to answer. Reports go by the members.

**Tests.** `MendingFromAFormerReplica.*`.

**Cost.** A salvage is refused until a replaced host is back or removed. While one is away, each try at mending waits 2 s for it.

**Rejected.** Asking former replicas in every fetch. One that is dead is common, and would hold up the next try at the members for half a minute.
So a file that is missing on every member, and not merely damaged, comes back only with `db salvage`.
