# 31.42: a report took a split's new child for a lost partition

**Found by** a test of operators' commands during splits, on real processes, by a model that had not written them.

**How it showed.** With no fault, `db show` said `unavailable: its partition 7 and 2 more can't be found`, and advised a rebuild. `doctor` said that the database was not serving, for a child that had no slots yet.

**The cause.** The partitions were listed once, but each view takes the latest record that a host has. The first's later map had more places than had been listed. And a database counted as serving only if every record did.

**The fix.** Whoever takes a later map views the children in its new places. A child does not count against its database while an earlier partition serves its slots.

**The tests** are `BesideSplitsTest.NoNewChildIsTakenForLost` and `ADatabaseServesWhileAChildHasYetToGetItsSlots`.

**The cost.** One more read and view for each such child. From a cession until the child serves, requests for its slots do wait, and a report of that moment still says `unavailable`.
