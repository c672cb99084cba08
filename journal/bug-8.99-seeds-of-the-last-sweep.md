# 8.99, 8.101 and 8.102: four seeds of the last sweep (open)

They failed among the first 5,600 or so of a sweep from seed 700001, on f5eeaf5. None loses a write. They have not been traced, and no fix has been tried.

| bug | seed | what happens | test, which is expected to fail |
| --- | --- | --- | --- |
| 8.99 | 704517 | A host restarts with one of its two disks stuck. It serves 11 s later, and 4 s after that a value that was overwritten 25 s before is still in one of its files, though its replica says that it is purged past that | `Trial.NorShouldOneThatRestartsBesideAStuckDiskBeLate` |
| 8.101 | 703732 | A slow host's folder is emptied as it runs. `doctor` says that the host can't free a segment, which no longer exists. The check may be what is wrong | `Trial.DoctorShouldBlameOnlyTheFolderThatWasEmptied` |
| 8.102 | 705451, 705582 | A disk stays full. Over a minute later a database still has a replica on it, and refuses writes; or, in format 1, that replica lacks files | `Trial.EveryDatabaseShouldLeaveADiskThatStaysFull` |
