# The weakened promises

By 0.4, [the promises](../docs/promises.md) had gained 22 exceptions or looser numbers. A model that had written none of them read each again for 0.5, with the page that defends it.
The ids are those of [the audit's list](../tools/check/promises/PROMISES.md). Each open bug has a row in the README, and a test that is expected to fail.

| no. | id | the exception | verdict | why |
| --- | --- | --- | --- | --- |
| 1 | S6 | With one replica, every request needs etcd | must stay | [A cut-off original can't tell a clone from an outage of etcd](bugs/1.15-two-starts.md#giving-up-service-without-etcd), nor a clone itself from a reboot. Otherwise both answer, or every reboot needs an operator |
| 2 | B4, P1 | Intervals under 20 minutes are excused on slow disks or links, or across a change of primary | must stay; **open: 11.12, 27.70** | [A purge takes several syncs in a row](bugs/23.130-slowness-at-twenty-minutes.md#the-exception-in-the-promises-must-stay), and on a slow disk an interval of seconds has no room for them. That shows a limit, but not that it is 20 minutes. Worse faults are late there too. `AHostThatStaysSlow.*`, `LastingSlowness.*` |
| 3 | B4 | The pool is the one that `status` advises, and its workers are fast enough | must stay; **open: 8.52** | The advised 1.2 and 1.8 times the load ask for less than the 2 that they replaced. [A worker that needs most of an interval for one slice](bugs/7.12-advised-pool.md#closing-it) can't be on time with one that is due. Lateness when workers suddenly become very slow is [8.52](bugs/8.52-long-jobs.md) |
| 4 | B4 | A file whose keys have all expired goes with no rewrite | stays, and weakens nothing | [The file is gone by the deadline](bugs/7.12-advised-pool.md#slices-that-need-no-rewrite), and a rewrite would have had no output |
| 5 | B4, B14 | Repeated waves may be 0.1 N late on a pool of 2, and have no bound if one holds over a third of the data | **open: 10.61** | The argument was false of the promised workload: [an ideal scheduler](ideal-scheduler.md) is on time for 1.5% of waste. `test_and_on_a_pool_of_twice_the_load`. Some limit on a wave's size must stay, by the bound of no. 16: waves of 45% every 1.5 N waste over 2% |
| 6 | B4, B7, B10 | Open bugs break lateness, peak and waste | **open: 7.13, 7.14, 10.60, 8.52** | [The ideal](ideal-scheduler.md) keeps the peak and the waste in each test of `test_schedule_limits.py`. New rules for [peaks](bugs/7.13-weakened-promises.md#a-third-try-for-05) and [waste](bugs/10.60-known-misses.md#another-try-for-05) failed |
| 7 | C5 | With one clock, `purged_through` is unknown after a reboot | must stay | [A fast clock and a long stop leave the same disk as a right clock and a short one](one-clock.md#claims). To keep the figure would break P3 |
| 8 | P1 | A damaged log that is set aside keeps deleted data, its neighbours' too | **open: 23.160** | What can be divided has been purged on time since 12.40, as `SetAsideLog.ANeighbourThatServesIsPurgedOnTime` shows. The waiting database's own bytes must stay, as its only copy. [Its neighbours' need not](bugs/23.160-a-log-that-cannot-be-divided.md) |
| 9 | P1, P3 | Originals of copied folders, and unread folders, are only named, and `purged_through` ignores them | **won back** for P3 and a copied folder's original; the rest must stay | [12.8](bugs/12.8-the-original-of-a-copied-folder.md) is fixed: `AnUnreadFolder.CountsIfItsHostHasMovedToACopyUntilItIsGivenUp`. A whole machine's clone looks like its reboot, and is still excused. [A disk that went back and died looks like one that only died](unread-folders.md), which is still listed as 4.1 and 9.20. For P1, see no. 12 |
| 10 | P3 | With etcd down and a host away, a figure that was shown may fall back | must stay | [The host may have started on an old disk meanwhile](bugs/4.10-claims-taken-back.md), unseen by its peers. Both figures are true. It is still listed as 4.10 |
| 11 | P10 | The original of a folder that was copied under 0.3 is neither purged nor named | must stay | [See below](#folders-that-no-host-can-reach) |
| 12 | P1 | A folder that its host no longer finds is only named | must stay | [See below](#folders-that-no-host-can-reach) |
| 13 | P1 | A running copy's files outlast purges, encrypted | must stay | [A slow copy can't take in one moment before the deadline](bugs/4.5-slow-backups.md#why-something-must-stay), so either something stays or it never ends. It is still listed as 4.5 |
| 14 | P2, B15 | Under office hours, only open time counts | must stay | [Half of a week's open hours can take 0.64 of it](bugs/7.13-weakened-promises.md#what-no-scheduler-can-keep), and a pool of twice the load needs that half |
| 15 | B7 | Office hours that don't divide the interval excuse waste | must stay | The old argument overlooked the lateness and the peak that are allowed. [It holds with them too](#office-hours-that-dont-divide-the-interval) |
| 16 | B7 | The 4.6% covers only a wave on 30% of the tenants | must stay; **open: 10.60** | On time on a pool of 2, a wave on a share `w` of a flat fleet [wastes at least `(w - 0.1)^2 / (2 (1 + w))`](bugs/7.13-weakened-promises.md#what-no-scheduler-can-keep): 5.3% for half of it, and 20% for all. That one on 30% of the tenants can waste 6.9% is the bug |
| 17 | B10 | Through repeated outages, the peak may be one fleet over the time left open | must stay; **open: 7.13** | [The whole fleet must fit in that time](bugs/7.13-weakened-promises.md#what-no-scheduler-can-keep), or be late. That Neap passes even this bound is the bug |
| 18 | S9 | The 20 s hold only up to 24,000 databases | must stay; **open: 8.20** | [Each database's first write takes some CPU](bugs/8.20-one-change-for-each-database.md), so the promise must name a number. That does not show that it must be this one. `ManyDatabasesTest.SoShouldOneOf240000` |
| 19 | S9 | The replicas that survive must have been in sync | must stay | [One that was out of sync can't tell whether its peer's disk went back](bugs/9.14-two-hosts-of-three.md). It is still listed as 9.14 |
| 20 | W23 | With one replica, a later start waits instead of taking over | must stay | [The copy may lack writes that only the original has](bugs/1.15-two-starts.md). Taking over lost them, which is [23.110](bugs/23.110-an-old-clone-of-an-only-replica.md). Since 0.6 [no database has one replica](two-replicas-at-least.md) |
| 21 | P3 | A disk that went back is excused until its host answers `/ready` | must stay | [A start that reaches nobody changes nothing that others see](bugs/4.1-old-disks.md#when-a-host-has-started) |
| 22 | C5 | A restore's `purged_through` may be unknown | must stay | [A backup by one right clock is byte for byte one that a fast clock could have made](bugs/10.89-a-restore-and-a-fast-clock.md) |

## Folders that no host can reach

A folder that its host doesn't find may be on a disk that is unmounted, or in a drawer. No program can wipe that. A purge can only wait for it or name it, and to wait purges nothing more.

Version 0.3 stored nothing when a host moved to a copy of its folder. So take two clusters of 0.3: in one a folder was copied to where it now is, and in the other it was moved there. Their catalogs and the folders in use are the same,
and a later version must say the same of both. It could name an unknown original for every host that ever ran 0.3, but could not say where, or whether there is one. That is what the exception says, once.

## Office hours that don't divide the interval

One case is enough to show that the exception can't go. Let the pool be closed from 09:00 to 17:00, and N be 36 hours, so that a rewrite may be 1.8 hours late.

1. What is rewritten in the 16 open hours, from 17:00 to 09:00, comes due from 05:00 to 21:00. All that is due before 15:12 must be done by 09:00.
2. A peak of 1.15 times the open hours' average does a night's work in 13.9 hours. At best it leaves 2.1 of those first 10.2 hours empty, so at least 8.1 hours of work at that rate must be done by 09:00.
3. That takes from 00:54 to 09:00. Its deadlines are no earlier than from 05:00 to 13:06, so it goes 4.1 hours early on average.
4. It is 58% of the work, so at least 0.58 × 4.1 / 36 = 6.6% is waste.

The exception is wider than this proof. Where 0.05 N is longer than a closed stretch, a scheduler could wait for the pool to open. But it would then plan to ask after the deadline, and Neap steers only earlier.

## Closed clients in 0.6

Version 0.5 promised that a closed client's write is dropped once it had been kept waiting at a host, and listed bugs against that. Drafts of 0.6 said "0.5 s old, for whatever reason".
[Trying to break that](late-writes.md#writes-that-seemed-young) showed three scenes that a host can't tell from a write that was sent a moment ago, which must run. The manual now states them:

| a write may still follow a newer one if | because |
| --- | --- |
| its age was spent on the client's network | No clock of the cluster saw that time |
| all clocks stood still together, or all that answer within 0.1 s | Likewise |
| its close came within 0.1 s of a reply, while the host was behind in reading that client | The end of every bulk load looks just so |

None of them was promised in 0.5, but each narrows the drafts' wording, and that of W39 in the audit's list.
