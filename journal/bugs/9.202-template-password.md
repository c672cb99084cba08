# 9.202: `db create --from` could give a database its template's password

**Found by** a tester of the operator's tools.

**How it showed.** Before `upgrade --finish` from 0.1: clone `acme`, drop it, and create `acme` from the clone. The password that was printed did not work, and the dropped tenant's did.

**Cause.** A clone [takes its source's password](1.16-repeated-copies.md) when it gets its data. It was told from a database that is made from a template by its phases and its list of
templates. But phases come from the name, and format 1 has no such list.

**Fix.** Where a copy has the phases of its own name, it counts as a clone only if `db clone` has noted its source in the catalog.

**Tests.** `OneThatIsMadeFromACloneOfItsNamesakeHasAPasswordOfItsOwnInFormatOne` and `ButACloneOfThatNameHasThePasswordOfItsOwnMoment`, in `tests/admin/copies_test.cc`.

**Cost.** One read of etcd for such a copy. If the catalog is lost while such a clone waits for its data, it keeps the password that its source had when the command began.
