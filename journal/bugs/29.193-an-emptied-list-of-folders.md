# 29.193: A stall can leave a folder's list of former folders empty (open)

**Found by** seed 29102524 on 1c360849: "a removed file takes space".

A host that has left a data folder keeps a list of those in `folders-left`, for when the catalog has been lost. It replaces that file in place at each start, and when it lists the directory again. In the seed the disk stalled for 5 s, and the write was given up after 2 s. Nothing synced the folder afterwards, so the old file's few bytes stayed. They name folders, and hold nothing of a tenant's.

The directed test shows the worse half: the new file stays empty until the list is next written. The catalog, the host's memory and its other folders still have the list. By the code, it is forgotten only if every folder's copy is empty and the host restarts while the catalog is lost. A receipt would then not name a former folder. That was not seen.

| not built | why |
| --- | --- |
| Leave a list that is unchanged alone | It narrows the bug to a list that changes, and does not end it |
| Write a part, rename it, and try again after a failure | The right fix. It needs state for the retry, and a sweep of parts that were left |

`Folders.OneThatStallsShouldKeepItsListOfThoseThatWereLeft` is the expected failure, and shows that a restart ends it.
