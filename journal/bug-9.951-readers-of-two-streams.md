# 9.951: consumers that wait at two streams miss an entry

**Found by** a tester of the fix of 9.701. It is open, and no fix has been tried.

**How it shows.** Three consumers of a group block on streams `a` and `b`. One pipeline adds an entry to `a` and two to `b`, each with `MAXLEN 1`. Redis gives each consumer one. In Neap one entry is trimmed unseen.

**The likely cause.** `Sleepers::WakeAhead` takes a reader out of line at all of its keys, but expects it back only at the key that woke it. Until its next vigil, nobody is known to wait at the others.

It also shows at one stream that has had 300 entries, in over 90 rounds of 100 on a busy machine. There a try yields, and may give up its place before it is known to commit.

**Test.** `RightAnswers.SoShouldOneThatWaitsAtTwoStreams`, which is expected to fail.
