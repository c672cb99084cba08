# Bug 4.12: `db drop` and `host drain` waited for ever for a failed folder

**How it showed.** "host-0 is erasing it" until the timeout, and so no receipt.

**Cause.** They counted only silent hosts as away.

**Fix.** They count a failed or unread folder as away too, and name it. Purges go on waiting for it.

**Test.** `UnreadFolderTest` in `tests/admin/rebuild_test.cc`.

**Cost.** None.
