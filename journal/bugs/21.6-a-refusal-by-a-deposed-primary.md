# 21.6: a deposed primary refused a write by old data

**Found by** a test of paused primaries on real processes, by a model that had not written the code.

**How it showed.** A database at its quota was emptied through a new primary. The old one woke, and told a client that the database was full.

**Cause.** `Primary::Perform` returned a transaction's failure at once. Only a success waited for its confirmation.

**Fix.** Every failure but `TRYAGAIN` waits for the heartbeats, and for the log to commit, as a read does. If the primary has been deposed, the request goes to its successor. A refusal costs one round trip more.

**Test.** `ConfirmedReads.NorIsAWriteRefusedForAQuotaThatHasBeenFreed`. The simulation's checker takes any refusal for a write that was not done, and never asks whether it was due.
