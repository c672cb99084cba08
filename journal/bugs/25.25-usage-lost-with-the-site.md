# 25.25: usage was lost with the site, though the archive was on

**Found by** a test of the archive by a model that had not written it.

**The cause.** Sheets of usage were kept only on three hosts.

**The fix.** Once an hour each host uploads the sheets of which it has a later version than the archive, and deletes the earlier versions. `archive restore --all` gives them to the new hosts.
A sheet's versions replace one another, so restoring twice counts nothing twice.

**What lost.** Uploading within `--every`. Stored bytes are counted while tenants are idle, so each host would send requests every minute for ever.

**The second fix.** That lost up to an hour. Now a host also uploads its own sheet within `--every` whenever it has counted requests, traffic or a job since its last upload.
That takes a get, a put and a delete, and no listing. Counts reach a sheet every 20 s, so the site's loss takes `--every` and 20 s of them at most.

**The limit.** A host whose tenants are all idle still uploads once an hour, so up to an hour of their `stored_byte_hours` goes with the site. Nothing can show how long a site lived without a request to the store,
and an idle database sends none. The bill is then too low, never too high.

**The tests.** `LostSite.BringsBackItsUsage`, `BringsBackTheUsageOfItsLastHour` and `AndThatFromAFailureOfTheStoreButNoEarlierVersionOfIt`.
