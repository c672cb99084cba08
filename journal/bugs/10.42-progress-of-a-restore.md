# 10.42: a restore said that it had sent more than the backup holds

**Found by** a tester of the operator's tools, as a suspicion.

**How it showed.** "sent 768KiB of 42.5KiB".

**Cause.** It counted the bytes that the host had asked for, which is a whole chunk even of a small file.

**Fix.** It counts how far it has sent each file.

**Test.** `Restore.CountsTheBytesThatItHasSent`. The fix costs nothing to speak of.
