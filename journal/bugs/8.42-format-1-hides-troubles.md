# 8.42: in format 1, hosts could not say what was wrong

**How it showed.** The simulation had held no inquest in format 1. When it did, `doctor` named no failing disk or cut link, said that a disk with no inodes had "1024GiB free of 1TiB, so its databases refuse to grow",
and `status` overlooked a database that did not flush. A host whose one folder in use had failed was never replaced.

**Cause.** Those fields of its reports are from format 2. And a host counted as worth keeping while any folder worked, even one that format 1 does not use.

**Fix.** In format 1 the operator's command asks for them in a message of their own, which earlier releases refuse. A folder that is not in use does not count.

**Tests.** `tests/insight/first_format_test.cc`, and `FoldersInFormat1.AHostWhoseOneFolderInUseFailsIsReplaced`.

**Cost.** Message type 73, and one more round trip for each survey in format 1.
