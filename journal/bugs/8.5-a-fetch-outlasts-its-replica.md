# 8.5: a file that arrived after its replica had left held up a drain and a purge

**How it showed.** In two runs of the audit, a drained host kept one file for a minute or two. The drain and `db purge --wait` both gave up. No claim was too high. Version 0.2 has the same code.

**Cause.** Membership was checked only before a fetch. One that was under way outlived the erasure, and its file was kept as a spare, for as long as the paced job was allowed.

**Fix.** The erasure ends such a fetch, and one that ends on a former member keeps nothing.

**Test.** `Leaving.AFetchThatOutlastsItsReplicaKeepsNoFile`.

**Cost.** None.

**Wrong guess.** It looked like the new wait for a better copy, from 1.6.
