# `PUBLISH` could run before subscriptions were renewed

**How it showed.** After an outage of over a minute it answered 0, and the subscriber stayed connected.

**The cause.** The registration had expired, and its listener simply made it again.

**The fix.** A listener closes its subscribers before their registration can lapse: see [deaf subscribers](2.7-deaf-subscribers.md).

**The test.** `Subscribers.AnOutageOfHalfAMinuteCostsNothingAndALongOneIsNotHidden`.

**The cost.** Clients must subscribe again after such an outage.
