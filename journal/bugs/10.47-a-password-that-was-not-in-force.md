# 10.47: a repeated copy succeeded before its password was in force

**Found by** a tester of the operator's tools, in reading, with [10.46](10.46-what-a-repeat-overlooked.md).

**How it showed.** The repeat of a copy that had been cut off set a password and succeeded, while a primary that could not reach etcd took only the old one.

**Cause.** The command waited for the primary to hear of the password, and ignored the outcome of that wait.

**Fix.** It fails, as `db set` does. A password that it generated is still printed.

**Test.** `ARepeatFailsIfThePasswordThatItSetsIsNotInForce`, in `tests/admin/copies_test.cc`.

**Cost.** None.
