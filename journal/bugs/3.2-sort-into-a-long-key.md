# 3.2: `SORT ... STORE` into a very long key aborted the primary

**How it showed.** With a key of 16 MiB and a list of 2,000, the host stopped at a check in `Attempt::Put`.

**Cause.** A command's keys are checked by its signature, and this one is among the options. A large collection's key is also stored as
a value, before its head is saved, which is where the key would have been refused.

**Fix.** `SORT` and `ClaimId` check the key. For the kind, a put that is too large fails its transaction, and no longer the host.
The other checks that a request passes are on families' numbers, which are looked up first, and on bytes that the engine wrote itself.

**Test.** `AccessTest.SortRefusesToStoreUnderALongKey` and `Oversized.AKeyOrAValueFailsItsWholeTransaction`.

**Cost.** None to speak of: a check became a test of a flag.
