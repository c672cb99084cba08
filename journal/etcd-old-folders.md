# A member of etcd does not trust its own folder

This is the rule of 0.6. [A later decision](etcd-terms-and-lists.md) replaced clause 3 and the counting by the config, and closed three of the gaps at the end.

## The problem

Raft assumes that a disk keeps what it has synced. A member on an old folder breaks that, and nothing in the folder shows it.
With one that was merely behind, it makes a majority that lacks committed entries. In [23.60](bugs/23.60-an-old-member-votes.md) that undid a failover,
and the database's newer replicas then gave up acknowledged writes. etcd has no defence of its own.

The fault to survive is that of a database's replicas: one folder at a time goes back, while its member is stopped. A minority may be empty, that one included.

## The rule

**With a quorum of the others,** the member has them commit an entry before it starts. It is stopped, so a majority that does not include it has that entry, and all before it.
Whatever it has forgotten, it is now only behind. A forgotten vote is harmless too: the candidate lacks that entry, and needs one of that majority.

The entry is the ending of the alarm `NONE`. A put is refused under `NOSPACE`, a delete under `CORRUPT`, and a linearizable read proves nothing about the others' logs.

One thing remains. A leader remembers how far each member has acknowledged, never sends that again, and tells the member to apply it. A shorter log makes etcd panic at every start,
and a longer one from an earlier term would be applied wrongly. So the member reads the leader's figure from `/debug/vars`. Unless that is zero, or its log reaches it in the leader's term,
it sets its data aside and joins under a new id. It does the same if etcd does not give the figure.

**With no quorum,** it goes by `DecideTurn`:

1. It hears so many members with data that every majority has two among them, or else all members. One of those has every committed entry.
2. It starts only if fewer than a majority run or have longer logs. So at most a bare majority runs, every election needs all of them, and the longest log refuses any that is shorter.
   Empty members count toward that majority only if those that run list them.
3. If a member is silent, a vote that left no entry must be remembered by one of those that start.
4. It says that it is starting *before* the round of questions on which it starts, and before it has an entry committed.

A member that has run since before this one stopped may still lead. It is passed over for 2.5 s, by when it has a quorum or has stepped down.

## Options

| option | verdict |
| --- | --- |
| Join as a new member at every restart beside a quorum | The first design; not built. It is safe, but each restart would change the membership twice, wait for etcd's five seconds of good health, and copy the whole catalog. The same path takes 5 s or more for an empty member. It remains the fallback |
| Have the quorum commit an entry | Chosen: 0.1 to 0.2 s more than a plain restart |
| Start all, once all are heard | The old member and the late one elect each other. The model finds that within its first seeds |
| Start the longest logs one at a time | Safe, but starting the first majority together is as safe, and saves a start for each |
| `--force-new-cluster` on the longest log | It cuts the log at its stored commit index. Not tried |
| Always hear all five | It would survive two old folders, but a power loss with one machine dead would stop five members as it stops three. Instead the four wait 3 s for the fifth |
| Note a clean stop in the quorum, and trust a folder that matches | It needs a process that outlives etcd, and does nothing after a power loss. Not tried |

## What it costs

Seconds from the last start until a read is answered: the median and the worst of seven, alternating with the earlier program, on 32 cores under a load of 50 to 90.

| | before | now |
| --- | --- | --- |
| one of three | 0.2, 0.2 | 0.3, 0.5 |
| one of five | 0.3, 0.4 | 0.4, 0.6 |
| all of three | 0.5, 0.9 | 1.5, 2.2 |
| all of five | 0.5, 0.7 | 1.4, 3.6 |
| two of three, beside one that runs | 0.6, 1.0 | 3.6, 4.0 |
| four of five | 0.5, 1.0 | 3.8, 5.3 |
| two of three, with the third away | about as for all three | never |

The last row can't be avoided. "A restarted, and C is current" and "A went back, and C missed what only B has" leave the same two disks. So `init` advises five.
The operator can end the wait without a rebuild, by starting the third empty. An only member asks nobody, and starts as before.

## What went wrong on the way

`tests/cli/etcd_start_rule_test.cc` runs a small Raft under random stops, old and empty folders, lost messages and stale answers. Its first run broke a rule that had been argued safe on paper.

| wrong guess | how it showed | cure |
| --- | --- | --- |
| Once an entry is committed without it, a member may start whenever it likes | Seed 32. It went on saying that it waits. Another went back, started on that word, and the two elected each other | Clause 4 |
| Stale answers are harmless, since ranks do not change | One seed in a million. A member paused in mid-round started on answers from before a whole quorum's life | Clause 4 |
| A member that has voted in a term closes that term | Ten seeds in a million, with four members. Raft repeats a vote for the same candidate, so a winner that had gone back won again | A waiting member that has been voted for in a term beyond its own is known to be old, and all must be heard |
| An election is rarely under way when all stop, so then all five may be needed | On real processes, after SIGTERM, 2 restarts of 7 hung: a leader that stops passes its place on | Among equal logs the later vote goes first. Then 0 of 7 |
| So whoever is known to be old must keep all waiting | The test of five hung twice in five runs, when the old member had since led | Only a vote that left no entry counts |
| A member whose etcd keeps exiting blocks five for ever, so it should rest | That was built, and its test passed without it: the others start while it is silent | Taken out |

The final rule passed a million seeds each with three, four and five members. The model finds the loss if clause 1, 2 or 4 is weakened. It did not find one without clause 3, which rests on the argument and on a table of cases.

A test by a model that had not written the code then found four more.

- **26.93, a loss.** After `etcd replace`, members whose files still named the old machine counted it as heard. The steps now copy those files first, and an old machine that learns of its successor refuses to run from then on.
- **26.94, an outage** from the same cause: they waited for the old address. Their log now names the member that they don't know. Taking the members from etcd's log was weighed. But after a snapshot it can't tell a config that is stale from one that `--majority-lost` has just rewritten.
- **26.95, an outage.** Of three, a member whose etcd keeps exiting can hold up the others. It may have the only copy of an entry, so it is treated as one that is away: the operator empties its folder. `tests/known_issues/test_waiting_members.py` shows it.
- **26.96, a loss.** In a power loss between `init` and the joining of two new members, the configs said five and etcd had three. So all three started, and two of them were a quorum. Hence the last line of clause 2. The model has no changes of members, so a table of cases tests it.

## What is left

- Two old folders are survived only if a member with every entry is heard. No more is promised.
- The rule counts the members in the config. Between `etcd replace` or `init` and the copying of the files, that is not the true list.
- With a member silent, a winner that has gone back to just before its election can win that term again, if its voters have kept running, and only the silent member has its entries. A running etcd does not tell its vote without a quorum. The model leaves this out.
- A deposed leader that is frozen or unheard, and wakes within moments of an old member's start, can still tell it to apply too much.
- A member of 0.5 starts unguarded, so the promise holds once all have restarted on 0.6.
- The log is read in etcd's own format. Only 3.4.16 and 3.4.23 were run. That later versions serve `/debug/vars` was read in their source.
