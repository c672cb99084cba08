# Shards

## The problem
One loop did all of a host's writes, collections and replication. Flat out it was 86 to 98% busy, and other cores idled. [Desks](cores.md) help only simple reads.

## The options
| option | outcome |
| --- | --- |
| **A shard is a loop that owns some databases whole, and each disk keeps one log** | Built. Folders, the catalog and placement stay as they are, so the number can change at any start |
| A log for each shard | Not built. The number would enter the stored format, and nine logs on one disk synced 2.5 to 3.5 times slower |
| Several hosts in one process | Not built. Each has its own log, and operators would drain 16 for each machine |
| Threads run the engines, and one loop keeps the rest | Not built. Sessions and links are over half of the loop's time |
| A lock for each database | Not built. The simulation would no longer see the orderings |

[Another page](loops.md) has the queues, the log's port, and room and pace. This one has the rest.

## What was simpler than planned
| planned | built | why |
| --- | --- | --- |
| One shard on the main thread, with the same messages | With one, the main loop owns every database, and whatever is asked of a shard is a plain call | The default keeps its order of events and has no hop. Both cases share all code above `Shards::Ask` |
| Every dialler names a database and keeps a line for each shard | Only links do. The callee's `Switchboard` passes a call to its shard, asks all and merges, or moves the channel | Commands, the controller, fetchers and copies did not change. One table, `destinations.cc`, lists where each message goes |
| A primary makes its followers anew if a peer's number changes | A follower that is not attached takes the right link | Nothing else of it depends on the link |
| Connections move after login | The main loop reads the login from the first bytes, and moves the socket once | No session has to cross. Any other connection is forwarded |
| Forwarding within a host has a pair of queues | It uses a link to the host's own address | Fences and call backs run unchanged. It costs a socket, so it should be rare |
| Each shard judges its own slowness | The main loop judges the host's | The place on the sidelines is one for each host |
| Desks go | Each shard can open its own | One hot database keeps them, and nothing had to be measured first |

## What could go wrong
`tools/check/torture/bugs.toml` plants each of these.

| trap | what prevents it | test |
| --- | --- | --- |
| A loop says that the host lacks another's replica, which counts as a purge | Calls about replicas go to the owner or to all. Making another's replica fails a check | `Shards.NoLoopSays…` |
| A stuck shard counts as empty | No question to all has a partial answer. After a minute of the main loop's own time, the host exits | `Shards.AStuckShard…` |
| A `Pong` overtakes a `Detach` | A channel that has had a `Ping` never moves, and nothing on it that has no reply is passed on | `Shards.OnlyTheShard…` |
| One shard changes a catalog that another has found wound back | The main loop makes every swap. It holds them from a listing until each shard has compared its part | `WoundBack.*` |
| "This host" is taken for "this shard" | `Replicas::IsHere`. Shards tell each other which partitions they lead | `Shards.AConnectionOnAnother…` |

A child may be on another shard than its parent, which keeps each file while the child links it (`replication/parent.h`).

## What the checks found
| check | outcome |
| --- | --- |
| Seeds 1 to 40, with one to four shards at each start | Four crashed. A folder that failed before the shards existed was never made known to them |
| Seeds 1 to 150, after that fix | One failed. A host that had yet to hear of the upgrade dialled a further link, which stayed at its peer's main loop. `Shards.LinksThatWereDialled…` shows it |
| Seeds 1 to 100, with one shard | All passed |
| 74 tests of real processes, with `NEAP_SHARDS=3`: databases, partitions, splits, copies, purges, desks and usage | All passed |
| About 190 tests of `admin`, with `NEAP_TEST_SHARDS=3` | Three failed by their own assumptions. Two looked for a partition on the first shard. `ItCopiesNothing…` counts a move that follows the split, and still fails that way. **`PartitionCrossing.AClosedClientsPops…` is unexplained:** through a host that forwards, a pop took its job though the client had closed 5 ms before the followers woke |
| About 240 tests of `host`, likewise | Twelve failed. Nine of `GlanceTest` leave no core for desks, one calls a shard's dialer from the main loop, and one seems to need etcd's address to change under a running host. **`SlowForwarder.SlowsNoOtherClient…` is unexplained:** a round of writes took 154 ms, where 50 are allowed |

The other tests of both parts have not been run with several.

## What it gains
`python3 -m tools.bench shards-1 shards-2 shards-6`: the writing mix flat out, with 60 skewed tenants and 1,000 connections, and every answer checked. Three hosts share 22 cores of an AMD EPYC and one disk, on loopback without TLS.
The data fits in memory. These are three runs of 10 s, alternating with 88f17705, at d23f1948.

| | requests a second | p50 (ms) | p99 (ms) | hosts' CPU for each (us) |
| --- | --- | --- | --- | --- |
| before | 60,700, 60,400, 57,500 | 16 | 31 | 105 |
| 1 shard | 51,700, 55,800, 54,600 | 18 | 33 | 101 |
| 2 shards | 73,900, 81,400, 85,700 | 12 | 27 | 99 |
| 6 shards | 101,300, 106,800, 107,000 | 7.8 | 33 | 151 |

So two shards give 1.35 times the earlier rate, and six 1.77. With six, the hosts use 15 of the 22 cores, and each request costs half as much again. The shards take 81% of it, the main loop 7% and its commits 7%, so the one log is not the limit. Smaller batches on six times the links are the likely cause, which was not shown. The busiest tenant is bound by one shard.

**The default lost a tenth in this series.** The cause was not found. Its processor time for each request did not rise. On a busy machine, profiles of the two differ in the checks that a task is on its own loop, which take under 2%. [A later series](tracing-the-tail.md#the-optimized-build-and-earlier-versions) of five pairs showed no clear loss: 44,400 a second against 44,800.

## What is left
| | |
| --- | --- |
| The default's speed | One series lost a tenth and one nothing. Find out why they differ |
| Tests that assume one shard | 27.62 is fixed, and 27.61 was its test's assumption: see [late writes](late-writes.md#writes-that-seemed-young). That test still fails with some numbers of shards |
| Checks | The fault run and the audit with shards, ThreadSanitizer, 10,000 seeds, and someone else's attempt to break them. Until then `shards` is 1, and only `--shards` gives a seed several |
| Figures | One host alone with 250 databases on 14 shards; `SET`s, cold collections, twelve hosts, a flood, an idle host, and failover |
| Turning them on | Two fewer than the cores, and one below four cores |
| Connections | None moves once it is placed: not to a database that has come since, not to its partition's shard, and not away from a full shard. A tenant has one shard's part of the descriptors |
| Limits of partitions | `AskForRate` and `AskForRoom` are not in `destinations.cc`, so with several shards the shares in the records hold, and don't follow demand |
| Relayed swaps | A shard makes one by its own copy of `wound_back`, and does not wait for the others to have looked. Commit 1728b1c8 has an untested cure for this and the row above, and was reverted |
| Placement | It sees a host as hot as its busiest shard, and can't choose a shard |
| Narrow links | `Backlogs` sees only the main loop's links, which are idle. And a peer with one shard excuses a late answer by the main loop's lateness, and not by the shard's |
| Limits that are still a loop's | Permits for elections, replays, handovers and heavy jobs, and the archive's uplink, so a host has N times as many. Memory for requests has a floor of 256 MiB for each |
| Several folders | A child whose parent is on another shard may be put in another folder, and then copies its files |
| Metrics | None is by shard, and the count of dials leaves the shards' out |
