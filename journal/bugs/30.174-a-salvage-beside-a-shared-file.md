# 30.174: a salvage gave up keys that another partition had

**Found by** a test of guards on real processes, by a model that had not written them.

**How it showed.** After a split, both partitions had the same file, on different hosts. One block was damaged on each replica of the first. `db salvage` gave up its keys, while three hosts had that file sound.

**Cause.** A file was mended only from copies under its own partition's name.

**Fix.** While any of its slices is from before its last split, the primary also reads the file from every holder of every other partition (`host/copies/shared_files.h`).
A partition that gives a file up takes its copies away from the others. So from format 7 every primary first mends what it can, and only then does any give up keys.

**Tests.** `SalvageAfterASplit`.

**Cost.** Until those slices are rewritten, a salvage needs an answer from every host of the database, and asks once for each replica of each partition.

**What is left.** Only a salvage looks there, so reads of those keys fail until one is run. To salvage one partition by its own name, or before `upgrade --finish`, can still take a sound block from another whose copies are all damaged too.
