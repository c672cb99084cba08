# Imports and exports

A hosting company could take new tenants, but not move one in. The target was to import a file at least as fast as Valkey loads it, in bounded memory,
with no half-filled database ever serving.

## How the data gets in

| option | verdict |
| --- | --- |
| Send commands or `RESTORE`s through the log | Not built. Each byte is logged three times, flushed and merged, on loops that neighbours share. A half-filled database needs a new state in the catalog, and a file's checksum comes only at its end. |
| Send unsorted runs, and let the pool merge them | Not built. A 10 GB file would start as 300 overlapping runs in one slice. |
| **Sort on the operator's machine, and go in as a restore** | Chosen. No host, message or format changes, so it works at format 3. A bad file is refused before the catalog is touched. Kills and failovers are a restore's, which are tested already. |

One thread parses, and lays out collections with full pages. Up to four sort batches of 32 MiB and spill them. Then up to 16 ranges of keys are merged side by side,
each into its own slices. The bytes do not depend on the number of threads, and a file's id is a hash of its bytes. Ids from a seed would have been wrong: a repeat drops
the keys that have expired since, and a host keeps any file whose id it has.

Expired keys are dropped, rather than left to a rewrite, since the slices claim to be purged through the import's start.

The parser blocks, so the conversion is plain code on a background thread, with a scratch file behind a small interface. The simulation gives it memory and no threads.
The scratch file has no name, so a kill leaves no tenant's bytes behind.

## How it gets out

An export fetches a backup's files into the scratch, and reads them through a transaction that can only get and scan. So it shares all of its code for values with `DUMP`,
and knows nothing of how collections are laid out. Reading the files where they lie would save the scratch, but a failover would then lose all that had been written.

`RESTORE` does not use the import's builder, which can't rest. It puts items in by the usual paths, and runs the parser on a fiber that stops after each 32 KiB.

## Figures

Three hosts, the command and Valkey 9.1 all had the same 4 cores of a busy machine. Links had no TLS, and the data fitted in the page cache. Valkey wrote the files, and its
figure is from its log. Neap's is the whole command, until three replicas have synced the data and it serves. Values were random hexadecimal digits. Each was run once.

| file | size | Valkey loads it | import | its peak memory | export |
| --- | --- | --- | --- | --- | --- |
| 10,000 strings of 100 bytes | 1 MiB | 0.005 s | 0.09 s | 30 MiB | 0.05 s |
| 5 million of them | 552 MiB | 4.7 s | 3.0 s | 231 MiB | 1.7 s |
| 150,000 strings of 4,000 bytes | 527 MiB | 3.2 s | 4.0 s | 152 MiB | 1.2 s |
| 500,000 hashes of 10 fields, and 4 sorted sets of a million | 247 MiB | 2.7 s | 4.7 s | 251 MiB | 1.7 s |

A 10 GB file was not tried, and neither was a neighbour's p99. The hosts do just what they do for a restore.

## Why two of the three miss the target

`perf` of the command alone, on new files of the same shapes:

| file | where its CPU went |
| --- | --- |
| strings of 4,000 bytes | unpacking LZF 35%, LZ4 7%, the file's checksum 6%, copying 5%; the next largest are the kernel's, for new pages and the scratch |
| hashes and sorted sets | sorting and spilling 17%, LZ4 16%, copying 8%, unpacking LZF 4%, the checksum 3%; nothing else over 3% |

An import has three phases, and each waits for the last: no key's place is known before the file's end. One run each, after the change below, with a load average of 50 on 32 cores:

| seconds | parse, on one thread | merge | send to one host, and on to two more |
| --- | --- | --- | --- |
| strings of 4,000 bytes: 575 MiB stored | 1.5 | 1.2 | 2.8 |
| hashes and sorted sets: 370 MiB stored | 2.7 | 0.8 | 1.7 |

**The roofline.** Valkey only fills memory, while an import syncs three copies. Here they share a disk, which took 570 MB/s from one `dd`. At that rate they need 3.2 s and 2.0 s, so the last phase is at the disk's pace,
and for long strings it alone lasts as long as Valkey's load. A disk for each host should cut it to two thirds, or to one third if all three were sent to at once. For collections the parser alone takes Valkey's time, since it also sorts and lays out each one.

**What was tried.** liblzf branches on every part of a few bytes. `rdb/lzf.cc` copies a fixed 32 bytes, and picks its source without a branch. A test holds it to the library on damaged input too. By itself, in MB/s, over three runs:

| | random hexadecimal | prose | JSON |
| --- | --- | --- | --- |
| liblzf | 385 to 403 | 311 to 316 | 715 to 747 |
| now | 919 to 1,019 | 917 to 945 | 1,313 to 1,420 |

Whole imports, taken in turn and not pinned, with a load average of 12 to 18:

| seconds | Valkey 9.1 | with liblzf | now | the target |
| --- | --- | --- | --- | --- |
| 5 million strings of 100 bytes, 547 MiB | 5.7, 5.0, 4.0 | 6.1, 4.9, 6.4 | 4.2, 4.0, 4.3 | met in two runs |
| strings of 4,000 bytes, 527 MiB | 3.0, 2.6, 2.7 | 5.9, 5.8, 6.5 | 5.1, 5.1, 4.6 | **missed: 1.9 times as long** |
| hashes and sorted sets, 283 MiB | 3.5, 2.6, 2.6 | 4.7, 5.3, 3.7 | 5.6, 4.0, 3.7 | **missed: 1.5 times** |

With a load average of 60 to 110, all three missed: by 1.2, 2.7 and 2.1 times.

Not tried: sending each run as soon as it is merged, and to all three hosts, or laying out collections on other threads.

**Beside busy neighbours it is far slower.** One short run of `make bench BENCH='pace-import --window 10'` at 40aeebc6, on a shared machine, gave 16 MB/s, where a plain copy had 406. That is about a restore's pace there.
Neighbours' p99 rose 1.34 times for writes and 1.45 for reads, and the target is 1.25.
