# Formats 3 and 4 no longer run

**The problem.** With format 6 there were four live formats. The source asked about 3 and 4 in some thirty places, and had a second way to keep a clock, to count keys, to tell a subscriber the time and to forward a write.
Each would have had to be carried into the work on shards. [The rule](old-formats.md) was already to run only the last release's format and the new one, and [the command](offline-migration.md) for the rest existed.

## Raising the constant was not enough

`upgrade --offline` had been written for formats 1 and 2, and `--finish` did things on the way from 3 and 4 that it did not.

| with only `kOldestLiveFormat` changed | now |
| --- | --- |
| The migration wrote `neap/upgraded`, which means "had data before format 3". Every purge of a database from 0.3 or 0.4 would have said for good that its backups may be unknown, and restores would have asked about old expiries | It is written only from format 1 or 2, or for a catalog that may be partial |
| `--finish` refuses a layout with all hosts on one machine and etcd or a worker on another, since format 6 could tell no time there. The migration went to 6 regardless, from formats 1 and 2 too. It can't refuse: a stopped cluster can't be given a host | It stops at format 5, and says what to add |
| With a lost catalog it stopped at format 3, and `--finish` refused while hosts had databases that the catalog lacked, but only below format 4 | It stops at 5, and `--finish` always checks |
| The refusal named only the way with an outage | From format 3 or 4 it also names the way through 0.5 |

A wrong guess was that, without the mark, a cluster whose databases had all been dropped could not start. A name outlives its database, and lets old folders in.

A cluster that runs 0.5 at format 3 or 4 needs no outage: 0.5's own `--finish` takes it to 5.

**What it costs.** After a migration with a lost catalog, the questions about [old expiries](bugs/2.4-family-ttl-from-the-last-write.md) come at format 5. There `family` must name each family, as for those that 0.4 passed over.
A backup that is made between that migration and `--finish` was at first asked about only in its own cluster: [27.21](bugs/27.21-a-backup-from-before-the-answer.md).

## What went, and what stayed

| went | |
| --- | --- |
| clocks | A setback that was stored through the engine, a time that could not run on, and images with no mark |
| tenants | Counting families in turn, a subscriber's `XREAD` to learn the time, and lines of `CLIENT LIST` with no flags |
| hosts | Forwarded writes with no number, whole frames for large messages, the greeting of format 1, and the checks before relays, trials of peers, kept results and jobs on whole files |
| commands | A restore that left its question to `--finish`, and asked again if that overtook it |

| stayed | why |
| --- | --- |
| Every reader of stored data | Old disks and backups |
| `kFieldsInV3` and `kFieldsInV4`, also on structs that are only sent | They decide which trailing defaults are left out, so they are part of format 5's bytes. `layouts.py` compares them |
| The checkpoint that kept 0.3 from a log that is set aside | It holds that log's date, and 0.5 reads it |
| A host's refusal of a restore by 0.3 | The command may outlive the migration, and nobody would ask about its expiries |
| Founding etcd beside a member that tells no token | etcd runs on through a migration |

## Tests

| test | change | what covers it now |
| --- | --- | --- |
| `test_upgrade.py` with 0.3 and 0.4 | Only 0.5 | `test_migration.py` runs the real 0.3 and 0.4: refused with no byte changed, migrated whole, paused hosts, late disks and backups, a lost catalog, and the way through 0.5. Two tests that don't depend on the version leave out 0.3 |
| `test_finishing_asks_too_if_version_03_made_the_last_upgrade`, and the samples of formats 3 and 4 | They use `--offline` | |
| `test_the_last_release_refuses_a_folder_whose_log_is_set_aside` | Dropped | The label keeps 0.3 out: `test_a_local_cluster_migrates_whole_and_keeps_its_old_program_out` |
| `OldExpiries.*` | The cluster runs at format 5, and poses as 3 or 4 for the migration. The four about races with `--finish` go from 5, and name the family. `ABackupThatSpansTheUpgrade...` restores in its own cluster | Another cluster is 27.21, an expected failure |
| `TheOnlyClockAtFormat3.*` (2) | Dropped: no time waits for over 10 s | `clocks_test.cc` has the refusal of a short life while a time is held |
| `OneWrongClock.ThatWasSetBackDuringARestartAtFormat3...` | Dropped | `OneClock.NorOfTimesFromFormat3WhichNotedNoClock` |
| `UnreadTest.ARecordOfFormatThreeOr...` | It no longer creates a record at format 3 | Its neighbours make such a record by hand |
| `CrossingTest`, bugs 21.53 and 21.92 | `MatchSource` takes no format | |
| `Connections.AreSaidToBeIncompleteUntil...`, `CountingFamilies.UntilAnUpgradeIsFinished...`, `DepartedClients.NorDoesOneThatIsForwardedBeforeFormat5` | Dropped with their code | |
| `NarrowForwarding.ALongRoundTripAlone...` | It works out the time in one frame from a direct `GET`. That gives 714 ms, as was measured | |
| `ReturningWaiters.*` | A primary that was not told of waiters is one that restarted, not one at format 4. `AMoveIsBrief` now has an heir that was told | Nothing covers the 0.15 s after a handover to an heir that was not |
| `RationedForwards`, `NewSubscribers`, `Codec.CountsEachField...` | Formats 5 and 6, for 3, 4 and 5 | |
| The simulation | Two trials in five begin at format 5. None begins at 3 or 4 | |

The audit's W31 and U1 named 0.3, and are now checked with 0.5. These cases of fixed bugs ran this program at format 3, which is refused:

| bug | case | what replaces it |
| --- | --- | --- |
| 12.62 | `any_subscriber_misses_such_a_message_until_an_upgrade_is_finished` | `NewSubscribers.*`, at formats 5 and 6 |
| 20.11 | `upgrade_says_that_nodes_can_go_back_after_a_finish_that_failed` | `OldExpiries.AnUpgradeThatFailsPartWayIsKnownToHaveNoWayBack` |
| 20.14 | `a_backup_that_spans_upgrade_finish_is_never_asked_about_old_expiries` | `OldExpiries.ABackupThatSpansTheUpgradeIsAskedAbout`, which also restores in its own cluster |
| 20.41 | `a_worker_of_03_makes_a_lost_catalog_look_unmigrated` | `CatalogLossTest.AWorkerDoesNotMakeItLookUnmigrated` |

**Every old release must still be built for CI.** Each of 0.1 to 0.4 is the only source of some check: that its program stays out afterwards, that its paused hosts exit, or that what it stored with three hosts opens.

## The upgrade from 0.5

A test that takes the new commands from the two programs' own `COMMAND` found [27.20](bugs/27.20-new-options-at-an-old-primary.md).
The stored sample `6` adds a database with two partitions, fields that expire and patches in its log. Its rewritten files have small blocks.
