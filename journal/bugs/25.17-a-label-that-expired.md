# 25.17: a bucket's rule for expiry took the label

**Found by** a test of the archive by a model that had not written it.

**How it showed.** A rule that deleted objects well past the purge deadline plus `--keep` took only the label, which was written once. The hosts stopped archiving, and no site could be restored.

**The fix.** A host puts the label again with a snapshot, at most four times in `--keep`, and only after it has read it. A site's restore needs no label: a snapshot that the key opens does as well.

The first test then showed that an empty database had one snapshot for ever, which the rule took too. A snapshot is now replaced once it is older than the interval and half of `--keep`.

**What lost.** Putting a missing label back if other objects fit the key. One segment that lands on an empty mount point would then make that pass for the archive, and receipts would call the real one erased.
Renewing has a far smaller window for that: the mount must go between the get and the put. Renewing by a timer: an idle archive sends no requests.

**The tests.** `Archive.GoesOnInABucketThatExpires...` and `LostSite.NeedsNoLabel`.
