# 20.49: databases stopped for 2 s if a follower of etcd froze with their host

**Found by** a test of leadership, by a model that had not written the code.

**How it showed.** A host froze together with a member of etcd that did not lead. In about half of the tries its databases served again after 2 s, where 1.5 s is promised.

**Cause.** A backup sent its call down an idle line to the frozen member. A call is given 0.8 s, since it may be large, or a write that can't be repeated.

**Fix.** A member that has not been heard for half a second must answer a small read before it is given a call. While none has, one more member is asked every 100 ms, and the first to answer gets the call.
A frozen host is noticed only after longer than that half second. The checks use idle lines where there are any, and never have two dials to one member under way, so a slow etcd gets few more handshakes.

This is the longest pause of 12 databases, on real processes on one busy machine.

| frozen with the host | before (s) | after (s) |
| --- | --- | --- |
| no member | 1.19 to 1.24 | 1.15 to 1.27 |
| a follower | 1.21 to 2.07; three of six were over 1.9 | 1.14 to 1.39, in 30 tries |
| the leader | 1.90 to 2.06 | 1.28 to 1.97 |

| option | why not |
| --- | --- |
| Check only before writes | It was built. 3 of 30 tries still took 2 s, since a host's read of its own start went to the frozen member |
| Give every call less time | A busy etcd would have its writes given up as unknown |
| Repeat a slow read at another member | Each one that is given up closes its line, so a slow etcd would get a handshake for each |

**Cost.** With several members, a call after half a second of quiet takes one more round trip to etcd. A tenant feels that only in a seldom used database with one replica.

**What is left.** A member that freezes within half a second of its last answer still holds a call for 0.8 s.

**Why it was missed.** The simulation has no members of etcd.

**Test.** `EtcdTest.AWriteIsNotGivenToAMemberThatFrozeAWhileAgo`.
