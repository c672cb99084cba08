# 9.207: two `db create --from` at once both printed a password

**Found by** a tester of the operator's tools.

**How it showed.** Both exited 0, and the first one's password did not work.

**Cause.** The second run took the first's copy for one that had been cut off, and gave it a new password. Only a repeat checked afterwards whose password the record had. The simulation's rival operators don't try the passwords that they are told.

**Fix.** A first run checks too, in `db restore` as well. The change that finishes a copy is the one that sets its password, so just one run wins. The other reports that the database existed.

**Test.** `CopiesTest.OfTwoRunsAtOnceOnlyOneTellsAPassword`.

**Cost.** A first run also fails if `db set` changes the password while it copies. No wrong guesses.
