# 25.23: a rewind gave a tenant a second row in `usage`

**Found by** a test of the archive by a model that had not written it.

**The cause.** A rewind's copy has an id of its own, and usage is counted by id, so the copy looked like a namesake. No command showed an id.

**The fix.** A tenant's id is the one that its database had before any rewind. `usage` follows the catalog's notes of what replaced what, and adds up the rows. `db show` gives the same id.

**What lost.** A field in the record, for hosts to count by. A host that only forwards a tenant's requests would have had to learn it with each login.

**What is left.** Without the catalog, `usage` gives a row for each rewind, and says so. A catalog that is rebuilt has forgotten earlier rewinds. After the loss of the site, a database has a new id.
That is open, and `Rewind.ShouldLeaveOneRowOfUsageAfterARebuildToo` is its expected failure.

**The test.** `Rewind.KeepsTheTenantsIdAndItsRowOfUsage`.
