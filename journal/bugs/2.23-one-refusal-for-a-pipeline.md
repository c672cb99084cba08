# One command got its whole pipeline refused

**How it showed.** The `SET`s around a `SORT` that ran out of memory or time were refused with it, every time.

**The cause.** A pipeline runs as one transaction, and the client's host could not tell whose failure it was.

**The fix.** The primary notes which step was under way, and runs the batch again up to that step, with the error as its reply. The rest
then comes as a new batch.

**The test.** `RightAnswers.ACommandThatCannotBeServedIsRefusedAloneInItsPipeline`.

**The cost.** Each command that fails so takes its own time to.

**What lost.** Retrying step by step from the client's host would multiply the 4 s wait of a database with no primary.

**It came back** when a command that could never fit in memory began to get `ERR`, for bug 11.104. The test had used another refusal. `SoIsOneThatCouldNeverFitInMemory` uses this one.
