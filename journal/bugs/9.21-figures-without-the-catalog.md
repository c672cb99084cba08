# 9.21 and 9.22: figures that were out of date claimed too much for a disk that went back

**Found by** a review, in looking for a fix for [4.10](4.10-claims-taken-back.md). Each needs a host that starts on an older copy of its disk, becomes ready and dies again.

| bug | cause | fix | cost |
| --- | --- | --- | --- |
| 9.21 | Without etcd, a command takes the record from the hosts that answer. They may not have heard that the one which is away had lowered its figure. | A host that is away counts as unknown unless the record is from the catalog. | While etcd is down or lost, the databases of a host that is away read as `unknown`, and not as on time. |
| 9.22 | A command that stalled noted what it had seen long before. It checks that the record has not changed, but with all hosts down nobody changes it. | The swap is conditional on each holder's start being the one that was read before it was asked. If not, the command asks again, and notes the earlier of the two figures. | Each command lists the hosts' starts as it connects. Each figure that has risen takes one more read of etcd for each holder. |

A host notes its start before it reads any record. So either the swap comes first, and the host finds the raised figure and lowers it, or the swap fails. [The controller's notes](8.93-a-start-that-the-controller-missed.md) go the same way.

**A wrong guess.** The first fix of 9.22 refused to note what was seen over 5 s ago. That left a host which was quicker, and a swap which etcd applied late.

**Tests.** `AndIfOnlyItsOwnHostCanReachTheCatalog`, `AndIfACommandStallsBeforeItNotesWhatItSaw` and `AndIfAllOfThatTakesOnlyAMoment`, in `tests/admin/old_disk_claims_test.cc`,
and `CatalogTest.AHostThatStartsJustBeforeASwapVoidsWhatRestsOnItsEarlierStart`.

**9.704**, found by a tester of this fix: for a database that was both late and unknown, the dashboard gave an age that counted from 1970. It now gives none.
The test is `test_the_dashboard_gives_no_age_for_a_figure_that_is_late_and_unknown`.
