# 20.37: of five members of etcd, an emptied one stayed out while another was down

**Found by** a test of what the code assumes of etcd, by a model that had not written it.

**How it showed.** The emptied member had its old id removed, and was then refused for as long as the other was down. That left three of four, with none to spare.

**Cause.** etcd's strict check adds a member only while all of the others are connected.

**Fix.** With more than three members that check is off, and `Etcd::CheckMajority` takes its place. It refuses to add or remove a member unless those that answer would be a majority afterwards.

| option | why not |
| --- | --- |
| Add it as a learner | etcd 3.4 makes the same check for learners |
| Remove the member that is down, too | Its data is sound, and may be needed |

**The same code had another fault.** A member answers for the list of members from its own state. One that was behind could show an id as never used, and an emptied member would then have started under it.
This was found by reading, and never seen. The list is now read from a member that has just made a linearizable read. And since etcd takes its id from the first peer that answers, the member waits until that peer lists the new one.

**Cost.** With five members, `etcdctl member add` and `remove` are no longer checked. Members that an earlier release started keep the check until they restart. If the other member is frozen rather than dead, the join is slow: it took 36 s in one try.

**Why it was missed.** The simulation has no members of etcd, and the test of five members started both of the emptied ones.

**Test.** `test_an_emptied_member_of_five_rejoins_while_another_is_down`.
