# 11.103 and 11.104: algebra on large sets never succeeded

**Found by** a tester of clients.

**How it showed.** On two sets of 600,000 members, `SINTERCARD` and `SDIFF` got `TRYAGAIN it took too long to run` every time.

**The cause.** A request may last 4 s. The first set was copied into memory, and each member was then looked up in the other, in an order that is not the stored one.

**The fix.** All indexes are in the order of one hash. So an intersection or a difference takes 2,048 members of the first operand at a time, and reads the same stretch of each other one.
It still looks members up in an operand that has eight times as many there. Only the result is kept, and not even that for a count. A stored result is written without a lookup for each member.

One run on a busy machine, with two equal sets of short members:

| members | 300,000 | 600,000 | 1,400,000 |
| --- | --- | --- | --- |
| `SINTERCARD` | 0.3 s | 0.9 s, as redis-server | 1.4 s |
| `SINTERSTORE` | 1.2 s | 2.2 s | refused |
| `SINTER`, which is run again as its reply is given more room | 4.8 s | 10.2 s | refused |
| `SUNIONSTORE` | 3.0 s | refused | refused |
| `ZINTERSTORE` | 2.8 s | refused | refused |

**The tests.** `Algebra.LargeSetsAreReadInOrderAndNotMemberByMember`, and `EachMemberCountsOnceWhicheverWayAnOperandIsRead` for the answers.

**The cost.** Reading in order also passes the members that were removed and are not yet purged, which a lookup did not.

## 11.104: what could never succeed was told to try again

A faster way only moves the size. A command is one transaction, in its tenant's share of memory, and stock clients give up or resend soon after 4 s. Its second run holds the database's writers off,
so a longer limit would let one command stall them for as long.

So the limit stays, and the error now says that it is one. A command of any kind gets `ERR`, and not `TRYAGAIN`, in two cases:

- it ran out of time, and had worked for at least five eighths of that, by its own meter. One that waited, or was run again for a conflict, is still told to try again. A first rule took half, and counted every try, so it refused for good a block that succeeded when sent again (22.92);
- it needs more memory than its tenant would have on an idle host. It no longer waits 3 s to learn that.

The unreleased work had another cure, for set algebra alone: a refusal after 3.5 s by the clock, if the operands had 200,000 members. That left out `XREADGROUP` and the like, and counted waits as work. Its refusal for memory also failed the rest of a pipeline.

**Tests.** `test_a_union_of_any_size_is_answered_or_refused_for_good`, and `LargeCommands.OneThatCanNeverFitIsNotToldToTryAgainAndFailsAlone`.
The first replaces an expected failure that wanted any union answered, which the manual does not promise. The simulation missed the bug since work takes none of its time.
