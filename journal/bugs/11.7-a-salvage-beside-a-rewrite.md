# 11.7: `db salvage` failed for as long as a doomed rewrite ran

**Found by** a tester of the operator's tools.

**How it showed.** A slow worker was rewriting a file that was damaged near its end, on every replica. `db salvage` failed with "a rewrite or a range delete took the merge's inputs", until the worker had got there.

**Cause.** No edit may replace a run that a rewrite has reserved. The tests of salvage had no job under way.

**Fix.** A salvage ends the jobs that have a lost run, and waits for them to let go. No new one takes a damaged run.

**Rejected.** Having the command try again would take as long as the rewrite, which may be paced. Ending a job whenever an input is found damaged would end those that another replica can feed.

**Test.** `Salvage.EndsARewriteThatHasYetToMeetTheDamage`.

**Cost.** None: that rewrite would have failed.
