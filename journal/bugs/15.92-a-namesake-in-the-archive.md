# 15.92: an earlier database of a name could not be erased from the archive

`db drop --archive` and `db purge --archive` reached only the last database to have had the name. Receipts named the earlier one, but no command could erase it before `--keep`.
Each rewind now leaves such a namesake, so this would have become the usual case.

Both now erase every dropped database of that name. A flag to choose one lost: a purge on the hosts already covers namesakes, and a request for erasure is about the tenant.
`Rewind.LeavesAnArchiveThatAPurgeOfTheNameErases` tests it.
