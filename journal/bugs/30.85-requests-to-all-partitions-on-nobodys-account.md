# 30.85: Requests to all partitions were on nobody's account

**Found by** a test of limits by a model that had not written the routing.

8,000 clients that each sent `SCAN 0` to 64 partitions took 4 to 5 GB, and failed a neighbour. One `SCRIPT EXISTS` of 60 MB took 3.8 GB.

**Cause.** Each such command had 64 requests under way, each with a copy of it. They counted toward no tenant's memory or turns.

**Fix.** They go through `redis/fan_out.h`. A tenant has 8 MiB of them under way on a host, each counted as its bytes and 16 KiB. All but one of a command's are claimed from its account, so a large one goes to one partition at a time. Each is charged to the tenant's turns.

A command waits in line as a whole. If each request did, the crowd's waiting coroutines alone would be half a million. It gives its places back one by one, so a silent partition keeps only its own. Only a command that no partition has seen is ever refused.

The two loads now take 202 and 186 MiB, and the neighbour waits 0.1 s on a busy machine.

**Cost.** A tenant runs about eight such commands at a time on a host. Of the 8,000 scans, 5,480 got `TRYAGAIN` after 3 s.

**Left alone.** `CLUSTER SLOTS` looks up 256 partitions at once, but callers share each question. In a line they would wait for a dead host one after another.

**Test.** `test_commands_for_all_partitions_are_on_their_tenants_account`.
