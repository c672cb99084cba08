# 9.102: a blocked client missed what was pushed

Found by a tester of clients. It is [bug 2.19](2.19-blocked-clients.md) by other ways in.

**How it showed.** A client in `XREAD BLOCK` or `XREADGROUP BLOCK` never got an entry that `DEL`, `XDEL`, `XTRIM` or `XADD MAXLEN` removed at once. One in `BLPOP` lost its element to `FLUSHDB`.

**The cause.** Only takers had precedence, and only over commands that name the key. A review found more: `SORT STORE`, `COPY` to another family, a key past the 256th, a script's undeclared key, and a new `BLPOP` all got ahead.
And any blocking command ended another client's precedence.

**The fix.** Every woken reader has precedence too. It ends only with that client's own next try, which says since when it has waited (format 3). A command whose signature does not show all of its keys gives way at every key,
and a script gives way as it calls each command. A command waits only for the readers that were woken before it came, since a busy stream always has some.

**The tests.** `RightAnswers.EveryBlockedReaderGetsAnEntryBeforeItCanBeRemoved`, `ACommandGivesWayToBlockedClientsAtKeysThatItDoesNotName` and `AFastReaderDoesNotEndASlowOnesPrecedence`.

**The cost.** An `XADD` that may trim an unseen entry, or a new blocking pop, may wait for one commit and a round trip while woken clients are served, or 0.5 s if one has just gone. A plain `XADD` and `XACK` never wait. Not measured.
One field of a forwarded batch changed, in format 3.
