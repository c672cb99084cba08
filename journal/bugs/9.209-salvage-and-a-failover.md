# 9.209: a salvage that lost its primary never told what it had given up

**Found by** a tester of the operator's tools.

**How it showed.** The primary was killed, and the command failed with "Connection reset by peer". Its repeat said "Nothing changed". 77 keys were gone, as the operator had agreed, but neither run said so.

**Cause.** A failed call ended the command, and took the count with it. The simulation salvages only databases that have a sound copy, so it has no count to check.

**Fix.** The command goes on with a new primary. If a reply was lost, its report or its error says that the count may be short. A repeat speaks only of itself.

**Test.** `Salvage.RidesOutItsPrimarysDeathAndSaysThatItsCountMayBeShort`.

**Cost.** A salvage that fails for another passing reason takes 5 s longer to say so. The JSON has a new field, `uncounted`.

**Rejected.** An exact count would have to be logged with the edit, which is a new stored field for a figure that is only an estimate in bytes.
