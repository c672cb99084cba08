# 10.44: a receipt left out a database that was made with `--from` at format 1

**Found by** a tester of the operator's tools.

**How it showed.** Before `upgrade --finish` from 0.1, `staging` was created from `acme`. A later receipt for `acme` said that backups and removed hosts might be unknown, but nothing of `staging`, which still served the deleted value.

**Cause.** Format 1 has no room for a database's templates, and the [list of what is unknown](4.2-every-copy.md) did not allow for that.

**Fix.** Wherever a purge admits to unknown backups, it admits to those databases too. That covers a template and what was made from it, and a catalog that has been rebuilt and has forgotten its upgrade.

The same goes for a copy that was backed up and dropped before a rebuild, and restored after it: its backup does not name its template.

**Tests.** `SightTest.AndThatFormatOneNotedNoTemplates` and `AndWhatWasRestoredFromThose`.

**Cost.** A cluster that never ran 0.1 says it too, since nothing shows that.

**Rejected.** Naming them. Version 0.1 stored nothing of a finished copy's source, and their files differ after one rewrite.
