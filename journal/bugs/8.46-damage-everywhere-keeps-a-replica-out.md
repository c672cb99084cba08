# 8.46: a file that was damaged everywhere kept a replica out of sync

**How it showed.** Once on real processes, replicas were not back in step a minute after files had been damaged on all of them. A small simulation then showed it in 24 of 60 seeds. That sighting was not replayed, so it may have had another cause.

**Cause.** A replica that was away or new could fetch only a sound copy. So until `db salvage`, new writes had two copies, and one more failure stopped the database.

**Fix.** If every in-sync replica answers, and the file is in the committed manifest, it takes the best that they have together, and goes on trying to mend it.

**Tests.** `tests/admin/damage_everywhere_test.cc`.

**Cost.** It needs format 3. If the file's end is lost on every replica, it takes one copy as it is.

**Rejected.** Admitting it without the file, as after `accept-loss`. Once it led, keys in the file's sound blocks could no longer be read.
