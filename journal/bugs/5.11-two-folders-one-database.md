# 5.11: one folder that went back kept its whole host from starting

**How it showed.** One of two folders went back to when it had a database that now lay in the other. The host refused to start with that folder,
and without it.

**Cause.** A host had one table of replicas, so a second replica of a database was an error. The simulation left this fault out for that reason.

**Fix.** Both are recovered. The one with the later log takes part. The other counts for purging, and is erased once the first has caught up or
been erased. A folder that was given up is still refused.

**Tests.** `tests/host/doubles_test.cc`.

**Cost.** None.

**A wrong guess.** Keeping the one with the later record would erase the only copy when an empty folder has stood in for the real one.
