# 29.193: An emptied list of former folders read as none

**Found by** seed 29102524 on 1c360849, as "a removed file takes space". A model that had not written the code then showed on real processes what it can cost.

A host that has left a data folder keeps a list of those in `folders-left`, for when the catalog has been lost. It emptied and rewrote that file in place at each start, ignored a failure, and took an empty or unreadable file for an empty list. So a disk that was full for a moment, and much later a restart while the catalog was lost, made it forget the folder. A signed purge then left out a folder that had the value, and `purged_through` passed the delete.

**Fix.** The file is replaced by a rename, and a write that fails is tried again every 2 s. Each try first waits for the disk's earlier calls: the first fix did not, and a late `Create` of a try that had timed out could empty the next one's draft just before its rename. Only a file that is not there says that no folder was left. One that is empty, damaged, or unreadable for 30 s stands for unknown folders, `ffffffffffffffff`, which purges name until an operator gives them up. That also covers the empty files that 0.6 has left.

**Tests.** `AListOfFormerFolders.*`, `Folders.OneThatStallsGetsItsListOfThoseThatWereLeftAfterwards` and `Folders.ThatListIsNotWrittenAgainWhileTheLastTryIsStillUnderWay`.

**Cost.** A host that starts without a history in the catalog waits up to 30 s for each folder whose list it can't read.

**What is left.** If no disk has ever taken the new list by the time that the catalog is lost and the host restarts, nothing knows of the folder but the records that list it. A host that refused to start until then could not delete its way out of a full disk.
