# 1.2: a copy that was linked into place swallowed later writes

**How it showed.** Each running host's folder was copied to a larger disk and linked into place, and the old one was removed. Later writes
went to the old, unlinked segment. After an orderly restart 0 of 200 were left.

**Cause.** The log was held to be intact if files of the right names were listed.

**Fix.** That of 1.1 stops a host whose folder is replaced. For a copy that is put in the place of a single segment, `SegmentWriter::Intact` asks
whether the name still leads to the open file, and the log is written anew from memory if not.

**Tests.** `OwnFolder.WritesDoNotGoOnIntoSegmentsThatCopiesHaveReplaced`, `DiskTest.AFolderThatWasRemovedIsMadeAnewOnlyIfNothingHasItsPlace`.

**Cost.** Up to four `stat` calls a second for each folder.
