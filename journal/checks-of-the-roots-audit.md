# The audit of the four roots

The checks on this page were made by a model that had written none of the product. All ran on real processes, each node in its own network namespace,
on a shared machine of 32 cores whose load was 40 to 80. "Before" is 3fab2385, which has the logic of 0.5.

## Tracing 24.120

The audit had once seen a deleted key's name in a `.part` file after `purged_through` had passed it. Its record was gone, so everything that makes such a file was read.

| guess | outcome |
| --- | --- |
| A fetched file gets the manifest's floor (the first lead) | Sound on reading. The floor is true of whatever the manifest names, and stops rising at the release |
| A file passes from a host not yet asked to one already asked (the second lead) | Possible only if a rewrite and its removals fall between two answers. It does not explain a file that lasts 1.6 s longer. Not tested |
| A checkpoint's `.part` that could not be removed | Sound on reading: `in_replaced_` covers it until a later checkpoint is durable |
| A `.part` that a start removes, and a power loss brings back | Sound on reading: `OpenFolder` syncs |
| A rewrite leaves out deletes that are in the top or in memory | Sound on reading: both are taken in first |
| **A rewrite's output is dated by a primary that has been deposed** | **Reproduced** |

An output's floor was the moment at which its job took its inputs. No commit precedes a job, on the argument that the edit follows one. That holds for outputs that are installed.
A deposed primary's is not, and has keys that only its successor deleted. Once that host has caught up, the false floor is all that speaks for the file.

| scene, before | result |
| --- | --- |
| The primary is paused and cut off, and a key renamed. It wakes with a rewrite due, and can't remove `.part` files | `purged_through` was 7.3 s past the `RENAME`, with the name in `.part` files |
| The same with no cut | Held: it left no output. Presumably it learned of its successor first |
| Five replicas, and no disk fault. The primary and one backup are cut off together, and the backup keeps the output as a spare | 25 s past, in 2 runs of 2 |

That this is what seed 2401 met is likely, but can't be proved. The last scene holds with [the fix](bugs/24.120-a-name-in-a-part-file.md), and so does the first, which is now a drill.

## What the audit lacked

| gap | now |
| --- | --- |
| Members of etcd were only ever emptied | Two drills and a fault of the storm roll one back (S23). Before, the drill with a failover lost acknowledged writes in 3 runs of 3. A member that went back beside its leader panicked at every start in 2 of 3 |
| A disk that had gone back was excused until its host started | A `purged_through` covers it at once. `last_proved` is judged as a claim about its own time, and may not fall (P17) |
| A disk "went back" by a copy, which has other inodes. So its host named it as a new folder, and the harder case never ran | Half go back in place. This came to light only when figures stayed `null` for the wrong reason |
| Nothing said what a claim rested on | Each keeps the holders' own figures, and why it was unknown |
| One emptied disk would leave every later figure `null`, which passes | The trial's operator gives up wiped folders, and a `null` is not counted as a claim |
| Its third cluster had one replica | It has two hosts on one machine, which fail together |

## Aimed at the new rules

### etcd

A random test ran etcd alone under writes and reads at every member. In each episode one member went back or was emptied, perhaps several times, amid kills, pauses, cuts and power losses.
No acknowledged write may be lost, no read be stale, and all must serve within 60 s of the faults' end. Before, it failed in its first episode.

| program | members | episodes | result | longest wait after the faults |
| --- | --- | --- | --- | --- |
| the first rule | 3 (two seeds) | 50 | held | 8.0 s |
| | 5 | 23 | held | 4.3 s |
| | 3, at first mixed with members that had the old logic | 22, counting the three restarts | held | 9.4 s |
| 0e61675a | 3 | 38 | held | 10.1 s |
| | 5 | 33 | held | 11.9 s |

Every find came from an aimed scene. Three have one root: a member takes whom it must hear from its config file, which can differ from etcd's own list.

| bug | scene | outcome |
| --- | --- | --- |
| 26.93 | After `etcd replace`, the others' files still name the old machine, which waits as an empty member and so counts as heard. Then a power loss, and an old disk. **Revision 503 was answered after 579** | Fixed: an old machine that has seen its successor refuses to run, and the files are copied first. One that never saw it must still be kept from starting |
| 26.94 | The same with the old machine dead. All three real members wait for it | Only the order of the steps prevents it. A log line says what to do |
| 26.95 | After a power loss, the member that ranks first has a damaged `snap/db` and keeps exiting. Two sound members never make a quorum | With three, the operator must empty its folder; the log and the runbook say so |
| 26.96 | Members are being added, so the files say five while etcd has three. After a power loss all three start, and the old one and one that is behind elect each other. **Revision 395 after 477**, and in 1 run of 2 with no help to the timing | Fixed |

These held: power losses while a member takes a snapshot (5), kills and power losses while two members are added (4 runs), a damaged log, and a damaged `snap/db` on the member that ranks last.
[The design's page](etcd-old-folders.md) has the fixes.

### `purged_through`

Each scene asked `db show`, `db list` and `purges` while a deleted value was on some disk. These held at 3bc623a1: a former holder that went back in place and was down, without etcd,
stuck in its log, unable to erase, or removed, with one disk or two; a holder's lost folder through a rebuild; clones, restores and drops.

| bug | a figure was claimed though the value was in | outcome |
| --- | --- | --- |
| 26.90 | a folder that a former holder no longer found, after a rebuild with every host up | Fixed, and the scene holds |
| 26.91 | a `files` folder that had been unmounted | Fixed, and the scene holds |
| 26.92 | a former holder that was removed unread, after a later loss of the catalog | Fixed after this audit: a rebuild keeps which hosts were removed unread. The scene now holds |

## Changed tests

Each removed or changed test was compared with its replacement.

| change | verdict |
| --- | --- |
| etcd's start rule (4 tests, and case 20.31) | As strict |
| `purged_through`, at 3bc623a1 | **Weaker.** A new test file had overwritten `admin/proof_test.cc`, and with it all 13 tests of accepting a loss and keeping the last copy. Nothing failed, so only the diff showed it. Two assertions passed on `null`, one could not fail, and one had moved to `last_proved` for no reason |
| the same, afterwards | As strict. The file is back, byte for byte |
| CI and the soak, the upgrade tests, 4.5's test | As strict, provided that the soak is run. `roomy_disk.c` means that no end-to-end test sees a large disk with a small free share |

## The audit's runs

Until seed 2604 the README still listed the fixed bugs, so their promises read `open bug` where they did not fail. Seeds 2600 to 2602 were aimed with `--only`, and leave most promises unchecked.

| seed | program | ran | result |
| --- | --- | --- | --- |
| 2600 | before | the new drills for purging; a member of etcd rolled back in the storm | **BROKEN:** P3 (4.1 and 24.120), and S12 and S18 (the member panics for good). As intended |
| 2601 | 3bc623a1 | mixed-up, old and empty folders, and rebuilds: 133 faults, 296,000 requests | None broken. Only 902 of 4,069 readings had a figure; most of the rest waited for a folder to be given up |
| 2602 | 0e61675a | faults of etcd: 94 faults, 122,000 requests | None broken |
| 2603 | a build that proved to have none of the fixes | everything | **Broke** P3 (4.1), B3 (23.60) and S18, after which etcd never recovered. It was stopped, and not judged |
| 2604 | 56bcfb77, with all of the roots | everything: 153 faults, 579,000 requests | 55 held; 20 open bug; 48 unchecked; 23 in part; **1 BROKEN: S5** |
| 2605 | the same, from 0.5 | everything: 165 faults, 626,000 requests | 56 held; 21 open bug; 44 unchecked; 26 in part |

For those two the README no longer listed the fixed bugs. They ran side by side, at a load of 70 to 130.

- **S5.** Five writes paused for 0.25 to 0.67 s during a `SIGTERM`, a move and a drain, where 0.2 s is promised. None failed. The judge did not put that down to a lack of CPU. It was not traced, nor compared with 0.5, and may be 22.170.
- **Deadlines were undecided** (B5, P2 and P9) in both: many fell between two searches of the disks. The examples that were printed lie between 700 and 940 s. Those promises need a run on a quiet machine.
- W39 was unchecked in both: its drill was not among those that fitted the time.
- **A gap in the audit, still open.** In seed 2605 no reading had a `last_proved`, and the readings all but ended at 570 s. By the code, the process that asks for claims is forked before the upgrade,
  and so keeps the earlier program, which `upgrade --finish` shuts out. So that run shows little of the new figures. Seed 2604 checked 3,982 figures and 6,120 readings of `last_proved`.
- 56bcfb77 lacks the fixes of 26.90 and 26.91, which only their own scenes have tried.
