# 25.25: usage was lost with the site, though the archive was on

**Found by** a test of the archive by a model that had not written it.

**The cause.** Sheets of usage were kept only on three hosts.

**The fix.** Once an hour each host uploads the sheets of which it has a later version than the archive, and deletes the earlier versions. `archive restore --all` gives them to the new hosts.
A sheet's versions replace one another, so restoring twice counts nothing twice.

**What lost.** Uploading within `--every`. Stored bytes are counted while tenants are idle, so each host would send requests every minute for ever.

**What is left.** Up to an hour of usage is lost. A restored database has a new id, so it has two rows for a period that spans the loss.
That is open, and `LostSite.ShouldBringBackTheUsageOfItsLastHour` is its expected failure.

**The test.** `LostSite.BringsBackItsUsage`.
