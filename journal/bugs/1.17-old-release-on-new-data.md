# 1.17: just after an upgrade, the older release started on newer data

**How it showed.** After `upgrade --finish`, version 0.1 started on the folder, dropped a loaded script, and aborted on a hash.

**Cause.** Version 0.1 reads no label. It refuses a segment of a later format, but records of that format went into the segment that was open.

**Fix.** `Log::RaiseFormat` puts a segment of the new format in the span, and a host raises its own format only after that and its label. A backup
may get new data from a primary that heard of the rise first, so `upgrade --finish` has every host do this before it raises the cluster's format.

**Tests.** `OwnFolder.TheLogHasTheNewFormatBeforeTheHostWritesInIt`, and `test_after_the_upgrade_an_earlier_release_neither_starts_nor_counts_as_up`
with both real releases.

**Cost.** One message, `PrepareForFormat`. A host can't go back once `upgrade --finish` has begun, even if the command is cut off.
