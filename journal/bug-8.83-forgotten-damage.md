# 8.83: a returning replica erased the last sound copy of a file

**How it showed.** A host was replaced while it was down, and a file was then damaged on every member. After a power loss all hosts came back together.
The old replica erased itself at once, and the file's keys were left to `db salvage`.

**Cause.** A former replica keeps its data while no member has all of its files. But a member knows only of the damage that it has met since it started.

**Fix.** A replica that is dismissed before it has taken part again has that member verify its files, and then asks once more. It skips that if they have all been rewritten since it went down.

**Test.** `MendingFromAFormerReplica.EvenIfTheMembersHaveForgottenTheirDamageInAPowerLoss`.

**Cost.** One member reads the whole database, at the pace of a copy. The old replica stays on its disk for that long: 1% of an interval on a busy host, and at most 2% and a second
for each member that it asks. After that it goes by what has been found. Not measured.

**Rejected.** Doing so for every replica that leaves. In a move the new member has just checked each file that it fetched, and every drain would take twice as long.
Damage on every member at once is outside the [promises](../docs/promises.md#the-faults).

**A host that was only cut off (8.90)** was at first not told from one in a move, and erased the last sound copy in the same way. A replica now counts as away if it last led, or if its primary
fell silent and none has attached it since. The test is `MendingFromACutOffReplica.AndIfTheyHaveNot`.

**What remains (8.95).** A backup that was frozen, or whose disk stalled, never finds its primary silent. So it does not count as away, and still erases the last sound copy.
The two tests of `MendingFromAReplicaThatStayedUp` show that, and are expected to fail. No fix has been tried.
