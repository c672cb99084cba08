# 20.36: a new etcd never began if a member restarted while the others waited

**Found by** a test of what the code assumes of etcd, by a model that had not written it.

**How it showed.** All three members were emptied, and one restarted while they waited for each other. Two then ran an etcd each, neither with a quorum, and the third waited for ever.

**Cause.** The token is made of a random share from each member. A member began as soon as it had heard them all, and a restart drew another share.
The same fault had a second form. Once one member had turned into etcd it no longer told its share, so if most of the others restarted then, they could neither begin nor be let in.

**Fix.** `Founding` has two rules.

- A member stores the shares that it has heard before it answers, so a restart changes nothing.
- It begins only once each other member tells it the same token, or runs the etcd of that token, in which its own id has never served. Its own token must not change while it asks.
  One such etcd is enough if this process drew its own share, since it then can't have served and lost its log.

Two members can't begin with different tokens: each would have told the other's token before it began to ask about its own, and so each would have asked first.
A running etcd is recognised by the ids that it derives from its token, which its peer port shows without a quorum.

| option | why not |
| --- | --- |
| One member begins, and the others join it | etcd 3.4 joins only a cluster that has decided its version, which takes a quorum |
| Forget a share when its member falls silent | It narrows the window, and the member that has begun is silent too |
| Only store the shares | A member that is emptied again, or whose disk is mounted late, still draws another |
| A fixed token | Nodes could not tell the new etcd from the old |

**Wrong guess.** At first every member needed every other's word, and began at once. Two were then often serving before the third had begun, and if one of them died just then, the third waited for it.
`test_a_member_is_given_another_machine` showed that once in ten runs.

**Cost.** A few synced writes before a member's first start. A new etcd of several members begins 0.15 s later. If one dies just as it begins, the others may wait until it is back.

**What is left.** If a member is emptied once one has begun, and tells its new share to the rest before a majority has begun, they wait. All must then be emptied again, as their logs say.
Members of earlier releases begin by the old rule, and those of this one follow them.

**Why it was missed.** The simulation has no members of etcd, and the tests started them all at once.

**Tests.** `test_etcd_begins_though_a_member_is_emptied_again_while_the_others_wait` and `test_etcd_begins_though_most_members_restart_once_one_has_begun`.
