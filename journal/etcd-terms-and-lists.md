# A folder of etcd can be wrong in its term and its members too

## The problem

[The rule of 0.6](etcd-old-folders.md) guarded the log of a member that may have gone back. It trusted the folder's term, and it never read the folder's list of members: it counted those in the config.
That gave [30.100, 30.101](bugs/30.100-a-folder-from-when-it-was-alone.md), [30.130, 30.131](bugs/30.130-a-member-keeps-an-old-term.md), [26.93 and 26.94](bugs/26.93-the-config-is-not-the-list.md).
Its model had no changes of members, no frozen leaders and no repeated votes, so it could show none of them.

## The rule

A folder has a term, a list and a log. It starts only if none of them can do harm.

**The term is raised before etcd starts.** Beside a quorum it becomes the leader's. With none, it becomes one more than any that is heard. Whoever was elected before this member stopped had a majority,
and one of those that is not old is heard. So it can't win or vote in such a term again, and it deposes such a leader in place of obeying it. Raft allows any member to learn of any later term at any time.
`RaiseEtcdTerm` adds one record to etcd's log, the same that etcd would. It first cuts off a torn write, by etcd's own test, and refuses a log that is damaged.

**The list is read from the folder:** its snapshot, and the changes in its log. There are two, since etcd counts by the changes that it knows to be committed.

- Beside a quorum, both must be the quorum's. Otherwise it joins as a new member.
- With none, it must hear enough of every list that it, or one that starts before it, has. A member is its id and its address, so a machine that was left counts for nothing, and its successor is asked even if no config names it.
- No more start than a bare majority of the shortest of those lists.
- A listed member that is silent counts as empty only if the operator has given its address up. `etcd replace` notes that in a file beside every member's config, and an empty member passes it on. [A setting on the new machine alone](bugs/31.130-who-has-left-etcd.md) was wrong in three ways.

This retired the clause about votes that left no entry, `HasForgottenItsCampaign`, `CountListed`, and the warning about strangers. Five members no longer need all five after an interrupted election.

**A second guard.** A host refuses a record of a later version and an earlier epoch than it has stored, and reports that the catalog has gone back. It used to compare versions alone, which a catalog that went back soon overtakes.
A rebuild may lower the epoch, and is told by its leap of the version.

## Options

| option | verdict |
| --- | --- |
| Read running members' votes from `/debug/vars`, and wait if one was forgotten | Not enough. etcd serves its client address only once it has had a quorum, so the members that matter most after a power loss don't answer |
| With a member unheard, start only if the last entry is of the newest term | Not built. Such a log is not apart from the truth, but it may be shorter than a deposed leader believes, and etcd still panics. And a leader that stops in order begins a term with no entry, so five would often need all five |
| Raise the term | Chosen. It is the only option that makes members wait less. It writes etcd's format, and not only reads it |
| Raise it by the clock, or by a random leap | Not built. Neither is sure to pass the forgotten term |

A running member's term comes from `/debug/vars`, or else from the stream of messages that it has for the stopped member: with no leader it asks for votes every second or two.
One that tells neither within 2.5 s does not lead, and counts only if nobody is silent.

## What the model found

`tests/cli/etcd_model.cc` now has joins, moves with stale configs, old machines that return, commits that are stored late, partial catching up, frozen leaders, repeated votes and heartbeats that trust an acknowledgement.
Each part of the rule has a test that leaves it out and finds the bug. The scenes of 30.130 and 30.131 did not come up in 60,000 seeds until the model had pre-votes, and faults aimed at new winners and at members that have just started.

| wrong guess | how it showed | cure |
| --- | --- | --- |
| A list that lacks one member is as good as the whole, if that member is behind | Two members with the shorter list elected each other, without an entry from before the change. Elsewhere a stale longer list passed for the newer | Only one may lag, and the change must be known to be an admission |
| Whatever followed a list, another member of it knows | A folder from when it was alone heard itself, and started | A list of one goes by the config |
| A list shorter than the config must hear the config too | 5% of the runs with moves waited for ever for the old machine | Only for an etcd that runs, which does not tell what it has yet to apply |

The final rule lost nothing, and told no member to apply what it lacks, in 100,000 seeds of each row. These runs never recovered:

| members | hung |
| --- | --- |
| three, four, five | 9, 168, 16 |
| three, five, with moves | 99, 149 |
| one to three, one to five, three to five | 540, 5,137, 8,800 |

In all but one, a change of members had yet to reach enough of them. Some of those had too few members with data for any rule. The one, seed 42,258 of one to five, was not looked into.

## What it costs

Seconds from a start until those members take a write: the median and the worst of five, alternating with 0.6, on a machine under a load of about 100.

| | 0.6 | now | both, side by side |
| --- | --- | --- | --- |
| one of three | 0.4, 2.2 | 0.5, 0.8 | |
| all of three | 2.3, 2.6 | 2.1, 3.4 | 2.2, 2.7 |
| two of three, beside one that runs | 3.9, 5.0 | 2.1, 4.0 | 3.4, 4.1 |
| four of five | 4.6, 6.2 | 4.6, 4.8 | 5.8, 7.2 |

- A member that was down during a change of members joins as a new one, which takes 5 s or more, and copies the catalog.
- A start with no quorum reads the log from its last snapshot on, and syncs twice.
- **31.90, an outage.** If members stop while one is being added, and two that the quorum needs have yet to apply the change, or one has missed two changes, their lists are shorter than the others' and the quorum may never form. They look just like one that went back.
  In life the window is the second or two until the new member has caught up, and it takes members that lag in it. In the model a change lasts for many faults, so it is common there. Counting by the config hung in 1% of the runs from three to five, and lost an entry in 6%. This rule hangs in 9%.

## What is left

- **26.95.** If the member that keeps exiting has the longest log, its tail may have been committed with one that has since gone back, so no rule can let the others start. If its log is no longer than another's, it could yield. That needs a note of failed starts, and was not built.
- An only member, by its config, starts at once, whatever its folder lists.
- A member of 0.6 tells no list and raises no term, so this holds once all have restarted.
- The second guard does not see a fork that has reached the same epoch, and `catalog rebuild` still takes the highest version of a record.
- Only etcd 3.4.23 was run. If a later one's snapshot does not name the members, they are taken from the config, and beside a quorum the member joins as a new one.
