# 25.15: a restore took older data if the newest segment was missing

**Found by** a test of the archive by a model that had not written it.

**How it showed.** With no `--at`, it exited 0.

**The cause.** Each object names the one before it, so nothing in the store names the newest. The primary was asked only if a time was given.

**The fix.** The command first asks the primary what it has stored, and refuses a listing that ends earlier. The error gives the moment that is left.

**What lost.** Having the primary archive the present, as for a time. That would fail while the store takes no writes, which is when the newest stored moment is wanted.

**What is left.** With no primary to ask, as for a dropped database or a lost site, nothing can tell. The command prints the moment that it restored.
That is open, and `LostSite.ShouldSayThatItsNewestSegmentIsMissing` is its expected failure.

**The test.** `ArchivedLog.WithASegmentMissingOrDamagedNamesItAndCreatesNothing`, which had left out the last segment.
