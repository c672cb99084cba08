# Bug 1.8: A rebuild undid a drop or a new password

**How it showed.** With all of its hosts down, `db set --password` and `db drop` exited 0, and a rebuild brought back the old record.
`--accept-loss` revived dropped databases, and an unread folder counted as empty.

**Cause.** The catalog was the only place that had the change. The flag applied to every frozen record, whatever the reason.

**Fix.** `db set`, `db purge` and `db drop` wait until an in-sync replica has synced the change, or erased itself (`admin/storing.cc`).
`--accept-loss` covers only silent hosts, lists what it covers, and fails if that has grown by the time it is agreed to. Anything else takes
`--revive NAME`. A host with an unread folder counts as silent.

A rebuild also excused an in-sync host that was no longer wanted and had no record. That host may have carried on alone, and seen the drop. A replica
now leaves only once another has stored the record that dismisses it, so no excuse is needed.

**Test.** `RebuildTest` and `UnreadFolderTest` in `tests/admin/rebuild_test.cc`.

**Cost.** Those commands fail at their timeout while every in-sync host is away. Format 3 adds the synced version to a replica's report;
before that, a version in memory is trusted.

**Rejected.** A disk that was lost with the catalog looks exactly like a drop that the others missed, so no rule can serve both without a
name.
