# 20.21: a host never heard the rebuilt catalog

**Found by** a test of what the code assumes of etcd, by a model that had not written it.

**How it showed.** etcd was lost while a starting host read its log. After the rebuild that host heard of no change, so an old password went on reading.

**Cause.** `Mirror` lists, waits for the log, and then watches. `Etcd::Watch` counted replacements only from its own start, so it gave the new etcd the old one's revision. etcd accepts a revision that is yet to come, and waits.

**Fix.** A watch starts from a `Consensus::Moment`: a revision, and the replacements that had been seen when it was listed. A listing that spans a replacement starts again.
`Gatherer` had the same mistake: it kept its values if the new etcd happened to be at the old one's revision.

Listing only once the log has been read would have narrowed the gap without closing it, and made starts slower. The fix costs nothing.

**Test.** `ReplacedTest.AWatchFromAListingOfTheOldOneEnds`, on a real etcd. The simulation missed it because its store's revisions go on rising through a loss.
