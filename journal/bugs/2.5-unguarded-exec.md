# `EXEC` committed with no guard

**How it showed.** It overwrote a changed key after a `WATCH` that was refused for its size, or after an `AUTH` to another database and
back.

**The cause.** Only refusals by `WATCH` itself were remembered, and logging in again forgot the watches.

**The fix.** `Session::Reject` is told the request's name, which the parser now reads before it refuses too many arguments. A change of
database marks the watches as failed. A `WATCH` inside `MULTI` aborts the block too, as the manual says of any that got an error.

**The test.** `Refusals.AnyOfAWatchAbortsItsExecAndNoneOfAnotherCommandDoes` and `AVisitToAnotherDatabaseEndsNoWatch`.

**The cost.** None.
