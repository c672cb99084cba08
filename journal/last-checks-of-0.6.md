# The last checks of 0.6

A model that had written none of the product made these checks, on real processes. They follow [the audit of the merge](audit-of-the-merge.md).

## What the list lacked

The pages on partitions, the archive and moving were read against [the saved list](../tools/check/promises/PROMISES.md), which went from 179 promises to 193. Ten of the new ones are left to tests, so a trial calls them unchecked.

| gap | what a trial does now |
| --- | --- |
| Through an upgrade, only databases that 0.6 had created were split or rewound | One with every type is created first, by 0.5 if there is an upgrade. It is split, rewound to before the split, and put back. Every key, value and expiry is compared each time (W45, C16, C20) |
| No export had met a real server, and no import had partitions | Redis loads that database's export, and it is imported to two or five partitions (C21, C22) |
| No trial refused anything of these features | Keys of two slots, a damaged RDB file and damaged objects must be refused, and change nothing (W50, C19, C13) |
| A dropped database was never restored | A clone of it is (C23) |
| The judge excused a misdated restore near any paused machine, so it could never have seen 27.3 | Only a wrong clock excuses one. A drill has all hosts stand still, and restores to the seconds around that (C14) |

## Changes to the audit itself

- **A race in W16.** A subscriber stopped listening 2.1 s after the load was told to stop, though the last `PUBLISH` can take 6 s. It now waits for that to end, and must still hear every message. This was found by reading. That it explains the one false alarm is likely, but that record is gone.
- **A circle of imports.** The drills and the trial imported each other. What they share is now in `stage.py`.
- **The judge took 3.7 minutes.** The first guess, the search through claims, was wrong. A profile showed 90 of 128 s of one check in going through 320,000 run files for each fault. Their times are now merged first, and seed 2900 got the same counts.

## Trying to break the archive's last fixes

These ran once each on 7a274531, on clusters on one machine. Six of the first 61 were seen to fail on bba654b7, where only 24 of them were run.

| fix | cases | outcome |
| --- | --- | --- |
| 25.15 | 21: the newest segment, two of them, the newest mark, both or nothing is removed. The database was dropped, dropped before a rebuild of the catalog, or lost with its site. With and without partitions | Each restore was whole or refused |
| | 16: a site is lost after a purge, an erasure, a split, a rewind, a drain, a power loss, the end of `--keep`, or leaving the archive and coming back | None was refused wrongly |
| | 8: a drop, an erasure after a rewind, or the archive is turned off | The new notes left with the rest |
| | 6, on 11375ca9: a site is lost after a `db salvage`, with its newest segment or snapshot removed, or neither | Each restore was whole or refused |
| 25.23, 25.25 | 27: rewinds, rebuilds, lost sites, splits, copies and namesakes in a row; hosts or etcd down | One exact row for each tenant |
| 27.3 | 6: all hosts stand still, once or twice, before a kill or a split, or with partitions; or only the first partition's hosts do | Every restore was true to 0.2 s, or refused for lack of a mark. Writes waited up to 2 s |
| 27.21 | 1: a backup by 0.5, of a family that got its TTL after the tenant had set an expiry | Another cluster now asks about 0.2's expiries, though this data was never in 0.2. That is the fix's price, and the message now says what to answer |

Not tried: a real S3 server, and data from 0.2.

## Trying to break the fix of 29.180

Two of a new database's first files were deleted on one host, during a clone, a restore, an import by file, a live import, a rewind or a split. Each ran once with etcd paused for 4 s, and once without.
Without the fix, seven of the twelve stayed stuck, and both rewinds had to be run again. With it (732d059c) all finished, with every key right. The primary stood down in nine. Neither split reached that path.

## Runs

| seed | program | flags | requests | faults | broken |
| --- | --- | --- | --- | --- | --- |
| 2900 | bba654b7 | `--upgrade-from` 0.5 | 718,620 | 182 | C14, S12 |
| 2899 | 732d059c | `--drills 0 --aimed 25 --storm 0`, with only the new drills and late disks | 115,975 | 23 | none |

Those two were to prove the new drills, on a machine of 32 cores with a load of 60 to 80. In seed 2900:

- **C14 was 27.3,** which that program had. A restore had a write that was sent 2.3 s after its moment.
- **S12 was a new bug, 29.120.** A host came back to a folder that it had left, and a database was dropped 0.1 s later. `purges` then went on saying that the host no longer found that folder. The trial's operator gave it up, as advised, and the host rightly refused to start. Nothing was lost. It was made again with three hosts, and no longer shows with its fix.

## The final audit

Three fresh seeds ran at once on 1c360849, each once and at the default lengths. **The machine was not quiet:** CI and the simulation ran beside them, and its load was 42 to 123 on 32 cores. Each run had splits and the archive on, and took 20 to 24 minutes with its judging.

| seed | flags | requests | faults | loops waited for a core | held, in part, open bug, unchecked | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 2901 | `--upgrade-from` 0.5 (1509e6ae) | 671,112 | 179 | 34% | 71, 35, 26, 59 | **S3, S5** |
| 2902 | none | 818,083 | 147 | 39% | 72, 35, 28, 58 | none |
| 2903 | `--crowded` | 795,321 | 164 | 40% | 70, 34, 24, 59 | **B4, B5, B9, P1, P2, P8** |

None showed a lost write, a wrong answer, a misdated restore or a false claim of purging. But two broke promises about time, so the audit did not pass. Some deadlines in 2901 and 2902 fell between two searches of the disks, and count as unchecked.

| promise | what was seen | how far it was traced |
| --- | --- | --- |
| S3 | A host whose disk became slow was still in sync 10 s later, where about 5 s are promised. Writes took 0.3 s or more meanwhile | **A new bug, 29.121, which is open.** The upgrade had restarted that host 2.5 s before. A host takes its first 3 s for its usual speed (`Gauge`). On three hosts, a disk that slowed 0.5, 1.5 or 2.5 s after the start was still in sync 12 s later. One that slowed after 8 s left within 3 s. Version 0.5 does the same |
| S5 | During a SIGTERM, one write took 0.73 s, where about 0.2 s are promised. It succeeded | Its database had no replica on the host that was stopped, and its requests had begun to wait 0.1 s before the signal. Its primary changed at about that time, back to a host whose disk the previous drill had stalled. That handover is the likely cause. Why it took 0.9 s is not known |
| B4, B5, B9, P1, P2, P8 | At an interval of seconds, files of `packed` stayed up to 9.3 s past their deadline, with their deleted values | The two that were traced left all three replicas together, so their rewrite was late, and no host kept a leftover. It followed several faults of that database's hosts within 18 s, while loops waited for a core for 41% of the time. That fits [16.161](bugs/16.161-late-rewrites-in-the-audit.md), and the [late hash fields](audit-of-the-merge.md#why-hash-fields-were-the-ones-that-came-late) of the same tenant. It was not proved on a quiet machine |

## Fresh seeds

| commit | seeds | failed |
| --- | --- | --- |
| bba654b7 | 29000001 to 29003000 | 29000324 is [29.1](bugs/29.1-two-replicas-and-two-failed-folders.md), which is open. 29001545 was 29.180, which is fixed. 29002530 and 29002598 passed the sweep's limit of 60 s of CPU, and each passes alone in 67 s |
| 1c360849, the last change to `src/` | from 29100001 | Five of the first 2,524, below. The sweep of 10,000 had not ended when this was written |

So **10,000 fresh seeds do not pass.** None of the five lost data.

| seed | what it is |
| --- | --- |
| 29101224 | [29.2](bugs/29.2-a-purge-by-a-lagging-time.md), open at the release: a purge spared a key that had just expired |
| 29101241 | [29.190](bugs/29.190-a-check-that-met-a-restart.md), a fault of the check, which is mended |
| 29101523 | 11.14, open: two replicas, while the only other host was being drained |
| 29102441 | The kind of 11.12, open: a purge was 3.3 s late at a slow primary, at an interval of 8 s |
| 29102524 | 29.193, open at the release: a stall emptied a folder's list of former folders |

## The outside cases of known bugs

They ran on 1c360849, eight at a time, at a load of about 70. Of 305, 287 held. So did the three on 0.5's data and cluster.

| cases | outcome |
| --- | --- |
| 13 | They need [a mode that has gone](tests-changed-for-0.6.md#outside-cases-that-can-no-longer-run-as-written), such as one replica, or 0.3 beside this version |
| 13.2, 13.6 | Both are open bugs. 13.6 held when it was run again, on this program and on bba654b7 |
| 25.16 | It could not set its scene, then or at a second try: no later snapshot came in 20 s. Three tries at a lower load held. The cause was not traced |
| 5.2, 6.7 | They could not set their scenes, so they are unchecked. Nor can they on bba654b7 |

Of `make soak`, only the seeds had run by then.
