# 9.952: a `BLPOP` that had timed out held up its queue

**Found by** a tester of the fix of 9.701, which caused it.

**How it showed.** With 50 workers on `BLPOP q 1`, 13 of 350 pushes stalled for half a second.

**Cause.** A try that finds nothing keeps its client's place for the next vigil. The last try has none, so other commands gave way to a client that had had its answer.

**Fix.** A client whose time is up gives its place back, by a vigil of no length.

**Test.** `RightAnswers.AClientWhoseWaitHasEndedHoldsNobodyUp`.

**Cost.** One more round trip to the primary before the null. No wrong guesses.
