# 9.206: a flipped bit on the source's primary made every clone fail

**How it showed.** A tester of the operator's tools flipped one bit on a primary. `db clone` and `db create --from` then failed with "the source sent a damaged copy",
however often they were run, until a read or the scrub came to that file.

**Cause.** A host that is sent a damaged file tells the sender, which checks its copy and has it repaired. A clone reads over a channel of its own, and names its source
only by a label. The message was sent to that label as if it were an address.

**Fix.** A copy tells its source over that channel, and waits for the answer before it gives the channel up. Its next try finds the file repaired.

**Test.** `CopiesTest.ACloneHasItsSourcesPrimaryRepairADamagedFile`. In the simulation the scrub comes round within seconds, which hides it.

**Cost.** When a file can't be copied for another reason, the source reads it once to check it.
