# 10.84: a spare host that could not reach etcd left a database a copy short

**Found by** running the case of [10.83](10.83-a-controller-without-etcd.md) again on its fix.

**How it showed.** The host was given a replica, and never heard of it.

**Cause.** It answered its pings, so it was taken to work.

**Fix.** The controller puts the question of [10.82](10.82-a-controller-that-is-cut-off.md), `IsCutOff`, to a host that leaves a new replica out of its report, and then sends that replica elsewhere. It needs format 3.

A tester of the fix found that a database with no files still fitted on such a host, and was given to it again and again. That is mended too.

**Tests.** `ControllerTest.AHostThatCannotHearOfItsNewReplicasIsPassedOverUntilItCan` and `NorDoesBalancingKeepGivingItEmptyOnes`.

**Cost.** One small call to such a host.
