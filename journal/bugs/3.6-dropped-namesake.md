# 3.6: a dropped tenant watched and starved whoever got its name

**How it showed.** Its connections stayed open for ever, counted the new tenant's, were told its primary, and used up its memory.

**Cause.** A host kept connections, shares of memory and time, and answers to `SENTINEL` by the database's name.

**Fix.** They go by its id. A dropped database's connections are closed a minute after their host hears of the drop. Closing them at once
would be simpler, but clients are told "the database was dropped", and may log in again on the same connection.

**Test.** `AccessTest.ADroppedTenantLearnsNothingOfItsNamesake` and `ADroppedTenantIsDisconnectedInTheEnd`.

**Cost.** None to speak of.
