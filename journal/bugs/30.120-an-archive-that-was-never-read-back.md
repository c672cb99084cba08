# 30.120, 30.122, 30.123, 30.45, 31.20: an archive that was never read back

**Found by** tests of the operator's tools and of the archive, by models that had not written them.

| id | how it showed | the cause | the fix |
| --- | --- | --- | --- |
| 30.120 | Beside one lost or damaged object, a rewind exited 0 and erased three sound replicas. Its undo was refused | It took the primary's word for the present | It reads the present back, has it mended, or refuses |
| 30.122 | No report named a flipped bit or a lost segment. A site's restore then gave nothing, even with `--accept-loss` | Nothing read the store | Primaries scrub, mend and report. `--accept-loss` finds the latest moment that is whole |
| 30.123 | A database that was dropped during a held-up erasure could not be restored | The drop tried for 2 s, and ignored the outcome | It has the present read back, or says that it can't and asks |
| 31.20 | A drop just after a move, or beside a slow store, lost the last 45 s | The same. And each try began afresh, so a slow store failed them all | It waits for the new primary, tries for longer, and holds writers |
| 30.45 | After `archive set --emptied` nothing could be restored, with BEHIND at 0 | Writers added log to snapshots that were gone | It begins a new series. A writer that misses the label also lists its folder again |

[Reading the archive back](../reading-the-archive-back.md) has the design, its costs, and what is left.

**The tests.** `tests/archive/damage_test.cc`, and `SlowPrimary.CanStillBeDroppedWhole`. The simulation had missed all this because its store never lost an object. It now loses and damages them, and a rewind's undo must then still restore.
