# 21.40: what a cut-off backup left filled its disk for good

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** A repeat of a backup of 100 MB, on a disk of 250 MB, was killed. After the next rewrite every repeat failed for lack of space.

**Cause.** Files were pruned only after a commit or a refusal, and each failed run left more.

**Fix.** Each attempt first removes the files that neither the folder's index nor its own moment names. Removing all that the index does not name would have thrown away the work of the run that was cut off.

**Why it was missed.** The simulation cuts backups off, but its operator's disk never fills.

**Tests.** `BackupFolderTest.WhatACutOffRunLeftMakesWayForTheNext`.

**Cost.** Two listings and up to three syncs of the folder for each attempt.
