# 1.13: after a salvage, a rewrite erased a collection's sound members

**How it showed.** Salvage gave up one block of a large hash. The next rewrite took the other 4,871 fields, and later writes too.

**Cause.** The block held the entry that names the collection's key. The search for orphans took its absence for proof that the collection had ended.

**Fix.** Members with no such entry are of unknown fate. `Orphans::Reunite` searches every family for a head that names them, and puts the entry back, or else deletes them.
It runs where the members would have been erased, so it also covers a salvage that was cut off, or that version 0.2 made.

**Test.** `SalvageTest.MembersOutliveTheEntryThatNamesTheirKey`, and `ButNotTheKeyItself` for the purge.

**Cost.** One scan of the database after such a salvage. Rewrites of members wait for it. Not measured.

## The counts and pages that were left

**How it showed.** After a salvage, `HLEN` gave the old count, and listing any large collection failed for good.

**Fix.** `collections::MendAll` ends every salvage, for all five types. A tree is pruned of the pages that are gone, and the leaves that nothing leads to are put back by their keys or, in a list, deleted.
Left alone they would never be purged. It finds a collection by its head and by its id, since a tenant may rename it meanwhile. Neither a quota nor a full disk refuses it.

**Test.** `tests/admin/salvaged_collections_test.cc`, with damaged blocks and with up to 97% of the entries lost.

**Cost.** A salvage reads the names of all members and pages, and looks each member of a sorted set up twice. Not measured. A count needs one moment, so a collection that is written
while it is counted holds the database's writers for one more count.
