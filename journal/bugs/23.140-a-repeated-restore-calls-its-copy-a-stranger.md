# 23.140: a repeated restore did not say that its copy is whole

**Found by** the audit of promises, in `repeat_finished_copies`.

**How it showed.** `db restore --password P` was repeated after the copy's password had been changed. It said only that the name was taken.

**Cause.** A finished copy that did not accept the password was reported like any other database of that name.

**Fix.** It says that it is a whole copy of this backup, with another password. It still fails, and sets none. That costs nothing.

**Why it was missed.** The tests read only the start of the message.

**Test.** `OutcomesTest.ARepeatedRestoreSaysThatTheCopyIsWholeWhateverItsPassword`.
