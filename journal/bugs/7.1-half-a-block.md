# `EXEC` left out a write that a limit had stopped

**How it showed.** A stopped script, or a write that met any other of Neap's limits, was undone while the rest of its block committed.

**The cause.** Both were taken for a command's own error, which in Redis does not undo the others. But Redis would have done these writes.

**The fix.** A command notes that it met such a limit, and that fails the whole transaction.

**The test.** `RightAnswers.ABlockIsUndoneWholeIfALimitStopsOneOfItsWrites` and `OrIfALimitThatRedisLacksRefusesOne`.

**The cost.** None.
