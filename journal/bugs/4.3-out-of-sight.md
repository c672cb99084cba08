# Bug 4.3: `status` called a lost catalog whole (seed 415141)

**How it showed.** With etcd emptied and a database's hosts down, `status` said "none yet" and "ok", and the name could be given away.

**Cause.** It guessed the fewest copies of an unseen database from today's settings, and never read what a rebuild had reserved.

**Fix.** `admin/sight.cc` decides for every report. Without a whole catalog, any host that is not heard may hide a database. Hosts keep the
list of nodes across a loss, so one that they remember and the catalog lacks proves it.

**Test.** `SightTest` in `tests/admin/sight_test.cc`; `AnEmptiedCatalogIsNotTakenForANewOne` is the seed.

**Cost.** After a rebuild that missed even one host, nothing can be created until it is back or `--accept-loss` is given. Format 3 adds
`neap/unheard/`; before it, `--accept-loss` ends the doubt too. A survey makes three more reads of etcd.

**Rejected.** Keeping the fewest copies ever used fails if the hosts that answer missed that change.
