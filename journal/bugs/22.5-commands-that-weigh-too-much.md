# 22.5: `--max-ops` charges some commands more than the manual says

**Open,** with no fix tried yet.

**Found by** a check of every promise, by a model that had not written the code.

**How it showed.** An `MGET` of 300 small values counted as 9 operations, and a script of 100 `INCR`s as 14. By the manual each is one.

**Cause.** `Rations::Settle` divides the meter's whole estimate by 16 KiB. A scanned key costs 48 there, which gives the manual's 300, but a lookup costs 512.

**Test.** `test_an_mget_of_under_300_small_values_counts_as_one_operation` is expected to fail.
