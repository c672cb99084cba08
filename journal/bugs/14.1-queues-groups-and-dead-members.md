# 14.1 to 14.5, and 11.104: ordinary use that was slow or stuck

Of these cures only that of 14.4 was kept in [the merge](../merging-the-growth-work.md). The others gave way to 0.5's, and 14.5 was then cured anew. The [known issues](../../docs/known-issues.md) say which still show on real processes.

The tests are `Costs` and `Consumers` in `host_test`. The simulation missed them all, since it judges answers and not their cost.

| id | how it showed | the fix |
| --- | --- | --- |
| 14.1 | At its quota BullMQ ran no job, since the script that takes one also sets a lock | A command, script or block that takes from a list or a sorted set may store 8 KiB more, out of the allowance |
| 14.2 | Seven `SETBIT`s on 10 MB were too much for a transaction | [Patches](../logged-edits.md), so only from format 4 |
| 14.3 | `SPOP` slowed as it drained a set. Each look copied up to 8,192 deletes from the memtable, to find 17 members in a file | A look at members copies at most twice as many deletes as it wants members, and 32 more |
| 14.4 | A hash that had shrunk stayed slow to list | Dead keys that scans pass are charged to their slice. It is rewritten once they have cost as much as that does |
| 14.5 | An entry woke all 800 idle consumers of its group | From format 4 a vigil names its group. A put wakes the first of each, and the second stands by, as for lists |
| 11.104 | A large union got `TRYAGAIN` every time | Set algebra on 200,000 members or more is refused after 3.5 s, with an error that says so. So is any transaction that would not fit the memory of an idle host. A union is gathered in the order of the index, and asks for its memory early |

**A wrong first try at 14.1** excused the whole transaction, so a `SET` in the same pipeline as a pop was taken. An existing test caught that.
To let all small growth draw on the allowance would have let producers use it up.

**What is left of 11.104.** A union is still gathered in memory, and not streamed, so its size has a limit.

## 14.5, again

The merge with 0.5 dropped that cure, and its simulated test went on passing by another route. On real processes an entry still took 49 ms beside 800 idle consumers.

An entry now wakes the first 16 consumers of each group. One that finds nothing excuses the rest of its group. In case the first are at a host that has gone, eight from along the line are woken too, and after 200 ms all that still have to look.
The simulated tests of `Consumers` show that.

**The first try woke all after 10 ms,** and that case failed in CI, at 27 ms an entry. Waking 800 takes longer than 10 ms, so one slow moment can make the next entry slow too. `Consumers.NorIfTheirHostIsSlowForAMoment` shows the needless waking.

**14.5 stays open, since that was not the whole cause.** With the present rule, twelve runs at once cost 4 to 42 ms an entry, and only three were within the bound of 5 ms. The rest was not traced. So the case on real processes, which had been made an ordinary test after one pass, is an expected failure again, with the same load and bound.
