# 25.18: a `FAILOVER` at the source picked the import

**Found by** a test of live imports by a model that had not written them.

**How it showed.** With `--follow` on, `FAILOVER` made the tenant's Redis a replica of port 0, and nothing took writes. `WAIT` counted the import too.

**The cause.** Redis hands over to the first replica that has acknowledged all of its stream. The import acknowledged each piece at once, and a real replica does so once a second.

**The fix.** `SourceLink::KeepAlive` always acknowledges offset 0. It takes no offset, so no caller can report one. Resuming does not depend on it: `PSYNC` names its own offset.

**What lost**, by reading the protocol, not by trial. A late offset still satisfies `WAIT`. `SYNC` needs no acknowledgements, but can't resume. Silence gets the link dropped after a minute.

**What remains** (26.130). Redis has no kind of replica that it leaves out of its list.
- `min-replicas-to-write` counts any link that has acknowledged lately, and the source drops one that is silent for a minute. Only `SYNC` escapes both, and that can't resume after a failover here. So the command warns if the source has that setting.
- If the import is the only replica, `FAILOVER` is accepted, and holds writes until its `TIMEOUT` or `FAILOVER ABORT`.
- `FAILOVER` can still pick it while the source's own offset is 0: from its first replica ever to its first write or ping, at most 10 s.

**The cost.** Redis 7 waits for replicas that lag before it shuts down, so `SHUTDOWN` without `NOW` takes its `shutdown-timeout`, which is 10 s.

**The tests.** `test_wait_and_failover_at_the_source_pass_over_the_import`. `test_min_replicas_to_write_should_not_count_the_import` is expected to fail.
