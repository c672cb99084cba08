# 25.15: a restore took older data if the newest segment was missing

**Found by** a test of the archive by a model that had not written it.

**How it showed.** With no `--at`, it exited 0.

**The cause.** Each object names the one before it, so nothing in the store names the newest. The primary was asked only if a time was given.

**The fix.** The command first asks the primary what it has stored, and refuses a listing that ends earlier. The error gives the moment that is left.

**What lost.** Having the primary archive the present, as for a time. That would fail while the store takes no writes, which is when the newest stored moment is wanted.

**The second fix.** With no primary to ask, as for a dropped database or a lost site, nothing could tell. Now a note follows each shipment, snapshot and mark, and names it (`archive/newest.h`).
A restore that would stop short of what a note names refuses, and gives the moment that is left. `archive restore` has no `--at`, so it takes `--accept-loss`.
That costs one more put for each shipment.

| option | why not |
| --- | --- |
| One note for all three kinds | They are put side by side, so a slow snapshot's note could replace a later segment's |
| A new note each time, with the name in its own | It needs no get, but two puts and a delete |
| Refuse if a note is missing | A crash between an object and its note looks the same |

**The limit.** A store that loses the object and its note, as one that is put back to an earlier state does, looks like a site that was lost earlier. Nothing outside it is left to ask.

**The tests.** `ArchivedLog.WithASegmentMissingOrDamagedNamesItAndCreatesNothing`, which had left out the last segment, `OfADroppedDatabaseNamesANewestSegmentThatIsMissing`,
`NorIsASnapshotThatEndedAGapMissedInSilence`, and `LostSite.SaysThatItsNewestSegmentIsMissing` and `OrItsNewestMark`.
