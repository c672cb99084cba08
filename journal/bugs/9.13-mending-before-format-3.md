# 9.13: before format 3, a file that was damaged on every replica was not put together

**Found by** the audit, in each run that upgraded from 0.2.

**How it showed.** A file was damaged in a different block on each replica. Reads of its keys failed until `upgrade --finish`, although every host ran the new version.

**Cause.** The call that reads a damaged copy is new, so [the fix of 1.12](1.12-mending.md) sent it only from format 3.

**Fix.** Ordinary repair sends it in any format. An earlier release refuses a call that it does not know and carries on, and repair already did without a peer that fails.
What it writes matches the manifest's checksum, so it is the file as it was first written, and a host can still go back to 0.2.
Whatever keeps a file that is still damaged, as a salvage does, needs every replica to answer, and still waits for format 3.

**Tests.** `MendingBeforeFormat3.AFileIsPutTogetherAsItWasWritten`, and the one before it. `test_upgrade.py` does it on real processes, with one replica on 0.2, and then takes the others back.

**Cost.** One refused call for each try and each host of an earlier release. Those lend nothing, so some host of this version must have each block.
