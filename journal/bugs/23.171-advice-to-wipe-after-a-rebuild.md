# 23.171: Advice to wipe a host that a rebuild did without

**Found by** a test of operators' advice by a model that had not written the code.

`host remove` and `doctor` looked only at databases that the survey had. After a rebuild, a silent host may have others.

**Fix.** Both ask `OnlyCopyOn`, which also asks `Blindness`. `why` sees one database, so it now leaves the disk's fate to `host remove`; that wording has no test.

**Test.** `tests/known_issues/test_advice_after_a_rebuild.py` fails without the fix.
