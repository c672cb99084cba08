# 23.130, 23.131 and 27.70: slow disks and links at an interval of 20 minutes

**Found by** a check of whether [11.12](11.12-late-beside-a-slow-host.md), 6.12, 10.21, 10.23 and 10.65 hold at the shortest interval that is promised.

These are single runs on simulated hosts, from before the fix. Each fault lasts, for two intervals where there is no leaver. The lateness allowed is 65 s.

| bug | fault | as it was found | made worse |
| --- | --- | --- | --- |
| 11.12 | One host of three syncs slowly | 2 s for a sync: 2 s late | 8 s: **a host's `purged_through` never moves** |
| 11.12 | It sends slowly | 3% held up for 1.5 s: not late | 1 s for every message: **likewise** |
| 10.21 | A leaver sends slowly | 2.5 s for every message: gone in 20 s | 5 s: **still there after two intervals** |
| 6.12 | All disks are slow, under writes to 400 slices | 50 to 100 ms: in time | 100 to 200 ms: **74 s**. 0.5 to 1 s: **180 s** |
| 10.65 | And the primary restarts | 24 to 48 ms: in time | 100 to 200 ms: 68 s, to which the outages add some allowance |
| 10.23 | The primary and its heir can't reach the pool | In time | It is total already |

So each holds at 20 minutes with its own fault, however long that lasts. None was shown to hold with the fault scaled as the interval was, by 150.

## 23.130: the first three rows (fixed)

**Cause of the first two.** The purges were in time, but the host could not show it. A file that a replica fetched to catch up was of unknown age until it was whole.
Under steady writes the slow host lacked 20 to 60 files at every moment, so it always had some draft, and its figure stayed at what the catalog had last noted. With a quarter of the writes it was in time.

**Fix.** A file that a replica needs has the manifest's floor from its first byte, as it has once it is released. That floor follows the manifest for as long as the file is needed, or a long fetch would make a purge seem late.
Over three intervals, the worst lateness is now 32 s with the slow syncs, and none with the slow messages. The host still does not catch up.

**Cause of the third.** Each question of a leaver's [proof](8.95-unproven-copies.md) had 3 s at any interval, so every answer came too late.

**Fix.** It has 1% of the interval, from 3 s up to the 8 s that a dial may take. A host that is slower than that connects to nobody, and is away.

**Cost.** At long intervals a leaver waits up to 5 s longer for a dead member, and a slow leaver's proof may be that much older when it erases its copy.

**Why the simulation missed it.** A figure that is unknown claims nothing, and no test had a fault that lasts for a whole interval of 20 minutes.

## 23.131: the fourth row (fixed)

**Cause.** Hosts that are equally slow take each other's places. For the first 31 minutes of the run nobody stepped aside, and the lateness stayed under 30 s. In the next nine, hosts gave way 12 times, each "since its disk adds" 80 to 120 ms, and the primary changed six times.

`Gait::Judge` compares how far each host is above its own usual level, which rises slowly. The first guess was that only noise is left in the end, and that one host's can be four times the others'.
A trace showed otherwise. All three were 100 ms above their usual level. But once that level is near a host's fastest commits, its disk is no longer in doubt, and it stops measuring between writes. It then told its peers that it had no drag.

Each change of primary stopped the rewrites. The worst began when the primary gave way. Its heir committed no rewrite in its 40 s, and flushed 120 files before it handed the database back. The first primary then took 30 s more, and flushed as many again. The worst lateness was 95 s.

**Fix.** A host answers with at least its disks' present drag, and a quarter of the time that its last commits took. So a peer gives way only if it adds more to a write than a whole commit takes there. No message changes, so it works beside older hosts.

**A second cause** showed on slower disks, where nobody stepped aside. Before its rewrite a slice takes in its part of the top, and it read a dozen top runs one after another. That was 10 s of each round of 25 s, and every rewrite waits for two rounds.
A pressed database now reads them side by side.

The worst lateness, where 65 s is allowed. These are single runs of seed 1, of at least two intervals.

| each operation takes | before | with the first fix | with both |
| --- | --- | --- | --- |
| 100 to 200 ms | 92 s | 31 s | |
| 200 to 400 ms | 75 s | 75 s | 39 s |
| 300 to 600 ms | | 124 s | 72 s |
| 0.5 to 1 s | 235 s | | 160 s |

**Cost.** A host with a slow disk stays if its peers' commits take as long as its drag. A pressed database has up to 16 reads under way for each slice, where it had one. The bytes read and written are the same.

## 27.70: the last two rows of that table (open)

A purge still takes over 60 operations in a row: two or three rounds of the editor, the job, a checkpoint and the removal. At 0.5 to 1 s for each, that alone is 45 to 78 s.
The peak of 160 s is a herd of 173 slices, which share the deadline that they got from the load.

Keeping the disks unpaced for 120 s after a late job, in place of 3 s, changed nothing: 244 s against 235 s. Asking early by the time that rounds take was not tried at this interval.

## The exception in the promises must stay

An interval of 8 s allows 5.4 s of lateness. A replica must store a rewrite's file, its edit and a checkpoint, and then remove the old file, one after another. At 2 s for a sync those alone take longer, and
`AHostThatStaysSlow.ShouldAtAnIntervalOfSecondsToo` still fails. Asking earlier [did not cure 6.12](6.12-scattered-writes.md#still-open), and nothing foretells the first slow sync.

**Tests.** `ALeaver.*`, and `LastingSlowness.*`, of which that of 27.70 is expected to fail. The others are the tests of `Crowded`, `SlowHostTest` and `CutFromThePool` at the shortest interval that is promised.
