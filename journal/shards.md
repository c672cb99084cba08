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
| Every dialler names a database and keeps a line for each shard | Only links do. The callee's `Switchboard` passes a call to its shard, asks all and merges, or moves the channel | Commands, the controller, fetchers and copies did not change. One table, `destinations.cc`, lists where each message goes, and [a host checks that it is whole](bugs/32.101-messages-that-no-table-listed.md) |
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

A later round ran everything with shards, on a machine with three or four busy threads for each core.

| check | outcome |
| --- | --- |
| The 2,666 tests of `host` and `admin`, with three shards, at 7666e2e8 | 102 failed. Most assumed one loop, or put a running host back to format 5, or moved etcd under it. The rest showed [32.101](bugs/32.101-messages-that-no-table-listed.md), [32.104](bugs/32.102-what-each-shard-had-for-itself.md), and the open 32.105 to 32.107. The two that were once unexplained passed |
| The same now | All pass but those in `tests/host/one_shard_only.txt`, and CI runs them |
| The 726 tests of real processes, likewise | Three failed by [32.103](bugs/32.102-what-each-shard-had-for-itself.md), and now pass. Two fail by 32.108, and one probably by 32.106. Six need an installed program, and were not run |
| Pauses under a closed client's write, with one loop stuck at a time or the client on another shard: 8,000 stories | One lost a write: [32.109](bugs/32.109-a-pause-before-a-link-was-up.md), which needs no shards. It has the looks of 28.122 and 28.123, whose reports are gone |
| The fault run, with three shards | Seeds 1 to 4 passed |
| The audit, with three shards, at 7666e2e8 | Seed 1 broke no promise. The loops waited for a core for 30% of the time, so B5, on lateness, stayed undecided |
| Fresh seeds, with one to four shards | 3,060, on two builds. One failed, by [32.110](bugs/32.110-a-new-child-that-seemed-older.md), which needs no shards |

### Late rewrites
[An earlier try](work-that-was-lost.md) saw rewrites late in every audit with shards, on a starved machine. That did not come back: the audit watched 383,000 files and found none late, and nor did any seed.
Starvation does it alone. Here three hosts served the writing mix for 24 s, with an interval of 6 s, which allows 0.3 s. Each figure is the latest of about 570 rewrites in one run.

| | 1 shard | 4 shards |
| --- | --- | --- |
| 10,000 requests a second on 8 cores, and a disk that others kept busy | 0.90 s | 0.59 s |
| flat out on 4 cores, with the data in memory | 7.5 s, 8.9 s | 6.1 s |

So nothing shows that shards make rewrites late. The audits of that try are gone, and can't be examined. Lateness on a quiet machine was not compared.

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

## What they cost
**Processor time.** The same mix on 8 quiet cores, of which the client had one. One run of 5 s each, at 7666e2e8, under `perf`. Times are all three hosts', for each request.

| shards | requests a second | CPU (µs) | of the loops that own databases | of desks | of the main loop | of commits | times that a thread began to run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 39,700 | 101 | 55 | 33, with polling | | 9 | 0.4 |
| 2 | 37,300 | 122 | 85 | 6 | 12 | 15 | 0.8 |
| 6 | 37,700 | 132 | 101 | 4 | 13 | 13 | 1.1 |

With six, the kernel's functions that switch and wake threads take a fifth of the time. The code of the log's port and hub takes about 1%, and no function of Neap's takes over 2.5%. So what shards add is wake-ups.

**Three hosts that share 8 cores gain nothing,** since their three loops, desks, commits and workers already fill those. That is the layout of `flat-out-writes`. Twice Valkey's rate there needs a request of under half the CPU, which shards can't give.

**On a quiet 32-core machine,** three runs of each in turn, with `shards-N --window 40` and `log-port-N`. [A patch](shards-lazy-posts.patch) had two switches, and applies to the commit "Let a tenant have most of a host's descriptors with shards too".
With *lazy posts*, a shard does not wake the main loop for a record while a commit is under way. With *polling*, the loops poll as a lone one does.

| the writing mix, on 22 cores | requests a second | p99 (ms) | CPU for each (µs) |
| --- | --- | --- | --- |
| 1 shard | 49,900, 56,200, 60,900 | 36, 32, 30 | 106, 97, 100 |
| 6 | 106,000, 118,600, 105,600 | 55, 42, 31 | 144, 138, 143 |
| 6, lazy posts | 118,900, 122,900, 103,500 | 27, 27, 44 | 132, 131, 141 |
| 6, polling | 119,700, 122,900, 115,500 | 43, 36, 29 | 136, 135, 138 |

| 8 cores for each host | a lone `SET`: p50 (ms) | `SET`s a second, in thousands | in pipelines of 16 |
| --- | --- | --- | --- |
| 1 shard | 0.62, 0.57, 0.51 | 55, 66, 63 | 473, 538, 508 |
| 2 | 0.83, 0.80, 0.72 | 74, 71, 79 | 705, 721, 774 |
| 2, polling | 0.80, 0.77, 0.55 | 69, 70, 89 | 734, 726, 818 |

So six shards serve 1.9 times the mix, for 1.4 times the CPU. Both switches saved 1 to 9% of the CPU in each round, but the ranges overlap, and polling did not make a lone write quick again. Neither is in the program.

**An idle host,** over 4 s. Each loop has its own timers and heartbeats.

| shards | 1 | 2 | 8 |
| --- | --- | --- | --- |
| CPU with no database (ms a second) | 4.3 | 8.9 | 19 |
| with 1,000 replicas | 8.3 | 16 | 39 |
| memory then (MiB) | 25 | 28 | 32 |

## What keeps them from being the default
The default would be a quarter of the cores, from eight cores up.

| it needs | so far |
| --- | --- |
| All tests pass | No: see [the open bugs](../docs/known-issues.md#with-shards) |
| The fault run and the audit | Yes, in four runs and one |
| ThreadSanitizer, and someone else's attempt to break them | Not done |
| 10,000 fresh seeds | 3,060 |
| No rewrite is late because of them | None was seen to be |
| No headline figure, nor a quiet neighbour's p99, is a tenth worse | A lone write is 1.4 times as slow, and an idle host uses 2 to 5 times the CPU. The neighbour's p99 was not timed with shards |

## What else is left
| | |
| --- | --- |
| Figures | One host alone with 250 databases on 14 shards; the main job, cold collections, twelve hosts, and failover |
| Connections | None moves once it is placed: not to a database that has come since, not to its partition's shard, and not away from a full shard |
| Placement | It sees a host as hot as its busiest shard, and can't choose a shard |
| Limits that are still a loop's | Offers to the pool, fetches from one peer, checks of passwords, and the 32,768 connections |
| Several folders | A child whose parent is on another shard may be put in another folder, and then copies its files |
| Metrics | None is by shard, and the count of dials leaves the shards' out |
