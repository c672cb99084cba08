# 8.21: with etcd down, a first login in a large fleet waited

This was part of bug 7.14.

**How it showed.** A host that had never heard of a database answered `TRYAGAIN` for 10 ms for each node, 14 s with 1,500.

**Cause.** Without etcd, its only way to find a name was to dial every host. It put that off, lest a slow etcd make the whole fleet do so,
which is [a storm of handshakes](../handshake-storms.md).

**First fix.** The controller follows every record already. After a second without etcd, a host asks it which hosts have the name, and takes the record from those.
That left the wait whenever the controller was down too, since none can be elected without etcd.

**Second fix.** The search no longer has to be put off, because it no longer dials everyone. A host asks its own row of 64, and a scout in each other row asks that.

| option | why, or why not |
| --- | --- |
| deputies that follow every record, as the controller does | the wait would return with the last of them, and one that restarts has nothing to tell |
| each name is lodged with a few hosts, by its hash | every primary would dial strangers at each start, when handshakes are scarcest |
| one relay for each row, which all hosts use | the fewest connections, but each relay would shake hands with the whole fleet |
| **any host of a row scouts** | it keeps no state, and a host dials about as many as in a cluster of 64, which has always searched at once |

The controller is still asked first, since that costs one message and a search costs one for each host.

**Found on the way, by a review.** A host ran four searches at a time, and each waited half a second for any frozen host. So fifty first logins at once took over 6 s, even
in a cluster of five. One search now carries all the names that are waiting. And a host that looked for a database's namesake would have taken the database itself for one, had an
earlier search just missed it, and ended its connections.

**Tests.** `tests/host/search_test.cc`: 196 hosts log in at once, and none dials 80; a login outlives the loss of two thirds of the hosts; fifty logins wait once.
`LargeFleet.NorDoesItWaitIfTheControllerIsDownToo` is the case that was expected to fail. None of this was run on real machines.

**Cost.** Two new messages, from format 3; until then the wait remains. The controller keeps each database's name. If etcd is slow and the controller can't say, a host
now dials about 80 others among 1,200, where it used to wait. That is about 0.3 s of CPU for each host if all do it. A search may wait 0.2 s for its turn.
