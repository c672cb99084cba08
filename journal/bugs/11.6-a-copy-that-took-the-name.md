# 11.6: a receipt left out a live clone that had the dropped database's name

**Found by** a tester of the operator's tools. It is [4.2](4.2-every-copy.md) by another way in.

**How it showed.** While the purge of a dropped `acme` waited for a host, a clone of it was cloned back as `acme`. The purge said "every copy", and its receipt "none", while the new `acme` served the value.

**Cause.** The list of related databases passed over any of the same name. That was meant for the database itself, and for dropped namesakes, which have a list of their own.

**Fix.** It passes over just those two.

**Test.** `Kinship.ADroppedDatabaseNamesTheCopyThatHasTakenItsName`.

**Cost.** None.
