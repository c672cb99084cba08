# 21.60 and 21.63: the question about old expiries went too far

**Found by** a test of [2.4](2.4-family-ttl-from-the-last-write.md)'s second fix on real processes, by a model that had not written it, before any release had it.

**21.60.** One family had a TTL, and `--old-expiries acme=family` now covered its neighbours too. There the next write cleared a tenant's own expiry, so a rate limit never ended.
A TTL on any family leaves the same trace on all of them. They are still asked about. But if another family's TTL explains that trace, only an answer that names the family makes its expiries the family's.
The wide answer at first meant `tenant` there. That was a guess too, and the command now asks.

**21.63.** A backup that never had a TTL was asked about, if it had an added family and was restored under another name. That rule was for a copy whose source gained a family
in the moment of its copying, which drops the trace. It took in every tenant that came from a template too, and has gone.

**Tests.** `OldExpiries.OneAnswerForAllLeavesTheExpiriesOfAFamilyBesideTheOneWithTheTtl` and `ABackupThatNeverHadATtlIsNotAskedAbout`. The first fix's tests had only one family.
