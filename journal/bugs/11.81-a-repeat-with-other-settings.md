# 11.81: a repeated copy succeeded with the wrong interval and limits

**Found by** a tester of the operator's tools, as a gap in the fix of [10.46](10.46-what-a-repeat-overlooked.md).

**How it showed.** A clone was cut off, and its source was given a shorter interval and a limit. The repeat succeeded, and the clone had neither. A repeated `db create --from` ignored its own flags likewise.

**Cause.** A repeat compared only the files, the families and their TTLs.

**Fix.** It compares every setting that an operator can choose, and fails as for any other change.

**Tests.** `ARepeatedCloneSeesAnyOtherChangeOfItsSourcesSettings` and `ARepeatWithOtherFlagsFails`, in `tests/admin/copies_test.cc`.

**Cost.** A repeat also fails if one of the copy's own settings was changed meanwhile.
