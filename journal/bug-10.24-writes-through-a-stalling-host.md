# 10.24: writes through a host whose network stalls often have an unknown outcome (open)

**Found by** a sweep of the simulation: seed 1011443 of f2f3da3.

**How it shows.** Three in a hundred of one host's sends were held up for as much as 1.5 s. Six writes in a row that it forwarded to one database got `ERR outcome unknown`, over 15 s. The other hosts served that database throughout, and no answer was wrong.

**Cause.** Writes are forwarded over the link, which both ends close after a second of silence. That host's links closed about every 2 s, and a write that is in flight then can't be sent again.

**Why it is open.** No fix has been tried; both of these were rejected on paper. A longer silence, even for forwarding alone, would keep clients waiting on a frozen primary past the 1.5 s that failover is promised to take.
Asking the primary afterwards whether it logged the write needs an id for each write that outlasts a failover, which is a new format.

**Test.** `SlowHostTest.AWriteThroughOneWhoseSendingStallsShouldOnlyBeLate` is expected to fail. The siege's check is unchanged, so a rare seed still fails by this.
