# Bug 4.2: A purge said "every copy" while copies remained

**How it showed.** The receipt listed "none" beside a restored copy of a copy, a replica that was set aside, a host removed at format 1, and
any backup from before a rebuild.

**Cause.** What the catalog lacked was taken not to exist.

**Fix.** `purge::Elsewhere` has `unknown` and `strays`, filled by `admin::TraceKinship` for purges, drops, receipts and `purges`. A record
whose version has leapt is older than a rebuild, so no clock is needed. Backups are followed through the records of dropped copies, and a
restore notes its folder and keeps its templates.

**Test.** The `APurge...` tests of `tests/admin/sight_test.cc`.

**Cost.** Format 3 adds `neap/upgraded`. Once a catalog has been rebuilt, each purge and drop surveys the fleet; not measured. Nothing shows whether a cluster at format 2 was ever at format 1,
so no database from before format 3 is said to have left "every copy".

**Rejected.** Naming the siblings of a database made from a template would put other tenants' names in its receipt, so it only says that
there is a template.
