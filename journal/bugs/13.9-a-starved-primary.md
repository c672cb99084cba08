# 13.9: `outcome unknown` on a machine that is starved of CPU (open)

**How it shows.** Writes get `ERR outcome unknown` with no other fault.

**Cause, in the simulation.** Its peers can't tell a primary that gets no processor from one that is frozen, and depose it. Hosts that all wait together, or take short turns, depose nobody.

**What is left.** Since [21.24](21.24-jobs-lost-in-a-failover.md), a write that another host forwarded gets its reply from the new primary. One that the client sent to the old primary itself does not. No fix for that has been tried.

**Tests.** `AStarvedMachine.*`, of which `ShouldKnowTheOutcomeOfAWriteThatThePrimaryTookItself` is expected to fail for this bug.
