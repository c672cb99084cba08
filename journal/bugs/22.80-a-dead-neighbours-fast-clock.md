# 22.80: a dead neighbour's fast clock stopped a lone replica

**Found by** a test of the fix for [22.100](22.100-a-lone-replicas-clock.md), on real processes, by a model that had not written it.

**How it showed.** The last other host died while its clock was 0.5 s fast. From then on, each command that needed the time waited 4 s and got `TRYAGAIN its disks are slow to answer`.

**Cause.** That fix had a lone replica wait for a neighbour for as long as the last that it heard were ahead of it, since it may have stood still. And a finding that a peer's clock was fast lapsed when its link was dialled again.

**Fix.** The time now lies between its own clock and what the last that it heard would read (`Neighbours::LastLead`), as it did while they lived. A finding outlasts the link, so an outvoted clock leaves no lead. A wait for a clock is named in its error.

To forget the lead would be wrong if this clock is the slow one. Nor does a step of the peer's clock show which is: both machines may have been paused, and only the peer put right.

**Cost.** If nothing outvoted the dead clock, lives are longer by its lead, and keys within that of their end get `TRYAGAIN`. That is [21.71](21.71-an-outvoted-clock.md), and it lasts until that host is back or removed, or this one restarts.

**Why it was missed.** The random test of standstills takes an error for no wrong answer, and mends every host before it demands one.

**Test.** `ALoneReplica.ServesOnOnceItsLastNeighbourHasDiedWithAFastClock`.
