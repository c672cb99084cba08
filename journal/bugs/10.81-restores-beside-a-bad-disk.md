# 10.81: beside one missing disk, every third restore stuck for good

**Found by** a tester of the operator's tools.

**How it showed.** One of three hosts started without one of its two disks. A restore that had that host first never got its data, however often it was repeated. The others served, but exited 1, as did `db create` and `db clone`.

**Cause.** The upload always went to the first member that answered, and commands waited for every member that answered. Neither asked whether its folder worked. The simulation repeats no restore while a fault lasts.

**Fix.** A member whose folder has failed counts as away, for both. If a member's disk refuses the upload, the next is tried.

**Tests.** `RestoreBesideABadDisk.*`.

**Cost.** A backup that fits on no host is sent to each before the command fails. No wrong guesses.
