# 4.11: `db purge --wait` said "no progress" of a job that was making progress

**How it showed.** A worker died three quarters through a long rewrite. The retry ran well, and the command gave up.

**Cause.** Only a stage that had never been seen counted as progress, and a retry repeats them. Bytes that a job had yet to read were not counted at all.

**Fix.** A stage counts the first three times that the work comes to it, for every command that waits. The figure includes what is left to read.

**Test.** `Verdicts.WorkThatBeginsAgainIsProgressButNotForEver`.

**Cost.** Work that fails again and again is given up after three tries, not one. No wrong guesses.
