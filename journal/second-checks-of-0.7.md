# The second checks of 0.7

The work on speed went on beside the remaining fixes of losses, erasures and memory. Models that had written none of it then tried each part on real processes, for 20 to 25 minutes each.
The machine's load was 50 to 140, so nothing here shows a promise about time. [The run at full size](where-the-time-goes-0.7.md) checked its answers too.

| part | what held | found | still open |
| --- | --- | --- | --- |
| one ending for drops and purges | killed purges beside a split, a rebuild and a store that was down; 14 races of drops and rewinds; hosts of 0.6 | 32.160, 32.161 | 32.161. For a few seconds, a rewind can still reach what a killed purge is to erase |
| restores, salvages and rebuilds | about 75 restores of damaged archives; 35 rebuilds beside rewinds and splits | 32.162, **a new loss** | |
| elections, etcd's history and surveys | 67 starts of twins and old disks; a pause of 150 s; members that were killed, put back and emptied | 32.180 | |
| the write path | 290,000 recorded operations under kills and pauses; an audit, with 63 promises held and 16 not checked | nothing | |
| the plan of a host's memory | ten floods of a host with 1 GiB | 32.200 to 32.202 | see the [known issues](../docs/known-issues.md) |
| slow hosts; shards | a slow disk was left in 2.6 to 4.6 s; 233,000 increments under 20 faults | nothing | |

**Nobody else has yet tried** the fixes of 32.109, 32.110, 32.140, 32.160, 32.162 and 32.180, or those of 30.92 and 30.85. Nor has anyone tried the rebuilds with missing hosts of 31.191 and 31.222.

The fixes of losses went through CI by themselves, as b441208e, and **did not pass**: one test of etcd's members failed at a load of 140, so the sanitizers never ran on that commit.

## A promise that became weaker

Once a tenth of the hosts have lately been slow, a host that adds under three times as much, and under a second, is waited for. [That is the cost](uneven-machines.md) of not keeping a quarter of the databases a copy short.

## Tests that were changed

| test | a second reader found it |
| --- | --- |
| `BusyHeirs` | still able to catch 13.2, by reading. One seed of ten may now be slow, and their mean is bounded |
| `DepartedClients.APrimaryThatLacked…`, and `FleetSize`'s slow handshakes | as strict, once the direct survey had been given slow handshakes too |
| those of damaged archives, `EVALSHA` in blocks, and hosts' own folders | no weaker. But most expected failures on real processes became simulated tests |
| `NarrowedIdleLink` | as strict. It must now pass, on 200 seeds, where it was expected to fail on 1,000. 30.65 is now only simulated |
| those that now run with shards too | as strict. `tests/host/one_shard_only.txt` gained a line afterwards |
| the expected failures of 30.85, 30.90 and 30.92 | weaker as first replaced, so they are back unchanged, as tests that `make soak` must pass |
| `test_a_member_learns_the_term_of_others…` | as strict. Its failing member could exit before the others had heard it, and is now started again |

## Leads

- With 0.6 and 8c0684bc mixed, one recorded load had 12 late writes of closed clients. The two that were traced are within the manual's bounds, and ten were not traced. No run of one version alone had any.
- A deputy with an old directory might ask a host's twin during a proof of purging. A twin at the same address is noticed up to 5 s later than it was.
- A restore that falls back to a snapshot from the middle of a salvage might replay past it. One that falls back across a split leaves out the writes since.
- The pages of 31.191 and 30.174 each name a narrow scene that is left, from reading.
- Crowds of `CLUSTER SLOTS` are on nobody's account. No restore, rewind or import has run in a small cgroup, and `harbor` has not run with its default cache.
- Under floods on a busy disk, a neighbour's write waited up to 3 s, where the aim is 0.1.
- `top`, `usage`, `rewrites` and the forecasts still dial every host.
