# 7.13: limits on space and memory that had been loosened

What stays open has an expected failure in `tests/e2e/test_known_issues.py`.

## Files within twice the live data: narrowed

**Cause.** Nothing slowed a writer while a slice's dead space was being reclaimed, so a slice grew for as long as its rewrite took.

**Fix.** The throttle follows the sampled share of deleted and overwritten bytes. It does so only while a slice is marked and the files have grown, so that a mass delete slows nobody.

**Test.** `tests/engine/overwrites_test.cc`. With one slice, the manifest's files reached 2.6 times the live data, and now 1.9.

**Cost.** A writer that overwrites a database of one slice flat out gets [half the speed](../../docs/large-tenants.md#overwrites). With 30 slices it lost nothing in the simulation.

**What is left.** The disk also holds the outputs of running jobs, and inputs that are being freed: 3.6 times in all, from 5.3. No rewrite of a lone slice can stay under 2, since it
has the live data twice and some dead data. Smaller slices lower it.

## A log's limit under 256 MiB: open

A transaction is logged whole before it can be flushed, and may have 64 MiB. So a smaller limit can be kept only by refusing transactions that are within their own.
Holding commits back at such a limit made each part of a large write wait a second. Exempting only large writes would gain little: the log sees parts, which are as small as a pipeline's batch.

## The allocator beside the cache: open

With a cache of 256 MiB, random reads took a host from 288 MiB to 342 as whole blocks gave way to rows. The likely cause is that a block that stays keeps its allocator's page from
other sizes. Having the allocator give pages back at once did not bring it within the test's bound. A sure bound needs the cache to own its memory, or to drop all its blocks before it takes rows.
Neither was built.
