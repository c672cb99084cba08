# 13.5: databases stopped for 6 s when a zone froze with etcd's leader in it

**Found by** a test of faults at the peak, by a model that had not written the code.

**Cause and fix.** The client of etcd had three ways to wait. [The unreleased work](../refused-work.md) mended them together, so their shares are not known.

| it waited | now |
| --- | --- |
| for 4 s, if a member had passed its write to the frozen leader | The call ends, as unknown, once any reply shows a later term |
| on a frozen member, since the one check of the next had failed during the election | That check is repeated |
| for a second in each call, on a member whose dial had long been silent | The second counts from the dial |

In that work the longest pause fell from 2.7, 6.1 and 2.3 s to 2.4, 2.1 and 2.2 s. The floor is etcd's election, of 1 to 2 s, which the promise allows for.
A shorter limit on calls was passed over, since a busy etcd would then never finish one.

A test of this fix froze two neighbours of five members, and databases stopped for 5.5 s (22.171). Only the next member was checked. Now all are.

A member that freezes and does not lead still cost 0.8 s. That was [20.49](20.49-a-follower-frozen-with-the-host.md).

**Why it was missed.** The simulation has no members of etcd.

**Tests.** `EtcdTest.AWriteThatWasPassedToAFrozenLeaderEndsOnceThereIsAnother` and `SoItDoesIfTheMemberAfterItIsFrozenToo`.
