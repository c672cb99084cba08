# `EXEC` left out a write that a limit had stopped

**How it showed.** A script that was stopped, or a write whose reply passed 64 MiB, was undone while the rest of its block committed.

**The cause.** Both were taken for a command's own error, which in Redis does not undo the others. But Redis would have done these writes.

**The fix.** Either fails the whole transaction.

**The test.** `RightAnswers.ABlockIsUndoneWholeIfALimitStopsOneOfItsWrites`.

**The cost.** None.
