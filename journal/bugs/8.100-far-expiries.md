# 8.100: an expiry of millions of years overflowed

**Found by** the tests, under the sanitizers.

**How it showed.** Under the sanitizers, the comparison with Redis stopped a host with a signed overflow, in one run of several.

**Cause.** An expiry is in milliseconds, with Redis's whole range, and the scheduler's times are in microseconds. The fixes of 6.9 and 7.12 took the one for the other when every
value of a job had an expiry. Without sanitizers, a job could have been put off or a new slice rewritten late. The simulation's expiries are all near.

**Fix.** `GoneBy`, from which both take it, gives no time past the year 11970.

**Test.** `DeadSpaceTest.AnExpiryTooFarOffForAnInstantIsNotTakenForANearOne`, which fails without the fix only under the sanitizers.

**Cost.** None.
