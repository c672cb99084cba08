# Purging one database from a log that others share

A purge or a drop had to free every segment, so it first copied every other database's unflushed writes into checkpoints, and
encoded each on the loop. Dropping a database of one key wrote 2.5 GB, and held its neighbours up for a quarter of a second. Nor
did anything bound the log but a quarter of RAM, which filled small disks and made restarts long.

## The options

| option | why, or why not |
| --- | --- |
| Copy the neighbours' writes as before, but off the loop and paced | Built, and kept for format 1. It removes the stall but none of the bytes. |
| A key for each database, and a purge discards the key | Not built. It costs one small write, but the bytes stay on the disk, and every test that searches the disks for a deleted value would pass whatever the log did. |
| A log for each database | Not built. A commit would no longer share one sync among tenants. |
| **Overwrite the database's records where they lie** | Chosen. Its cost follows that database. |

Overwriting is the riskiest, since all three replicas do it together, to files that hold other tenants' writes. Three things
make it safe. Only records that a synced checkpoint stands for are overwritten. The heads stay, under the batch's checksum, so
the chain of records is never broken. And the bytes between records are written back as they were, so a torn write changes nothing else.

The first plan marked each wiped record as void. But after `kill -9` a start reads zeros from the page cache that may never reach
the disk, and would claim a purge that a power loss undoes. A note in the log, written after the sync, says it once for all of them.

A checksum for each record had a cost that was not foreseen. A batch can now have sound heads and torn bytes, and the copy of the last
batch that each start makes would then have replaced its sound original. A start now compares the two.

A database that is most of the log is cheaper to be rid of by a round, so each purge estimates both and takes the cheaper.

## Making room

A round that only makes room now starts at half the limit, asks the databases to flush one by one, and checkpoints each just after.
Entries are kept in chunks that never change, so taking a checkpoint, or dropping what a flush covers, copies one pointer for each 256.

Three runs each of `small-drop` and `large-log`, alternately, on a quiet machine of 32 cores. The second column is "Wipe a purged
database's records, and leave its neighbours alone" (c73254a).

| | 27fa33d | wiping, and a limit |
| --- | --- | --- |
| a small drop: written (MB) | 2,477; 2,515; 2,584 | 22; 30; 33 |
| the neighbours' slowest write (ms), about 4 without it | 229; 232; 265 | 5.9; 6.1; 9.6 |
| it took (s) | 6.4; 6.7; 9.9 | 0.07; 0.08; 0.09 |
| 6 GB of overwrites: the largest log (GB) | 6.1; 6.2; 6.2 | 1.6; 2.4; 3.0 |
| a cold restart after them (s) | 7.6; 8.4; 8.6 | 1.4; 2.0; 2.5 |
| written for each byte sent | 1.67; 1.67; 1.69 | **1.78; 1.80; 1.86** |
| sent (MB/s) | 146; 157; 160 | **128; 144; 147** |

The last two rows are losses. In that run the old log was never freed, so it left all of that work for later. A log of 2 GiB makes
small tenants flush sooner than their memtables would, and fewer overwrites cancel each other first.

## What was wrong at first

The log passed its limit by half. A trace of the rounds, at half scale on a busy disk, showed why: checkpoints were written one after
another, and by its turn a busy database had filled its memtable again. One round copied 288 MB. Now heavy checkpoints start together, and a
database that is still heavy after a flush is asked for another. Seventeen of twenty then came to 34 MB. The other three could not
flush faster than they were written to, and were copied, 183 MB in all. Such tenants can still take the log past its limit for a few seconds.

A checkpoint could instead leave out the writes that a later flush covers, and copy nothing. That was not built: if the later
records were lost, the replica would be left with hollow entries that look like any others.
