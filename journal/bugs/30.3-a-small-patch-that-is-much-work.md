# 30.3, 30.4 and 30.81: A patch of 25 bytes was 16 MiB of work

**Found by** tests of the core and of its limits, by models that had not written them.

`SETBIT k 1000 1`, and then `SETBIT k 100000000 1`, logged the second as a patch of a few bytes, which made 12.5 MB of zeros.

| id | how it showed |
| --- | --- |
| 30.3 | With 150 KB unflushed, a failover took 7 to 15 s, and a plain move failed requests. |
| 30.4 | One `DBSIZE` then stopped the host for seconds. |
| 30.81 | After 400 such bitmaps, a restore took a host to 4.8 GiB, and a rewind killed three hosts that had 3 GiB. |

**Cause.** Flushes, handovers, the throttle and the archive's replay all take the log's bytes for the work and memory that it needs.

**Fix.** That is now true: no patch is logged that adds more bytes than it has. `PatchBuilder` spells out the zeros, and a value that grows by over a third is logged whole. Nothing stored has changed, and 0.6 reads such patches.

| option | verdict |
| --- | --- |
| Count the bytes that each entry touches, beside its size | Not built. Every user of the log's size would have to know, on followers and in the archive too, and the next one would forget. |
| Log the whole value whenever it gains zeros | Not built. A bitmap that grows by 10 KB at a time would log 12 MB each time. |
| Spell out the zeros, in patches of under 128 KiB as before | Tried. A bitmap of 12 MB that was built from 20 rising ids was logged whole 20 times, so about ten times over. |
| **The same, in patches of up to a third of the value** | Chosen. A growing value is logged about four times over at most. |

**Cost.** A sparse bitmap's zeros now go through the log and to the followers, as those of a first `SETBIT` always did. A patch of up to 5 MB is copied in one turn of the loop.
An archive that 0.6 wrote still has the old patches, until they are older than `--keep`.

**Test.** `PatchTest.TheLogHasEveryByteThatAValueGains`.
