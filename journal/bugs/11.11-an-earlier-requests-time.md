# 11.11: `db purge --wait` waited for an earlier request's fast time

**Found by** a tester of the fix for 10.88, which had caused it.

**How it showed.** A purge was recorded while there was no primary and the clock was an hour fast. A later one, during a failover, timed out though the value had gone.

**Cause.** A request that no primary had dated took its target from the record, which keeps the latest time of any request.

**Fix.** Once it is dated, the command asks the primary for its time, and waits for nothing later.

**Test.** `OneWrongClock.AnEarlierRequestThatIsAheadHoldsUpNoPurgeInAFailover`.

**Cost.** One more call. The earlier request itself stays open until the clock has reached it, as it did before.
