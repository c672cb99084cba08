# Bug 1.7: A rebuild let a stale record win

**How it showed.** A record from before the first commit was put back over the real one, which erased the database or revived a dropped
clone. One that lacked a column family made hosts abort at each start.

**Cause.** "I have no record" counted as an answer where the in-sync set was empty. A replica adopted any record with a higher version.

**Fix.** `admin/strays.cc` judges each record in one place. One with no in-sync set is put back only if every host is heard and each wanted
host has it. A replica does not adopt a record that lacks its families: it adds them to the catalog, or, if their numbers were given away,
waits for a better copy and starts again from that. A manifest with more families than its record stops that replica, and not the host.

A record that overrules silent hosts takes its version and epoch from the time (`catalog/overruling.h`). A fixed leap did not pass a record that
earlier rebuilds had leapt, and let the replicas that `db accept-loss` had left behind overrule its survivor. `tests/admin/ways_out_test.cc` found that.

**Test.** `FirstRecordTest`, `UnbornTest` and `MissedFamilyTest` in `tests/admin/rebuild_test.cc`.

**Cost.** A database that was being created when the catalog was lost may need `--revive`, or to be dropped and created again.

**Rejected.** Keeping the version from before the leap would need a format, and a rule for two passwords that both claim to be newer. The
prompt now says that settings may go back too.
