# 8.52: a job that takes longer than the allowed lateness was late (narrowed)

**How it showed.** A review found that the promise on lateness had been given an exception for it. On simulated hosts, with a worker that takes 20 s for a database's one slice, every rewrite was 20 s late where 8 s is allowed.

**Cause.** A slice that is at its phase asks at its deadline. Hosts cut slices and asked early only under `--worker-rate`, which tells them how long a job will take.

**Fix.** A database [times its own jobs](../../docs/pool.md#long-jobs), and counts on no more than 100 MiB/s. [Measured speeds had been rejected](../pool-load.md#long-jobs-cutting-slices) for two reasons, and each has an answer.

| objection | answer |
| --- | --- |
| Tiny jobs make a fast worker look slow | Only a job of 1 MiB or more that takes a third of the allowed lateness lowers the speed. Pacing never makes one that long. The host's time is divided among its jobs, or a crowd of them would cut slices ever smaller. |
| Speeds are unknown after a restart | The speed rides on the next edit of the manifest (format 3). A database that has none tries a slice out when writes make it doubtful, long before its deadline. |

**Test.** `SlowWorkers.*` and `JobSize.*`. The simulation missed it because its slices have a few KiB. `neap simulate` now cuts slices for uncapped workers too.

**Cost.** A field of format 3. Under an interval of 19 minutes, slices are smaller than 1 GiB: 100 MiB at 20 s. A database whose slice passes 65 MiB at an interval of 20 minutes, or 6 MiB at 20 s, has one more rewrite, once.
A stall in a large job can have slices cut that did not need it, which costs half a rewrite of them. At a week nothing changes.

## What 0.3 left

Each happens once.

- **The workers have just become slower.** Until a job has run on them, the host sees exactly what it would see beside fast ones, and so does the same. Waste under 2% then has it ask within 0.02 of the deadline. Any slice is late
  if they slow down enough. The margin is six times.
- **A burst multiplies a slice just before its deadline.** The rewrite takes all of the slice's runs. Leaving the newest out would need a time of purging for each run, which the manifest does not have. They also hold
  scraps of the older runs' values, as their symbols, so a rewrite without them would not be a purge.

A burst that is still in memory is not seen until the rewrite takes it in. Flushing once it alone would put a slice in doubt was tried. Worst lateness for 24 MiB that begin 5 or 10 s before the deadline, where 8 s is allowed:

| | as fast as a client can | over 4 s |
| --- | --- | --- |
| as it is | 19.9, 19.9 | 19.7, 19.7 |
| flushed at that size | 9.9, 5.4 | 3.7, 1.8 |
| at half of it | 5.9, 8.4 | 3.7, 1.8 |

It was not kept. Neither keeps the bound, since writes go on during the flush and one transaction may have 64 MiB. And at an interval of 20 s, every small database that is written hard would flush each 6 MiB, for good.

## Leaving the burst out

Neither objection held. The primary can remember the oldest write of each run that it makes, and a run keeps [no symbol that it does not use](7.12-advised-pool.md#closing-it).

A rewrite or split that would miss its deadline now first rewrites the runs from before the burst, if that would be in time. They have every earlier write, so the slice is then purged through the burst's start. The split follows, with half an interval or more to spare.
The load above, 1, 5 or 10 s before the deadline, was 20 s late and is now within the 8 s. The tests are `ALoadBeforeTheDeadline.*`, which also search the disks for a deleted value.

At first the burst's flush folded a small, older run into itself, and took on its age. A flush that is too large for half of the allowed lateness now folds nothing.

**Cost.** The older runs are rewritten twice. **Limits.** A new primary does not know the runs' ages. A range delete may have dropped a run that overwrote something, and an orphan's delete is always new, so neither kind of slice can do this.
Workers that suddenly slow down stay as they were: nothing foretells that. These four stayed open in 0.4. Each was late once: by 20 to 22 s, where 8 s is allowed.
A burst that comes after a change of primary is on time, since the new primary flushes it. Storing each run's oldest write would cure the one that comes before.

A review searched for a false claim or a wrong read where this meets expiry, splits, the top, range deletes and power losses. `EarlyPurge.NorDoBothAmid...` found none in 400 seeds. It has one clock, and no collections.

## The other three bursts

These cures and the next are from [the work that was not released](../refused-work.md).

| burst | fix |
| --- | --- |
| the primary then fails | From format 5 the manifest has the oldest write of each run but a slice's last, at 8 bytes each |
| with a range delete | The newer runs' range deletes go into a small run of their own, which lies on top of the job's inputs and never enters the manifest. A run is dropped only if such a range covers its keys, so that range also deletes whatever it had overwritten |
| on a large collection | Orphans are reaped by range deletes, so the same run takes them out of the older runs |

So the rule has no exceptions left. Each was about 20 s late, and is within the 8 s. `JustBeforeADeadline.*` and `EarlyPurge.EvenIf...` test them, and search the files for what is said to have gone.

**Cost.** Backups lack that small run, so they fetch the job's output instead of patching it.

## Workers that have just slowed down

In the test, the only worker falls to 1.2 MiB/s five seconds before 24 MiB are due. It can do 16 MiB in time, so the slice must have been cut beforehand.

| option | outcome |
| --- | --- |
| Divide the job among idle workers | Not built. It does nothing for a pool of one, and a job would need bounds on its keys |
| Ask earlier | 12 s of 60 is a waste of 20% |
| Keep every slice small enough for 1 MiB/s, by splits too | Built ([patch](8.52-cut-every-slice.patch), for c798055), and on time. But in that work, loading 330 MB cost the hosts 17% more CPU at an interval of 20 minutes, and 26% more at 60 s (single runs) |
| **Rewrites cut for 1 MiB/s, or for the database's own average load if that is more. A slice that has tripled is split once, at the last safe moment** | Chosen: `schedule/slowdown.h`. It costs a load at most one rewrite, and none if its trigger comes first |

Three things were added to what that work had:

- A burst that comes after the safe moment is left out if it would be late at the low speed, and not only at the measured one. Its flush then folds nothing either.
- A new primary leaves a slice whose safe moment has passed for its turn, even after a handover. Otherwise a rolling upgrade would split most of a fleet at once.
- A split that was planned before the pool was paused does not run in the pause.

**Tests.** `JustBeforeADeadline.WorkersMaySlowDown` and the four of `ALoadOnWorkersKnownToBeFast`. The last two additions have no test.

**Cost.** Under an interval of 9 hours, a database of less than 30 GiB has more slices: up to about 30, of 43 MiB or more at 20 minutes. Each new one costs half a rewrite to find its phase.
`neap simulate` does not model this cut.

## What is still open

A job that suddenly gets less than twice that low speed can be late, and so can the next: by 9 s in the test, where 8 s is allowed. The promise has no such floor, so that is a bug. `JustBeforeADeadline.WorkersShouldBeFree...` expects it to fail.
A lower floor only moves the edge, for more files.

## A try that was taken out

Commit edd50399 cut slices for the speed that their own database needs, and its expected failure then passed. It had been tried only with the tests of `host` and `engine`.
With the rest it failed eleven tests of retention and of the pool's advice. It also makes 68 files of a 32 MiB database at an interval of 20 minutes, and what that costs the main job was not measured. That commit's version of this page has its figures.
