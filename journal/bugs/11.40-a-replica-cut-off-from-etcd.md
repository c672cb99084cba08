# 11.40 and 11.41: one replica that could not reach etcd stopped handovers, purges and repairs

**Found by** a tester of the core. A tester of the operator's tools found 11.41 too.

| id | who alone could not reach etcd | how it showed |
| --- | --- | --- |
| 11.40 | the backup that is wanted first | Its primary never handed over, though the other backup was well. A drain did not end, a SIGTERM failed writes, and a primary that was cut off from the pool purged nothing. |
| 11.41 | the primary | It served on, and heard of no change. `db purge` was not carried out, no dead backup was replaced, and no drain ended. |

**Cause.** An heir that can't reach etcd rightly refuses the database, but the primary then chose the same one again. And a primary asked its backups to take over only when writes were waiting for a change in etcd.

**Fix.** An heir that has refused is asked again only after the others. A host that has replicas reads from etcd every 5 s. If that fails while a peer gets through, its backups ask their primaries for their records.
After three such failures in a row, its primaries ask their backups to take over (`host/health/stranding.h`).

A sweep then found two faults in that fix.

| seed of 41f537c | what happened | now |
| --- | --- | --- |
| 1103809 | etcd lost a third of everyone's calls. Three in a row failed on the primary, which gave way for nothing, and a purge was late. | A failure counts only if eight more reads fail too. |
| 1104091 | The record listed a former folder of the primary's host. A backup must first tell etcd which folder it is on, so the deposed primary never became one, and the database lost a copy. | Such a primary keeps its database, as it did before the fix. |

**Tests.** `CutFromTheCatalog.*`.

**Cost.** One read of etcd every 5 s for each host. Such a primary can't hand over in order, so the writes that are in flight when it is deposed have an unknown outcome.
After a long cut, a preferred primary may get its databases back 30 s late. A handover loses a second to a refusal that is silent.

**What that left.** Such a host erased a replica that had moved away, but could not take its own name off the record, so its drain did not end. And the primary of seed 1104091 kept a database that it could not purge or repair.
From format 5, a peer makes those changes to the record for it (`replication/relayed_swap.h`). The fear had been that a restart could outdate the message. So the swap applies only while that start of the host is the latest, and the record is as the host saw it.
Relaying every call to etcd was rejected: such a host could then be elected, and would still have no watch.
The tests are `AndErasesWhatHasMovedAway...`, `APrimaryGivesWayEvenIf...` and `NoPeerSpeaksForAnEarlierStartOfAHost`.

**A regression,** found by a tester of the fix: an etcd that kept stalling for everyone, and came back between a host's own reads and its peers', deposed every primary. The host now reads once more afterwards.
The test is `CutFromTheCatalog.NorBecauseItKeepsStallingForAll`.
