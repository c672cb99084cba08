# 9.701 and 9.702: blocked clients between two vigils, and readers that had gone

Found by a tester of the fix for [9.102](9.102-blocked-readers.md).

**How it showed.** 9.701: of three consumers that were blocked on a stream, one never got the second of three `XADD MAXLEN 1`. A `BLPOP` that had waited for just 2 s lost its element to a `DEL`.
9.702, which that fix had caused: while readers kept hanging up, a producer's `XADD MAXLEN ~ 1000000` fell to two a second.

**The cause.** The primary knew of a blocked client only during a vigil, or from its waking until its next try. A writer that was giving way was let go at that try, and so landed before the next vigil.
And a reader that has hung up at another host stays for up to 2 s, while any `XADD` with a cap counted as taking.

**The fix.** A client that waits on keeps its place between vigils, and a put meanwhile gives it precedence. The primary counts the puts that such a client has not seen. A `MAXLEN` above that number can't remove them, and does not wait.

**The tests.** `RightAnswers.AReaderThatFoundNothingAndWaitsOnGetsTheNextEntry`, `AClientBetweenTwoVigilsGetsAPush` and `AReaderThatHasGoneDoesNotHoldUpAStreamWithRoom`.

**The cost.** A reader that had gone still held up `MINID`, or a cap that was smaller than the burst, for 0.5 s. [The fix of 9.952](9.952-a-wait-that-had-ended.md) ended that.
