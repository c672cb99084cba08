# 1.15: a copy of a host's folder and the original both served

**How it showed.** With three replicas, a copy that was started a second time acknowledged a write while the original still had a lease, and
read the old value. With one replica, a frozen original woke and acknowledged a write that the copy lacked.

**Cause.** A restarted winner took a vote under the old primary's name as proof that it had no lease. The guard compared addresses with the last
start only. An only replica needs no lease at all.

**Fix.** A voter answers a fence only once the leases that it has granted are over. That needs no new field, so it holds at every format. A host
that has an only replica, and starts at a new address, waits until the old address refuses connections or answers as another, unless it stopped in
order there or an operator gives `--stopped-at`.

**Tests.** `tests/host/twin_lease_test.cc`.

**Cost.** A primary that restarts within a lease waits for the rest of it: 0.2 s, or 0.9 s in format 1. Moving a host with an only replica off a dead
machine takes a flag.

**What remains.** A copy that is given the very address of an original that still runs can't be told from a restart. With one replica, only a
lease from etcd could stop the original, and reads and writes must go on without etcd. With more, it matters only if every backup has restarted
within the last 0.9 s as well. An original that was frozen, and not cut off, could be made to ask etcd after any long gap in its loop. That has
not been tried; `tests/e2e/test_twins.py` shows the case, as an expected failure.

**A wrong guess.** Always waiting out a whole grant after a restart is simpler, but a cluster must serve within 150 ms of its hosts' return.
