# 27.127: a live import stored another range than Valkey had

**Found by** [a check of the merged work](../checks-of-the-merged-work.md), which gave the same random writes to Neap and to Valkey 9.1.

**How it showed.** `ZRANGESTORE ... LIMIT` with a negative offset stores nothing in Neap, as in Redis 7.0. Valkey 9.1 sometimes stores members. A source passes the command on as it is, so an import would differ, and `--finish` would say that all was there.
Of 39,000 writes that Valkey accepted, only this form gave another result with no error. Streams were left out.

**The fix.** The import stops at that form, as at the others whose result a source does not pass on. It does so whatever the source's version, since such an offset has no use.

**The test.** `LiveImport.StopsAtARangeThatIsStoredFromANegativeOffset`.
