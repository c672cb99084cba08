# 22.5: `--max-ops` charges some commands more than the manual says

**Found by** a check of every promise, by a model that had not written the code.

**How it showed.** An `MGET` of 300 small values counted as 9 operations, and a script of 100 `INCR`s as 14. By the manual each is one.

**Cause.** `Rations::Settle` divides the meter's whole estimate by 16 KiB. A scanned key costs 48 there, which gives the manual's 300, but a lookup costs 512.

**Fix.** A request counts the keys and the bytes that it reads and writes, apart from its estimate of time, and `Usage::Operations` applies the manual's rule to those.

**Cost.** Work that reads nothing, such as a script's own loops, no longer counts toward the limit. A tenant's share of time still bounds it.

**Test.** `TenantsLimits.CommandsWeighWhatTheManualSays`.
