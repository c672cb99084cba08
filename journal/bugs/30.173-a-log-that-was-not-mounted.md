# 30.173 and 32.20: A purge said "every copy" beside a log that was not mounted

**Found by** a test of guards, by a model that had not written them. A host started before its folder `log` was mounted, and was refilled. A value in the old log outlived a purge that named nothing.

**Cause.** Only the place of `files` was noted. `log` and `checkpoints` have values too.

**Fix.** All three are watched in the same way, and a note on any makes purges name the host.

The test then showed 32.20, which `files` had too: a note was brought up to date only a second or two after the start, and a purge in that time said "every copy". That is now done as the folder is opened.

**Test.** `test_a_purge_names_a_host_whose_log_is_not_mounted`.

**Cost.** Two more small files in a data folder, which are read at each check of it. Whoever deletes `log` by hand must now delete its note too. A folder that was exchanged before this version first ran is not seen.

**Open: 32.161.** When the old folder is put back its note goes, and nothing names the one that stood in for it. The manual says to wipe that first.
