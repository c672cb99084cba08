# Simulating the whole cluster, and what that found

## The problem

Neap's promises are about moments that a test on real processes seldom hits: a power loss between a
rename and a sync, a swap that lands after its caller gave up. We wanted to try 100,000 clusters' lives,
and to replay any one of them.

## Choices

- **Simulate below the logic, not beside it.** `src/sim` implements the four interfaces of `src/io`, so
  a trial runs the shipped `Host`, `Worker`, controller and operators' commands. A crash is the
  destruction of an object, with its devices deaf meanwhile.
- **A harsher disk than ext4.** Unsynced writes and changes of names survive a power loss independently,
  and nothing becomes durable by the passing of time. It costs two copies of each file in memory.
- **Many short trials, each with only some kinds of fault.** A trial averages 53 simulated seconds, 17
  faults and 3,200 operations, and takes about 0.1 s of CPU. The largest single cost, 15% before we
  stopped searching identical copies twice, was the search of disks for markers.
- **A process for each seed**, so that a failed assertion or an endless loop costs one seed, not the sweep.
- **No list of regression seeds.** Any change to the order of events gives a seed another meaning. So
  the seeds below replay only at the commit before their fix.

## Bugs that it found

The first 300 seeds had one failure, which made us doubt the harness more than trust the code; see the
planted bugs below. None of the bugs was in the core of replication, where we expected them. They were
in clocks, in error paths, and in operators' commands that overlap. The worst, seed 128, came only after
some 100,000 others: it needed a database with one replica, since peers otherwise mend the loss unseen.

| Seed | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 128 | A host that started on a full disk lost all of its run files | Opening the log failed, which let go of the only references to the files, and that removes them | Hold them until the log has been read |
| 298, 2096 | Acknowledged writes lost from an in-sync replica, with no damage to its disk | At start, one passing read error made the log call a file damaged, and then remove it | Try 20 times first |
| 1118, 2635, 4680 | Keys with 30 days to live vanished | Two clocks were a year ahead, 15 to 63 ms apart and never together. The primary remembered the first from a heartbeat | Allow for both readings for 2 s after a step |
| 4350 | The same | With two replicas up, time follows the slower clock. A time to live that began by it ended when it was put right | Start it by the faster; refuse it past a minute's difference |
| 2130 | `purged_through` claimed too much | A cancelled write on a stalled disk kept a removed file open | Count a file until its last operation ends |
| 3880 | The same | While a replica was being erased, nothing spoke for the files of an uncommitted edit | Claim nothing meanwhile |
| 1902, 3629 | `db purge --wait` returned with the data there | It took its time from the second fastest of two clocks, one of them slow | Count the operator's clock too |
| 9834 | The same | The controller credited an absent host with purges that the others made after it was replaced | Take the time when it goes away |
| 1239, 1804 | A database was down for a minute | A snapshot waited on a connection that had died while idle | A short limit that doubles |
| 2788 | A third replica was never readmitted | Every flush left it without a file for a moment, which restarted its probation | Count from when it first caught up |
| 196, 815 | A clone never served, or was never erased | A member stuck in its own copy of the source ignored everything else | Abandon the copy |
| 13994 | A replaced host kept a backup's files | The upload ended after it had left | Refuse it |
| 114524 | A former member kept its data for good | It rejoined and left again before the catalog heard of its first erasure | Erase again |
| 165, 715 | Rewrites stopped for good | After a loss of the catalog, no host remembered the workers | Workers register again |
| 3882, 7995 | A running host was left out of a rebuilt catalog | Only hosts that had restarted were asked, and a host could be unaware of itself | Ask until all are named |
| 4191 | Files of a dropped database stayed | A crash in mid-erasure, and then the tombstone was lost with the catalog | Remove files that have no log and no record |
| 5728 | A rewrite was 4 s late, 10 s after the last fault | It was offered to each of two workers over a connection that had died while idle | Keep idle connections for 2 s, not 30 |
| 21407 | No flush for 15 s after the last fault | A fetch that had timed out after 1 s got 15 s for its second try, on a connection that then died | Double the time instead |
| 61479 | A host had data after it had left a database | It fetched a file on a late request from the primary | Only a member fetches |
| 114525 | A removal was never synced | The record of rewrites synced its folder only when it next wrote | Sync at start and after a failure |
| 71966 | A database never served after an override | The survivor's log ended in an edit whose files only the lost primary had | A replica that stayed up never acknowledged that edit, and drops it |
| 74330 | `catalog rebuild` never put a database back | A move had just ended when all hosts lost power. The leaving replica read that from etcd and erased itself before the others knew, and then etcd was lost | Excuse an unwanted replica's record if every host answers |
| 28950, 82096 | No flush or rewrite for 30 s, so a purge was late | The primary could not read a new file, so its backup asked a destroyed host, five times | Fetch a new file from the primary alone |
| 73575, 90394 | Two databases had one name | The check for a lost catalog passed if etcd did not answer it | Ask again |
| 80919, 96499 | A drop waited 30 s | A restore's upload hung on a dead connection, and kept its files | Abandon it, as a clone's copy is |
| 164796 | A purge was late on a backup | A repair that waited for a destroyed host kept a damaged file that had since been rewritten | End the fetch when the file leaves the manifest |

Our fix for the second bug first doubted only steps forward. Seed 4350 then showed that a slow clock
loses keys as well, and the first design could not say "the time may be later than this".

## Where the harness was wrong

- Markers were expired with `PEXPIRE`, and assumed gone 700 ms later. Once a time to live could end late,
  that raised false alarms. They now use `PEXPIREAT`, with the same 700 ms.
- The last reads picked hosts at random, and could use up their time on one that was destroyed. They now
  take hosts in turn.
- A stalled disk operation could outlast "the faults have stopped" by 8 s. That moment now waits for it.
- A rebuild of the catalog counted as done even if the catalog was lost again meanwhile, or a host was
  out of reach. It is now run again, and overridden for a dropped copy that only an absent host remembers.
- A command that outlived a loss of etcd could write an old record into the new one: a rebuild in seed
  26361, a clone's retry in 39718, a restore in 45047. At first the operator just emptied etcd again, as the
  error says, which would have hidden a real bug. But the real client refuses such writes, and a request
  can't pass from one etcd to the next. The simulation now has both rules, and a stale record fails the trial.
- Recovery got 60 s after any host was destroyed, which could hide a stall of 30 s like that of seed 28950.
  Three replicas need no operator, so they get the usual 20 s.

## Planted bugs

`tools/torture/plant.py` first caught ten of twelve in 600 seeds. It missed both bugs in leases: by the
time that a primary is deposed, every busy client is stuck in a write to it, so nobody reads.

| Change | Skipped lease check | Serving within the old lease |
| --- | --- | --- |
| None | 0 of 600 | 0 of 600 |
| Idle clients on one counter; events in any order after a pause; half-open connections | 2 of 600 | 0 of 600 |
| Instead, clients that write through one host and read through another | 2 of 1,000 | 0 of 1,000 |
| And a direct check that no two primaries serve at once | 1 of 1,000 | 2 of 1,000 |

(In two of those runs an unrelated bug failed one seed, which is not counted.) These two are still the
hardest to catch. The windows are short, and a deposed primary has three other ways to find out: its
links, its watch and its timers.

## The long sweeps

| Commit | Seeds | Simulated days | Faults | Operations | Rare paths run | Seeds that failed |
| --- | --- | --- | --- | --- | --- | --- |
| ec23a62 | 1 to 80,000 | 49 | 1.4 million | 259 million | 85 of 93 | 21407, 26361, 39718, 61479, 68841, 71966, 74330 |
| 686aca7 | 1 to 100,000 | 61 | 1.7 million | 333 million | 89 of 96 | 28950, 45047, 73575, 80919, 82096, 90394, 96499 |
| a0a6d3d | 100,001 to 115,000 | 9 | 0.26 million | 49 million | all but 11 | none |
| c37cb0d | 115,001 to 160,000 | 27 | 0.78 million | 150 million | all but 8 | none |
| 95ff653 | 160,001 to 190,000 | 18 | 0.52 million | 100 million | all but 9 | 164796, 171561 |
| 379f3cb | 190,001 to 200,000 | 6 | 0.18 million | 33 million | all but 9 | none |
| 203bbaf | 600,001 to 601,500 | | | | | one, in which a damaged new file blocked a database |

No history failed the checker, which also judges a trial that fails in another way, up to that point.
The totals count only the seeds that passed. [The manual](../docs/simulation.md#what-has-been-run) lists
the paths that never ran.

Every failure is in the sections above but 68841, which passes with the same fixes, and 171561. Seeds 26361,
39718, 74330 and the fixed ones of the later sweeps each pass at their own commit with the fix applied. That
alone proves little, since a fix can give a seed another meaning. So each cause was first read from a trace,
and each fix to the system has a test of its own.

The first sweep's fixes hardly lowered the rate of failures, about one seed in 13,000: the second found
three bugs that the first had missed, each in only two seeds. Then 60,000 seeds passed, and the
next 30,000 found two more. Expect others of that kind. All five delays in the later sweeps had one source: a
fetch from a silent peer takes 30 s to give up.

**Seed 171561.** A rebuild ran while a host was down, and did not put back a half-restored database. The
restore was run again and took the same name, because only an empty catalog is checked for loss. A frozen
tenant's name can be taken in the same way. A name that a host holds and the catalog lacks is now refused.
That has a test of its own; the seed was not replayed with it.

Left as it is: a backup that restarted can't know whether it acknowledged an edit whose files it lacks. If
the primary is gone for good and that backup has the longest log, the database needs `db accept-loss`.

## Seed 1733, at ea354d0

A database could not be read back. A passing read error had marked the only copy of a file as damaged, and its host would read
it again only after waiting 30 s for a destroyed peer. My first guess, that peers who had lacked the file should be asked again,
changed nothing. The host now also reads its copy again after asking each peer once (10841ea), and the file was back in 1 s.
A read error that outlasts that second still costs the 30 s.
