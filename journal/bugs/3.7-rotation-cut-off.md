# 3.7: a rotation that was cut off put the leaked credentials back

**How it showed.** Step 2 was killed while it removed the former authority. Step 3 then handed out the old secret, and said that it was gone.

**Cause.** A step reused any `next-authority` of the right shape, and a half-removed former authority has the shape of a finished step 3.

**Fix.** Steps 2 and 3 come out the same each time, so they are always made afresh. Step 1 draws a new authority, so it is reused, but only
if it signs with the present key. The removal is synced. This needs no new file, as a checksum of the parent would have.

**Test.** `tests/os/rotation_test.cc`. The simulation has no credentials.

**Cost.** One more sync.
