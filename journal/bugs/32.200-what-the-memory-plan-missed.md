# 32.200, 32.201 and 32.202: What the memory plan missed

**Found by** a test of [the plan](../memory-plan.md) by a model that had not written it. All three are open.

In each, one of three hosts has a cgroup of 1 GiB and the default settings.

## 32.200: A follower is killed as it catches up

It was away while 40 tenants each wrote 35 MB at a large host, whose flushes went at 200 MB a second. The kernel killed it within 2.2 s of its return, in three runs of three: after `kill -9`, SIGSTOP and SIGTERM. If it was never away, it took 193 MiB. Beside disks that were not slowed it lived, but took up to 796.

**Cause,** by reading. Pushback slows only writers, and here none is left. `Follower::Attach` lightens the load only for a follower that has nothing past the log's base. Any other is sent the whole unflushed log, of all its databases at once, and `Follower::Send` never looks at how full it is.

## 32.201: Large commands are refused for good

On an idle host, an `RPUSH` of three values of 15 MiB and an `MGET` of four always get `TRYAGAIN`. Both are within the limits, and 0.6 takes them in the same cgroup. So does a host with 2 GiB.

**Cause,** by reading. The plan halves the room for requests at 1 GiB, so a lone tenant's share is 128 MiB. These commands seem to claim about three times their size. To give the 256 MiB back would take over half of what `memory` and `cache` have there, so the claims should shrink.

## 32.202: Scans of long keys get a host killed

It led 48 databases, each with 700 keys of 60 KB. Four clients of each sent `SCAN 0 COUNT 1000`. The kernel killed it before any was answered, in two runs of two. With the 60 KB in the values, it took 60 MiB. 0.6 was not tried.

**Cause.** Not traced. A scan may hold keys or index pages on no tenant's account. A host that is short sheds only its cache and its writers, so nothing holds back reads.

## Tests

Each has an expected failure in `tests/known_issues/test_memory.py`, which `make soak` runs where it can make a cgroup.
