# 10.46: a repeated copy overlooked a new family or TTL

**Found by** a tester of the operator's tools, in reading, with [10.47](10.47-a-password-that-was-not-in-force.md).

**How it showed.** A clone was cut off, and its source was given a family or a TTL. The repeat succeeded, and the clone had neither.

**Cause.** It compared only the files.

**Fix.** It compares the families and their TTLs too, and fails as for any other change.

**Test.** `ARepeatedCloneSeesThatItsSourceHasGainedAFamilyOrATtl`, in `tests/admin/copies_test.cc`.

**Cost.** A repeat now also fails if the copy itself was given a family or a TTL meanwhile.
