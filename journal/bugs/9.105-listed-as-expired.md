# 9.105: a listing showed a key as expired, and then it was back

Found by a tester of clients.

**How it showed.** `PEXPIRE` renewed a key, a `RANGE` at the same time did not list it, and a later `GET` found it.

**The cause.** The renewal had begun before the expiry, and was logged after the scan had looked, but before the scan could log its time. A lone scan was never run again, since it sees one moment.
But a write that counts as earlier than that moment can still come. The simulation's transactions are too quick to straddle an expiry often.

**The fix.** The engine notes the last entry whose transaction had found a key alive that has expired by that entry's time. A transaction that found any key expired is run again if such an entry came during it.

**What lost.** Running again every scan that found a key newly expired. In a database with many expiries, `KEYS` would then always hold writers off.

**The tests.** `LateWrites.AListingDoesNotShowAKeyAsExpiredThatIsThenRenewed`, and `NorDoesARangeDeleteMissIt`: at the quota, `DELRANGE` and `FLUSHDB` rest on such a scan too.

**The cost.** A rare second run.
