# Tests changed for 0.6

Version 0.6 removes modes, so some tests could not stay as they were. Each author listed what was replaced or removed, and a model that had not written the change read the list against the diff.
A last reading checked the final form: every test name that 0.5 (1509e6ae) has and 0.6 lacks, the ten files that lost most lines, and the mendings below. That reading ran none of these tests.

**The verdict:** no test was dropped that is not accounted for here. On wrong answers and false claims the new tests are as strict, but for [what is less](#what-is-less).

## What the second readers found

| loss | outcome |
| --- | --- |
| A new `tests/admin/proof_test.cc` overwrote the file of that name, and its 12 `StaleSurvivorTest` tests. No list had them | Restored byte for byte. The new tests are in `files_in_passing_test.cc` |
| Upper bounds on `purged_through` passed on `null` | Those in `test_purge.py` now require a figure. The clock tests use `Rig::MostClaimed`, which also covers the holders' figure and `last_proved` |
| A start with a fast clock was no longer tried with the worker and etcd heard | Restored: `NorIfItStartsWithThatClockWhetherOrNotItIsOutvoted` |
| Nor was a fast neighbour that nothing outvotes | Restored in `ServeAgainOnceALastNeighbourThatDiedWithAFastClockIsBack` |
| `IsNoReasonToRefuseAPurge...` ignored the command's result | Asserted again |
| No test showed that a folder that was put together counts as sound | `test_a_host_that_starts_in_the_middle_of_a_move_loses_none_of_it` has an older peer, and uses no override |
| The simulation excused any trial that had changed its number of replicas | Only one that asked for two |

## No database has one replica

| test of 0.5 | what stands for it | verdict |
| --- | --- | --- |
| `AnIdleLoneReplica.IsNotCalledServingWhileTheCatalogIsDown` | `StoredWithOneReplica.ServesNothingUntilItHasASecond` | It tested only the removed mode |
| `TwinLease.OneOfAnOnlyReplicaWaits...`, `NorIsTheOriginalsOwnAddress`, `NorIsAStartOnAnEmptyFolder...`, `NorIsACatalogThatHasForgotten...` | `OneOfTwoReplicasTakesOverWithAllThatTheOriginalTook`, `SoItDoesAtTheOriginalsOwnAddress`, `AndAfterAStartOnAnEmptyFolderInBetween`, `AndIfTheCatalogHasForgottenTheOriginal` | Stricter: the copy had to wait, and must now serve a write that it lacked |
| `TwinLease.AFirewall...`, `NorAreReplicasThat...`, `AnOnlyReplicaWaitsForTheCatalog...`, `OrUntilAnOperatorSaysSo`, `TheOriginalThenWaits...` | Nothing | They tested how an only replica learned that its twin had stopped, and `--stopped-at` |
| `TwinLease.AHostThatStoppedInOrderIsMovedWithNoWait` | `AHostThatLostPowerIsMovedWithNobodysWord` | Stricter: the same 500 ms, with no orderly stop |
| `AnOldClone.*` (4, one the expected failure of 23.110) | `CatchesUpBesideAnOriginalThatItCannotReach`, `OrIfTheOriginalDiedRightAfterThatWrite`, `WaitsWhileTheOtherReplicaIsAway` | Stricter |
| `test_twins.py` (4) | Three, on two hosts, in which the copy lacks the last write | Stricter. A clone of the whole machine is now only simulated |
| `test_one_copy_when_asked_for_by_name` | `test_a_database_has_two_replicas_or_more` | The mode is refused |
| `NoRemovedMemberComesBackOnOneCopy`, `AndWhateverTheClockOfADatabasesOnlyHostSays` | `...OnTwoCopies`, `...OfADatabasesPrimarySays` | As strict |
| `SetAsideLog`, `UnreadableSegment`, `TwoUnreadableSegments`, `IncompleteFolder`, `test_own_folder.py` | The same names. The peer is emptied, or damaged likewise, and the data is read through `accept-loss` | The same bytes are checked |
| Tests that only set up one replica: the rest of `TwinLease`, and some in `SightTest`, `PurgeClaims`, `MendingBeforeALeave`, `Doubles`, `Precedence`, `ExpiredPush`, `Subscribers`, `NewSubscribers`, `RepeatedBackup`, `test_known_issues.py`, `test_floods.py`, `test_collections_in_trouble.py` | The same names. Every replica has the fault, or every clock steps | As strict |
| `test_formats.py` | Its samples still have one host. A second is added, and the first is emptied at the end | Stricter |
| One simulated seed in ten, which was spared damage and wrong clocks | It has two replicas, and is spared nothing | Stricter |
| The audit's cluster of one host | Two hosts on one machine, which fail together | The same faults |
| The benchmarks `confirm-alone` and `cold` | `confirm-pair`, and `cold` with a backup | Not run |

## One machine or several

A *pair* is a database whose two replicas share a machine, and so its clocks and pauses.

| test of 0.5 | what stands for it | verdict |
| --- | --- | --- |
| `StandstillOfALoneReplica.*`, `RandomStandstills.NorOfALoneReplica` | `StandstillOfAllReplicas.*`, `RandomStandstillsOfAllReplicas`, on a pair | The same assertions and seeds |
| `ALoneReplica.ExpiresNothingByAFastClock...`, `NorWhileTheOnlyOtherHostRestarts` | `ReplicasOnOneMachine.*` | The same assertions |
| `ALoneReplicaWithNoOtherHostLeft.*` (6, one the expected failure of 22.100) | `TheLastMachine.*` (6) | Less service, by design: `TRYAGAIN` within 200 ms, no key lost, purges on time |
| `ALoneReplica.ServesOnOnceItsLastNeighbourHasDied...`, `DoesNotWaitForANeighbourThatStoppedInOrder` | `ServeAgainOnceALastNeighbour...IsBack`, `FailNoRequestWhileTheOnlyOtherHostRestarts` | Likewise |
| `OneWrongClock.NorWhenOnlyItsMachineIsLeft`, `NorByAPrimaryThatTookOver...`, `ThatHasGoneLeavesNoMoreDoubt...` | The same names. What needs the time is done while a second machine is up | Likewise |
| `OfALoneReplicaLeavesNoFalseClaim...`, `NorIfNoOtherMachineIsHeardUntilThen`, `NorIfItSteppedWhileThatHostWasStopped` | `AFastClockOfSeveral.*` (3) | As strict on false claims |
| `IsNoReasonToRefuseAPurgeOfALoneReplica...`, `IsNotSuspectedInALoneReplicasBackup...` | `...OfADatabaseThatIsAway`, `IsNotSuspectedInABackupFromSeveralMachines` | As strict |
| `only_clock_test.cc` and `one_machine_test.cc`, and the only clock in `clocks_test.cc`. Six are renamed | A cluster wholly on one machine. A step forward is given 3 s to be believed | As strict |
| `EntriesThatWereDeliveredByAFastOne...` | `...ByFastOnes...`: all three clocks are fast | As strict |
| `ALoneHost.*`, with `KnowsNothingAfterARebootUnlessAnotherMachineAgreed` | `OneClock.*`, with `KnowsNothingAfterAReboot` and `NorOnceThereIsASecondMachine...` | Stricter |
| `InOfficeHoursThePoolIsNotHeldToTheRestOfTheDay`, which asserted bug 23.172, and that bug's expected failure | `APoolThatIsTooSmallForTheRestOfTheDayIsSoInOfficeHoursToo`, `WorkersThatAreAwayCountOnlyInOfficeHours`, `test_in_the_hours_the_pool_is_held_to_the_rest_of_the_day` | Stricter |

## `purged_through` is proved or unknown

| test of 0.5 | what stands for it | verdict |
| --- | --- | --- |
| `AnUnreadFolder.ShouldCountIf*` (expected failures of 4.1 and 9.20) | `CountsIf*`, which also check `purges` and `last_proved` | Stricter |
| `test_nor_is_one_that_was_shown_while_etcd_was_down` (that of 4.10), `test_without_etcd_a_host_that_is_away_makes_it_unknown` | `test_no_figure_falls_though_etcd_is_down_for_a_purge`, `NoFigureFallsThoughTheCatalogIsDownForAPurge` | As strict |
| `PurgedThroughStandsWhileThePrimaryIsAway`, and others that said that the figure never falls | `TheLastProofStandsWhileThePrimaryIsAway`, and the same names. That is now said of `last_proved`, and most require `null` meanwhile | As strict |
| `test_a_host_that_is_away_holds_purged_through_back`, `OneThatFailsJustAfterItWasReadCountsWithWhatItHad`, `AndSoDoesOneThatSticks` | `..._leaves_purged_through_unknown`, `SoIsOneThatFailsJustAfterItWasRead`, `NorIsTooMuchClaimedOfOneThatSticks` | Unknown, by design |
| `FilesOfUnknownAgeFallBack...`, `AFormerMemberThatIsAwayCounts...` | `...ProveNothing...`, `...ProvesNothing...`. The old value is asserted of `Reached()` | As strict |
| `AndIfACommandStalls...`, `AndIfAllOfThatTakesOnlyAMoment` | The same names, with `last_proved` too | Stricter |
| `SurvivesRestartAndFailover`, and tests that leave a former holder dead or read the catalog's note | The same names. The host is removed as wiped, or they read the holders' figure | As strict |

## Members of etcd

| test of 0.5 | change | verdict |
| --- | --- | --- |
| `test_a_member_on_an_old_folder_does_not_elect_one_that_is_behind` | No longer an expected failure. The third member starts at the end, and the database must be there | Stricter |
| `test_a_majority_that_has_gone_back_does_not_erase_a_later_member` | Four of five go back, since three now wait | The same last assertion |
| `test_each_version_of_etcd_gets_the_flags_that_it_knows` | One member, since one of three now waits | The same assertions |
| `test_etcd_replace_works_once_the_majority_has_come_back` | A member is paused, not restarted. The old scene is `test_two_members_stop_waiting_once_the_third_has_another_machine` | As strict |

## Others

| test of 0.5 | change | verdict |
| --- | --- | --- |
| Three expected failures in `DepartedClients` | Ordinary assertions | Stricter |
| `test_ten_thousand_connections` | All its writes are in flight at once, at a primary and at a forwarder | Stricter |
| The simulated network | A write to a closed peer brings a reset though input is unread, as in Linux. After the second reading it takes the link's delay | As strict |
| `SlowBackup.ShouldGetNothingFromTheHosts...` (expected failure of 4.5) | `GetsPurgedValuesThatTheHostsHoldOnlySealed` | It asserts [a limit](limits-with-no-fix.md), and is no fix |
| `AFolderThatIsTooNew...`, `test_upgrade.py`, `test_migration.py` | Format 7 is too new, and 0.5 is an old release | As strict |
| `Archive.ADamagedOrMissingObjectIsNamedAndCreatesNothing` | It skips the notes of the newest objects (25.15) and sheets of usage (25.25), which it had never met. `ANoteOfTheNewestObjectMayBeDamagedOrMissing` covers the notes | As strict |
| `ArchivedPartitions.AreErasedOnRequest`, `test_a_receipt_names_the_archive_until_the_value_has_left_it` | Sheets of usage may stay, since they are now uploaded within the test's time | As strict |
| `ArchivedSplit.IsNeverRestoredInPart` | It expects a refusal with no primary too, and removes the note before its last restore | Stricter |
| `OldExpiries.OneThatWasRestoredBeforeTheUpgradeIsAskedAboutThen` | Its restore poses as 0.3's, which did not ask. Today's does (27.21) | As strict |
| `test_a_tenant_that_hoards_is_refused_and_named` | Its flood lasts for 5 s, and then until the first `OOM`, for up to a minute. The simulated `Accounts.ACrowdIsRefusedThreeSecondsAfterItsShareIsFull` times the wait, to a tenth of a second. A host that never refuses fails the first, and one that waits for 4 s the second | Accepted. It is looser in one thing: the first `OOM` need not come within 5 s of the first byte, which nothing promises. And the simulated test times a claim, not a connection |
| `test_clients_that_never_read_or_finish_hold_bounded_memory` | At least 192 of 200 requests must be refused, where it was the last one. It fails if a tenth of the refusals are not sent. It does not notice a share that is twice too large, which `Accounts.EachUseLeavesRoom...` pins | Stricter |
| Four tests that shorten an interval; the fault runs | `--yes`; more markers are searched for | No assertion changed |
| Every end-to-end test | Nodes see a disk that is at least half empty, whatever else is on it | No assertion changed |
| The simulation's last read of a rewound database | It waits for the operator's restart of a host with a failed folder ([29.190](bugs/29.190-a-check-that-met-a-restart.md)) | As strict: the same limit, and one try |

Three more, which the same second reader found as strict:

- The tests of credentials, and two of etcd, wait for all of etcd's members before they begin.
- Three of `EtcdTest` freeze the same member at each turn. [Both](quick-ci.md#tests-that-failed-by-chance) had failed by chance.
- The simulated network counts bytes that were sent to a closed socket as untaken, as Linux does.

## What is less

- A last machine refuses what needs the time, where a worker's clock used to serve. The tests pin the refusal.
- `AFastClockOfSeveral` lets a new purge end 100 ms short of the time that it was asked for. It allowed nothing.
- `OldDiskClaims.AndIfItsLastReportIsUsedLate` read a holder's noted time, which is no claim now. It checked only that the figure is unknown while that host is down. After this reading it also checks that `last_proved` is from before the disk went back.
- The audit's promise W39, of a closed client's writes, now has [an exception](late-writes.md#what-no-rule-can-cure).

## Outside cases that can no longer run as written

These are from the set of earlier bugs' cases that is kept outside the project. The first nine start a cluster with one replica. Eight of those were ported to two, and the seven that were run hold.

| bug | case | the project's test |
| --- | --- | --- |
| 1.5 | `accept-loss` erases files that it calls kept | `StaleSurvivorTest` |
| 1.15 | A frozen host goes on serving a single replica | `test_twins.py` |
| 3.13 | One tenant's rewrites take a host past its memory | `test_a_flood_of_jobs_on_large_values` |
| 5.6 | A sound folder is given up | `Folders.OneWhoseLogTakesOverAMinuteToOpenIsNotGivenUp` |
| 6.4 | Paced rewrites of large values time out. Ported, and not run | `PacingTest.AndOverOneCallOfTheirWorker` |
| 12.40 | Restarts beside a log that is set aside | `SetAsideLog.AndStaysPurgedOnAHostThatKeepsRestarting` |
| 12.41 | A receipt says "every copy" beside such a log. Not ported | `UnreadableSegment.IsNamedByThePurgeOfADatabaseThatHasLeftTheHost` |
| 20.40 | A new certificate is never taken up | `test_new_credentials_are_taken_up_though_one_read_of_them_failed` |
| | What commands reported holds through power cuts | None was named. The ported case holds |
| 20.31 | A rotation's step is not refused while the catalog is lost. It has one member of etcd and hosts on another machine, which `init` refuses | `test_no_step_comes_too_soon_while_the_catalog_is_lost`, with three members |
