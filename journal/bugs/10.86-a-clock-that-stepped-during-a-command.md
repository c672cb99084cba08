# 10.86: `db purge --wait` ended at once, with nothing purged

**Found by** a sweep of the simulation: seed 1010420 of f2f3da3.

**How it showed.** The operator's clock was a year fast, and was put right while the command asked the hosts for the time. The purge was then asked to reach a year back, which it already had.

**Cause.** The command measured each host's lead over its own clock, and added the middle one to a later reading of that clock. This is the way before format 3, or with no primary, and for a password's overlap.

**Fix.** It reads its clock once, and counts on from there by the time since boot.

**Test.** `OneWrongClock.NorDoesTheOperatorsIfItIsPutRightWhileTheHostsAreAskedTheTime`. The seed passes with this change alone.

**Cost.** None.

**Wrong guesses.** Two forms of the test passed without the fix. In the second, hosts that were asked after the step outvoted those that were asked before it.
