# 9.21 and 9.22: figures that were out of date claimed too much for a disk that went back

**Found by** a review, in looking for a fix for [4.10](bug-4.10-claims-taken-back.md). Each needs a host that starts on an older copy of its disk, becomes ready and dies again.

| bug | cause | fix | cost |
| --- | --- | --- | --- |
| 9.21 | Without etcd, a command takes the record from the hosts that answer. They may not have heard that the one which is away had lowered its figure. | A host that is away counts as unknown unless the record is from the catalog. | While etcd is down or lost, the databases of a host that is away read as `unknown`, and not as on time. |
| 9.22 | A command that stalled noted what it had seen long before. It checks that the record has not changed, but with all hosts down nobody changes it. | What was seen over 5 s ago is not noted. The command asks the hosts again, and notes the earlier of the two figures. | On a fleet whose survey takes over 5 s, a report makes one more read and one call to each holder, for each figure that has risen. |

As with [the controller's notes](bug-4.1-old-disks.md), a host would now have to stop, go back, start and die within the seconds between a look and its swap, with no peer noticing.

**Tests.** `AndIfOnlyItsOwnHostCanReachTheCatalog` and `AndIfACommandStallsBeforeItNotesWhatItSaw`, in `tests/admin/old_disk_claims_test.cc`.

**9.704**, found by a tester of this fix: for a database that was both late and unknown, the dashboard gave an age that counted from 1970. It now gives none.
The test is `test_the_dashboard_gives_no_age_for_a_figure_that_is_late_and_unknown`.
