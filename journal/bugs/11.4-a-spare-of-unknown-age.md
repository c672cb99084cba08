# 11.4: a backup kept a job's abandoned output through every `db purge`

**Found by** the audit, whose seed 11004 broke C3 with this symptom, and traced by a tester of the core.

**How it showed.** After two failovers, `db purge --wait` made no progress. The deleted value was in a file that a backup had fetched for an edit that never came. At the default interval it would have stayed for half an hour.

**Cause.** A primary sends such files with the age of the oldest loose file that it has, which is unknown while it has a leftover from before its start. A purge made a backup drop them only if they were known to be old.
The simulation's intervals are so short that they time out first.

**Fix.** While a purge is under way, and the slices are through with it, those of unknown age are dropped too.

**Rejected.** Dropping them whenever their age is unknown would make every backup of such a primary fetch each file twice.

**Test.** `Spares.OneOfUnknownAgeHoldsUpNoPurge`.

**Cost.** A file may be fetched twice at the end of a purge.
