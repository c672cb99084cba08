# The top, and one editor

**Problem.** A flush wrote a file into every slice that it touched. Random writes to 2,800 slices ran at 25 MB/s, against 81 with a few, and
left 27,000 files. Flushes and jobs took turns under one lock, and a rewrite carried its slice's unflushed writes as a run in memory, which no
backup had.

## Designs

| | what it needs | why not |
| --- | --- | --- |
| Every flush writes the top, whose runs merge with each other, and only jobs write slices | A log index in each entry, since a merged run straddles the slices' marks. A key range and a mark in each of a job's inputs | It writes every byte once more, also for the small databases that are nearly all of a fleet and have no such problem. Weighed, not built |
| One file, which each slice refers to | No marks | Edits and manifests still grow with the slices touched, and a slice's bound could no longer be read from its files. Weighed, not built |
| A top that holds every write, so that taking a run in twice is harmless | No care when bounds move | A tombstone taken in again after a rewrite brings back a purged name, and telling which are old needs the index again. Weighed, not built |
| **Only small parts go to the top, its runs never merge, and the host brings them down** | One number in each slice | Chosen. With no top it is the old flush, which is format 1 |

Top runs that never merge keep each mark on a boundary between runs, so entries need no index and the pool needs no change. The cost is height: a
read asks 4 to 24 more filters on average.

The top leaves out what a slice has taken straight from the memtable, so marks must be exact. A bound is a key's name and moves when that key is
purged. Lowering the neighbour's mark would then take in an old value whose delete was never in the top. So both slices take in everything first.

## What went wrong on the way

- **Each refused rewrite added a run.** Taking in the memtable before every attempt piled small runs up to the limit of 48, with the pool gone. A
  retried split or erasure now reuses its first moment, and a periodic retry folds the last attempt's run into its own.
- **Rounds were too slow for 1,400 slices at a 5 s interval:** lateness reached 6.5 s, against the test's 3. Each result made three slices take in the
  top, and results were planned one after another. Now only a bound that really moves costs that, and files are written 64 at a time.
- **The first flush after a purge or a wave of splits wrote 2,192 files, and stalled writes for five seconds.** Slices that had just been rewritten were kept
  out of the top, lest it bring back a purged name. Leaving out the deletes from before the rewrite does that as well.
- **A merge was ended as soon as a rewrite reserved its runs.** A rewrite that the pool then refuses would have cost a merge each time. A job now
  ends only when its inputs have left the manifest.
- **A flush onto an unreadable run kept every tombstone,** since the run might hold any key, and so brought back a name that had just been purged. The
  simulation found it, with read errors on every host after a failover.

## Bounds, when a file cannot be read

Storing bounds in the manifest would put keys' names into every checkpoint and edit, which would each need purging after every rewrite. Guessing
needs nothing stored: the slice begins just after its neighbour's last key. The guess is not safe if the two have different marks, or if both are
unreadable, and those cases fail the slice instead.

Salvage first meant to cover a lost block with a range delete. A block of a small new run spans most of its slice, so one flipped bit would have
cost nearly a gigabyte. It now asks the lost block's filter about each older key, and so deletes exactly the keys that reads fail on.

## What it gained

`make bench BENCH=scattered`, with 0.7 GB, once each on a busy machine and before the fix for rewritten slices above: 26 MB/s into 2,800 slices, which is
0.51 of the speed with one, and no write refused. 27fa33d had 23 MB/s, 0.46 and 256 refused. The aim was 0.75. The loop was a third busy; a flush and the
step that drains the top took about a second each, one after the other. Overlapping them is the next thing to try.

After that fix, one run with 1 GB on a quieter machine gave 65 MB/s into 3,157 slices, which is 0.77 of the speed with one, at 1.2 files for each slice.
All of these ran in memory-backed folders, and none was repeated.
