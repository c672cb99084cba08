# How fast a restore, a clone and a backup can be

A restore from the archive was [once timed](archive-log.md) at 0.03 of a plain parallel download, against an aim of 0.5. It is now 0.10 to 0.16, so **the aim is missed**.
Most of that difference is the day's load: timed in turn with this version, the old one gave 0.08 to 0.12.

Unless it says otherwise, each figure is for 486 MB in 34 files, with TLS and no active tenants. Three hosts shared one disk, SeaweedFS kept its objects in memory, and other work kept the 32 cores at a load of 17 to 130.
The steps were told apart by watching the hosts' files grow.

## Where the time goes, and the roofline

These are medians of three runs in turn, at a load of about 17, in seconds.

| step | 1483aea | now | at best |
| --- | --- | --- | --- |
| the command fetches and checks every object | 0.41 | 0.35 | 0.19, the download's |
| it fetches them again, and the primary writes them | 0.52 | 0.45 | 0.29 |
| the primary is chosen | 0.02 | 0.02 | |
| both followers fetch and write them | 1.35 | 0.73 | 0.58 |
| they are admitted, and the command notices | 0.21 | 0.21 | |
| all, in each run | 1.93, 2.44, 3.22 | 1.75, 1.47, 2.22 | 1.06 |
| the plain download before it | 0.20, 0.19, 0.39 | 0.18, 0.19, 0.35 | |
| processor time of the command; of the hosts | 2.27; 2.71 | 1.63; 1.68 | |

The download writes nothing, and reaches 2,500 MB/s. The disk took 820 to 1,670 MB/s from four writers that synced as a host does. So three copies can't pass 560 MB/s, which is **0.22 of the download**, even if every step overlapped.
With a disk for each host and a link to the store that is slower than those, reading twice keeps it under 0.5.
The benchmark now also times a download that writes and syncs three copies. In one run at `--window 40`, a restore made 287 MB/s: 0.62 of that, and 0.14 of the plain one.

The pace plays no part without tenants, and decrypting is a sixth of the command's processor time. A fifth of the hosts' goes to uploading the new database to the archive.

## Each change by itself

Medians of three, in turn with the unchanged program, at a load of about 90. Whole runs varied by a second, so each is judged by its own step.

| change | gain | kept |
| --- | --- | --- |
| Join four chunks for a write of 1 MiB | First copy 0.96 to 0.72 s, the others 1.94 to 1.25 s, hosts' processor time 2.37 to 1.74 s | **Yes**, for a copy's large files while no tenant is active |
| Make room for an object before receiving it | The command's processor time 1.87 to 1.52 s; no time | **Yes** |
| Check objects only as they are sent | 0.7 s less before the first copy, 0.16 s more in it, and half of the bytes | No. A damaged object would be found once the database exists, and such a restore is to create nothing |
| 16 large files at once from a host, for 4 | The others 1.94 to 1.30 s; with joined chunks, a clone's 1.13 to 0.91 s | No. The receiver can't tell whether the sender has tenants |
| Poll at least every 50 ms, for 500 | The last step 0.47 to 0.14 s | No. That does not grow with the data, and every waiting command would ask ten times as often |
| 16 chunks in flight, for 4 | None: 1.94 to 2.14 s | No |
| Read 32 parts ahead, for 16 | None: 1.12 to 1.37 s | No |
| Write the first copy through the page cache | 1.94 to 1.86 s, within the noise | No |
| Serve files past the page cache | None: 1.94 to 2.38 s | No |
| A backup asks for four chunks of a file at once | 0.74 to 1.36 s before and 0.81 to 1.10 s after, in five runs | No: [a patch](restore-speed-backup.patch) for 1483aea. It may matter over a long link |

The other losers each change one line. **A wrong guess** was that the pace was to blame. It was the wait of each 256 KiB for a thread and then for the device.

Two ideas were not built. Keeping what was checked in memory would let a restore go on after a receipt had said that its objects were erased; the second reading prevents that.
Feeding all three replicas at once would halve the time on separate disks, but a follower has no manifest until a primary leads.

## Clones, backups and folders

| on idle hosts, in the runs of the first table | 1483aea | now |
| --- | --- | --- |
| a restore from a folder | 2.14, 2.42, 2.39 s | 1.79, 1.22, 1.79 s |
| a clone | 2.54, 2.58, 2.12 s | 2.11, 1.28, 1.66 s |

A backup writes on no host, and gains nothing. Nor does any copy beside active tenants, where the aim is 0.3 of a plain copy with their write p99 within 1.25 times. **That is missed too.**
One quiet run of 1483aea gave a backup 138 MB/s, or 0.13, at 1.19 times, and a restore 41 MB/s, or 0.037, at 1.53 times. The clone's run gave no figure.

There [the pace](pace-by-feedback.md) is the limit. The benchmark's hosts share a disk, so a restore or a clone can't pass 0.33 even at a plain copy's speed, which costs neighbours [7 to 16 times](repair.md) their p99.
Its two steps each go about as fast as a move. Larger writes were not tried there, since p99 is already over its bound.

## A slow store

Reading the path showed a fault. A host gave a chunk at most 15 s, but the command first needs a whole part of 4 MiB, which shares the link with one for each of 16 files, of up to 8 databases and 16 partitions.
After that the restore began again, and never finished. One database needed 4.5 MB/s by that count, and eight at once 36.

With the link held to 3 MB/s, `archive restore` failed after 194 s with no file restored. Now it takes 167 s, and fetches no part a third time.
A longer limit would also have let a suspended command hold its files, and so its repeat, for that long. So the host asks for no bytes twice a second, and waits for as long as those calls are answered.
The simulation had missed it because its store answers within 100 ms, or fails.
