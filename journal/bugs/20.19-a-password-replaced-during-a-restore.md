# 20.19: a restore took a password that was replaced while it ran

**Found by** a test of the runbook on real processes, by a model that had not written it.

A password was replaced, as after a leak, while a restore sent its files. The restored database took the old one, and the command said that it had today's.

**Cause.** `Restore` chose once, before a wait that can last for hours. A clone looked again only as its copying began, and a repeated one then put the earlier password back.

**Fix.** `RestorePassword` chooses again before each upload, and before its last chunk, after which the copy can serve even if the command is killed.
`FinishCopy` asks for the passwords after its wait, for every kind of copy. It also tells whether another run has finished first, which each caller did for itself.

Making the copy with no password until the end lost: one whose command is cut off would be whole, and of no use.

**Cost.** Three more readings of the catalog.

**Why it was missed.** The simulation and the audit change a password before a restore or after it.

**Tests.** `PasswordReplacedMeanwhile.*`.
