# 10.85: an ioredis subscriber that reconnected during an outage was deaf for good

**Found by** a tester of clients.

**How it showed.** Its host came back 12 s before the others. It then heard 0 of 20 messages, and said that it was ready. An outage of 75 s did the same, since the fix of 2.7 closes subscribers after 48 s.

**Cause.** `SUBSCRIBE` got `TRYAGAIN`. ioredis subscribes again once for each connection, and forgets its channels if that is answered with an error. The simulation's clients ask again by themselves.

**Fix.** A `SUBSCRIBE` that can't reach a primary has its connection closed, with no answer. ioredis sends such a command again on its next connection.
That was not enough, and [11.3](11.3-subscribers-that-ask-once.md) replaced it.

**Test.** `Subscribers.OneThatComesDuringAnOutageGetsNoAnswerUntilItCanHear`. In the tester's case ioredis and node-redis now hear 20 of 20.

**Cost.** An application's own first `SUBSCRIBE` then fails with a closed connection, which does not say why. While a disk stays full, a library keeps reconnecting.

**Wrong guesses.** Closing after the error, as `SELECT` does, was dropped on paper: the channels are forgotten by then. Closing on every `TRYAGAIN` also closed a client that had too many patterns.
