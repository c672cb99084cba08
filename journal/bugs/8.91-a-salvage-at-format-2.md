# 8.91: at format 2, a member that was removed during a salvage came back

**Found by** a review of the fix for [8.81](8.81-removed-before-the-mending.md).

**How it showed.** As 8.81 did, in a cluster whose upgrade was not finished.

**Cause.** The mark that holds removals back is stored only from format 3.

**Fix.** A salvage refuses to give up members of collections until the upgrade is finished.

**Test.** `UnfinishedSalvage.NoMemberIsGivenUpBeforeFormat3`.

**Cost.** Those members can't be read, or given up, until `neap upgrade --finish`.
