# 31.134 and 31.90: A change of etcd's members that no folder showed

**Found by** a test of [the new start rule](../etcd-terms-and-lists.md) by a model that had not written it. The rule's model had found 31.90, which that test then showed on real processes as 31.133.

**31.134.** After `etcd replace` on a quiet catalog, a sound member that was killed set its data aside. A second restart just then left no quorum. No release had this.

**31.90.** The power failed just after a fourth member was admitted, and the leader lasted 0.2 s longer. The members then waited for each other for good. Version 0.6 does so too.

**Cause.** etcd stores that an entry is committed only with the next one. So while the catalog is quiet, folders show the members from before the change.

**Fix.** An empty entry now follows each change of members. That leaves a few milliseconds, where there was all of the quiet time.

**31.90 stays open** for those milliseconds, and for members that lag. Restarting does not end it. Emptying the members and `catalog rebuild` did, with no loss.

**Test.** `EtcdTest.AFolderNamesItsMembersFromItsLogAndFromItsSnapshot`.
