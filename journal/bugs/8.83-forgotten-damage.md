# 8.83: a returning replica erased the last sound copy of a file

**How it showed.** A host was replaced while it was down, and a file was then damaged on every member. After a power loss all hosts came back together.
The old replica erased itself at once, and the file's keys were left to `db salvage`.

**Cause.** A former replica keeps its data while no member has all of its files. But a member knows only of the damage that it has met since it started.

**Fix.** A replica that is dismissed before it has taken part again has that member verify its files, and then asks once more. It skips that if they have all been rewritten since it went down.

**Test.** `MendingFromAFormerReplica.EvenIfTheMembersHaveForgottenTheirDamageInAPowerLoss`.

**Cost.** One member reads the whole database, at the pace of a copy.

**Wrong guess.** That only a replica which had restarted needs this. [8.90](8.90-a-cut-off-replica.md) and [8.95](8.95-unproven-copies.md) showed otherwise, and every replica that leaves now does it.
