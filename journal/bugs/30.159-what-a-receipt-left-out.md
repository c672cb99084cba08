# 30.159: A receipt said nothing of the archive

**Found by** a test of operators' commands, by a model that had not written them. After `db purge --archive` said "every copy", the value was read from SeaweedFS's own files with the archive's key. No receipt named the source of an import.

**Fix.** With an archive, a receipt says whether the data has left it, and lists what the store keeps of deleted objects among what it can't cover. Every receipt lists the source of an import there, and names the server of one that is live.

**Test.** `test_an_erasure_from_the_archive_asks_at_a_terminal_and_is_in_its_receipt`.

**Cost.** `receipt verify` of 0.6 still checks such a receipt, but adds its own list of what is not covered.
