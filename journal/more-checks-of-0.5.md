# More checks of 0.5

These followed [the first](checks-of-0.5.md), from 4d94c11 on. Each hunt was made by a model that had not written the code. All ran on one machine of 32 cores, at a load of 30 to 150.

## Hunts

| part | commit | found |
| --- | --- | --- |
| every promise: 99 held, 28 were broken and 18 unchecked | 735ca54 | 22.1 to 22.5 |
| the engine, the pool and purges | 735ca54 | 22.20 to 22.23 |
| limits, credentials and monitoring | 735ca54 | 22.40 to 22.43 |
| the fixes of recovery | c27949c | 22.60 to 22.64; the fixes had caused one |
| those of slow hosts, failovers and full disks | 61dfaf6 | 22.70 to 22.72; likewise all three |
| those of time | 61dfaf6 | 22.80 to 22.84; likewise three |
| those of forwarding, quotas and large commands | 4ec3094 | 22.90 to 22.93; likewise two, of which 22.90 lost a write |
| those of etcd's client and of blocked clients | d3a12d2 | 22.170 to 22.173; likewise one |
| the repairs of all those, for ten minutes | a35228a | 22.190, 22.191; likewise both |

**Nobody else has tried to break** the repairs of 22.70 to 22.72, 22.81, 22.83, 22.84, 22.91 to 22.93 and 22.101 to 22.103, or the fixes of 21.53, 21.92, 22.43, 22.113 and 22.114.
The tests of 20.43, 21.61, 22.92, 22.93, 22.111 and 22.171 to 22.173, and that of a large union, were not seen to fail without their fixes, though scripts on real processes did.

## Records of clients under faults

| run | commit | seeds | result |
| --- | --- | --- | --- |
| 1 to 5 replicas, 1.78 million requests and 917 faults | 735ca54 | 2211, 2212, 2221, 2222, 2224 to 2240 | No write was lost or doubled. 2234 ended a lock early, by an only clock that stood still. 2231 to 2233 had uneven or refused counts, in an upgrade that was not finished |
| `make promises`; the last through an upgrade from 0.4 | 735ca54 | 2201 to 2203 | nothing broke |
| 3,000 databases at an interval of 20 minutes, for 45 minutes, with a power loss of 200 s | 735ca54 | | All 217,864 values read back, and 456,012 deleted ones went on time. The pool had no cap, so it checks no peak |
| an older audit, aimed at primaries | 09f7c77, dfcb8f5 | one each | 55 promises held. C3 broke in both, since it repeats a backup without `--yes` after its own `FLUSHDB`. That was read from its messages, and not confirmed |
| `make promises`; the second through an upgrade from 0.4 | a35228a | 22901 to 22903 | 77, 76 and 75 held, and the rest were not checked |
| 1 to 3 replicas, aimed at primaries: 2 million requests and 709 faults | a35228a | 22911 to 22927 | No write was lost or doubled. 22912 found 22.180. 22920 and 22926 were not judged to the end: one of two replicas was emptied while every other host was killed, which needs `accept-loss`. Without those kills both were clean |
| the simulation | 61dfaf6 | 32300001 to 32302000 | 32300589 failed: see below |
| | 9ccec8d | 32400001 to 32406000 | all passed |
| | a35228a | 32500001 to 32504000 | all passed |

Each fix of failovers or time also had 1,350 to 1,600 seeds by itself. Of those, 32102122 failed, and is [22.101](bugs/22.101-a-failed-removal-leaks-a-probe.md).

On a35228a, all 50 cases of the losses and wrong answers that were known in 0.4 hold. The new tests of narrow links, the dashboard, credentials, a large union and frozen members of etcd passed ten runs each.

**Seed 32300589 was the checker's fault.** A host began a restore and was cut off, and another began it again. The checker compared the first one's abandoned manifest with the real one.
That replica is not in sync, and shares no epoch with the primary, so it can only be replaced whole. It is now passed over, and a second reader agreed.

## Tests that were changed

Second readers judged these. All others that a fix altered are as strict, or stricter.

| test | verdict |
| --- | --- |
| two of `OneWrongClock` | As strict as in 0.4 again |
| the three that [the first checks](checks-of-0.5.md#tests-that-were-changed) had missed | Sound |
| the first case of 20.43 | It follows the manual's old steps, so it still fails. The test in `test_own_folder.py` follows the new ones, and is as strict |
| 21.61's | Weaker: it checks a refusal, which an operator's word can override |
| 12.44's and 20.44's | Weaker than the cases that they replace, which hold. The first does not check that the database serves again, and the second is simulated |
| 13.2's | Stricter on the replay, but it does not bound a whole failover on busy loops. So the case on real processes stays, as an expected failure on eight cores |
| a large union | It now accepts the limit's error, as the manual does |
| 12.64's | Sound, but only simulated. None shows a step that is made while no host runs |
| 20.45's | Accepted by reading. Its planted bug has not been run on the merged code |

## What the fixes cost

As [before](checks-of-0.5.md#what-the-fixes-cost), on a quiet machine: 4d94c11 and d3a12d2 in turn, in thousands of commands a second.

| command | pipeline | before | after | ratio of the medians |
| --- | --- | --- | --- | --- |
| `SET` | 1 | 39.4, 37.3, 35.2 | 37.6, 33.9, 29.9 | 0.91 |
| `SET` | 16 | 500, 459, 458 | 471, 432, 410 | 0.94 |
| `SET EX` | 1 | 39.9, 40.8, 35.4 | 33.9, 31.8, 30.2 | 0.80 |
| `SET EX` | 16 | 465, 432, 380 | 364, 361, 323 | 0.83 |
| `INCR` of keys with a TTL | 1 | 39.4, 40.1, 36.5 | 35.2, 29.6, 29.1 | 0.75 |
| the same, on one key | 1 | 41.6, 39, 37.3 | 34, 30.5, 30 | 0.78 |
| `GET` | 1 | 61.3, 60.8, 50.1 | 64.2, 58.3, 50.2 | 0.96 |
| `GET` | 16 | 674, 703, 557 | 666, 644, 515 | 0.95 |
| forwarded `SET` | 1 | 31.5, 30, 27.8 | 28.8, 29, 26.9 | 0.96 |
| forwarded `SET` | 16 | 405, 372, 367 | 402, 371, 328 | 1.00 |
| `LPUSH` | 16 | 92.6, 92.6, 83.6 | 87.1, 93.1, 82.6 | 0.94 |
| `XADD *` | 1 | 29.6, 25.4, 22.1 | 18.2, 15.8, 14.2 | 0.62 |
| forwarded `SET` of 128 KiB | 1 | 0.985, 0.93, 0.804 | 0.964, 0.868, 0.801 | 0.93 |

Writes that use the time pay for [21.72](bugs/21.72-a-write-that-did-not-wait.md), with a round trip. At 10 ms between hosts, one run on a busy machine gave 0.56 for `INCR`, and 0.42 for `XADD`.
A purge of that data took 3.0 to 3.5 s with either. The later fixes of 22.1, 22.72 and 22.90 were not timed so.

## Leads

Of [the first leads](checks-of-0.5.md#leads), these are left: the hang of 20.17's case, a copy that stalls when its source freezes, and BullMQ's `QueueEvents`.

- Two cases of 20.15 once ended in a closed connection. The logs were not kept, and 30 more runs passed.
- A step forward of 3 s, on one machine, gets reads of keys that have just expired `TRYAGAIN` for 1.5 s. 0.4 answers them.
- A hash that was refilled after each `FLUSHDB` was once purged 2 s late, perhaps for a small pool. One case of 2.2 once failed in its set-up.
- `--timeout 20s` took over 50 s to end a purge on a narrow link. `WAIT` counts for nothing toward `--max-ops`.
- From the code only:
  - a snapshot's time limit assumes 10 MiB/s, and kept results go to backups uncut, so either may hold up a narrow link;
  - `Leaps::steps` has no bound, and is in every replica's report;
  - `Enlistment::ClearIfVacated` takes a `Listen` for proof that an address is its own, though that binds 0.0.0.0 for a name;
  - dead space at the quota may get a Celery worker's filing refused after its pop;
  - `refused_writes_total` leaves out the quota's refusals;
  - `--compression none` makes a job's output larger than the room that is kept for it.
