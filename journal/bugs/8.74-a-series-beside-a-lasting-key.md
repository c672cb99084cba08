# 8.74: one lasting key made a short-lived series waste its rewrites

**Found by** a tester of the fix for [6.9](6.9-short-lives.md).

**How it showed.** A series with a TTL of 0.3 N wasted 82% of its rewrites, if its family had one key with no TTL that sorted after the points.

**Cause.** Its slices were then born by splitting. Every output was given the latest expiry of all the inputs, which was none, so each counted as part of a load.

**Fix.** When the inputs have no common end, a split goes by the expiry of the entries at which its outputs were cut.

**Test.** `DeadSpaceTest.NorIsOneBesideAKeyThatLasts`.

**Cost.** Such a split reads the first block of each output that has an expiry. Not measured.
