# 1.13: after a salvage, a rewrite erased a collection's sound members

**How it showed.** Salvage gave up one block of a large hash. The next rewrite took the other 4,871 fields, and later writes too.

**Cause.** The block held the entry that names the collection's key. The search for orphans took its absence for proof that the collection had ended.

**Fix.** Members with no such entry are of unknown fate. `Orphans::Reunite` searches every family for a head that names them, and puts the entry back, or else deletes them.
It runs where the members would have been erased, so it also covers a salvage that was cut off, or that version 0.2 made.

**Test.** `SalvageTest.MembersOutliveTheEntryThatNamesTheirKey`, and `ButNotTheKeyItself` for the purge.

**Cost.** One scan of the database after such a salvage. Rewrites of members wait for it. Not measured.
