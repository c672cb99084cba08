# 30.87: A `RESTORE` of 380 KB held the loop for 0.3 s

**Found by** a test of limits by a model that had not written the commands.

The payload was a stream of 3.3 million deleted entries. A neighbour got through a few writes a second.

**Cause.** `PayloadReader` paused by the bytes that it had given out, and a deleted entry gives nothing.

**Fix.** The reader tells of what it passes over. That counts towards a pause, and is charged to the tenant.

**Cost.** None for other payloads. The 32 MiB that a payload may unpack to are still unpacked in one turn.

**Test.** `PayloadReader.RestsWhileItReadsWhatGivesNothing`.
