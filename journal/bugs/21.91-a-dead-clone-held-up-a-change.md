# 21.91: a clone whose source was dropped held up `db set --all`

**Found by** a test of the fix for [21.53](21.53-a-clone-kept-an-ended-ttl.md), by a model that had not written it.

**How it showed.** A clone was cut off before it had data, and its source was dropped. `db set --all --max-ttl 1h` had then not ended after 75 s.

**Cause.** A change of TTLs waited for a copy's data, even if none could come.

**Fix.** The wait ends once the source is dropped. No host begins to copy after that, and one that began earlier has an older record of the copy, so its swap can't undo the change.

**Cost.** One more read of the catalog at each try, for a copy without data.

**Why it was missed.** The simulation's operator has no `db set --all`.

**Tests.** `CrossingTest.AChangeOfTtlsDoesNotWaitForACloneWhoseSourceIsDropped`.
