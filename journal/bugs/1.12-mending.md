# 1.12: salvage erased keys of which two sound copies existed

**How it showed.** One byte was damaged on each replica, each in another place. `db salvage` left 0 of 5,000 keys.

**Cause.** Repair knew only whole files, and salvage read only the primary's copy.

**Fix.** `table/mending.h` puts a file together part by part, from whichever copy passes each checksum. The ordinary repair does that when no peer has a sound copy, so
this case needs no operator. Salvage does it too, needs every replica to answer, and gives up only what is still missing. It also passes over a file that was repaired after the prompt.

The first fix still took one failed read for damage, and so erased keys of a sound file on a disk that erred now and then. Salvage now counts a sector as lost
only if it fails 32 times while others can be read.

**Test.** `tests/admin/mending_test.cc`, and `SalvageTest.AFileThatHasBeenRepairedIsNotGivenUp`.

**Cost.** A new message, which [earlier releases refuse](9.13-mending-before-format-3.md). Until `upgrade --finish`, salvage refuses to give up a file of a database that has other copies. A file that can't be mended is read again
every 5 s, plus four times as long as the try took.

**Rejected.** A vote on each byte alone: it can't decide between two copies, nor say which blocks are sound when one is lost everywhere.
