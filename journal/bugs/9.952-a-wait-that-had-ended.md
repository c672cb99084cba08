# 9.952: a `BLPOP` that had timed out held up its queue

**Found by** a tester of the fix of [9.701](9.701-between-two-vigils.md), which caused it. A tester of the first fix found that it remained.

**How it showed.** With 50 workers on `BLPOP q 1`, 13 of 350 pushes stalled for half a second, and 5 of 422 after the first fix.

**The cause.** A try that finds nothing keeps its client's place for the next vigil. When the time was up there was none, so other commands gave way to a client that had had its answer.

**What lost.** Giving the place back by a very short vigil, on that one path. A push just before it made the vigil return early, with the place still standing. Errors and hang-ups left it too.

**The fix.** One object on the client's host, `Wait` in `redis/blocking.cc`, owns the place. Every answer, the null too, comes from a try that gives the place up as it takes effect: once the time is up, the last try may not wait.
Any other end of the wait passes one exit, which gives the place back unconditionally, and ends a vigil that is still running. Only the place of a host that is frozen or cut off is left to lapse.

**The tests.** `Precedence.AWaitLeavesNoPlaceWhereverAPushFallsInItsEnd`, `NorDoesAClientThatHangsUp` and `ThePlaceOfAClientWhoseHostIsFrozenLapses`.

**The cost.** One more round trip after a hang-up or an error, which delays that error by 0.1 s at most. One more too if the time runs out during a try.
