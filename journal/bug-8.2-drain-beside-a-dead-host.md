# 8.2: a drain waits while a moving database lists a dead host (open)

**How it showed.** On six hosts, one was killed and another removed. A drain of a third then waited "for a host with time and room", though spare hosts were up. Version 0.2 does it too.

**Cause.** Not traced. The guess is that the move waits until the dead host is replaced.

**Fix.** None has been tried. No data is at risk.

**Test.** `test_a_drain_ends_though_a_moving_database_lists_a_dead_host`, which is expected to fail.
