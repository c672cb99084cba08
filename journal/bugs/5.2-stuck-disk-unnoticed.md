# 5.2: a stuck disk was noticed only while a commit waited on it

**How it showed.** Reads hung on a primary whose disk had stuck, and a stuck backup kept deleted data on the sound hosts, while every report said that all was well.

**Cause.** A folder counted as stalled only by the age of a pending commit. Reads, flushes and fetches log nothing until they end.

**Fix.** The disk's own threads keep the age of their oldest call, so a call still counts after its caller has given up. A commit or a read of 3 s, or any other
call of 10 s, stalls the folder. The scrub leaves a folder that stalls, and goes on with the others.

**Tests.** `StuckDisk.APrimaryIsLeftThoughNobodyWrites` and `StuckDisk.AFollowerKeepsNoDeletedValueOnTheOthers`. The simulation's stalls lasted 8 s at most, under steady writes.

**Cost.** One reading of the clock for each disk call; not measured. A sound disk that takes 3 s over a read now loses its databases for that long.

**Wrong guess.** Probing the disk each second finds it too, but keeps every idle host writing. One limit for all calls would fail over a host that is only freeing a large file.
