# Writes of clients that had gone

**How it showed.** A frozen primary thawed, and sent on commands whose clients had closed seconds before. They undid confirmed writes, and
popped 10 of 20 jobs for nobody. So did a blocked client with much unread input.

**The cause.** Nobody asked whether the client was still there. A closed socket was noticed only after its input had been run. The
simulation's checker lets a write with no answer land at any later time, so it saw nothing wrong.

**The fix.** `redis/attendance` polls the socket for its end before each try at a write, if the connection has been kept waiting: the loop
or its desk stood still for 1 s, or a request went 0.5 s without a primary. A primary that kept a batch waiting that long hands it back to
the client's host, so the check is in one place, `Router::Run`. A blocked client is polled before every further try.

**The test.** `tests/host/departed_clients_test.cc`, and two tests of `tests/e2e/test_corners_like_redis.py`.

**The cost.** A client that only half-closes gets `TRYAGAIN` for its writes in a failover, or within a second of a stall. A host wakes four
times a second. No system call is added to a healthy host's writes. Speed was not measured.

**What lost.** Dropping the writes of any closed connection would break `echo ... | nc`. Dropping those that took long, whatever the reason,
would break a bulk load under `--max-ops`. A client whose end is queued behind more input than the kernel holds can't be seen to have gone
until it is sent one reply.

**What I missed at first.** A frozen backup delays a commit that then succeeds, and the writes behind it still ran. From the client's host
that wait looks like a tenant's own. So after any slow answer the host sends its reply first, and drops the rest only if that brings a reset.

**15.80: clocks that stood still.** The simulation, on a commit that was not released, ran an abandoned `DEL` after a pause that the time since boot had not counted. A leap of the wall clock now counts as a stall.
If that stood still too, a peer's clock shows the leap, and a write that has to be sent again then checks on its client. The test is `DepartedClients.NorDoesOneWhoseClocksStoodStill`.
