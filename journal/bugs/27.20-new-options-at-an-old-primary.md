# 27.20: a new option spoilt its pipeline at a primary of 0.5

**What happened.** During an upgrade, `ZRANK k m WITHSCORE` through a new host made a primary of 0.5 refuse the whole batch: every command beside it got `a forwarded batch is malformed`.
So did `RESTORE-ASKING`, `SYNC`, `PSYNC` and `REPLCONF`. `SET IFEQ` and `HSCAN NOVALUES` worked or got a syntax error, by the primary's version.

**Why.** The refusal until `upgrade --finish` went by a list of names that was written by hand, and so did its test. An old primary also checks each step's number of arguments.

**The fix.** `AwaitsUpgrade` has those names, and looks at options too.

**The test.** `test_until_the_finish_what_is_new_is_refused_clearly_and_spoils_nothing` asks the real 0.5 and this program for their commands, and sends each new one between two writes. It failed before the fix.
New options are still listed by hand.
