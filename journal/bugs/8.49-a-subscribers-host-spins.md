# 8.49: a subscriber's host spun while writers were held off

**How it showed.** One simulated trial never ended. On a real host the loop still turns, but uses a whole core until the transaction is over.

**Cause.** While a transaction that is run again holds writers off, every wait ends at once. A blocked pop pauses for that, and the fetcher of messages did not.

**Fix.** It pauses for 1 ms after a wait that brought nothing.

**Test.** `Subscribers.TheirHostDoesNotSpinWhileWritersAreHeldOff`.

**Cost.** A message that comes in that millisecond waits for its end.
