# 8.99 and 8.101: two seeds of the last sweep (open)

Both failed in the sweep from seed 700001 on f5eeaf5. Neither loses a write. They have not been traced, and no fix has been tried.

| bug | seed | what happens | test, which is expected to fail |
| --- | --- | --- | --- |
| 8.99 | 704517 | A host restarts with one of its two disks stuck. 25 s after an overwrite, the old value is still in a file of that host, though its replica says that it is purged past that | `Trial.NorShouldOneThatRestartsBesideAStuckDiskBeLate` |
| 8.101 | 703732 | A slow host's folder is emptied as it runs. `doctor` says that the host can't free a segment, which no longer exists. The check may be what is wrong | `Trial.DoctorShouldBlameOnlyTheFolderThatWasEmptied` |
