# Merging the growth work

**The problem.** Partitions, the archive, imports, expiring hash fields and the faster paths were written for 0.4, and [refused by CI](refused-work.md). They survive as one commit, 15675624, which forked from 41716b6.
Version 0.5 and the first fixes of 0.6 were then built without them. Reverting 39864d98 on 0.5 left 308 conflicts in `src/` alone, and the worst collisions had no conflict at all.

## The decision

**One merge. Where both sides fixed one thing, 0.5's mechanism wins. All that the growth work stores or sends becomes format 6.**

| option | why not |
| --- | --- |
| Take its features one at a time | They share functions, and their own commits were not recovered. The same conflicts would be resolved several times |
| Keep the growth work's cures where both had one | It had weakened some of their tests. Those of 0.5 were released, and had been built on |
| Keep its additions in format 4 | Format 4 was released without them, so a node of 0.4 or 0.5 would refuse or misread them |
| Trust git's clean merges, and the tests of both sides | In a trial, all 249 tests of `engine` passed while a put and a patch of one key left only the patch. No test crossed the two sides |

It was merged with 0.5 first, and then with the fixes of 0.6. Afterwards every line that either side had added to `src/`, and that was gone, was read. None of 0.5's rules was lost. That reading is needed: in a trial, taking one side of a conflict had put a constant back from 100 ms to 150.

## Formats

| taken twice | 0.5 keeps | the growth work's |
| --- | --- | --- |
| message types 120 and 121, with no conflict | `GetToken`, `RelayedSwap` | the archive's moved to 150-159, and type 17 is gone |
| the next field of `table::Plan`, `redis::Header` and `host::ReplicaReport` | its place | follow it |
| `engine::Run::oldest_write`, and the hidden key `t` | its form, in format 5 | dropped |
| 16 ids in the audit's list of promises | its ids | W43 to W48, S24 to S27, P18 to P20, C11 to C18, R6 and M7 |

Each struct that grew has `kFieldsInV5`. `make style` runs `tools/check/layouts.py 1509e6ae`, which fails if a released layout changes. It compares text, so it can't see bytes that are packed by hand, or a missing gate.
Every new command for tenants is refused until `upgrade --finish`, and spoils none beside it. That ends 17.2.

The growth work's pages in this journal still say "0.4" for itself, "format 4" for what is now format 6, and sometimes "one replica". Their ids of promises are the old ones.

## Where new paths bypassed 0.5's rules

Each test was seen to fail with its fix taken out, unless the row says otherwise.

| | the rule's bugs | the collision | tests |
| --- | --- | --- | --- |
| 1 | 14.2 | Dropping superseded writes dropped a patch's base. A patch now supersedes nothing | `Superseded.*`, `PatchTest.DroppingSuperseded...` |
| 2 | 20.12, 21.61 | Accepting a loss overruled a child partition without noting it, so a rebuild could undo that | `MissedSplitTest.ARebuildDoesNotPutBack...`, `TheHostsThatMayStillServe...` |
| 3 | 20.19, 22.111 | A restore or a clone of partitions chose its password once. A rewind now refuses if the password has changed, and an import inherits none | `PartitionCrossing.ARestoreTakes...`, `SoDoesAClone` |
| 4 | 22.115, 21.53, 21.91 | A change of password reached only the first partition's primary | `PartitionCrossing.AnOldPasswordEndsInEach...` |
| 5 | 22.22, 22.82 | Purges missed partitioned namesakes, and the archive's figure did not allow for the clock's leaps. The whole's figure is now the least of its partitions' proved ones, and so is its last proof | `Namesakes.EachPartitionNamesThem...`, `PartitionCrossing.TheWholesFigureIsUnknown...`, `AccountTest.TheArchivesFigureAllows...` |
| 6 | 11.100, 20.5 | Blocked clients saw a patch in place of its result, and were not woken by a cession or a short block | `Precedence.ABlockInAPushsPipeline...`, `NorDoesASearch...`, `ExpiredPush.OneThatWasLoggedAsAPatch...`, `RoutingThroughSplitsTest.ABlockedClientFollowsItsKey` |
| 7 | 21.21, 21.25 | A patch, or a hash with expiring fields, lost whose its expiry was | `FamilyTtlOwner.AHashWith...`. `SoDoesOneThatIsLoggedAsAPatch` passes without its fix too |
| 8 | 20.15, 21.24, 23.1 | Fences and kept results went by the tenant's id, not the partition's. The rule for [late writes](late-writes.md) did not see the keys in a short block, and watched for a client's end once, though it has a write at each partition | `PartitionCrossing.APopIsAnswered...`, `AClosedClientsWrite...`, `AClosedClientsPops...`, `DepartedClients.NorDoesOneInABlock...`. The last [had to be mended first](checks-of-the-merged-work.md#tests-without-their-fixes) |
| 9 | 14.1, 23.73 | Workers' commands were not recognised in a short block, and one block's pop excused the next one's growth | `LongOutage.SoIsOneWhoseBlock...`, `WorkersAtTheQuota.OneBlocksPop...` |
| 10 | 22.21, 22.41 | The quota weighed a patch and not its result, and weighed traces by whole shared files | `WorkersAtTheQuota.AddNothing...ByAPatch`, `PartitionCrossing.TracesInFiles...` |
| 11 | 20.8 | `INFO keyspace` could not count partitions. The new step `:count-families` does | `PartitionCrossing.InfoCounts...`, not tried without its fix |
| 12 | 20.1, 21.40, 21.52 | A backup of partitions lacked the guard against destroying the last one | `PartitionCrossing.WhatACutOff...`, `ARestoreInPlace...`. Two more were not tried without their fixes |
| 13 | 22.112, 23.150, 20.13, 22.110 | `verify` and `salvage` for partitions replaced the bodies that had these checks | `PartitionCrossing.ASalvageWaits...`. `ADropDuringAVerify...` was not tried without its fix |
| 14 | 20.28, 20.52 | New commands lacked the check for a lost catalog. `archive set` and `show` now refuse while the settings may be lost | `test_lost_catalog.py`, `test_command_line.py` |
| 15 | 0.6's replicas | `db set --replicas` must reach every partition | `PartitionCrossing.EachPartitionGetsTheNumberOfReplicas` |

## What was dropped

| of the growth work | why | what it costs |
| --- | --- | --- |
| [Rounds](rounds.md), whose code is in [rounds.patch](rounds.patch) | A round ran with no caller. So nobody looked for a closed client, workers did not wait out an outage, and one client's pop excused another's growth. They had also caused 16.175 | They had taken `SET` from 68,000 to 101,000 a second with 4 tenants, and gained nothing clear with 64. [Forwarded reads](forwarding.md) lose their sharing too |
| Its cure of 14.5 | It was part of its own lines of blocked clients, and 0.5's won | 14.5 needed [a new cure](bugs/14.1-queues-groups-and-dead-members.md#145-again) |
| Its room for small neighbours on a full disk | 0.5 has a ceiling | |
| Its watch for a standstill, and its doubt of drift | 0.5 [needs no detection](bugs/20.15-clocks-that-stood-still.md) | |
| Its replay, which put awaited databases first | 0.5's replay stands | That priority |

## Tests that changed

| test | change | why | the second reader's verdict |
| --- | --- | --- | --- |
| The growth work's `RoundsTest` | It is `Together`, in `tests/host/together_test.cc` | Only the assertion that four connections share one log entry went | As strict on answers |
| Its cases in `clocks_test`, `only_clock_test`, `old_expiries_test`, `clock_test`, `one_way_test`, `slow_workers_test` and `strained_test`, and all of `one_machines_clock_test` | Dropped for 0.5's files | They tested the cures that lost, and some had been weakened | 0.5's files are intact. **Four cases had no stand-in, and are restored:** two of `ALife` on standstills, `AndTakesNoConnections`, and `RebuildTest.AndAHostThatIsThenCutOff...`. All pass. The rest were renamed, or are of format 3, of one replica or of 0.3's restores |
| Cases that both sides had under one name, in `controller_test` and `pending_batch_test` | Kept once | | **`pending_batch_test` had lost its case of confined steps.** Restored |
| Those that pinned format 3 or 4: small blocks, patches, expiring fields, transfer and the run fuzzer | They pin 5 or 6. A folder that is too new has format 7 | | As strict |
| 0.5's `CountingFamilies.*` | They ignore `,expires=0,avg_ttl=0`, and count at formats 6 and 5 | `INFO` has gained those | They ignore only zeros. **Format 5 was no longer counted before a flush.** Restored: the formats now take turns, for twice the rounds |
| `Pacing.ItTakesNoMoreThanAHundredthOfTheInterval` | The interval and both of its times are halved | With the pace by feedback the purge takes 8.6 s with no deadline at all, so the bound of 12 s tested nothing, and "still there at 6 s" failed | As strict: both times are the same shares of the interval |
| `Consumers.AnEntryWakesOnlyTheFirstFewOfEachGroup` | An expected failure | 14.5, above | Weaker for a while. It is an ordinary test again |
| The fixture `FilledByOneTenant` | It is `BesideAFlood`, and its expected failure of 13.6 is an ordinary test | It passes under 0.5's rule | Stricter |
| `Accounts.ATransactionThatCouldNeverFit...`, `RightAnswers.SoIsOneThatCouldNeverFitInMemory` | They expect 0.5's error | | As strict. The refusal must still be final |
| `ArchivedSecret.OrIfOnlySomeCopiesAre` (17.101) | The rebuild goes on but stays unfinished, where it was refused whole. It waits 10 s before it asks | 0.5 counts a host with a damaged `directory` as silent | **The wait hid what is said meanwhile.** That is "unknown", which is true. It is now asserted at once, and the old words after the wait |
| `MissedSplitTest`'s `MoveToSafety` | It moves to two hosts | No database serves on one replica | As strict |
| `PartitionsTest`, `SplittingTest` | They read the whole's proved `purged_through` | It is now proved or unknown | Stricter |
| `test_a_union_of_any_size_is_answered_or_refused_for_good` | It also accepts "ERR too many members for one command" | That is the growth work's refusal, and is final too. It came only under load | As strict: the docs state that limit, and a `TRYAGAIN` is judged as before |
| `test_lost_catalog.py` | It writes a key file | So that `archive restore` gets as far as the catalog | As strict, with seven more commands |
| The benchmarks `full-host` and `ingest` | They start two hosts, and have not been run so | Their stored figures are of one replica, and `ingest` counts only the first host's CPU and files | No tests. Not run |
| `ArchivedLog.WithASegmentMissingOrDamagedNamesItAndCreatesNothing` | Stricter | It had left out a missing last segment (25.15) | Stricter |
| `ArchivedSplit.IsNeverRestoredInPart` | It expects a refusal, turns the archive off, and then makes the same check | Its last restore had relied on 25.15 | Stricter |
| `Rdb.NamesWhatItCannotTake` | A file of version 99 is refused for an unknown type, not for its version | 25.38 | As strict for what is still refused |

The second reader was a model that had written none of this. It compared each test with 1509e6ae and 15675624. It also read every line that the merge took out of an older test, and compared the names of all tests. These were not in the list:

| test | change | verdict |
| --- | --- | --- |
| `test_a_folder_that_arrives_under_a_running_host_is_left_whole` (96624b4e) | It deletes the note of a replaced `files` folder, and repeated its purge until that said "every copy" | **Weaker, and restored.** The figure must be unknown while the note is there, and the first purge after it has gone must say "every copy" |
| `PoolEvents.ThePoolThatIsAdvisedCuresASmallOne` | Its pool is 0.75 of the load, not 0.8 | As strict. At 0.8 nothing is late now, so there is nothing to cure |
| `CountingOneSlice.ASlowCountKeeps...`, `Trial.ASeedReplaysExactly` | A write in every slice; the same seeds in four groups | As strict |
| `PartitionReportTest.*` | Its views are proved, and an unknown figure is `null` | Stricter: one had compared two unknown figures |
| `TheAdviceComesDownToTheLoadAsRewritesCutTheSlices` | It had lost its start at four times the load | `EvenFromFourTimesTheLoad` has every old assertion, and passes |

## Its own bugs

| state | bugs |
| --- | --- |
| fixed; `bugs/` has their pages | 17.120, 25.10 to 25.14, 25.16, 25.17, 25.19 to 25.22, 25.24, 25.26, 25.32 to 25.43 |
| [fixed](large-fleets.md) | 17.60, 17.63, 17.64 |
| fixed in part | 25.15, 25.23, 25.25, 25.18 (the rest is 26.130), 17.61 |
| found after the merge, and fixed | 27.1, 27.10, [27.100 to 27.102](audit-of-the-merge.md), [27.120 to 27.127](checks-of-the-merged-work.md), [27.80 to 27.82](bugs/27.80-a-flood-from-slot-to-slot.md), [27.83](bugs/27.125-a-restore-across-a-salvage.md#2783-two-ways-round-that-fix) |
| open | 15.1, 16.76, 16.170 to 16.173, 17.1, 17.20, 17.121 |

The [known issues](../docs/known-issues.md) have a row for each that is left, and mark those that have no expected failure.

## What was run, and what failed

These runs are from before all of it was built together.

| tree | result |
| --- | --- |
| merged with 0.5 alone (601f3c82) | Every C++ test program passed, and 150 seeds. The end-to-end tests ran to about 60%. They failed on the audit's unresolved conflicts, on format 5 in `test_migration.py`, in `test_install.py` since the program lay outside `build/`, and in two tests that have since changed. None of those was run again |
| with the fixes of 0.6 (d3140005) | The tests of `engine`, `replication`, `redis` and `control` passed, with 1,223 of 1,224 of `host` and 1,136 of 1,141 of `admin`. No other part finished. No seeds, end-to-end tests or clang-tidy were run. The last merge of the fixes, 97b66b56, has not been compiled |
| the archive's fixes, on d3140005 | `archive_test`, `objects_test`, `test_archive.py`, `test_usage.py` and 54 seeds passed. Their merge with 97b66b56 has not been built |
| the audit's code | flake8, mypy and `test_audit_*.py` pass. One short trial ran to its end on d3140005: seed 2650, with `--drills 0 --aimed 0 --storm 10 --only split`, on a machine that was short of CPU. 35 promises held, 12 held in part, and 3 were broken |

It was first built whole at fefd8cb3, with no change.

| what failed | what became of it |
| --- | --- |
| `Consumers.AnEntryShouldWakeOnlyTheFirstFewOfEachGroup`, an expected failure | It is an ordinary test since 29c41f8f. On real processes 14.5 needed [more](bugs/14.1-queues-groups-and-dead-members.md#145-again) |
| `ScheduleTest.InEverySlice` and `ATemplatesTenant...` ran past a limit of 400 s, at a load of 120 | They have since passed, with all 1,169 tests of `admin`. They still time out on a machine that is starved |
| `SlowStore.HoldsUpNoPurge` | [27.1](bugs/27.1-a-slow-store-that-follows-the-rewrites.md), fixed |
| Two cases of `PartitionReportTest` | They read figures that had not been proved. They now prove them |
| `Rdb.ARealServerLoadsWhatIsWritten`, with Valkey in the place of Redis | 27.81, fixed |

The audit's findings under P17, W18 and W28 have been [traced](audit-of-the-merge.md).

## The manual

The growth work had rewritten it to be shorter, and 0.5 had added a sentence for each fix. Its structure was kept, and each of those sentences was carried over.
Its page of known issues went into the README's. Its changelog for 0.4 lost to the released one, and its new entries are under 0.6.

## What was left

| after the merge | what became of it |
| --- | --- |
| Build it, run every test, and mend the failures | See above |
| The growth work cures 14.4 and 13.7, so make their tests ordinary | **Open.** As far as is known both still fail on real processes. They keep their rows and their expected failures |
| A blocked try's time is left out of the latency figures and the slow log, since it may stay at its primary | It stays so, and the changelog says it |
| Nothing had been timed. The manual's figures are of the growth work, with rounds. `mixed`, `wide` and `cold` should be within a tenth of 15675624, or this journal should name the fix that costs more | **Open.** That comparison is not recorded. A [fleet of 1,200 hosts](where-the-time-goes.md) has been timed |
| 3,000 fresh seeds | **In part.** Several runs of up to 500 passed, on several commits |
| A full audit, with a tenant that splits and the archive on | **In part.** [Four trials](audit-of-the-merge.md#runs) ran, on a machine too busy to judge times |
| The archive's replay joins a transaction's parts in one go on the loop, since 0.5's `Joiner` does not rest | Not changed |
| `.ci/run` should clear the tests' folders between its stages. A full disk is the likeliest cause of the growth work's last refusal | It does |
