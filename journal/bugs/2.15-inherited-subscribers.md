# A copy had its source's subscribers

**How it showed.** For a minute it listed the source's channels, and `PUBLISH` counted their subscribers.

**The cause.** Registrations are ordinary values, so they are copied.

**The fix.** Each names its database, and others' are ignored.

**The test.** `InForce.ACopyHasNoneOfItsSourcesSubscribers`.

**The cost.** Format 3.
