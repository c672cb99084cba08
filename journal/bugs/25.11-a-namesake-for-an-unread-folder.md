# 25.11: a site's restore brought back an earlier tenant of the name

**Found by** a test of the archive by a model that had not written it.

**How it showed.** After three 503s, or with a damaged snapshot, `archive restore acme` exited 0 with the data and password of a dropped database that had once been `acme`.

**The cause.** Names are encrypted. A folder that could not be read was filed under its URL, so the last *readable* bearer of the name won.

**The fix.** A name is refused while an unread folder may be a later bearer: one that could not be listed, or has a moment about as late as the known bearer's newest. A database that a rewind has replaced is never the last.
The error names the folder. To make that rare, a folder's name is now also sought in its log.

**What lost.** Refusing only dropped bearers: the note of a drop may not have reached the store. Refusing every name for any unread folder: a database that was created just before the loss has no snapshot, and would block the whole site.
Such a folder blocks only names that were dropped.

**The tests.** `LostSite.BringsBackNoDroppedNamesake...` and `LostSite.NorADatabaseFromBeforeItsRewind`.
