# 21.21 and 21.25: whose expiry it is

**Found by.** A test of clients and applications, by a model that had not written them.

**How it showed.** In a family with a TTL and `--old-expiries family`, one `LPOP` at the quota stopped later pushes from renewing a list's TTL.
The busy list then expired whole: 16 of 164 elements were left (21.21). And `MOVE` or `COPY` to a family with no TTL kept for ever a value that was to expire (21.25).

**Cause.** `Quota::Vet` takes a transaction's writes and puts back those that stay. It used `Put`, which applies the family's TTL, and which the second time
took the family's expiry for the tenant's. `MOVE` and `COPY` passed on only the tenant's own expiry.

**Fix.** `Vet` puts entries back as they were, and `Put` names an owner only for an expiry that has none. `MOVE` and `COPY` carry the family's expiry, as the family's,
if the destination has no TTL of its own. So does `RENAME` (21.83, found by a test of this fix). Any other write ends it there, as in a family whose TTL has been taken away.

**Rejected.** To carry it as the tenant's own: a busy queue that had been moved would then expire whole, which is 21.21 again.

**Cost.** None. A key that 0.4 has already mislabelled can't be told from one that was given `EXPIRE`. `PERSIST` gives it back to its family.

**Why it was missed.** The simulation has a queue in a family with a TTL, and a quota, but no operator who answers `--old-expiries`. Nor had the audit all three at once.

**Tests.** `FamilyTtlOwner` in `host_test`.
