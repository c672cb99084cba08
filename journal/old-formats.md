# Old formats are read, but no longer run

## The problem

Version 0.3 could run beside 0.1 and 0.2, and went on writing their formats until `neap upgrade --finish`. That took 106 comparisons of
formats in the source, and a second way to do many things: to run a job, to fence a forwarded write, to block, to subscribe, to finish a
purge. Each fix had to be thought through three times. Some could not be made at all in an old format, which had no room for what they
needed. Ten known issues were left only there: 1.5, 1.8, 2.8, 8.98, 9.305, 10.24, 10.82, 10.88, 11.80 and 11.105.

## The options

| option | what it costs | old clusters |
| --- | --- | --- |
| Run every format | A fourth case in each comparison, and the known issues stay | Roll from any release |
| **Run the last release's format and the new one. Read all** | A command that upgrades a stopped cluster | Roll from 0.3. From earlier, stop once, or roll through 0.3 |
| Run and read only the newest | Nothing | Stop, convert every file, and lose the use of old backups |

The second was chosen. An old disk or backup can turn up years later, so readers must stay, and they are small. Old programs need not.

`kOldestLiveFormat` names the limit. A process starts there, and rises when it learns its cluster's format.

## What went

The source lost 760 lines and gained 219, and 7 of the 106 comparisons were left. The tests and tools lost 510 and gained 140.

- Jobs of format 1, whose inputs and outputs travelled whole, and the race that made up for their silence.
- The writer of version-1 log batches.
- The report of troubles that format 1 had no room for, and the steps by which a purge pushed old hosts along.
- The refusal of commands that 0.1 lacked, and the old ways of blocking and subscribing.
- The fence for a forwarded write that came with no time. Such a write is now refused.
- A leaving replica's reading of its peers' files over the network.
- The field counts of formats 1 and 2 on structs that are only sent.

## What stayed

- The readers of version-1 logs and of packed blocks, the field counts of stored structs, and defaults for missing fields.
- Folders with no label, starts that 0.2 noted, keys that 0.2 left in two slices, and `neap/upgraded`.
- The greeting of format 1. A node of 0.3 sends it until it has read its label or the catalog, also in a finished cluster.
- `Scour`. No purge sends it now, but the drill and many tests flush a database with it.
- The field count of a worker's `Load`. Tests of the schedule use it to make a worker give no advice.
- Fields that nothing reads, in the middle of a message. Version 0.3 finds fields by their places.

`NewestFormatOf` took any version that it did not know for the newest. So `--finish` would have accepted a node that could not read the
new format. Now such a node counts as not ready.

## What the old formats had hidden

- A job's plan defaulted to format 1, so two tests of compaction ran only there. In the live formats one failed: runs that were appended a
  few keys at a time were copied unread, and their file grew to 2.4 times its size. Now a run of less than a block is read, with its neighbours' ends.
- More trials now keep a note of their clock from the start, and seed 41 found that a full disk left `clock.part` for good. `ReplaceFile` now removes
  what it could not write.

## Checks that needed an old format

These cases of fixed bugs started 0.1 or 0.2, and then ran the new program on the old format. That is now refused.

| bug | case | what replaces it |
| --- | --- | --- |
| 1.17 | `old_release_starts_on_format_2_data` | `test_after_the_upgrade_an_earlier_release_does_not_start_even_on_an_empty_folder` in `test_upgrade.py`, and `OwnFolder.TheLogHasTheNewFormatBeforeTheHostWritesInIt` |
| 2.7 | `a_subscriber_from_before_upgrade_finish_is_deaf_for_good`, `subscriber_from_before_the_upgrade_finished_hears_nothing` | Every live format has messages. `test_upgrade.py` keeps a subscriber through `--finish`, and the simulation no longer excuses any |
| 4.2 | `receipt_omits_a_host_removed_before_the_upgrade` | A host can now be removed only at a format that names it. `SightTest.APurgeAdmitsWhatEarlierFormatsDidNotNote` covers one that was removed earlier |
| 2.4 | `a_busy_queue_from_before_the_upgrade_is_wiped` | The upgrade of a stopped cluster, in [`test_migration.py`](offline-migration.md#tests) |

Tests of what an old release *stored* now make that state by hand: a record with no predecessors or templates, and slices that are not
known to be apart. Tests of a rise in format go from 3 to 4.

## How the rolling upgrade is checked

- Two simulated trials in five begin at format 3, and half of those finish in the storm. One fails if a field of format 4 is encoded sooner.
- `tests/e2e/test_upgrade.py` runs the real 0.3 beside this program under load: forward in part, back, forward, and `--finish`.
- `make faults` and `make promises`, with `--upgrade-from`, do so under faults. The fault run used to upgrade a node at its fourth start
  and never finish. Now it upgrades every node in the storm and must finish there. It has second folders and checks rolled-back disks, as
  any other run does.
