# 8.40: a new key vanished when a third clock returned in the middle of its write

**How it showed.** By reading the code, and then in a test. Two clocks were 25 s apart, and an `INCR` under a family's TTL of 20 s waited for the disk. The third
host came back meanwhile. The write was confirmed, and the key was gone.

**Cause.** A transaction fixed its time when it began, but asked how far that lagged only when it set a life. By then the database's time had caught up, and the lag was none.

**Fix.** Both come from one reading.

**Test.** `FamilyTtl.AWriteThatWaitsForTheDiskWhileAThirdClockReturnsGetsItsWholeLife`.

**Cost.** None.
