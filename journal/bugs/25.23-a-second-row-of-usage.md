# 25.23: a rewind gave a tenant a second row in `usage`

**Found by** a test of the archive by a model that had not written it.

**The cause.** A rewind's copy has an id of its own, and usage is counted by id, so the copy looked like a namesake. No command showed an id.

**The fix.** A tenant's id is the one that its database had before any rewind. `usage` follows the catalog's notes of what replaced what, and adds up the rows. `db show` gives the same id.

**What lost.** A field in the record, for hosts to count by. A host that only forwards a tenant's requests would have had to learn it with each login.

**The second fix.** That left a row for each rewind without the catalog or after a rebuild, and two rows after the loss of the site. So the catalog's notes no longer join rows.
Before a rewind or a site's restore gives its copy any data, it stores a sheet that names the database which the copy carries on (`host/reports/lineage.h`). Such sheets are copied, repaired and archived as the counts are.
`db show` still goes by the catalog, and asks the hosts only after a rebuild or for a restored database.

A list of earlier ids in the record lost too: a rebuild forgets dropped databases, whose rows must stay joined.

**The tests.** `Rewind.KeepsTheTenantsIdAndItsRowOfUsage` and `LeavesOneRowOfUsageAfterARebuildToo`, and `LostSite.LeavesEachTenantItsIdAndOneRowOfUsage`.
