# 1.18: the damaged end of one top run cost a whole family

**How it showed.** One bit at the end of a 3 KB file made 3,000 keys unreadable. Salvage refused. `FLUSHDB`, which it advised, then stopped every flush of the database.

**Cause.** The trailer was the only way into a file. And a slice that a range delete wholly covered still merged its part of the top.

**Fix.** The ordinary repair finds the index pages by searching the file, builds the root and trailer again, and keeps the result if it has the manifest's checksum. It also corrects one bit of a small index page.
If that fails, salvage gives up the older keys that the run may have hidden, which loses less than `FLUSHDB`. A covered slice reads none of the top.

**Test.** `Mending.RebuildsAnEndThatNoCopyHas` and `CorrectsOneBitOfAnIndexPage`; `SalvageTest.ATopRunThatCannotBeOpenedSparesWhatWasWrittenSince` and `ClearingAFamilyNeedsNoneOfItsTop`.

**Cost.** No new format. If a top run's index pages are gone from every replica, nothing says which keys it had. The older keys must then go, or old values would be served.
